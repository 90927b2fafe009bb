//! Rehearsals (H6), and old nodes that retire (H5), as servers and operators see them.

use std::time::{Duration, Instant};

use inforce_api::WriteRequest;
use inforce_faults::Wipe;
use inforce_link::{Credentials, Dialer, Purpose};
use inforce_protocol::{FoundingRecord, MAX_LEASE, Origin, RecordRequest, SignedRecord};
use reqwest::Method;

use crate::backups::{CONFIRMED, restore, strike_off_unknown_servers};
use crate::harness::Answer::{self, Allow, Deny, Refused};
use crate::harness::{Cluster, eventually, logged, reader};

/// Waits until the status of a node names an outage with these `words`.
pub(crate) async fn reports(cluster: &Cluster, node: usize, words: &str) {
    eventually(&format!("node {node} reports {words:?}"), async || {
        let outage = cluster.client.only(node).status().await.ok().and_then(|it| it.outage);
        outage.is_some_and(|it| it.summary.contains(words))
    })
    .await;
}

/// For longer than any lease, the first server gives Ana nothing but this answer.
async fn keeps_answering(cluster: &Cluster, answer: Answer) {
    let mut worker = cluster.worker(0);
    let began = Instant::now();
    while began.elapsed() < 2 * MAX_LEASE {
        assert_eq!(worker.check(&reader("ana")).await, answer);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// H4. Any other cluster that has taken no request waits again at each start.
#[tokio::test]
async fn the_first_init_under_a_new_authority_goes_without_the_wait_and_uses_up_its_note() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    assert!(!cluster.operator_tls().join(inforce_local::NEW_AUTHORITY_FILE).exists());
    cluster.nodes()[0].kill();
    cluster.nodes()[0].start().unwrap();
    cluster.wait_for_node(0).await.unwrap();
    cluster.client.write_once(0, &WriteRequest::new(Vec::new())).await.unwrap();
}

#[tokio::test]
async fn a_rehearsal_can_be_inspected_and_neither_takes_nor_stops_a_server_that_lists_its_node() {
    let cluster = Cluster::start_with(|config| {
        config.spare_nodes = 1;
        config.servers = 1;
    })
    .await;
    let spare = &cluster.nodes()[3];
    let server = cluster.server(0);
    cluster.write([reader("ana").grant()]).await;
    cluster.inforce("backup monday").run().await.succeeded();
    cluster.write([reader("ana").revoke()]).await;

    // With peers, an empty node would copy the real cluster's log.
    spare.edit_argv(|argv| {
        while let Some(at) = argv.iter().position(|it| it == "--peer") {
            argv.drain(at..at + 2);
        }
    });
    spare.start().unwrap();
    restore(&cluster, 3..4, "monday").run().await.ended(0, "REHEARSAL");
    let at_rehearsal = |line| cluster.inforce(&format!("{line} --url {}", spare.url)).run();
    at_rehearsal("release").await.ended(0, "no server follows it");
    at_rehearsal("export --csv").await.ended(0, "ana,read,ward/4");
    at_rehearsal("explain ana read ward/4").await.succeeded();
    keeps_answering(&cluster, Deny).await;

    // Its own snapshot must say what it is. The real cluster adds it while that disk is away.
    at_rehearsal("backup rehearsed").await.succeeded();
    spare.kill();
    let disk = spare.data.with_extension("away");
    std::fs::rename(&spare.data, &disk).unwrap();
    spare.start().unwrap();
    eventually("it is a learner", async || {
        cluster.inforce(&format!("roster add {} --wait-up-to 1s", spare.address)).run().await;
        cluster.client.only(0).status().await.unwrap().nodes.len() == 4
    })
    .await;
    spare.kill();
    std::fs::remove_dir_all(&spare.data).and_then(|()| std::fs::rename(disk, &spare.data)).unwrap();
    assert_eq!(cluster.client.status().await.unwrap().nodes.len(), 4);
    spare.start().unwrap();
    cluster.wait_for_node(3).await.unwrap();
    reports(&cluster, 3, "is a rehearsal").await;
    keeps_answering(&cluster, Deny).await;

    // A server that knows nothing, and reaches only the rehearsal, waits for the real nodes.
    cluster.nodes()[..3].iter().for_each(|node| node.kill());
    server.kill();
    server.wipe().and_then(|()| server.start()).unwrap();
    eventually("it refuses", async || cluster.worker(0).check(&reader("ana")).await == Refused)
        .await;
    keeps_answering(&cluster, Refused).await;
    cluster.nodes()[..3].iter().for_each(|node| node.start().unwrap());
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Deny);
}

/// Its backup has everybody's tokens, and clients may list its node as servers do.
#[tokio::test]
async fn a_rehearsal_acknowledges_no_administrators_lock_out_and_enrols_no_server() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.spare_nodes = 2;
        config.servers = 1;
    })
    .await;
    let [real, spare, _] = cluster.nodes() else { unreachable!() };
    cluster.write([reader("ana").grant()]).await;
    for line in [
        "admin appoint maria --read --change",
        "admin issue-token maria --out maria.token",
        "cert tokens web --out tokens",
        "backup monday",
    ] {
        cluster.inforce(line).run().await.succeeded();
    }
    spare.start().unwrap();
    restore(&cluster, 1..2, "monday").run().await.succeeded();
    cluster.client.only(1).release().await.unwrap();

    // Root's change succeeds there only if it is meant for a rehearsal.
    let as_root = |rest: String| cluster.inforce(&format!("{rest} --timeout 5s")).run();
    let revoke = format!("revoke ana read ward/4 --url {}", spare.url);
    as_root(revoke.clone()).await.ended(75, "--old-nodes-are-stopped");
    as_root(format!("export --csv --url {}", spare.url)).await.ended(0, "ana,read,ward/4");
    strike_off_unknown_servers(&cluster, &format!("{} --at-rehearsal", spare.url)).await;
    as_root(format!("{revoke} --at-rehearsal")).await.succeeded();
    as_root(format!("grant bo read ward/4 --url {},{}", spare.url, real.url)).await.succeeded();
    assert_eq!(cluster.worker(0).check_waiting(&reader("bo")).await, Allow);

    let suspend = "suspend ana --token-file maria.token --timeout 5s --url";
    cluster.inforce(&format!("{suspend} {}", spare.url)).run().await.ended(75, "a rehearsal");
    cluster.inforce(&format!("{suspend} {},{}", spare.url, real.url)).run().await.succeeded();
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Deny);

    let enrol = "cert enrol --tls web --enrol-token-file tokens/web.token --node";
    let refused = cluster.inforce(&format!("{enrol} {}", spare.address)).run().await;
    refused.ended(1, "a rehearsal");
    cluster.inforce(&format!("{enrol} {}", real.address)).run().await.succeeded();
}

/// Neither command finds the running node, so only the server can give it away.
#[tokio::test]
async fn neither_a_forced_init_nor_a_rehearsals_backup_retires_a_cluster_that_is_serving() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.spare_nodes = 3;
        config.servers = 1;
    })
    .await;
    let nodes = cluster.nodes();
    cluster.inforce("backup monday").run().await.succeeded();
    nodes[1..3].iter().for_each(|node| node.start().unwrap());
    restore(&cluster, 1..2, "monday").run().await.succeeded();
    cluster.inforce(&format!("backup rehearsed --url {}", nodes[1].url)).run().await.succeeded();

    nodes[1].kill();
    let init = cluster.inforce(&format!("init --force --peer {} --tls", nodes[2].address));
    let unseen = format!("rehearsed {CONFIRMED} --route {}=127.0.0.1:1", nodes[0].name);
    let for_real = restore(&cluster, 2..3, &unseen);
    for command in [init.arg(cluster.operator_tls()), for_real] {
        command.run().await.ended(1, "is still being served");
    }
    cluster.client.only(0).write(&WriteRequest::new(vec![reader("ana").grant()])).await.unwrap();
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Allow);
}

/// The copy's own entries are later than the revocation that it lacks. The first copy is a rehearsal,
/// released and sealed, and the second is a real cluster that is still held.
#[tokio::test]
async fn a_backup_of_a_rehearsal_or_of_a_held_cluster_has_the_gap_and_the_old_nodes_of_its_source()
{
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.spare_nodes = 3;
        config.servers = 0;
    })
    .await;
    let nodes = cluster.nodes();
    let at = |node: usize, line| cluster.inforce(&format!("{line} --url {}", nodes[node].url));
    let restored = async |node: usize, rest: &str| {
        restore(&cluster, node..node + 1, &format!("{rest} --json")).run().await.json()
    };
    cluster.inforce("backup monday").run().await.succeeded();
    cluster.write([reader("ana").revoke()]).await;
    nodes[1..].iter().for_each(|node| {
        node.edit_argv(|argv| {
            while let Some(at) = argv.iter().position(|it| it == "--peer") {
                argv.drain(at..at + 2);
            }
        });
        node.start().unwrap();
    });
    let first = restored(1, "monday").await;
    for line in ["release", "seal --for-good --at-rehearsal", "backup rehearsed"] {
        at(1, line).run().await.succeeded();
    }

    let for_real = format!("rehearsed {CONFIRMED}");
    restore(&cluster, 2..3, &for_real).run().await.ended(1, "node-1");
    nodes[0].kill();
    let second = restored(2, &for_real).await;
    at(2, "backup held").run().await.succeeded();
    let third = restored(3, "held").await;
    for copy in [second, third] {
        assert_eq!(copy["time"], first["time"]);
        assert!(copy["gap"].as_str().unwrap().contains("whose own source ended"), "{copy}");
    }

    // The release says that the missing revocations have been repeated.
    at(2, "release").run().await.succeeded();
    at(2, "backup released").run().await.succeeded();
    nodes[3].kill();
    nodes[3].wipe().and_then(|()| nodes[3].start()).unwrap();
    assert_ne!(restored(3, "released").await["time"], first["time"]);
}

/// The server misses the restore, and then reaches only one new node, which has no majority.
#[tokio::test]
async fn a_starting_node_stops_a_server_which_retires_the_old_node_which_erases_nothing() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.spare_nodes = 3;
        config.servers = 1;
    })
    .await;
    let (old, new) = cluster.nodes().split_first().unwrap();
    let server = cluster.server(0);
    cluster.write([reader("ana").grant()]).await;
    cluster.inforce("backup monday").run().await.succeeded();
    cluster.write([reader("bo").grant()]).await;
    for line in ["admin appoint maria --read", "admin issue-token maria --out maria.token"] {
        cluster.inforce(line).run().await.succeeded();
    }
    server.kill();
    old.kill();
    new.iter().for_each(|node| node.start().unwrap());
    restore(&cluster, 1..4, &format!("monday {CONFIRMED}")).run().await.succeeded();
    cluster.write([reader("ana").revoke()]).await;
    new.iter().for_each(|node| node.kill());

    new[2].start().unwrap();
    old.start().unwrap();
    server.start().unwrap();
    reports(&cluster, 0, "has retired").await;
    keeps_answering(&cluster, Refused).await;

    // Nobody is left to tell either of them again.
    new[2].kill();
    old.kill();
    server.kill();
    old.start().unwrap();
    server.wipe().and_then(|()| server.start()).unwrap();
    reports(&cluster, 0, "has retired").await;
    keeps_answering(&cluster, Refused).await;
    for line in
        ["grant cy read ward/4", "explain ana read ward/4", "audit --token-file maria.token"]
    {
        let at_old = format!("{line} --timeout 1s --url {}", old.url);
        cluster.inforce(&at_old).run().await.ended(75, "has retired");
    }
    for line in ["backup tuesday", "export --csv", "archive nightly"] {
        let at_old = format!("{line} --timeout 1s --url {}", old.url);
        cluster.inforce(&at_old).run().await.ended(75, "--at-retired");
    }
    assert!(!cluster.dir().join("tuesday").exists());
    assert_eq!(cluster.http(0, Method::GET, "/v1/log").send().await.unwrap().status(), 503);
    cluster.inforce("export --csv --at-retired").run().await.ended(0, "bo,read,ward/4");
    assert_eq!(cluster.http(0, Method::GET, "/readyz").send().await.unwrap().status(), 503);

    // If the restore was a mistake, the way back loses nothing.
    cluster.inforce("backup tuesday --at-retired").run().await.succeeded();
    old.kill();
    new.iter().for_each(|node| node.wipe().and_then(|()| node.start()).unwrap());
    restore(&cluster, 1..4, &format!("tuesday {CONFIRMED}")).run().await.succeeded();
    cluster.inforce("release").run().await.succeeded();
    assert_eq!(cluster.worker(0).check_waiting(&reader("bo")).await, Allow);
}

#[tokio::test]
async fn old_nodes_retire_with_no_server_to_tell_them_if_a_new_node_has_a_members_address() {
    let cluster = Cluster::start(0).await;
    let nodes = cluster.nodes();
    cluster.inforce("backup monday").run().await.succeeded();
    nodes.iter().for_each(|node| node.kill());
    nodes[0].wipe().and_then(|()| nodes[0].start()).unwrap();
    restore(&cluster, 0..1, &format!("monday {CONFIRMED}")).run().await.succeeded();
    nodes[1..].iter().for_each(|node| node.start().unwrap());
    for node in 1..3 {
        reports(&cluster, node, "has retired").await;
    }
    logged(&nodes[1], "has been replaced by").await;
    cluster.client.only(0).release().await.unwrap();
}

#[tokio::test]
async fn neither_a_server_nor_an_operator_can_retire_a_node_by_a_record_of_their_own() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 1;
    })
    .await;
    let node = &cluster.nodes()[0];
    let replaces = vec![cluster.write([reader("ana").grant()]).await.token.origin];
    let record = FoundingRecord { history: Origin(7), replaces };
    let server = Credentials::load(&cluster.server(0).tls).unwrap();
    let operator = Credentials::load(cluster.operator_tls()).unwrap();
    let send = async |sender: &Credentials, request: RecordRequest| {
        let dialer = Dialer::new(sender.clone(), Vec::new());
        let mut link = dialer.dial(&node.address, Purpose::Records).await.unwrap();
        link.send(&request).await.unwrap();
        link.receive::<bool>().await.ok()
    };
    let sign = |signer: &Credentials| signer.sign_record(record.clone()).unwrap();
    let forged = vec![SignedRecord::unsigned(record.clone()), sign(&server), sign(&operator)];
    assert_eq!(send(&server, RecordRequest::Carry(forged)).await, Some(true));
    assert_eq!(send(&server, RecordRequest::Announce(record.clone())).await, None);
    assert_eq!(send(&operator, RecordRequest::Announce(record.clone())).await, Some(false));
    cluster.client.write(&WriteRequest::new(Vec::new())).await.unwrap();
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Allow);

    let genuine = sign(&Credentials::load(&node.tls).unwrap());
    send(&server, RecordRequest::Carry(vec![genuine])).await;
    reports(&cluster, 0, "has retired").await;
}
