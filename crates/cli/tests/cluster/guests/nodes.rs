//! A node in a virtual machine, which QEMU pauses or reverts.

use std::time::Duration;

use inforce_api::WriteRequest;
use inforce_faults::{Guest, GuestConfig};
use reqwest::Method;
use serde_json::json;
use tokio::time::sleep;

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{BINARY, Cluster, eventually, reader, reply};
use crate::pauses::{Connection, grant_to};

/// Moves the last node into a guest, with its disk and its ports.
async fn move_into_guest(cluster: &Cluster) -> Guest {
    let [others @ .., node] = cluster.nodes() else { panic!("there are nodes") };
    node.stop().await;
    let port = |address: &str| address.rsplit_once(':').unwrap().1.parse::<u16>().unwrap();
    let [link, http] = [&node.address.address, &node.url].map(|it| port(it));
    let peers = String::from_iter(others.iter().map(|peer| {
        let routed = peer.address.to_string().replace("127.0.0.1", &Guest::HOST.to_string());
        format!(" --peer {} --route {routed}", peer.address)
    }));
    let token = cluster.dir().join("guest.token");
    inforce_files::write(&token, cluster.token()).unwrap();
    let commands = vec![
        format!(
            "inforce node --tls {:?} --data {:?} --token-file {token:?} --listen {}:{link} \
             --http 127.0.0.1:80 {peers}",
            node.tls,
            node.data,
            Guest::ADDRESS
        ),
        // A node serves plain HTTP only on loopback.
        format!("nc -ll -p {http} -e nc 127.0.0.1 80"),
    ];
    let guest = Guest::boot(GuestConfig {
        dir: cluster.dir().join("guest"),
        programs: vec![BINARY.into()],
        files: vec![node.tls.clone(), node.data.clone(), token],
        commands,
        serves: vec![link, http],
    });
    let guest = guest.unwrap();
    write_through_guest(cluster).await;
    guest
}

async fn write_through_guest(cluster: &Cluster) {
    let write = async || cluster.client.only(2).write(&WriteRequest::new(Vec::new())).await.is_ok();
    eventually("the guest takes a write", write).await;
}

/// The RTC counts whole seconds, so only the peers' clocks are sure to show this pause.
#[tokio::test]
#[ignore = "needs QEMU: run `cargo xtask test guests`"]
async fn a_node_whose_clock_has_stopped_briefly_undoes_no_removal() {
    let cluster = Cluster::start(0).await;
    let create = cluster.http(0, Method::POST, "/scim/v2/Users").json(&json!({"userName": "ana"}));
    let user = format!("/scim/v2/Users/{}", reply(create).await.1["id"].as_str().unwrap());
    let active =
        |it: bool| json!({"Operations": [{"op": "replace", "path": "active", "value": it}]});
    let patch = format!("PATCH {user}");
    let mut guest = move_into_guest(&cluster).await;
    // Emulated code is slow at first, and a request that is slow is refused anyway.
    let warm_connection = async || loop {
        write_through_guest(&cluster).await;
        let mut connection = Connection::to(&cluster.nodes()[2]).await;
        let mut served = 0;
        for _ in 0..10 {
            connection.send(cluster.token(), &patch, &active(true)).await;
            served += u32::from(connection.status().await == 200);
            sleep(Duration::from_millis(100)).await;
        }
        if served > 0 {
            break connection;
        }
    };
    for _ in 0..3 {
        let mut provider = warm_connection().await;
        let mut administrator = warm_connection().await;
        guest.pause().unwrap();
        provider.send(cluster.token(), &patch, &active(true)).await;
        administrator.send(cluster.token(), "POST /v1/changes", &grant_to("bo")).await;
        sleep(Duration::from_millis(400)).await;
        let deactivate = async || {
            reply(cluster.http(0, Method::PATCH, &user).json(&active(false))).await.0 == 200
        };
        eventually("she is deactivated", deactivate).await;
        guest.resume().unwrap();
        assert_eq!([provider.status().await, administrator.status().await], [503; 2]);
    }
    assert_eq!(reply(cluster.http(0, Method::GET, &user)).await.1["active"], false);
}

#[tokio::test]
#[ignore = "needs QEMU: run `cargo xtask test guests`"]
async fn a_reverted_node_forms_no_majority_with_one_that_has_missed_a_revocation() {
    let cluster = Cluster::start(1).await;
    let [dying, absent, _] = cluster.nodes() else { panic!("there are 3 nodes") };
    let mut worker = cluster.worker(0);
    cluster.write([reader("ana").grant()]).await;
    let mut guest = move_into_guest(&cluster).await;
    guest.snapshot().unwrap();
    guest.resume().unwrap();
    write_through_guest(&cluster).await;

    absent.stop().await;
    cluster.write([reader("ana").revoke()]).await;
    dying.kill();
    // An RTC counts whole seconds.
    sleep(Duration::from_secs(1)).await;
    guest.revert().unwrap();
    absent.start().unwrap();
    let log = || std::fs::read_to_string(cluster.dir().join("guest/guest.log")).unwrap();
    let logged = log().len();
    guest.resume().unwrap();
    eventually("the guest waits for the dead node", async || {
        assert_ne!(worker.check(&reader("ana")).await, Allow);
        log()[logged..].contains("Start node-1: ")
    })
    .await;

    dying.start().unwrap();
    write_through_guest(&cluster).await;
    assert_eq!(worker.check_waiting(&reader("ana")).await, Deny);
}

#[tokio::test]
#[ignore = "needs QEMU: run `cargo xtask test guests`"]
async fn after_each_long_pause_a_node_is_unready_and_then_comes_back_unaided() {
    let cluster = Cluster::start(0).await;
    let mut guest = move_into_guest(&cluster).await;
    for _ in 0..8 {
        guest.pause().unwrap();
        sleep(Duration::from_millis(2_500)).await;
        guest.resume().unwrap();
        let ready = cluster.http(2, Method::GET, "/readyz").send().await;
        assert!(!ready.is_ok_and(|it| it.status() == 200));
        write_through_guest(&cluster).await;
    }
}
