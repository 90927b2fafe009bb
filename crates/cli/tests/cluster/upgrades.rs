//! When the cluster version rises, and who may stay behind (V1). The stage `verify-upgrade` runs two
//! real builds side by side.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use inforce_local::Process;
use inforce_protocol::Version;
use rustls::AlertDescription::NoApplicationProtocol;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::harness::Answer::Allow;
use crate::harness::{Cluster, eventually, reader};

fn oldest_only() -> String {
    format!("--max-version={}", Version::OLDEST)
}

/// Three nodes and two servers, as if of the release before this one.
async fn start_older() -> Cluster {
    Cluster::start_with(|config| {
        config.node_args = vec![oldest_only(), "--snapshot-every=200".into()];
        config.servers = 2;
        config.server.args = vec![oldest_only()];
    })
    .await
}

async fn upgrade(member: &Process) {
    member.stop().await;
    member.edit_argv(|argv| argv.retain(|it| *it != oldest_only()));
    member.start().unwrap();
}

async fn go_back(member: &Process) {
    member.stop().await;
    member.edit_argv(|argv| argv.push(oldest_only()));
    member.start().unwrap();
}

async fn versions(cluster: &Cluster) -> Vec<Version> {
    let nodes = (0..3).map(async |node| cluster.client.only(node).status().await.unwrap().version);
    futures_util::future::join_all(nodes).await
}

#[tokio::test]
async fn the_way_back_stays_open_while_a_server_is_older_and_then_closes_by_itself() {
    let cluster = start_older().await;
    upgrade(&cluster.server(0)).await;
    for (index, node) in cluster.nodes().iter().enumerate() {
        upgrade(node).await;
        cluster.wait_for_node(index).await.unwrap();
    }
    // Longer than the nodes wait once they see nobody older.
    tokio::time::sleep(Duration::from_secs(12)).await;
    assert_eq!(versions(&cluster).await, [Version::OLDEST; 3]);
    for node in 0..3 {
        let awaited = cluster.client.only(node).status().await.unwrap().upgrade_waits_for;
        assert!(
            !awaited.is_empty() && awaited.iter().all(|it| it.contains("server")),
            "{awaited:?}"
        );
    }

    upgrade(&cluster.server(1)).await;
    eventually("it rises", async || versions(&cluster).await == [Version::NEWEST; 3]).await;
}

#[tokio::test]
async fn a_node_that_is_down_holds_the_version_back_and_only_servers_may_stay_behind() {
    let cluster = start_older().await;
    let [first, second, last] = cluster.nodes() else { panic!("there are 3 nodes") };
    cluster.write([reader("ana").grant()]).await;
    cluster.server(0).stop().await;
    last.stop().await;
    for node in cluster.nodes() {
        node.edit_argv(|argv| argv.push("--upgrade-trial=0s".into()));
    }
    for member in [first, second] {
        upgrade(member).await;
    }
    for node in 0..2 {
        cluster.wait_for_node(node).await.unwrap();
    }
    cluster.write([reader("bo").grant()]).await;
    let status = cluster.client.only(0).status().await.unwrap();
    assert_eq!(status.version, Version::OLDEST);
    assert_eq!(status.upgrade_waits_for[0], "node-3.node.inforce");

    upgrade(last).await;
    cluster.wait_for_node(2).await.unwrap();
    eventually("it rises", async || versions(&cluster).await == [Version::NEWEST; 3]).await;
    go_back(last).await;
    let log = || fs::read_to_string(last.log()).unwrap();
    eventually("it says why", async || log().contains("--max-version")).await;
    upgrade(last).await;
    cluster.wait_for_node(2).await.unwrap();

    cluster.server(0).start().unwrap();
    cluster.write([reader("cy").grant()]).await;
    for server in 0..2 {
        assert_eq!(cluster.worker(server).check_waiting(&reader("cy")).await, Allow);
    }
}

#[tokio::test]
async fn a_new_cluster_has_the_newest_version_and_names_its_older_servers() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.server.args = vec![oldest_only()];
    });
    let cluster = cluster.await;
    cluster.write([reader("ana").grant()]).await;
    eventually("it rises", async || versions(&cluster).await == [Version::NEWEST; 3]).await;
    let older = async |node| cluster.client.only(node).status().await.unwrap().older_servers;
    for node in 0..3 {
        eventually("it is named", async || older(node).await == ["server-1"]).await;
    }
    let shown = cluster.inforce("status").run().await.succeeded();
    assert!(shown.contains("OLDER SERVER\nserver-1\n"), "{shown}");
    upgrade(&cluster.server(0)).await;
    cluster.wait_for_servers(&cluster.servers()).await.unwrap();
    eventually("it is named no more", async || older(0).await.is_empty()).await;
}

/// Release 0.1 reports this alert as "no wire version in common".
#[tokio::test]
async fn a_member_of_release_0_1_is_turned_away_at_the_handshake() {
    let cluster = Cluster::start(0).await;
    for purpose in ["raft", "vouch", "lease", "feed", "operate"] {
        let provider = rustls::crypto::CryptoProvider::get_default().unwrap().clone();
        let config =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let config = config.unwrap().with_root_certificates(RootCertStore::empty());
        let mut config = config.with_no_client_auth();
        config.alpn_protocols = [8, 7].map(|it| format!("inforce/{it}/{purpose}").into()).into();
        let socket = TcpStream::connect(&cluster.nodes()[0].address.address).await.unwrap();
        let name = "node-1.node.inforce".try_into().unwrap();
        let error = TlsConnector::from(Arc::new(config)).connect(name, socket).await.unwrap_err();
        let error = error.downcast::<rustls::Error>().unwrap();
        assert_eq!(error, rustls::Error::AlertReceived(NoApplicationProtocol));
    }
}
