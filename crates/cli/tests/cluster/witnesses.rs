//! A site of servers and relays that trust no clock, whose relays witness the time.

use std::sync::Arc;
use std::time::Duration;

use inforce_faults::{Datagrams, Flow, Line, Network};
use inforce_index::Reader;
use inforce_link::{Authority, Credentials, Placement};
use inforce_protocol::proof::{Contact, Role};
use inforce_protocol::witness::STEP;
use inforce_protocol::{ClockSetting, LeaseLength};
use tokio::time::sleep;

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, Worker, eventually, reader};

const RELAYS: [&str; 3] = ["relay-1", "relay-2", "relay-3"];

/// One server and 3 relays, 40 ms from the nodes.
async fn distant_site(separate_hosts: bool) -> (Cluster, Arc<Network>) {
    site_with(separate_hosts, None).await
}

async fn site_with(separate_hosts: bool, lease: Option<LeaseLength>) -> (Cluster, Arc<Network>) {
    let network = Arc::<Network>::default();
    let members = RELAYS.into_iter().chain(["server-1"]).map(String::from);
    network.lay(Line::new(Duration::from_millis(40), None), members);
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.sites = 1;
        config.relays_per_site = RELAYS.len();
        config.separate_hosts = separate_hosts;
        config.clock = Some(ClockSetting::None);
        config.router = Some(network.clone());
        config.proxied_relays = true;
        config.server.proxied = true;
        config.server.lease = lease.or(config.server.lease);
        config.longest_lease = lease.or(config.longest_lease);
    })
    .await;
    (cluster, network)
}

pub(crate) async fn doctor_comes_to_say(cluster: &Cluster, words: &str) {
    eventually(&format!("doctor says {words:?}"), async || {
        let cache = cluster.server(0).cache.display().to_string();
        let findings =
            crate::harness::inforce(&format!("doctor --json --cache {cache}")).run().await;
        findings.stdout.contains(words)
    })
    .await;
}

async fn follows_a_grant_and_its_revocation(cluster: &Cluster, worker: &mut Worker) {
    for (change, answer) in [(reader("ana").grant(), Allow), (reader("ana").revoke(), Deny)] {
        cluster.write([change]).await;
        assert_eq!(worker.check_waiting(&reader("ana")).await, answer);
    }
}

#[tokio::test]
async fn checks_need_no_node_and_go_on_beside_a_frozen_witness_and_after_a_stall() {
    let (cluster, network) = distant_site(true).await;
    let mut worker = Worker::with_grace(&cluster.server(0).cache);
    doctor_comes_to_say(&cluster, "2 of 3 witnesses").await;
    eventually("status says so", async || {
        cluster.inforce("status").run().await.stdout.contains("on 1, to two witnesses")
    })
    .await;
    // Only a witness can now complete a proof, which `doctor` demands.
    network.set_where(|from, to| from == "server-1" && to.starts_with("node"), Flow::Cut);
    for relay in cluster.relays() {
        relay.freeze();
        follows_a_grant_and_its_revocation(&cluster, &mut worker).await;
        doctor_comes_to_say(&cluster, "witnesses for the time").await;
        relay.thaw();
        doctor_comes_to_say(&cluster, "2 of 3 witnesses").await;
    }
    cluster.server(0).freeze();
    sleep(Duration::from_millis(300)).await;
    cluster.server(0).thaw();
    follows_a_grant_and_its_revocation(&cluster, &mut worker).await;
    doctor_comes_to_say(&cluster, "witnesses for the time").await;
}

/// The lease outlasts each stall by far, so nothing but the loss of the witnesses could refuse a check.
#[tokio::test]
async fn checks_that_may_not_wait_are_answered_while_witnesses_are_lost_and_regained() {
    let (cluster, _network) = site_with(true, Some(LeaseLength::MAX)).await;
    let mut worker = Worker::without_grace(&cluster.server(0).cache);
    doctor_comes_to_say(&cluster, "2 of 3 witnesses").await;
    let region = Reader::open(&cluster.server(0).cache).unwrap();
    let is_witness = |it: &Contact| matches!(it.role, Role::Witness(_));
    eventually("no node is asked", async || region.contacts().list.iter().all(is_witness)).await;
    for _ in 0..3 {
        cluster.server(0).freeze();
        sleep(2 * STEP).await;
        cluster.server(0).thaw();
        for _ in 0..50 {
            assert_eq!(worker.check(&reader("ana")).await, Deny);
        }
        doctor_comes_to_say(&cluster, "witnesses for the time").await;
    }
}

#[tokio::test]
async fn without_the_operators_word_checks_ask_the_nodes_and_doctor_names_blocked_datagrams() {
    let (cluster, network) = distant_site(false).await;
    let mut worker = Worker::with_grace(&cluster.server(0).cache);
    doctor_comes_to_say(&cluster, "asks a majority of the nodes").await;
    doctor_comes_to_say(&cluster, "--separate-hosts").await;
    cluster.inforce("status").run().await.ended(0, "--separate-hosts");
    network.set_datagrams(Datagrams::Blocked);
    doctor_comes_to_say(&cluster, "the agent's datagrams are blocked").await;
    follows_a_grant_and_its_revocation(&cluster, &mut worker).await;
}

#[tokio::test]
async fn relays_that_are_said_to_be_apart_but_share_a_kernel_prove_nothing() {
    let (cluster, _network) = distant_site(false).await;
    let authority = Authority::open(&cluster.dir().join("ca")).unwrap();
    let statement = Vec::from_iter(Placement::Separate.dns_name().map(String::from));
    for relay in cluster.relays() {
        let identity = Credentials::load(&relay.tls).unwrap().identity().clone();
        let lifetime = Authority::DEFAULT_LIFETIME;
        authority.issue_for_hosts(&identity, &statement, lifetime, &relay.tls).unwrap();
        relay.restart().unwrap();
    }
    let log = || std::fs::read_to_string(cluster.server(0).log()).unwrap();
    eventually("the agent notices", async || log().contains("share a kernel")).await;
    for _ in 0..5 {
        doctor_comes_to_say(&cluster, "Its witnesses do not count").await;
        sleep(Duration::from_millis(200)).await;
    }
    assert!(!log().contains("to trust its witnesses"), "{}", log());
}
