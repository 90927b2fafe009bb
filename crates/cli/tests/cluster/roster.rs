//! Nodes come, go and restart under load, and no check is refused (R3).

use std::time::{Duration, Instant};

use inforce_api::Drain;
use inforce_faults::Flow;
use inforce_protocol::ASKS_WITHIN;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::Answer::Allow;
use crate::harness::{BINARY, Cluster, LEASE, eventually, reader, reply};

async fn start(nodes: usize, spare_nodes: usize) -> Cluster {
    Cluster::start_with(|config| {
        config.nodes = nodes;
        config.spare_nodes = spare_nodes;
        config.servers = 2;
        config.node_args = vec!["--snapshot-every=200".to_owned()];
    })
    .await
}

async fn roster(cluster: &Cluster, change: &str) -> Value {
    cluster.inforce(&format!("roster {change} --json")).run().await.json()["roster"].take()
}

#[tokio::test]
async fn a_cluster_grows_to_five_and_shrinks_to_three() {
    let cluster = start(3, 2).await;
    let refused = cluster.under_load(async |load| {
        for node in &cluster.nodes()[3..] {
            node.start().unwrap();
            roster(&cluster, &format!("add {}", node.address)).await;
            load.goes_on().await;
        }
        assert_eq!(roster(&cluster, "remove node-1").await.as_array().unwrap().len(), 4);
        cluster.nodes()[0].kill();
        assert_eq!(roster(&cluster, "remove node-2").await, json!(["node-3", "node-4", "node-5"]));
        // Only the two newcomers are left, so everything now rests on their leases and vouches.
        cluster.nodes()[1..3].iter().for_each(|node| node.kill());
        sleep(2 * LEASE).await;
    });
    assert_eq!(refused.await, 0);
}

#[tokio::test]
async fn every_node_is_replaced_whether_it_leads_or_is_dead() {
    let cluster = start(3, 3).await;
    let (founders, spares) = cluster.nodes().split_at(3);
    let refused = cluster.under_load(async |load| {
        let leader = cluster.leader().await.unwrap();
        let mut leaving: Vec<_> = founders.iter().collect();
        leaving.sort_by_key(|node| node.name != leader.name);
        for (turn, (old, new)) in leaving.into_iter().zip(spares).enumerate() {
            if turn == 1 {
                old.kill();
            }
            new.start().unwrap();
            roster(&cluster, &format!("replace {} {}", old.name, new.address)).await;
            if turn == 0 {
                roster(&cluster, &format!("replace {} {}", old.name, new.address)).await;
                let misspelt = format!("roster replace nodd-1 {}", new.address);
                cluster.inforce(&misspelt).run().await.ended(2, "nodd-1 is not a member");
            }
            // A removed node that nobody stops must do no harm either.
            load.goes_on().await;
        }
        founders.iter().for_each(|node| node.kill());
        sleep(2 * LEASE).await;
    });
    assert_eq!(refused.await, 0);

    // Nobody waits for the founders any more.
    spares.iter().for_each(|node| node.restart().unwrap());
    cluster.wait_for_node(3).await.unwrap();
}

/// Only the nodes know whether a former member may still have the only copy of the audit trail.
#[tokio::test]
async fn the_nodes_judge_a_removal_that_is_run_again() {
    let cluster = start(3, 1).await;
    for _ in 0..2 {
        assert_eq!(roster(&cluster, "remove node-3").await, json!(["node-1", "node-2"]));
    }
    let replace = format!("roster replace node-3 {}", cluster.nodes()[3].address);
    cluster.inforce(&replace).run().await.ended(1, "node-3 is not a member");
}

#[tokio::test]
async fn replacing_the_only_node_is_refused_at_once_with_a_way_that_works() {
    let cluster = start(1, 2).await;
    cluster.write([reader("ana").grant()]).await;
    let (only, spares) = cluster.nodes().split_at(1);
    spares.iter().for_each(|spare| spare.start().unwrap());
    let replace = format!("roster replace node-1 {} --wait-up-to 10s", spares[0].address);
    cluster.inforce(&replace).run().await.ended(2, "add 2 nodes and then remove it");
    for spare in spares {
        roster(&cluster, &format!("add {}", spare.address)).await;
    }
    assert_eq!(roster(&cluster, "remove node-1").await, json!(["node-2", "node-3"]));
    only[0].kill();
    assert_eq!(cluster.export().await.len(), 1);
}

#[tokio::test]
async fn a_member_moves_to_another_address() {
    let cluster = start(3, 1).await;
    let nodes = cluster.nodes();
    let to = &cluster.nodes()[3].address.address;
    let refused = cluster.under_load(async |_| {
        nodes[2].kill();
        nodes[2].edit_argv(|argv| {
            let listen = argv.iter().position(|word| word == "--listen").unwrap();
            argv[listen + 1].clone_from(to);
        });
        nodes[2].start().unwrap();
        roster(&cluster, &format!("add node-3={to}")).await;
        cluster.inforce("drain node-1").run().await.succeeded();
        nodes[0].kill();
        sleep(2 * LEASE).await;
    });
    assert_eq!(refused.await, 0);
}

#[tokio::test]
async fn a_rolling_restart_of_five_refuses_no_check_and_fails_no_write() {
    let cluster = start(5, 0).await;
    let refused = cluster.under_load(async |_| {
        for node in cluster.nodes() {
            cluster.inforce(&format!("drain {}", node.name)).run().await.ended(0, "may be stopped");
            let status = cluster.client.status().await.unwrap();
            assert_ne!(status.leader, Some(node.address.name));
            assert!(node.stop().await.unwrap().success());
            node.start().unwrap();
        }
    });
    assert_eq!(refused.await, 0);
}

#[tokio::test]
async fn of_two_drains_one_waits_until_the_other_node_has_restarted() {
    let cluster = start(3, 0).await;
    let nodes = cluster.nodes();
    let drain = async |node: usize, via: usize| {
        let drain = Drain { node: nodes[node].address.name, force: false };
        let progress = cluster.client.only(via).drain(&drain).await;
        progress.map_or_else(|error| Some(error.to_string()), |it| it.waiting_for)
    };
    let mut done = [false; 2];
    eventually("one of two drains at once is done", async || {
        let (first, second) = tokio::join!(drain(0, 0), drain(1, 2));
        done = [first.is_none(), second.is_none()];
        done.contains(&true)
    })
    .await;
    assert_ne!(done, [true; 2]);
    let drained = usize::from(done[1]);
    for via in 0..3 {
        assert!(drain(1 - drained, via).await.is_some());
    }
    nodes[drained].restart().unwrap();
    eventually("the other is done", async || drain(1 - drained, 2).await.is_none()).await;
}

#[tokio::test]
async fn a_drain_outlasts_a_stall_of_its_node_and_a_restart_of_the_node_that_drove_it() {
    let cluster = Cluster::start(0).await;
    let nodes = cluster.nodes();
    let drain = async |node: usize| {
        let drain = Drain { node: nodes[node].address.name, force: false };
        let progress = cluster.client.only(0).drain(&drain).await;
        progress.map_or_else(|error| Some(error.to_string()), |it| it.waiting_for)
    };
    let waits_for_the_first = async || {
        drain(2).await.expect("two nodes are drained at once").contains("which has been drained")
    };
    eventually("the first is done", async || drain(1).await.is_none()).await;
    nodes[1].freeze();
    sleep(Duration::from_millis(1_500)).await;
    nodes[1].thaw();
    eventually("the second waits after a stall", waits_for_the_first).await;
    // The drained node can give this reason only while it hears the driver.
    let second = Drain { node: nodes[2].address.name, force: false };
    eventually("the drained node has heard", async || {
        let lack = cluster.client.only(1).drain(&second).await.ok().and_then(|it| it.waiting_for);
        lack.is_some_and(|it| it.contains("which has been drained"))
    })
    .await;
    nodes[0].restart().unwrap();
    eventually("the second waits after a restart", waits_for_the_first).await;
    nodes[1].restart().unwrap();
    eventually("the second is done", async || drain(2).await.is_none()).await;
}

#[tokio::test]
async fn the_drain_of_a_stalled_node_counts_once_it_is_back() {
    let cluster = Cluster::start(0).await;
    let nodes = cluster.nodes();
    let drain = async |node: usize| {
        let drain = Drain { node: nodes[node].address.name, force: false };
        let progress = cluster.client.only(0).drain(&drain).await;
        progress.map_or_else(|error| Some(error.to_string()), |it| it.waiting_for)
    };
    // Ten heartbeats.
    sleep(Duration::from_secs(1)).await;
    nodes[1].freeze();
    sleep(Duration::from_secs(2)).await;
    eventually("the first is done", async || drain(1).await.is_none()).await;
    nodes[1].thaw();
    eventually("the second waits for it", async || {
        drain(2).await.expect("two nodes are drained at once").contains("which has been drained")
    })
    .await;
    nodes[1].restart().unwrap();
    eventually("the second is done", async || drain(2).await.is_none()).await;
}

#[tokio::test]
async fn a_leader_that_is_frozen_or_cut_off_is_replaced_and_comes_back_as_a_follower() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 2;
        config.proxied_nodes = true;
    });
    let cluster = cluster.await;
    let refused = cluster.under_load(async |load| {
        let leader = cluster.leader().await.unwrap();
        leader.freeze();
        load.goes_on().await;
        leader.thaw();
        // That waits until the other two serve, and the old leader is one of them.
        let spared = cluster.nodes().iter().find(|it| it.name != leader.name).unwrap();
        cluster.inforce(&format!("drain {}", spared.name)).run().await.succeeded();

        let leader = cluster.leader().await.unwrap();
        cluster.network.set_around(&leader.name, Flow::Cut);
        load.goes_on().await;
        cluster.network.heal();
    });
    assert_eq!(refused.await, 0);
}

#[tokio::test]
async fn broken_connections_to_a_live_leader_cause_no_election() {
    let cluster = Cluster::start_with(|config| config.proxied_nodes = true).await;
    let leader = cluster.leader().await.unwrap();
    let term = cluster.client.status().await.unwrap().term;
    let resets = cluster.under_load(async |load| {
        for _ in 0..5 {
            cluster.network.reset(&leader.name);
            load.goes_on().await;
        }
    });
    resets.await;
    assert_eq!(cluster.client.status().await.unwrap().term, term);
}

#[tokio::test]
async fn followers_that_lose_the_leader_in_turn_cause_no_election() {
    let cluster = Cluster::start_with(|config| config.proxied_nodes = true).await;
    let leader = cluster.leader().await.unwrap();
    let term = cluster.client.status().await.unwrap().term;
    for follower in cluster.nodes().iter().filter(|node| node.name != leader.name) {
        cluster.network.set(&leader.name, &follower.name, Flow::Cut);
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.network.heal();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(cluster.client.status().await.unwrap().term, term);
}

/// Resets in quick succession also break the calls that ask whether the leader is still there.
#[tokio::test]
async fn a_leader_is_not_taken_for_dead_because_a_new_connection_breaks_too() {
    let cluster = Cluster::start_with(|config| config.proxied_nodes = true).await;
    let leader = cluster.leader().await.unwrap();
    let term = cluster.client.status().await.unwrap().term;
    let resets = cluster.under_load(async |load| {
        for _ in 0..5 {
            let started = Instant::now();
            while started.elapsed() < Duration::from_millis(30) {
                cluster.network.reset(&leader.name);
                std::thread::sleep(Duration::from_micros(100));
            }
            load.goes_on().await;
        }
    });
    resets.await;
    assert_eq!(cluster.client.status().await.unwrap().term, term);
}

#[tokio::test]
async fn nothing_that_would_leave_the_caches_without_a_majority_goes_ahead() {
    let cluster = start(3, 1).await;
    let briefly = |line: &str| cluster.inforce(&format!("{line} --wait-up-to 1s")).run();
    let refused = cluster.under_load(async |_| {
        cluster.nodes()[2].kill();
        briefly("drain node-1").await.ended(1, "waiting for node-3");
        briefly("drain node-1 --force").await.ended(1, "waiting for node-3");
        briefly("roster remove node-2").await.ended(1, "waiting for node-3");
        let absent = &cluster.nodes()[3].address;
        briefly(&format!("roster add {absent}")).await.ended(1, "waiting for node-4");
        briefly("roster remove node-4").await.ended(1, "not a member");

        briefly("roster remove node-9").await.ended(1, "not a member");
        assert_eq!(roster(&cluster, "remove node-3").await, json!(["node-1", "node-2"]));
        briefly("roster remove node-2").await.ended(2, "fewer than 2");
    });
    assert_eq!(refused.await, 0);

    for body in [json!({}), json!({"add": {"name": "node-4", "address": "nowhere"}})] {
        let request = cluster.http(0, Method::POST, "/v1/roster").json(&body);
        assert_eq!(reply(request).await.0, 400, "{body}");
    }
}

/// Servers dial every member, and refuse from the moment that one shows them another history (H1).
#[tokio::test]
async fn a_node_that_is_down_does_not_join_until_it_has_shown_what_its_disk_holds() {
    let cluster = Cluster::start_with(|config| {
        config.spare_nodes = 1;
        config.servers = 1;
    })
    .await;
    let trial = &cluster.nodes()[3];
    let address = trial.address.to_string();
    let server = cluster.server(0);
    cluster.write([reader("ana").grant()]).await;
    server.edit_argv(|argv| {
        let at = argv.iter().position(|it| *it == address).unwrap();
        argv.drain(at - 1..=at);
    });
    server.restart().unwrap();
    trial.edit_argv(|argv| {
        while let Some(at) = argv.iter().position(|it| it == "--peer") {
            argv.drain(at..at + 2);
        }
    });
    trial.start().unwrap();
    let init = cluster.inforce(&format!("init --peer {address} --tls"));
    init.arg(cluster.operator_tls()).run().await.succeeded();
    trial.kill();

    let add = format!("roster add {address} --url {}", cluster.nodes()[0].url);
    cluster.inforce(&format!("{add} --wait-up-to 1s")).run().await.ended(1, "node-4 to answer");
    trial.start().unwrap();
    cluster.wait_for_node(3).await.unwrap();
    sleep(ASKS_WITHIN).await;
    assert_eq!(cluster.worker(0).check(&reader("ana")).await, Allow);
    cluster.inforce(&add).run().await.ended(2, "holds the log of another history");
}

#[tokio::test]
async fn a_new_node_counts_only_once_every_cache_holds_its_leases() {
    let cluster = Cluster::start_with(|config| {
        config.spare_nodes = 1;
        config.servers = 2;
        config.server.proxied = true;
    })
    .await;
    let new = &cluster.nodes()[3];
    cluster.network.set("server-1", "node-4", Flow::Cut);
    new.start().unwrap();
    let add = format!("roster add {} --wait-up-to 1s", new.address);
    eventually("only a cache is missing", async || {
        let ran = cluster.inforce(&add).run().await;
        assert_eq!(ran.code, Some(1), "{ran:?}");
        ran.stderr.contains("gave up waiting for all 2 caches")
    })
    .await;
    cluster.network.heal();
    for (command, hint) in [("status", "roster remove node-4"), ("doctor", "unfinished for node-4")]
    {
        let gives_it = async || cluster.inforce(command).run().await.stdout.contains(hint);
        eventually("the abandoned change is shown", gives_it).await;
    }
    assert_eq!(roster(&cluster, &format!("add {}", new.address)).await[3], "node-4");
}

#[tokio::test]
async fn a_learner_that_has_died_is_given_up_while_a_voter_is_down() {
    let cluster = Cluster::start_with(|config| {
        config.spare_nodes = 1;
        config.servers = 2;
        config.server.proxied = true;
    })
    .await;
    let new = &cluster.nodes()[3];
    cluster.network.set("server-1", "node-4", Flow::Cut);
    new.start().unwrap();
    waits_for_a_link(&cluster, &format!("roster add {}", new.address), "node-4").await;
    let refused = cluster.under_load(async |_| {
        cluster.nodes()[2..].iter().for_each(|node| node.kill());
        assert_eq!(roster(&cluster, "remove node-4").await, json!(["node-1", "node-2", "node-3"]));
    });
    assert_eq!(refused.await, 0);
}

/// Two servers with adaptive leases, whose links can be cut.
async fn start_with_proxied_servers(spare_nodes: usize) -> Cluster {
    Cluster::start_with(|config| {
        config.spare_nodes = spare_nodes;
        config.servers = 2;
        config.server.proxied = true;
        config.server.lease = None;
    })
    .await
}

/// Repeats `command` until it lacks only the link from one server to `node`. It must never succeed.
async fn waits_for_a_link(cluster: &Cluster, command: &str, node: &str) {
    let lack =
        format!("gave up waiting for all 2 caches to reach {node} and hold its leases (1 do)");
    eventually("only a link is missing", async || {
        let ran = cluster.inforce(&format!("{command} --wait-up-to 3s")).run().await;
        assert_eq!(ran.code, Some(1), "{ran:?}");
        ran.stderr.contains(&lack)
    })
    .await;
}

#[tokio::test]
async fn a_node_is_not_replaced_by_one_that_a_server_cannot_reach() {
    let cluster = start_with_proxied_servers(1).await;
    let new = &cluster.nodes()[3];
    cluster.network.set("server-1", "node-4", Flow::Cut);
    new.start().unwrap();
    let replace = format!("replace node-1 {}", new.address);
    waits_for_a_link(&cluster, &format!("roster {replace}"), "node-4").await;
    cluster.network.heal();
    assert_eq!(roster(&cluster, &replace).await, json!(["node-2", "node-3", "node-4"]));
}

#[tokio::test]
async fn a_node_is_not_drained_or_removed_while_a_server_cannot_reach_another() {
    let cluster = start_with_proxied_servers(0).await;
    cluster.network.set("server-1", "node-3", Flow::Cut);
    cluster.nodes()[2].restart().unwrap();
    cluster.wait_for_node(2).await.unwrap();
    waits_for_a_link(&cluster, "drain node-1", "node-3").await;
    waits_for_a_link(&cluster, "roster remove node-1", "node-3").await;
    let drain = format!("drain node-1 --wait-up-to 1s --url {}", cluster.nodes()[2].url);
    cluster.inforce(&drain).run().await.ended(1, "server-1 has no link to node-3");
    cluster.network.heal();
    cluster.inforce("drain node-1").run().await.succeeded();
}

#[tokio::test]
async fn a_link_that_is_only_idle_holds_up_no_drain_and_one_that_is_silently_cut_does() {
    let cluster = start_with_proxied_servers(0).await;
    cluster.network.set("server-1", "node-3", Flow::Cut);
    // Longer than a node counts a link that carries nothing.
    sleep(Duration::from_secs(13)).await;
    cluster.inforce("drain node-3 --wait-up-to 3s").run().await.succeeded();
    waits_for_a_link(&cluster, "drain node-1", "node-3").await;
}

#[tokio::test]
async fn a_voter_is_not_moved_to_an_address_where_it_does_not_answer() {
    let cluster = start(3, 1).await;
    let nowhere = &cluster.nodes()[3].address.address;
    cluster.nodes()[2].kill();
    let moved =
        cluster.inforce(&format!("roster add node-2={nowhere} --wait-up-to 5s")).run().await;
    moved.ended(2, "node-2 does not answer at");
    cluster.write([reader("ana").grant()]).await;
}

#[tokio::test]
async fn a_node_that_has_just_restarted_calls_no_member_a_stranger() {
    let cluster = start(3, 0).await;
    let nodes = cluster.nodes();
    nodes.iter().for_each(|node| node.kill());
    nodes[0].start().unwrap();
    eventually("it answers", async || cluster.client.only(0).status().await.is_ok()).await;
    let alone = cluster.inforce("roster remove node-3 --timeout 1s").run().await;
    assert_eq!(alone.code, Some(75), "{alone:#?}");
    nodes[1..].iter().for_each(|node| node.start().unwrap());
    assert_eq!(roster(&cluster, "remove node-3").await, json!(["node-1", "node-2"]));
}

#[tokio::test]
async fn the_archiver_turns_to_the_nodes_that_its_settings_name_now() {
    let cluster = Cluster::start(0).await;
    let settings = cluster.dir().join("upkeep.toml");
    let name_only = |node: usize| {
        std::fs::write(&settings, format!("url = [\"{}\"]", cluster.nodes()[node].url)).unwrap();
    };
    name_only(0);
    let [dir, config] = [cluster.dir(), &settings].map(|it| it.display().to_string());
    let argv = [BINARY, "archive", &dir, "--cluster", &dir, "--config", &config].map(String::from);
    let archiver = inforce_local::Process::new(argv.into(), cluster.dir().join("archiver.log"));
    archiver.start().unwrap();
    cluster.wait_for_archive().await;
    cluster.nodes()[0].kill();
    name_only(1);
    cluster.wait_for_archive().await;
}
