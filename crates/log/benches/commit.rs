//! How long a proposal takes to commit: three logs in one process, on real sockets and disks.
//!
//! Run with `cargo bench -p inforce-log`. Load is open-loop, and a wait counts from the moment
//! that its proposal was due.

#[allow(dead_code, reason = "the tests use more of it")]
#[path = "../tests/cluster/harness.rs"]
mod harness;

use std::io::Write;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use inforce_log::Log;
use rand::RngExt;

use self::harness::{Cluster, unique_command};

const SPAN: Duration = Duration::from_secs(3);

fn main() {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    runtime.unwrap().block_on(async {
        let cluster = Cluster::start(3, None).await;
        cluster.write(0, 1).await;
        let leader = cluster.leader(0).await;
        let term = cluster.log(leader).status().term;
        show("a bare append and sync", bare_syncs(&cluster));
        for (through, node) in [("leader", leader), ("follower", (leader + 1) % 3)] {
            let log = cluster.log(node);
            show(&format!("500 a second, {through}"), steady(&log, 500.0).await);
            show(&format!("5,000 a second, {through}"), steady(&log, 5000.0).await);
            let burst = (0..20_000).map(|_| unique_command()).collect();
            show(&format!("20,000 at once, {through}"), at_once(&log, burst).await);
            let large = vec![Bytes::from(vec![1; 64 << 20])];
            show(&format!("64 MiB, {through}"), at_once(&log, large).await);
        }
        println!("{} elections so far", cluster.log(leader).status().term - term);
        show("first commit after the leader stops", failovers(&cluster).await);
    });
}

fn bare_syncs(cluster: &Cluster) -> Vec<Duration> {
    let mut file = tempfile::tempfile_in(cluster.data(0)).unwrap();
    let sync = |_| {
        let start = Instant::now();
        file.write_all(&unique_command()).and_then(|()| file.sync_data()).unwrap();
        start.elapsed()
    };
    (0..500).map(sync).collect()
}

/// Poisson arrivals, paced by a thread because the runtime's timers tick in milliseconds.
async fn steady(log: &Log, rate: f64) -> Vec<Duration> {
    let log = log.clone();
    let pacing = tokio::task::spawn_blocking(move || {
        let start = Instant::now();
        let (mut due, mut waits) = (start, Vec::new());
        while due < start + SPAN {
            due += Duration::from_secs_f64(-rand::rng().random_range(1e-9..1f64).ln() / rate);
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            waits.push(tokio::spawn(wait(log.clone(), unique_command(), due)));
        }
        waits
    });
    join_all(pacing.await.unwrap()).await.into_iter().map(Result::unwrap).collect()
}

async fn at_once(log: &Log, commands: Vec<Bytes>) -> Vec<Duration> {
    let due = Instant::now();
    let waits = commands.into_iter().map(|command| tokio::spawn(wait(log.clone(), command, due)));
    join_all(waits).await.into_iter().map(Result::unwrap).collect()
}

async fn wait(log: Log, command: Bytes, due: Instant) -> Duration {
    let length = command.len().to_string();
    assert_eq!(log.propose(command).await.unwrap().1, length);
    due.elapsed()
}

async fn failovers(cluster: &Cluster) -> Vec<Duration> {
    let mut outages = Vec::new();
    for _ in 0..10 {
        let leader = cluster.leader(0).await;
        let survivor = cluster.log((leader + 1) % 3);
        let start = Instant::now();
        let outage = async { survivor.barrier().await.map(|_| start.elapsed()).unwrap() };
        let stopping = cluster.stop(leader);
        outages.push(tokio::join!(biased; stopping, outage).1);
        cluster.boot(leader);
        cluster.runs([leader]).await;
    }
    outages
}

fn show(what: &str, mut waits: Vec<Duration>) {
    waits.sort();
    let ms = |share: f64| waits[((waits.len() - 1) as f64 * share) as usize].as_secs_f64() * 1e3;
    println!("{what:38} p50 {:7.2}  p99 {:7.2}  max {:7.2} ms", ms(0.5), ms(0.99), ms(1.0));
}
