//! Servers and relays that miss a restore, beside old nodes that run again (H5, H7).

use std::time::{Duration, Instant};

use inforce_api::WriteRequest;
use inforce_faults::Wipe;
use inforce_local::Process;
use tokio::time::sleep;

use crate::backups::{CONFIRMED, restore};
use crate::foundings::reports;
use crate::harness::Answer::{Allow, Deny, Refused};
use crate::harness::{Cluster, Worker, eventually, reader};

/// One node, one spare, and a server that allows Ana, behind a relay if `sites` is 1.
async fn with_a_backup(sites: usize) -> Cluster {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.spare_nodes = 1;
        config.servers = 1;
        config.sites = sites;
        config.relays_per_site = 1;
        config.server.site = sites.checked_sub(1);
    })
    .await;
    cluster.write([reader("ana").grant()]).await;
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Allow);
    cluster.inforce("backup monday").run().await.succeeded();
    cluster
}

/// Stops the old node, restores its backup onto the spare, and revokes Ana's grant there.
async fn restore_and_revoke(cluster: &Cluster) {
    let [old, new] = cluster.nodes() else { unreachable!() };
    old.kill();
    new.start().unwrap();
    restore(cluster, 1..2, &format!("monday {CONFIRMED}")).run().await.succeeded();
    let client = cluster.client.only(1);
    client.release().await.unwrap();
    client.write(&WriteRequest::new(vec![reader("ana").revoke()])).await.unwrap();
}

/// The old node serves again. The `absent` then return, and the new node answers them 1 s later.
async fn never_allows(cluster: &Cluster, absent: &[&Process], return_: fn(&Process)) {
    let [old, new] = cluster.nodes() else { unreachable!() };
    let mut worker = cluster.worker(0);
    new.freeze();
    old.start().unwrap();
    cluster.wait_for_node(0).await.unwrap();
    let began = Instant::now();
    absent.iter().for_each(|process| return_(process));
    let checks = async {
        while began.elapsed() < Duration::from_secs(3) {
            assert_ne!(worker.check(&reader("ana")).await, Allow, "after {:?}", began.elapsed());
            sleep(Duration::from_millis(2)).await;
        }
    };
    // On a thread, so that nothing in this test can make it late.
    let thaw = tokio::task::spawn_blocking({
        let new = new.clone();
        move || {
            std::thread::sleep(Duration::from_secs(1));
            new.thaw();
        }
    });
    tokio::join!(checks, thaw).1.unwrap();
    assert_eq!(worker.check_waiting(&reader("ana")).await, Deny);
}

#[tokio::test]
async fn a_server_that_stalls_through_a_restore_asks_the_new_node_before_it_answers() {
    let cluster = with_a_backup(0).await;
    let server = cluster.server(0);
    server.freeze();
    restore_and_revoke(&cluster).await;
    never_allows(&cluster, &[&server], Process::thaw).await;
}

#[tokio::test]
async fn so_does_a_server_that_starts_late_and_without_its_data() {
    let cluster = with_a_backup(0).await;
    let server = cluster.server(0);
    server.kill();
    server.wipe().unwrap();
    restore_and_revoke(&cluster).await;
    never_allows(&cluster, &[&server], |it| it.start().unwrap()).await;
}

/// The old node serves on, and the agent restarts at once. That is all that a machine sees which was
/// paused, or starved, between one agent and the next.
#[tokio::test]
async fn so_does_an_agent_whose_predecessor_had_a_lease_a_moment_ago() {
    let cluster = with_a_backup(0).await;
    let [old, new] = cluster.nodes() else { unreachable!() };
    let server = cluster.server(0);
    let argv = server.argv();
    server.kill();
    server.edit_argv(|argv| argv.extend(["--route".into(), format!("{}=127.0.0.1:1", new.name)]));
    new.edit_argv(|argv| argv.extend(["--route".into(), format!("{}=127.0.0.1:1", old.name)]));
    restore_and_revoke(&cluster).await;
    new.freeze();
    old.start().and_then(|()| server.start()).unwrap();
    let mut worker = cluster.worker(0);
    assert_eq!(worker.check_waiting(&reader("ana")).await, Allow);

    server.stop().await;
    server.edit_argv(|it| *it = argv);
    server.start().unwrap();
    let thaw = tokio::task::spawn_blocking({
        let new = new.clone();
        move || {
            std::thread::sleep(Duration::from_secs(1));
            new.thaw();
        }
    });
    let denies = eventually("it follows the new node", async || {
        let answer = worker.check(&reader("ana")).await;
        assert_ne!(answer, Allow, "it has skipped the roll call");
        answer == Deny
    });
    tokio::join!(denies, thaw).1.unwrap();
}

#[tokio::test]
async fn a_check_waits_for_a_restarted_agent_to_call_the_roll_of_a_silent_spare() {
    let cluster = with_a_backup(0).await;
    let spare = &cluster.nodes()[1];
    spare.start().unwrap();
    let address = spare.url.trim_start_matches(|it| it != '/').trim_matches('/');
    eventually("it listens", async || std::net::TcpStream::connect(address).is_ok()).await;
    spare.freeze();
    let mut worker = Worker::with_grace(&cluster.server(0).cache);
    eventually("a restart leaves the roll call its 3 s", async || {
        assert_eq!(worker.check_waiting(&reader("ana")).await, Allow);
        cluster.server(0).stop().await;
        cluster.server(0).start().unwrap();
        worker.check(&reader("ana")).await == Allow
    })
    .await;
}

/// The server reaches no node, so it depends on its relay to hear of the new one.
#[tokio::test]
async fn so_does_a_relay_that_stalls() {
    let cluster = with_a_backup(1).await;
    let server = cluster.server(0);
    let relay = &cluster.relays()[0];
    server.kill();
    server.edit_argv(|argv| {
        for node in cluster.nodes() {
            argv.extend(["--route".to_owned(), format!("{}=127.0.0.1:1", node.name)]);
        }
    });
    server.start().unwrap();
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Allow);
    relay.freeze();
    restore_and_revoke(&cluster).await;
    never_allows(&cluster, &[relay], Process::thaw).await;
}

/// The server has lost its data and cannot reach the new node, and there is no other server.
#[tokio::test]
async fn the_new_nodes_retire_an_old_one_that_no_server_could_tell() {
    let cluster = with_a_backup(0).await;
    let [old, new] = cluster.nodes() else { unreachable!() };
    let server = cluster.server(0);
    server.kill();
    server.wipe().unwrap();
    server.edit_argv(|argv| argv.extend(["--route".into(), format!("{}=127.0.0.1:1", new.name)]));
    restore_and_revoke(&cluster).await;
    new.restart().unwrap();
    old.start().unwrap();
    reports(&cluster, 0, "has retired").await;
    server.start().unwrap();
    eventually("it has tried to load", async || server.log_tail().contains("no snapshot yet"))
        .await;
    assert_eq!(cluster.worker(0).check(&reader("ana")).await, Refused);
}

/// The new node refuses a certificate that is later than its backup, and cannot reach the old node.
#[tokio::test]
async fn a_server_whose_enrolment_the_restore_has_lost_hears_of_it_all_the_same() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.spare_nodes = 1;
        config.servers = 0;
    })
    .await;
    let [old, new] = cluster.nodes() else { unreachable!() };
    let server = cluster.add_enrolled_server().await;
    cluster.write([reader("ana").grant()]).await;
    cluster.inforce("backup monday").run().await.succeeded();
    cluster.inforce("cert revoke-server server-1 --allow-unknown").run().await.succeeded();
    server.kill();
    cluster.enrol_anew(&server).await;
    let mut worker = cluster.worker(0);
    assert_eq!(worker.check_waiting(&reader("ana")).await, Allow);

    new.edit_argv(|argv| argv.extend(["--route".into(), format!("{}=127.0.0.1:1", old.name)]));
    restore_and_revoke(&cluster).await;
    old.start().unwrap();
    let checks = async {
        while worker.check(&reader("ana")).await != Allow {
            sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::select! {
        () = checks => panic!("the server has followed the old node"),
        _ = reports(&cluster, 0, "has retired") => {}
    }
}

/// Only the emptied node is left to know of the restore, and it has no history of its own.
#[tokio::test]
async fn an_emptied_old_node_that_has_heard_of_a_restore_retires_the_others() {
    let cluster = Cluster::start_with(|config| {
        config.spare_nodes = 1;
        config.servers = 1;
    })
    .await;
    let [old @ .., emptied, new] = cluster.nodes() else { unreachable!() };
    let server = cluster.server(0);
    cluster.write([reader("ana").grant()]).await;
    cluster.inforce("backup monday").run().await.succeeded();
    server.kill();
    old.iter().chain([emptied]).for_each(|node| node.kill());
    new.start().unwrap();
    restore(&cluster, 3..4, &format!("monday {CONFIRMED}")).run().await.succeeded();
    let revocation = WriteRequest::new(vec![reader("ana").revoke()]);
    cluster.client.only(3).write(&revocation).await.unwrap();
    emptied.wipe().and_then(|()| emptied.start()).unwrap();
    eventually("it has stored the record", async || emptied.data.join("foundings").exists()).await;
    new.kill();

    old.iter().for_each(|node| node.start().unwrap());
    for node in 0..old.len() {
        reports(&cluster, node, "has retired").await;
    }
    server.start().unwrap();
    let mut worker = cluster.worker(0);
    let began = Instant::now();
    // Had the old nodes not retired, it would owe an answer by then.
    while began.elapsed() < Duration::from_secs(5) {
        assert_eq!(worker.check(&reader("ana")).await, Refused);
        sleep(Duration::from_millis(10)).await;
    }
}
