//! Disks that come back empty, old or damaged, that fill up, and that all stop at once (D1 to D7).

mod histories;
mod layers;
mod stalls;
mod syncs;
mod trials;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use inforce_api::WriteRequest;
use inforce_faults::Wipe;
use inforce_faults::disk::reboot;
use inforce_local::Node;
use reqwest::Method;
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};

use crate::expiry::build_false_clock;
use crate::harness::{Answer, Cluster, LEASE, Ran, eventually, final_log, logged, reader};

async fn start() -> Cluster {
    Cluster::start_with(|config| {
        config.servers = 2;
        config.node_args = vec!["--snapshot-every=200".to_owned()];
    })
    .await
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn damage(node: &Node) {
    for file in files(&node.data) {
        let mut bytes = fs::read(&file).unwrap();
        bytes.iter_mut().skip(20).step_by(101).for_each(|byte| *byte ^= 0x10);
        fs::write(file, bytes).unwrap();
    }
}

async fn waits_for(cluster: &Cluster, node: usize, member: &str) {
    let client = cluster.client.only(node);
    eventually("the node says whom it waits for", async || {
        client.status().await.unwrap().waiting_for.iter().map(|name| name.as_str()).eq([member])
    })
    .await;
}

#[tokio::test]
async fn empty_old_and_damaged_disks_are_repaired_under_load_with_no_check_refused() {
    let cluster = start().await;
    let nodes = cluster.nodes();
    let old = cluster.dir().join("old-disk");
    let refused = cluster.under_load(async |load| {
        let restart = async |index: usize, fault: &dyn Fn(&Node)| {
            nodes[index].kill();
            fault(&nodes[index]);
            nodes[index].start().unwrap();
            cluster.wait_for_node(index).await.unwrap();
            load.goes_on().await;
        };
        restart(1, &|node| copy(&node.data, &old)).await;
        restart(0, &|node| node.wipe().unwrap()).await;
        restart(1, &|node| node.wipe().map(|()| copy(&old, &node.data)).unwrap()).await;
        restart(2, &damage).await;
    });
    assert_eq!(refused.await, 0);
    logged(&nodes[2], "set aside").await;
}

/// Under plain Raft the wiped node would elect the one that never had the revocation.
#[tokio::test]
async fn a_revocation_that_only_one_good_disk_holds_is_not_lost() {
    let cluster = start().await;
    let nodes = cluster.nodes();
    cluster.write([reader("ana").grant(), reader("bo").grant()]).await;
    nodes[2].kill();
    cluster.write([reader("ana").revoke()]).await;

    nodes[..2].iter().for_each(|node| node.kill());
    nodes[1].wipe().unwrap();
    nodes[1..].iter().for_each(|node| reboot(node).unwrap());
    nodes[1..].iter().for_each(|node| node.start().unwrap());
    waits_for(&cluster, 1, "node-1").await;
    waits_for(&cluster, 2, "node-1").await;
    nodes[0].start().unwrap();
    assert_eq!(cluster.export().await, ["bo,read,ward/4"]);
}

#[tokio::test]
async fn the_whole_cluster_comes_back_by_itself_even_with_one_disk_lost() {
    let cluster = start().await;
    let nodes = cluster.nodes();
    let cuts = cluster.under_load(async |load| {
        for lose_the_leaders_disk in [false, true] {
            let leader = cluster.leader().await.unwrap();
            nodes.iter().for_each(|node| node.freeze());
            nodes.iter().for_each(|node| node.kill());
            if lose_the_leaders_disk {
                leader.wipe().unwrap();
            }
            tokio::time::sleep(LEASE).await;
            nodes.iter().for_each(|node| node.start().unwrap());
            load.goes_on().await;
            for index in 0..nodes.len() {
                cluster.wait_for_node(index).await.unwrap();
            }
        }
    });
    assert!(cuts.await > 0, "with no node alive, checks are refused");
}

#[tokio::test]
async fn power_cuts_that_drop_every_unsynced_byte_lose_nothing_acknowledged() {
    let cluster = start().await;
    syncs::watch(&cluster).await;
    let nodes = cluster.nodes();
    let mut dropped = 0;
    let cuts = cluster.under_load(async |load| {
        for _ in 0..6 {
            nodes.iter().for_each(|node| node.signal(Signal::KILL));
            nodes.iter().for_each(|node| node.kill());
            dropped += nodes.iter().map(|node| syncs::drop_unsynced(&node.data)).sum::<u64>();
            nodes.iter().for_each(|node| node.start().unwrap());
            load.goes_on().await;
        }
    });
    cuts.await;
    assert!(dropped > 0, "no cut found a write in progress");
}

/// Otherwise a whole fleet would download the state at once.
#[tokio::test]
async fn a_power_cut_that_drops_every_unsynced_byte_spares_the_checkpoint_and_its_ranges() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.node_args = vec!["--snapshot-every=50".into()];
    })
    .await;
    let nodes = cluster.nodes();
    let server = cluster.server(0);
    syncs::watch(&cluster).await;
    let downloads = || fs::read_to_string(server.log()).unwrap().matches("downloaded").count();
    server.stop().await;
    let earlier = downloads();
    syncs::restart_watched(&cluster, &server, &server.data);
    eventually("there is a checkpoint", async || server.data.join("checkpoint").exists()).await;
    eventually("its download is logged", async || downloads() > earlier).await;
    let before = downloads();
    for _ in 0..60 {
        cluster.write([]).await;
    }
    let has = |node: &Node, name| files(&node.data).iter().any(|file| file.ends_with(name));
    let saved = async || nodes.iter().all(|node| has(node, "ranges") && has(node, "snapshot"));
    eventually("there are snapshots", saved).await;

    server.kill();
    nodes.iter().for_each(|node| node.kill());
    for data in nodes.iter().map(|node| &node.data).chain([&server.data]) {
        syncs::drop_unsynced(data);
    }
    nodes.iter().for_each(|node| node.start().unwrap());
    server.start().unwrap();
    cluster.write([reader("ana").grant()]).await;
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Answer::Allow);
    let log = final_log(&server).await;
    assert_eq!(downloads(), before, "{log}");
}

#[tokio::test]
async fn a_power_cut_spares_the_deltas_of_a_checkpoint_and_damage_to_them_costs_no_download() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 1;
    })
    .await;
    let server = cluster.server(0);
    crate::storage::grow(&cluster, 12).await;
    cluster.write([reader("ana").grant()]).await;
    syncs::build(&cluster);
    syncs::restart_watched(&cluster, &server, &server.data);
    eventually("there is a base", async || server.data.join("checkpoint").exists()).await;
    let revoked = cluster.write([reader("ana").revoke()]).await.position;
    crate::storage::grow(&cluster, 6).await;
    // One record at least is then whole and synced, since another has been begun.
    let deltas = server.data.join("checkpoint-deltas");
    let length = || deltas.metadata().map_or(0, |it| it.len());
    eventually("deltas are appended", async || length() > 1_000_000).await;
    crate::storage::grow(&cluster, 3).await;
    eventually("more are", async || length() > 6_500_000).await;

    let count = |words| fs::read_to_string(server.log()).unwrap().matches(words).count();
    let downloads = count("downloaded");
    for (nth, is_damaged) in [false, true].into_iter().enumerate() {
        server.kill();
        syncs::drop_unsynced(&server.data);
        if is_damaged {
            let mut bytes = fs::read(&deltas).unwrap();
            bytes[100] ^= 1;
            fs::write(&deltas, bytes).unwrap();
        }
        server.start().unwrap();
        eventually("it has loaded", async || count("loaded the checkpoint") > nth).await;
        let log = fs::read_to_string(server.log()).unwrap();
        let (_, line) = log.rsplit_once("loaded the checkpoint").unwrap();
        let digits = line.split(|it: char| !it.is_ascii_digit()).find(|it| !it.is_empty());
        let loaded: u64 = digits.unwrap().parse().unwrap();
        assert_eq!(loaded >= revoked.0, !is_damaged, "{revoked}: {log}");
        assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Answer::Deny);
    }
    assert_eq!(count("downloaded"), downloads);
}

/// After a power cut the nodes are ready one by one, and a write must not wait for the last.
#[tokio::test]
async fn a_node_that_is_still_starting_soon_sends_a_write_elsewhere() {
    let cluster = Cluster::start(0).await;
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes()[0].start().unwrap();
    let client = cluster.client().with_timeout(std::time::Duration::from_secs(4));
    eventually("it listens", async || client.only(0).status().await.is_ok()).await;
    let error = client.write_once(0, &WriteRequest::new(Vec::new())).await.unwrap_err();
    assert_eq!(error.outcome(), inforce_api::Outcome::NotApplied, "{error}");
}

#[tokio::test]
async fn a_failed_sync_stops_its_node_and_acknowledges_nothing() {
    let cluster = Cluster::start(1).await;
    syncs::watch(&cluster).await;
    let [working, failing, down] = cluster.nodes() else { unreachable!() };
    down.kill();
    cluster.write([reader("ana").grant()]).await;

    syncs::set_failing(failing, true);
    let request = WriteRequest::new(vec![reader("ana").revoke()]);
    assert!(cluster.client.clone().with_timeout(3 * LEASE).write(&request).await.is_err());
    eventually("the node stops", async || !failing.is_running()).await;
    assert!(failing.log_tail().contains("Input/output error"), "{}", failing.log_tail());
    assert!(working.is_running());

    syncs::set_failing(failing, false);
    syncs::drop_unsynced(&failing.data);
    [failing, down].iter().for_each(|node| node.start().unwrap());
    cluster.client.write(&request).await.unwrap();
    assert!(cluster.export().await.is_empty());
}

#[tokio::test]
async fn a_member_that_is_gone_for_good_is_waited_for_until_an_operator_excuses_it() {
    let cluster = start().await;
    cluster.write([reader("ana").grant()]).await;
    let peers: Vec<_> = cluster.node_addresses().iter().map(ToString::to_string).collect();
    let line = format!("excuse node-3 --timeout 1s --peer {} --tls", peers.join(","));
    let excuse = |tls: &Path| cluster.inforce(&line).arg(tls).run();
    excuse(cluster.operator_tls()).await.ended(1, "no node is waiting for node-3");

    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| reboot(node).unwrap());
    cluster.nodes()[..2].iter().for_each(|node| node.start().unwrap());
    waits_for(&cluster, 0, "node-3").await;
    waits_for(&cluster, 1, "node-3").await;
    excuse(&cluster.server(0).tls).await.ended(1, "does not answer");
    excuse(cluster.operator_tls()).await.ended(0, "node-1 and node-2 will go on");
    assert_eq!(cluster.export().await, ["ana,read,ward/4"]);
}

#[tokio::test]
async fn with_a_member_dead_a_restart_of_three_and_a_power_cut_of_five_need_no_operator() {
    for (size, victims) in [(3, 1..2), (5, 1..5)] {
        let cluster = Cluster::start_with(|it| {
            it.nodes = size;
            it.servers = 1;
        })
        .await;
        let dead = &cluster.nodes()[0];
        let victims = &cluster.nodes()[victims];
        cluster.write([reader("ana").grant(), reader("bo").grant()]).await;
        dead.kill();
        cluster.write([reader("ana").revoke()]).await;
        victims.iter().for_each(|node| node.kill());
        victims.iter().filter(|_| size == 5).for_each(|node| reboot(node).unwrap());
        victims.iter().for_each(|node| node.start().unwrap());
        assert_eq!(cluster.export().await, ["bo,read,ward/4"]);
    }
}

#[tokio::test]
async fn an_excuse_that_would_lose_what_a_cache_has_seen_must_be_forced() {
    let cluster = start().await;
    let nodes = cluster.nodes();
    cluster.write([reader("ana").grant()]).await;
    cluster.wait_for_node(1).await.unwrap();
    nodes[1].kill();
    cluster.write([reader("ana").revoke()]).await;
    nodes.iter().for_each(|node| node.kill());
    nodes[0].wipe().unwrap();
    nodes[..2].iter().for_each(|node| node.start().unwrap());

    eventually("the status gives the command, its risk and the caches' word", async || {
        let status = cluster.client.only(1).status().await.unwrap();
        let advice = status.outage.map(|it| it.advice).unwrap_or_default();
        ["`inforce doctor`", "`inforce excuse node-3`", "are lost", "heard from: 2"]
            .iter()
            .all(|it| advice.contains(it))
    })
    .await;
    logged(&nodes[1], "`inforce excuse node-3`").await;
    let peers: Vec<_> = cluster.node_addresses().iter().map(ToString::to_string).collect();
    let line = format!("excuse node-3 --peer {} --tls", peers.join(","));
    let excuse = || cluster.inforce(&line).arg(cluster.operator_tls());
    excuse().run().await.ended(1, "add --force");
    waits_for(&cluster, 0, "node-3").await;
    excuse().arg("--force").run().await.ended(0, "node-1 and node-2 will go on");
    assert_eq!(cluster.export().await, ["ana,read,ward/4"]);
}

#[tokio::test]
async fn a_running_worker_answers_again_once_a_forced_excuse_has_shortened_the_log() {
    let cluster = Cluster::start(1).await;
    let nodes = cluster.nodes();
    let mut worker = cluster.worker(0);
    cluster.write([reader("ana").grant()]).await;
    cluster.wait_for_node(1).await.unwrap();
    nodes[1].kill();
    // Far more positions than the shortened log gains by itself.
    for _ in 0..200 {
        cluster.write([reader("ana").revoke()]).await;
    }
    assert_eq!(worker.check_waiting(&reader("ana")).await, Answer::Deny);
    nodes.iter().for_each(|node| node.kill());
    nodes[0].wipe().unwrap();
    nodes[..2].iter().for_each(|node| node.start().unwrap());

    waits_for(&cluster, 0, "node-3").await;
    let peers: Vec<_> = cluster.node_addresses().iter().map(ToString::to_string).collect();
    let line = format!("excuse node-3 --force --peer {} --tls", peers.join(","));
    cluster.inforce(&line).arg(cluster.operator_tls()).run().await.succeeded();
    eventually("it answers", async || worker.check(&reader("ana")).await == Answer::Allow).await;
}

#[tokio::test]
async fn init_of_emptied_nodes_must_be_forced_even_if_the_servers_are_not_back_yet() {
    let cluster = Cluster::start(1).await;
    let agent = cluster.server(0);
    let mut worker = cluster.worker(0);
    cluster.write([reader("ana").grant()]).await;
    assert_eq!(worker.check_waiting(&reader("ana")).await, Answer::Allow);
    agent.freeze();
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.wipe().unwrap());
    cluster.nodes().iter().for_each(|node| node.start().unwrap());
    for node in cluster.nodes() {
        eventually("it waits", async || node.log_tail().contains("if the cluster is new")).await;
    }

    let peers: Vec<_> = cluster.node_addresses().iter().map(ToString::to_string).collect();
    let line = format!("init --peer {} --tls", peers.join(","));
    let init = || cluster.inforce(&line).arg(cluster.operator_tls());
    let early = init().spawn();
    tokio::time::sleep(Duration::from_secs(1)).await;
    agent.thaw();
    Ran::wait(early).await.ended(1, "they need `inforce restore`");
    eventually("the status says so too", async || {
        let outage = cluster.client.only(0).status().await.unwrap().outage;
        outage.is_some_and(|it| it.advice.contains("need `inforce restore`"))
    })
    .await;
    cluster.inforce("status").run().await.ended(75, "are empty");

    init().arg("--force").run().await.succeeded();
    cluster.write([reader("bo").grant()]).await;
    cluster.wait_for_servers(&[agent]).await.unwrap();
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Answer::Deny);
}

/// Otherwise the server would ignore the new nodes, and follow old ones that returned (H1).
#[tokio::test]
async fn a_server_follows_a_forced_init_on_clocks_that_are_all_behind() {
    let cluster = Cluster::start(1).await;
    let mut worker = cluster.worker(0);
    cluster.write([reader("ana").grant()]).await;
    cluster.nodes().iter().for_each(|node| node.kill());
    eventually("it refuses", async || worker.check(&reader("ana")).await == Answer::Refused).await;
    let preload = format!("LD_PRELOAD={}", build_false_clock(cluster.dir()).display());
    let switch = cluster.dir().join("ahead");
    fs::write(&switch, "-600").unwrap();
    for node in cluster.nodes() {
        let env = ["env".to_owned(), preload.clone(), format!("AHEAD={}", switch.display())];
        node.edit_argv(|argv| drop(argv.splice(..0, env)));
        node.wipe().unwrap();
        node.start().unwrap();
    }
    for node in 0..3 {
        eventually("it has heard the server", async || {
            let outage = cluster.client.only(node).status().await.ok().and_then(|it| it.outage);
            outage.is_some_and(|it| it.advice.contains("need `inforce restore`"))
        })
        .await;
    }

    let peers: Vec<_> = cluster.node_addresses().iter().map(ToString::to_string).collect();
    let line = format!("init --force --peer {} --tls", peers.join(","));
    cluster.inforce(&line).arg(cluster.operator_tls()).run().await.succeeded();
    eventually("it follows", async || worker.check(&reader("ana")).await == Answer::Deny).await;
}

/// A limit on the size of files stands in for a full disk, and needs no root.
#[tokio::test]
async fn a_full_disk_stops_its_node_acknowledges_nothing_and_recovers_once_there_is_room() {
    const ROOM: u64 = 100_000;
    for full_node_leads in [true, false] {
        let cluster = Cluster::start(1).await;
        // The log must outgrow the room even when it is compressed.
        let others = (2..20_000_u32).map(|it| reader(blake3::hash(&it.to_le_bytes())));
        cluster.write(others.chain([0, 1].map(reader)).map(|it| it.grant())).await;
        let leader = cluster.leader().await.unwrap();
        let mut followers = cluster.nodes().iter().filter(|node| node.name != leader.name);
        let down = followers.next().unwrap();
        let follower = followers.next().unwrap();
        down.kill();
        cluster.write([reader(0).revoke()]).await;

        let full = if full_node_leads { &leader } else { follower };
        let limit = Rlimit { current: Some(ROOM), maximum: Some(ROOM) };
        prlimit(Pid::from_raw(full.pid().unwrap().cast_signed()), Resource::Fsize, limit).unwrap();
        let request = WriteRequest::new(vec![reader(1).revoke()]);
        assert!(cluster.client.clone().with_timeout(3 * LEASE).write(&request).await.is_err());
        eventually("the node stops", async || !full.is_running()).await;
        assert_eq!(full.exit_status().unwrap().code(), Some(1));
        assert!(full.log_tail().contains("make room"), "{}", full.log_tail());

        [full, down].iter().for_each(|node| node.start().unwrap());
        cluster.client.write(&request).await.unwrap();
        assert_eq!(cluster.export().await.len(), 19_998);
    }
}

/// The body is no JSON, so a 400 shows that it was parsed, and when.
#[tokio::test]
async fn after_a_power_cut_a_large_request_is_not_parsed_until_the_servers_have_had_their_time() {
    let cluster = Cluster::start(1).await;
    let nodes = cluster.nodes();
    let send = async || {
        let request = cluster.http(0, Method::POST, "/v1/changes").body(vec![b'x'; 3 << 20]);
        request.send().await.unwrap().status()
    };
    nodes.iter().for_each(|node| node.kill());
    nodes[0].start().unwrap();
    eventually("the node has turned the server away", async || {
        let status = cluster.http(0, Method::GET, "/v1/status").send().await;
        let Ok(status) = status else { return false };
        status.text().await.unwrap().contains("Servers heard from: 1")
    })
    .await;
    assert_eq!(send().await, 503);

    cluster.server(0).kill();
    let began = Instant::now();
    nodes[1..].iter().for_each(|node| node.start().unwrap());
    eventually("the request is parsed", async || send().await == 400).await;
    assert!(began.elapsed() >= Duration::from_secs(2), "it did not wait for the server");
}
