//! Servers that do not trust their own clock, and go by round trips or by their host's.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use inforce_api::CheckRequest;
use inforce_cache::{Layout, MachineClock, RunningCache};
use inforce_faults::Flow;
use inforce_index::machine::{HostClock, HostReading};
use inforce_link::{Credentials, Dialer};
use inforce_local::ServerConfig;
use inforce_protocol::ClockSetting;
use inforce_worker::{Began, Cache, Demand, Question, Wait};
use reqwest::Method;
use serde_json::json;

use crate::harness::Answer::{Allow, Deny, Refused};
use crate::harness::{Cluster, Worker, eventually, http, inforce, reader, reply};

async fn without_clocks(servers: usize) -> Cluster {
    Cluster::start_with(|config| {
        config.servers = servers;
        config.clock = Some(ClockSetting::None);
    })
    .await
}

async fn get(url: &str, path: &str) -> (u16, String) {
    let response = http(Method::GET, format!("{url}{path}")).send().await.unwrap();
    (response.status().as_u16(), response.text().await.unwrap())
}

/// Those of the agent's own checks, whether by datagram or by a round.
async fn round_trips(url: &str) -> u64 {
    let (_, metrics) = get(url, "/metrics").await;
    let count = |name| metrics.lines().find_map(|it| it.strip_prefix(name)).unwrap().parse::<u64>();
    ["inforce_agent_proofs_total ", "inforce_agent_round_trips_total "]
        .map(count)
        .into_iter()
        .map(Result::unwrap)
        .sum()
}

#[tokio::test]
async fn no_check_is_refused_or_stale_through_a_burst_and_the_death_of_each_node() {
    let cluster = without_clocks(2).await;
    let refused = cluster.under_load(async |load| {
        cluster.write((0..20_000).map(|nth| reader(nth).grant())).await;
        cluster.write((0..20_000).map(|nth| reader(nth).revoke())).await;
        for (index, node) in cluster.nodes().iter().enumerate() {
            node.kill();
            load.goes_on().await;
            node.start().unwrap();
            cluster.wait_for_node(index).await.unwrap();
        }
    });
    assert_eq!(refused.await, 0);
}

/// A lease of 2 s is still running by the server's own clock, as it would be after a pause.
#[tokio::test]
async fn a_lease_from_before_a_check_does_not_answer_it() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.clock = Some(ClockSetting::None);
        config.server.lease = Some(inforce_protocol::LeaseLength::MAX);
    })
    .await;
    let mut worker = cluster.worker(0);
    cluster.write([reader("ana").grant()]).await;
    assert_eq!(worker.check_waiting(&reader("ana")).await, Allow);
    cluster.nodes()[..2].iter().for_each(|node| node.kill());
    assert_eq!(worker.check(&reader("ana")).await, Refused);
}

/// Its leases are over before they arrive.
#[tokio::test]
async fn a_distant_server_makes_its_round_trip_for_a_caller_who_would_not_wait_for_a_lease() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 4;
        config.clock = Some(ClockSetting::None);
        config.server.lease = None;
        config.server.proxied = true;
    })
    .await;
    cluster.network.set_around("server-1", Flow::Delayed(Duration::from_millis(100)));
    let cache = Cache::open(&cluster.server(0).cache).with_grace(Duration::ZERO);
    let cache = Arc::new(cache);
    eventually("it answers 10 checks in a row", async || {
        let cache = Arc::clone(&cache);
        let checks = move || (0..10).all(|_| cache.check("ana", "read", "ward/4").is_ok());
        tokio::task::spawn_blocking(checks).await.unwrap()
    })
    .await;
}

#[tokio::test]
async fn a_private_cache_answers() {
    let cluster = without_clocks(0).await;
    let server = cluster.plan_server(&ServerConfig::default()).unwrap();
    let mut worker = Worker::private(&cluster, &server);
    assert_eq!(worker.check_waiting(&reader("ana")).await, Deny);
    for (change, expected) in [(reader("ana").grant(), Allow), (reader("ana").revoke(), Deny)] {
        cluster.write([change]).await;
        assert_eq!(worker.check(&reader("ana")).await, expected);
    }
    worker.finish().await;
}

#[tokio::test]
async fn the_agent_is_ready_and_answers_callers_who_would_not_wait_for_a_lease() {
    let cluster = without_clocks(1).await;
    let url = cluster.server(0).url.clone().unwrap();
    cluster.write([reader("ana").grant()]).await;
    assert_eq!(get(&url, "/readyz").await.0, 200);
    // On a busy machine the lease may lapse for a moment, and these callers are then refused.
    let request = CheckRequest { wait_ms: Some(0), ..reader("ana").into() };
    let check = || reply(http(Method::POST, format!("{url}/v1/check")).json(&request));
    eventually("it answers", async || check().await.1["decision"] == "allow").await;
    inforce(&format!("check ana read ward/4 --fallback {url}")).run().await.ended(0, "allow");
}

#[tokio::test]
async fn the_checks_of_one_batch_share_a_round_trip() {
    let cluster = without_clocks(1).await;
    let url = cluster.server(0).url.clone().unwrap();
    let evaluation = json!({
        "subject": {"type": "user", "id": "ana"},
        "action": {"name": "read"},
        "resource": {"type": "ward", "id": "4"},
    });
    let batch = json!({"evaluations": vec![evaluation; 500]});
    let before = round_trips(&url).await;
    let (status, body) =
        reply(http(Method::POST, format!("{url}/access/v1/evaluations")).json(&batch)).await;
    assert_eq!((status, body["evaluations"].as_array().unwrap().len()), (200, 500));
    let taken = round_trips(&url).await - before;
    assert!(taken < 50, "{taken} round trips");
}

#[tokio::test]
async fn status_doctor_and_the_metrics_say_which_clock_applies_and_how_to_get_a_quicker_one() {
    let cluster = without_clocks(1).await;
    let url = cluster.server(0).url.clone().unwrap();
    let status = async || cluster.inforce("status --json").run().await.json();
    eventually("the node lists it", async || status().await["caches"][0]["clock"] == "none").await;
    cluster.inforce("status").run().await.ended(0, "--clock steady");

    let findings = cluster.inforce("doctor --json").run().await.json();
    let finding = findings.as_array().unwrap().iter().find(|it| it["check"] == "pauses").unwrap();
    assert_eq!(finding["result"], "warning");
    for words in ["round trip", "µs", "ptp_kvm", "--clock steady"] {
        assert!(finding["detail"].as_str().unwrap().contains(words), "{finding}");
    }

    assert!(get(&url, "/metrics").await.1.contains("inforce_agent_clock{trusted=\"none\"} 1"));
    let before = round_trips(&url).await;
    inforce(&format!("check ana read ward/4 --fallback {url}")).run().await.ended(1, "deny");
    assert!(round_trips(&url).await > before);
    let metrics = async || cluster.http(0, Method::GET, "/metrics").send().await?.text().await;
    let counted = "inforce_caches_by_clock{trusted=\"none\"} 1";
    eventually("the node counts it", async || metrics().await.unwrap().contains(counted)).await;
}

/// A host whose clock runs with the guest's, except that the test can add pauses.
#[derive(Debug, Default)]
struct Host {
    paused_ns: AtomicU64,
}

impl HostClock for Host {
    fn read(&self) -> Option<HostReading> {
        let unix_ns = (1 << 60) + inforce_index::boottime().0 + self.paused_ns.load(SeqCst);
        Some(HostReading { unix_ns, marker: 0 })
    }
}

#[tokio::test]
async fn after_each_pause_a_cache_on_its_hosts_clock_gets_back_to_local_checks() {
    let cluster = Cluster::start(0).await;
    let server = cluster.plan_server(&ServerConfig::default()).unwrap();
    let host = Arc::new(Host::default());
    let cache = Arc::new(Cache::detached());
    let handle = Arc::clone(&cache);
    let config = inforce_cache::Config {
        site: None,
        dialer: Dialer::new(Credentials::load(&server.tls).unwrap(), Vec::new()),
        nodes: cluster.node_addresses(),
        lease: cluster.config().server.lease,
        clock: MachineClock::Host(host.clone()),
        layout: Layout::Private(Box::new(move |region| handle.attach(region))),
        data: None,
        share: None,
    };
    let _running = RunningCache::start(config).unwrap();
    let local_answer = |subject: &str| {
        let question = [Question::new(subject, "read", "ward/4")];
        let demand = Demand { at_least: None, wait: Wait::NonBlocking };
        let mut allowed = [false];
        cache.attempt(&question, &mut allowed, demand, &mut Began::default()).map(|_| allowed[0])
    };
    for subject in ["ana", "bo", "cy"] {
        eventually("checks are local", async || local_answer(subject) == Ok(false)).await;
        cluster.write([reader(subject).grant()]).await;
        assert!(cache.check(subject, "read", "ward/4").unwrap().allowed);
        let listed = async || cluster.client.status().await.unwrap().caches;
        eventually("its earlier names have left", async || listed().await.len() == 1).await;
        host.paused_ns.fetch_add(5_000_000_000, SeqCst);
    }
}
