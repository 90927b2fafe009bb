//! Agents that stop, die, come late or are cut off; and workers that do without one.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use inforce_faults::{Flow, ProcessFault, Wipe};
use inforce_local::Process;
use inforce_protocol::{DEFAULT_LONGEST_LEASE, MAX_LEASE};
use inforce_worker::{Cache, Reason, Refusal};
use rustix::process::Signal;
use tokio::time::sleep;

use crate::harness::Answer::{Allow, Deny, Refused};
use crate::harness::{
    Cluster, LEASE, Worker, eventually, final_log, lease_if_fixed, leases_are_fixed, logged,
    reader, with_exact_counts,
};
use crate::in_force::SLACK;

#[tokio::test]
async fn a_stopping_agent_gives_up_its_leases() {
    with_exact_counts(async |counts| {
        let cluster = Cluster::start_with_lease(2, lease_if_fixed(MAX_LEASE)).await;
        let mut worker = cluster.worker(0);
        let ana = reader("ana");
        cluster.write([ana.clone().grant()]).await;
        assert_eq!(worker.check(&ana).await, Allow);

        let stopping = Instant::now();
        assert!(cluster.server(0).stop().await.unwrap().success());
        let hasty = Cache::open(&cluster.server(0).cache).with_grace(Duration::ZERO);
        assert_eq!(
            hasty.check("ana", "read", "ward/4"),
            Err(Refusal::Lapsed(Reason::Closed).into())
        );
        let reply = cluster.write([ana.clone().revoke()]).await;
        counts.expect(&reply, 1, 0);
        assert!(stopping.elapsed() < MAX_LEASE / 2, "the write waited for a lease to run out");
        assert_eq!(worker.check(&ana).await, Refused);
    })
    .await;
}

#[tokio::test]
async fn an_agent_that_stops_after_its_relay_has_died_does_not_stay_listed() {
    let cluster = Cluster::start(1).await;
    let listed = async |node| cluster.client.only(node).status().await.unwrap().caches;
    let mut seen = Vec::new();
    eventually("every node lists it at the same relay", async || {
        seen = join_all((0..3).map(&listed)).await.concat();
        seen.len() == 3 && seen.iter().all(|cache| cache.relay == seen[0].relay)
    })
    .await;
    let home = cluster.nodes().iter().position(|node| node.name == seen[0].relay).unwrap();
    cluster.nodes()[home].kill();
    cluster.server(0).stop().await;
    eventually("it is gone", async || listed((home + 1) % 3).await.is_empty()).await;
}

#[tokio::test]
async fn a_planned_restart_of_an_agent_refuses_no_check() {
    let cluster = Cluster::start(1).await;
    let server = cluster.server(0);
    let mut worker = Worker::with_grace(&server.cache);
    let ana = reader("ana");
    for (restart, expected) in [Allow, Deny].into_iter().cycle().take(4).enumerate() {
        let has_restarted = Cell::new(false);
        let change = if expected == Allow { ana.clone().grant() } else { ana.clone().revoke() };
        cluster.write([change]).await;
        let restarting = async {
            server.stop().await;
            if restart == 3 {
                server.wipe().unwrap();
            }
            server.start().unwrap();
            cluster.wait_for_servers(&cluster.servers()).await.unwrap();
            has_restarted.set(true);
        };
        let checking = async {
            while !has_restarted.get() {
                assert_eq!(worker.check(&ana).await, expected, "restart {restart}");
            }
        };
        tokio::join!(restarting, checking);
    }
}

#[tokio::test]
async fn a_worker_rides_out_its_agents_absence_and_restarts() {
    let cluster = Cluster::start(0).await;
    let server = cluster.plan_server(&cluster.config().server).unwrap();
    let ana = reader("ana");
    let mut worker = cluster.worker(0);
    assert_eq!(worker.check(&ana).await, Refused);
    server.start().unwrap();
    assert_eq!(worker.check_waiting(&ana).await, Deny);

    for ending in ["stopped", "killed", "wiped"] {
        cluster.write([ana.clone().grant()]).await;
        assert_eq!(worker.check(&ana).await, Allow);
        match ending {
            "stopped" => drop(server.stop().await),
            _ => server.kill(),
        }
        if ending == "wiped" {
            server.wipe().unwrap();
        }
        cluster.write([ana.clone().revoke()]).await;
        assert_eq!(worker.check(&ana).await, Refused, "{ending}");
        server.start().unwrap();
        assert_eq!(worker.check_waiting(&ana).await, Deny, "{ending}");
    }
}

#[tokio::test]
async fn a_checkpoint_from_before_the_nodes_snapshots_is_still_of_use_after_a_power_cut() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.node_args = vec!["--snapshot-every=50".into()];
    })
    .await;
    let server = cluster.server(0);
    let ana = reader("ana");
    eventually("there is a checkpoint", async || server.data.join("checkpoint").exists()).await;
    cluster.write([ana.clone().grant()]).await;
    for _ in 0..50 {
        cluster.write([]).await;
    }
    for node in cluster.nodes() {
        let dirs = || std::fs::read_dir(&node.data).unwrap().flatten();
        let exists = async || dirs().any(|dir| dir.path().join("snapshot").exists());
        eventually("there is a snapshot", exists).await;
    }
    logged(&server, "downloaded a snapshot").await;

    server.kill();
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.start().unwrap());
    server.start().unwrap();
    cluster.wait_for_servers(&cluster.servers()).await.unwrap();
    cluster.write([]).await;
    assert_eq!(cluster.worker(0).check_waiting(&ana).await, Allow);
    let log = final_log(&server).await;
    assert_eq!(log.matches("downloaded a snapshot").count(), 1, "{log}");
}

/// One server fails so many `times`, and is `down` and then `up` for that long each time.
async fn flapping_costs_little(fault: ProcessFault, times: usize, down: Duration, up: Duration) {
    let cluster = Cluster::start(3).await;
    let server = cluster.server(0);
    let mut worker = cluster.worker(0);
    let ana = reader("ana");
    let longest = if leases_are_fixed() { LEASE } else { DEFAULT_LONGEST_LEASE };
    let flaps = async |_: &_| {
        for (time, expected) in (0..times).zip([Allow, Deny].into_iter().cycle()) {
            let change = if expected == Allow { ana.clone().grant() } else { ana.clone().revoke() };
            assert!(fault.inject(&[&server]).await);
            let outage = async {
                sleep(down).await;
                fault.heal(&server).unwrap();
                sleep(up).await;
            };
            let waited =
                Duration::from_millis(tokio::join!(cluster.write([change]), outage).0.waited_ms);
            assert!(waited < longest + SLACK, "fault {time} cost a write {waited:?}");
            assert_eq!(worker.check(&ana).await, expected, "after fault {time}");
        }
        cluster.write([ana.clone().revoke()]).await;
    };
    cluster.under_load(flaps).await;
}

#[tokio::test]
async fn an_agent_that_keeps_crashing_costs_writes_one_lease_and_answers_in_between() {
    flapping_costs_little(ProcessFault::Kill, 5, Duration::from_secs(1), Duration::from_secs(2))
        .await;
}

#[tokio::test]
async fn an_agent_that_keeps_pausing_costs_writes_one_lease_and_answers_in_between() {
    let [pause, healthy] = [750, 1_000].map(Duration::from_millis);
    flapping_costs_little(ProcessFault::Freeze, 7, pause, healthy).await;
}

#[tokio::test]
async fn a_second_agent_does_not_disturb_the_first() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.server.http = false;
    })
    .await;
    let second = cluster.server(0).argv()[1..].join(" ");
    cluster.inforce(&second).run().await.ended(1, "error");
    cluster.write([reader("ana").grant()]).await;
    assert_eq!(cluster.worker(0).check(&reader("ana")).await, Allow);
}

#[tokio::test]
async fn a_server_that_is_cut_off_in_either_direction_is_never_stale() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.server.proxied = true;
    })
    .await;
    let mut worker = cluster.worker(0);
    let ana = reader("ana");
    for (deaf, mute) in [(Flow::Cut, Flow::Cut), (Flow::Cut, Flow::Open), (Flow::Open, Flow::Cut)] {
        cluster.write([ana.clone().grant()]).await;
        assert_eq!(worker.check_waiting(&ana).await, Allow);
        cluster.network.set_to("server-1", deaf);
        cluster.network.set_from("server-1", mute);
        cluster.write([ana.clone().revoke()]).await;
        let mut answer = worker.check(&ana).await;
        // One that still hears may have been sent a last lease together with the revocation.
        if answer == Deny && matches!(deaf, Flow::Open) {
            tokio::time::sleep(inforce_protocol::LeaseLength::DEFAULT.get()).await;
            answer = worker.check(&ana).await;
        }
        assert_eq!(answer, Refused, "to it {deaf:?}, from it {mute:?}");
        cluster.network.heal();
        assert_eq!(worker.check_waiting(&ana).await, Deny);
    }
}

#[tokio::test]
async fn a_private_cache_keeps_the_same_promise_with_leases_of_its_own() {
    with_exact_counts(async |counts| {
        let cluster = Cluster::start(0).await;
        let server = cluster.plan_server(&cluster.config().server).unwrap();
        let ana = reader("ana");
        let [mut paused, mut other] = [(); 2].map(|()| Worker::private(&cluster, &server));
        assert_eq!(
            (paused.check_waiting(&ana).await, other.check_waiting(&ana).await),
            (Deny, Deny)
        );
        counts.expect(&cluster.write([ana.clone().grant()]).await, 2, 0);
        assert_eq!((paused.check(&ana).await, other.check(&ana).await), (Allow, Allow));

        paused.signal(Signal::STOP);
        cluster.write([ana.clone().revoke()]).await;
        assert_eq!(other.check(&ana).await, Deny);
        paused.signal(Signal::CONT);
        let thawed = std::time::Instant::now();
        assert_ne!(paused.check(&ana).await, Allow);
        assert_eq!(paused.check_waiting(&ana).await, Deny);

        // A cache that has just woken can lapse once more, and a write then passes it by.
        let counts_both = async || cluster.write([ana.clone().revoke()]).await.caches == 2;
        let has_recovered = async || {
            let at_first = counts_both().await;
            tokio::time::sleep(Duration::from_millis(500)).await;
            at_first && counts_both().await
        };
        eventually("writes wait for both caches again", has_recovered).await;
        assert!(thawed.elapsed() < Duration::from_secs(5), "promise 18");
        assert_eq!(paused.check(&ana).await, Deny);

        other.finish().await;
        counts.expect(&cluster.write([ana.grant()]).await, 1, 0);
    })
    .await;
}

#[tokio::test]
async fn a_server_that_returns_with_an_empty_disk_stops_counting_as_fenced() {
    with_exact_counts(async |counts| {
        let cluster = Cluster::start(2).await;
        let rebuilt = cluster.server(0);
        rebuilt.kill();
        std::fs::remove_dir_all(&rebuilt.data).unwrap();
        std::fs::remove_file(&rebuilt.cache).unwrap();
        counts.expect(&cluster.write([reader("ana").grant()]).await, 1, 1);
        rebuilt.start().unwrap();
        let counts_each_server_once = async || {
            let reply = cluster.write([reader("ana").grant()]).await;
            (reply.caches, reply.fenced) == (2, 0)
        };
        eventually("the dead agent is no longer counted", counts_each_server_once).await;
    })
    .await;
}

#[tokio::test]
async fn an_agent_logs_once_when_it_starts_refusing_and_once_when_it_stops() {
    const OUTAGE: Duration = Duration::from_secs(2);
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 1;
    })
    .await;
    let lines = || -> Vec<String> {
        let log = std::fs::read_to_string(cluster.server(0).log()).unwrap();
        log.lines().filter(|it| it.contains("refusing checks")).map(String::from).collect()
    };
    let last_says = |words| lines().last().is_some_and(|it| it.contains(words));
    eventually("the start is logged", async || last_says("stopped refusing")).await;

    cluster.nodes()[0].freeze();
    eventually("the refusal is logged", async || last_says("started refusing")).await;
    let logged = lines().len();
    sleep(OUTAGE).await;
    assert_eq!(lines().len(), logged, "{:#?}", lines());
    cluster.nodes()[0].thaw();
    eventually("its end is logged", async || lines().len() > logged).await;

    let lapse = &lines()[logged - 1..=logged];
    assert!(lapse.iter().all(|it| it.contains("majority")), "{lapse:#?}");
    let (_, length) = lapse[1].split_once("refused_ms=").unwrap();
    let refused_ms: u128 = length.split(' ').next().unwrap().parse().unwrap();
    assert!(refused_ms >= OUTAGE.as_millis(), "{lapse:#?}");
}

#[tokio::test]
async fn no_signal_that_operators_send_ends_a_member_without_a_word() {
    let cluster = Cluster::start(1).await;
    let members: [&Process; 2] = [&cluster.server(0), &cluster.nodes()[0]];
    for member in members {
        member.signal(Signal::XFSZ);
        for (signal, name) in [(Signal::HUP, "HUP"), (Signal::USR1, "USR1"), (Signal::USR2, "USR2")]
        {
            member.signal(signal);
            logged(member, &format!("ignoring SIG{name}")).await;
        }
        assert!(final_log(member).await.contains("stopping on SIGTERM"));
    }
}
