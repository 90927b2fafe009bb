//! Workers that ask the nodes and relays for themselves (Q6), and what those answer.

use std::cell::Cell;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use inforce_api::WriteRequest;
use inforce_faults::{Datagrams, Flow};
use inforce_link::{NodeAddress, Purpose};
use inforce_protocol::proof::{
    Contact, DATAGRAM_BYTES, Issued, Pass, Reading, Reply, Role, Statement, Thinning, Tie, Weight,
};
use inforce_protocol::{ClockSetting, LeaseLength, Position};
use inforce_worker::Cache;
use reqwest::Method;
use tokio::net::UdpSocket;
use tokio::time::timeout;

use crate::certificates::dialer;
use crate::harness::Answer::Allow;
use crate::harness::{Cluster, TIMEOUT, eventually, http, reader};

/// Long enough for a reply on a busy machine, where one is not expected.
const SILENCE: Duration = Duration::from_millis(500);

/// One server and 3 nodes, none of which trusts a clock.
async fn start(shape: impl FnOnce(&mut inforce_local::Config)) -> Cluster {
    Cluster::start_with(|config| {
        config.servers = 1;
        config.clock = Some(ClockSetting::None);
        shape(config);
    })
    .await
}

/// A handle on the first server's cache, once so many `voters` answer that server.
async fn handle(cluster: &Cluster, voters: usize) -> Arc<Cache> {
    let cache = Arc::new(Cache::open(&cluster.server(0).cache));
    eventually("the agent has its passes", async || {
        let contacts = cache.status().map(|_| cache.contacts().list).unwrap_or_default();
        contacts.iter().filter(|it| it.role == Role::Voter).count() == voters
    })
    .await;
    cache
}

/// Whether Ana may read, and whether a datagram showed that to be current.
async fn check(cache: &Arc<Cache>) -> (bool, bool) {
    let cache = Arc::clone(cache);
    let check = move || {
        let before = cache.proofs();
        (cache.check("ana", "read", "ward/4").unwrap().allowed, cache.proofs() > before)
    };
    tokio::task::spawn_blocking(check).await.unwrap()
}

/// The first server's pass from one node, used as a worker would.
struct Asker {
    socket: UdpSocket,
    to: SocketAddr,
    pass: Pass,
}

impl Asker {
    async fn of(cluster: &Cluster, node: &NodeAddress) -> Self {
        let mut link = dialer(&cluster.server(0).tls).dial(node, Purpose::Pass).await.unwrap();
        let to = link.peer_address().unwrap();
        let Issued { pass, .. } = link.receive_within(TIMEOUT).await.unwrap();
        Self { socket: UdpSocket::bind("127.0.0.1:0").await.unwrap(), to, pass }
    }

    async fn exchange(&self, request: &[u8], patience: Duration) -> Option<Vec<u8>> {
        self.socket.send_to(request, self.to).await.unwrap();
        let mut reply = vec![0; 1_000];
        let length = timeout(patience, self.socket.recv(&mut reply)).await.ok()?.unwrap();
        Some(reply[..length].to_vec())
    }

    async fn statement(&self) -> Option<Statement> {
        let reply = self.exchange(&self.pass.request(7), TIMEOUT).await.unwrap();
        assert_eq!(reply.len(), DATAGRAM_BYTES, "no larger than the request");
        self.pass.open_reply(&reply).filter(|it| it.nonce == 7).unwrap().statement
    }

    async fn is_ignored(&self) -> bool {
        self.exchange(&self.pass.request(8), SILENCE).await.is_none()
    }

    async fn ties(&self) -> Option<usize> {
        let ties = self.statement().await?.ties.list;
        Some(ties.iter().filter(|it| **it != Tie::default()).count())
    }
}

async fn askers(cluster: &Cluster) -> Vec<Asker> {
    let nodes = cluster.nodes().iter();
    futures_util::future::join_all(nodes.map(|node| Asker::of(cluster, &node.address))).await
}

#[tokio::test]
async fn a_check_without_a_clock_needs_no_agent_to_make_the_round_trip() {
    let cluster = start(|config| config.server.lease = Some(LeaseLength::MAX)).await;
    cluster.write([reader("ana").grant()]).await;
    let cache = handle(&cluster, 3).await;
    eventually("it proves its own checks", async || check(&cache).await == (true, true)).await;
    let mut worker = cluster.worker(0);
    assert_eq!(worker.check_waiting(&reader("ana")).await, Allow);
    cluster.server(0).freeze();
    assert_eq!(worker.check(&reader("ana")).await, Allow, "the check needed its agent");
}

#[tokio::test]
async fn no_majority_states_a_floor_below_an_acknowledged_write() {
    for (clock, weight) in
        [(ClockSetting::None, Weight::Vote), (ClockSetting::Steady, Weight::Whole)]
    {
        let cluster = start(|config| config.clock = Some(clock)).await;
        let askers = askers(&cluster).await;
        let mut has_seen_weight = false;
        for nth in 0..100 {
            let position = cluster.write([reader(nth).grant()]).await.token.position;
            let mut behind = Vec::new();
            for asker in &askers {
                let statement = asker.statement().await;
                has_seen_weight |= statement.is_some_and(|it| it.weight == weight);
                behind.extend(statement.filter(|it| it.floor.position < position));
            }
            let is_proof = behind.len() > 1 || behind.iter().any(|it| it.weight == Weight::Whole);
            assert!(!is_proof, "{position} is in force: {behind:?}");
        }
        assert!(has_seen_weight, "{clock}: nobody stated {weight:?}");
    }
}

#[tokio::test]
async fn a_node_states_what_its_peers_have_vouched_for_and_no_tie_once_it_hears_none() {
    let cluster = start(|config| config.proxied_nodes = true).await;
    let leader = cluster.leader().await.unwrap().name.clone();
    let index = cluster.nodes().iter().position(|it| it.name != leader).unwrap();
    let lagging = &cluster.nodes()[index];
    let asker = Asker::of(&cluster, &lagging.address).await;
    eventually("it is in touch", async || asker.ties().await == Some(2)).await;

    cluster.network.block_around(&lagging.name, &[Purpose::Raft]);
    let other = cluster.client.only((index + 1) % 3);
    let position =
        other.write(&WriteRequest::new(vec![reader("ana").grant()])).await.unwrap().token.position;
    let knows = async || asker.statement().await.is_some_and(|it| it.floor.position >= position);
    eventually("it states a floor that it has not applied", knows).await;

    cluster.network.set_around(&lagging.name, Flow::Cut);
    eventually("it is out of touch", async || asker.ties().await == Some(0)).await;
}

/// What a node has stated earlier is just what it would state once it was put back to then.
#[tokio::test]
async fn a_reverted_node_and_one_that_was_paused_after_its_snapshot_make_no_proof() {
    let cluster = start(|_| ()).await;
    let cache = handle(&cluster, 3).await;
    let askers = askers(&cluster).await;
    let is_proof = |statements: [Option<Statement>; 2]| {
        let reply_of = |contact: &Contact| {
            let statement =
                statements[askers[..2].iter().position(|it| it.pass == contact.pass)?];
            let reading = Reading::default();
            Some(Reply { nonce: 0, reading, statement, thinning: Thinning::NONE })
        };
        cache.contacts().prove(Position(u64::MAX), u64::MAX, reply_of)
    };
    let snapshot = Cell::new(None);
    let agree = async || {
        snapshot.set(askers[0].statement().await);
        is_proof([snapshot.get(), askers[1].statement().await])
    };
    eventually("two nodes bear each other out", agree).await;
    let reverted = snapshot.get().unwrap();
    let tie_to = |it: Statement, peer| it.ties.list.into_iter().find(|it| it.peer == peer);
    let is_shown = async || {
        let Some(paused) = askers[1].statement().await else { return false };
        let Some(tie) = tie_to(paused, reverted.ties.own) else { return false };
        let is_later = tie.answered > tie_to(reverted, paused.ties.own).unwrap().pinged;
        // No clock of theirs tells, as if the two had been stopped within a moment.
        let paused = Statement { unix_ms: reverted.unix_ms, ..paused };
        assert_eq!(is_proof([Some(reverted), Some(paused)]), !is_later);
        is_later
    };
    eventually("the other has heard from it since", is_shown).await;

    let position = cluster.write([reader("ana").grant()]).await.token.position;
    let knows = async || {
        let tie = askers[1].statement().await.and_then(|it| tie_to(it, reverted.ties.own));
        tie.is_some_and(|it| it.vouched >= position)
    };
    eventually("the other states its vouch", knows).await;
}

#[tokio::test]
async fn a_node_answers_no_stranger_and_no_revoked_server() {
    let cluster = start(|_| ()).await;
    let askers = askers(&cluster).await;
    let asker @ Asker { pass, .. } = &askers[0];
    let request = pass.request(1);
    let strange = [
        Pass { key: [0; 16], ..*pass }.request(1).to_vec(),
        askers[1].pass.request(1).to_vec(),
        request[..DATAGRAM_BYTES - 1].to_vec(),
        [&request[..], &[0]].concat(),
        asker.exchange(&request, TIMEOUT).await.unwrap(),
        Vec::new(),
    ];
    for datagram in strange {
        asker.socket.send_to(&datagram, asker.to).await.unwrap();
    }
    assert_eq!(asker.exchange(b"?", SILENCE).await, None);
    assert!(asker.statement().await.is_some());

    cluster.inforce("cert revoke tls/server-1/cert.pem").run().await.ended(0, "in force");
    for asker in &askers {
        assert!(asker.is_ignored().await);
    }
}

#[tokio::test]
async fn a_start_ends_a_nodes_passes_and_workers_follow_the_roster_and_the_revocations() {
    let cluster = start(|config| config.spare_nodes = 1).await;
    let cache = handle(&cluster, 3).await;
    let nodes = cluster.nodes();
    let asker = Asker::of(&cluster, &nodes[0].address).await;
    let has = |pass| cache.contacts().list.iter().any(|it| it.pass == pass);
    assert!(has(asker.pass), "a certificate has one pass");
    nodes[0].kill();
    nodes[0].start().unwrap();
    cluster.wait_for_node(0).await.unwrap();
    assert!(asker.is_ignored().await);
    let renewed = Asker::of(&cluster, &nodes[0].address).await.pass;
    eventually("the agent has the new pass", async || has(renewed)).await;

    nodes[3].start().unwrap();
    cluster.inforce(&format!("roster add {}", nodes[3].address)).run().await.ended(0, "node-4");
    assert_eq!(cache.contacts().voters, 4, "it is in force");
    handle(&cluster, 4).await;
    eventually("3 of the 4 prove a check", async || check(&cache).await == (false, true)).await;

    let leader = cluster.leader().await.unwrap().name.clone();
    let stolen = nodes.iter().find(|it| it.name != leader).unwrap();
    let pass = Asker::of(&cluster, &stolen.address).await.pass;
    assert!(has(pass));
    let revoke = cluster.inforce("cert revoke").arg(stolen.tls.join("cert.pem")).run();
    assert!(revoke.await.stdout.contains("in force"));
    eventually("its replies count no more", async || !has(pass)).await;
}

#[tokio::test]
async fn checks_stay_right_while_datagrams_are_mangled_and_then_blocked() {
    let cluster = start(|config| config.server.proxied = true).await;
    let url = cluster.server(0).url.clone().unwrap();
    let metrics = async || http(Method::GET, format!("{url}/metrics")).send().await?.text().await;
    let cache = handle(&cluster, 3).await;
    let toggle = async |is_allowed| {
        let ana = reader("ana");
        cluster.write([if is_allowed { ana.grant() } else { ana.revoke() }]).await;
        let (allowed, is_by_datagram) = check(&cache).await;
        assert_eq!(allowed, is_allowed);
        is_by_datagram
    };
    for datagrams in [Datagrams::Mangled, Datagrams::Blocked] {
        cluster.network.set_datagrams(datagrams);
        let mut by_datagram = 0;
        for nth in 0..60 {
            by_datagram += usize::from(toggle(nth % 2 == 0).await);
        }
        assert_eq!(by_datagram > 5, datagrams == Datagrams::Mangled, "{by_datagram}");
    }
    let silent = "inforce_agent_datagram_peers{state=\"silent\"} 3";
    eventually("the agent says so", async || metrics().await.unwrap().contains(silent)).await;
    handle(&cluster, 0).await;
    assert!(!toggle(true).await);
    cluster.network.set_datagrams(Datagrams::Faithful);
    eventually("they are used again", async || check(&cache).await == (true, true)).await;
}
