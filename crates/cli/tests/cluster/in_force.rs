//! The main promise: a change is in force on every server before the administrator is told so.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use inforce_api::CacheState;
use inforce_protocol::{LeaseLength, MAX_LEASE};
use tokio::time::sleep;

use crate::harness::Answer::{Allow, Deny, Refused};
use crate::harness::{
    Cluster, Counts, LEASE, Worker, eventually, leases_are_fixed, logged, reader, with_exact_counts,
};

/// For the commit, the vouches and the scheduler, on top of a lease.
pub(crate) const SLACK: Duration = Duration::from_millis(500);

#[tokio::test]
async fn every_worker_sees_a_change_on_its_first_check_after_the_acknowledgement() {
    let cluster = Cluster::start(4).await;
    let mut workers: Vec<Worker> = (0..12).map(|worker| cluster.worker(worker % 4)).collect();
    let ana = reader("ana");
    let mut have_fenced = 0;
    for round in 0..150 {
        let (change, expected) = if round % 2 == 0 {
            (ana.clone().grant(), Allow)
        } else {
            (ana.clone().revoke(), Deny)
        };
        let request = inforce_api::WriteRequest::new(vec![change]);
        let reply = cluster.client.only(round % 3).write(&request).await.unwrap();
        let answers = join_all(workers.iter_mut().map(|worker| worker.check(&ana))).await;
        assert_eq!(answers, [expected; 12], "in round {round}");
        Counts::default().expect(&reply, 4, 0);
        have_fenced += reply.fenced.min(1);
    }
    assert!(have_fenced < 15, "{have_fenced} of 150 writes fenced a healthy server");
}

#[tokio::test]
async fn a_frozen_server_delays_one_write_by_at_most_its_lease_and_then_refuses() {
    with_exact_counts(async |counts| {
        let cluster = Cluster::start(3).await;
        let mut frozen = cluster.worker(0);
        let mut healthy = cluster.worker(1);
        let ana = reader("ana");
        counts.expect(&cluster.write([ana.clone().grant()]).await, 3, 0);
        assert_eq!((frozen.check(&ana).await, healthy.check(&ana).await), (Allow, Allow));

        cluster.server(0).freeze();
        let lease =
            if leases_are_fixed() { LEASE } else { cluster.longest_lease("server-1").await };
        let sent = Instant::now();
        let reply = cluster.write([ana.clone().revoke()]).await;
        assert!(sent.elapsed() < lease + SLACK, "waited {:?}", sent.elapsed());
        assert_eq!((frozen.check(&ana).await, healthy.check(&ana).await), (Refused, Deny));
        counts.expect(&reply, 2, 1);

        cluster.server(0).thaw();
        assert_ne!(frozen.check(&ana).await, Allow);
        assert_eq!(frozen.check_waiting(&ana).await, Deny);
    })
    .await;
}

#[tokio::test]
async fn the_longest_lease_keeps_the_promised_bound_and_status_names_the_culprit() {
    let cluster = Cluster::start_with_lease(2, Some(LeaseLength::MAX)).await;
    cluster.server(1).freeze();
    let write = async {
        let sent = Instant::now();
        cluster.write([reader("ana").grant()]).await;
        sent.elapsed()
    };
    let named = eventually("status names who delays the write", async || {
        let delaying = cluster.client.status().await.unwrap().delaying;
        delaying.iter().map(|delay| delay.name.as_str()).eq(["server-2"])
    });
    let (waited, ()) = tokio::join!(write, named);
    assert!(waited < MAX_LEASE + SLACK, "waited {waited:?}");
    eventually("status names who refuses", async || {
        let caches = cluster.client.status().await.unwrap().caches;
        let refusing = caches.iter().filter(|cache| cache.state == CacheState::Refusing);
        refusing.map(|cache| cache.name.as_str()).eq(["server-2"])
    })
    .await;
}

#[tokio::test]
async fn killing_the_leader_under_load_loses_nothing_and_refuses_no_check() {
    let cluster = Cluster::start(3).await;
    cluster.write([reader("first").grant()]).await;
    let acknowledged = RefCell::new(vec!["first".to_owned()]);
    let done = Cell::new(false);
    let writers = (0..8).map(async |writer| {
        for subject in (0..).map(|n| format!("w{writer}-{n}")).take_while(|_| !done.get()) {
            cluster.write([reader(&subject).grant()]).await;
            acknowledged.borrow_mut().push(subject);
        }
    });
    let checkers = (0..3).map(async |server| {
        let mut worker = cluster.worker(server);
        while !done.get() {
            let latest = reader(acknowledged.borrow().last().unwrap());
            assert_eq!(worker.check(&latest).await, Allow, "{latest:?} on server {server}");
            sleep(Duration::from_millis(1)).await;
        }
    });
    let nemesis = async {
        eventually("there is load", async || acknowledged.borrow().len() > 200).await;
        cluster.leader().await.unwrap().kill();
        // Every lease of the dead leader runs out meanwhile.
        sleep(2 * LEASE).await;
        let before = acknowledged.borrow().len();
        eventually("writes go on", async || acknowledged.borrow().len() > before + 200).await;
        done.set(true);
    };
    tokio::join!(join_all(writers), join_all(checkers), nemesis);
    let mut rows: Vec<_> = acknowledged.take().iter().map(|s| format!("{s},read,ward/4")).collect();
    rows.sort();
    assert_eq!(cluster.export().await, rows);
}

#[tokio::test]
async fn a_server_started_amid_revocations_after_compaction_misses_none() {
    const STAFF: usize = 20_000;
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.node_args = vec!["--snapshot-every=50".to_owned()];
    })
    .await;
    cluster.write((0..STAFF).map(|n| reader(n).grant())).await;
    let revoked = Cell::new(0);
    let done = Cell::new(false);
    let revoker = async {
        while !done.get() && revoked.get() < STAFF - 1 {
            cluster.write([reader(revoked.get()).revoke()]).await;
            revoked.update(|count| count + 1);
        }
    };
    let newcomer = async {
        eventually("the log is compacted", async || revoked.get() > 300).await;
        let server = cluster.plan_server(&cluster.config().server).unwrap();
        let mut worker = Worker::shared(&server.cache);
        server.start().unwrap();
        let mut answers = 0;
        eventually("the newcomer has kept up for a while", async || {
            let answer = worker.check(&reader(revoked.get() - 1)).await;
            assert_ne!(answer, Allow);
            answers += usize::from(answer == Deny);
            answers == 25
        })
        .await;
        done.set(true);
        worker
    };
    let ((), mut worker) = tokio::join!(revoker, newcomer);
    assert!(revoked.get() < STAFF - 1, "the revocations ended before the newcomer was tested");
    for n in 0..STAFF {
        assert_eq!(worker.check(&reader(n)).await, if n < revoked.get() { Deny } else { Allow });
    }
    for node in cluster.nodes() {
        // Or else it never compacted its log.
        logged(node, "snapshot").await;
    }
}

#[tokio::test]
async fn without_a_majority_nothing_is_acknowledged_and_every_check_is_refused() {
    let cluster = Cluster::start(1).await;
    let mut worker = cluster.worker(0);
    let ana = reader("ana");
    cluster.write([ana.clone().grant()]).await;
    cluster.nodes()[1..].iter().for_each(|node| node.kill());
    cluster.inforce("grant bo read ward/4 --timeout 2s").run().await.ended(75, "error");
    assert_eq!(worker.check(&ana).await, Refused);

    cluster.nodes()[1..].iter().for_each(|node| node.start().unwrap());
    assert_eq!(worker.check_waiting(&ana).await, Allow);
}

#[tokio::test]
async fn five_nodes_carry_on_without_two() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 5;
        config.servers = 1;
    })
    .await;
    let mut worker = cluster.worker(0);
    let ana = reader("ana");
    for (change, expected) in [(ana.clone().grant(), Allow), (ana.clone().revoke(), Deny)] {
        cluster.leader().await.unwrap().kill();
        cluster.write([change]).await;
        assert_eq!(worker.check(&ana).await, expected);
    }
}
