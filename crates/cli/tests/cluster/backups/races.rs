//! What happens around a backup or a restore leaves its audit trail whole and true.

use std::time::Duration;

use axum::Router;
use axum::http::Uri;
use inforce_api::Timestamp;
use reqwest::Method;
use serde_json::json;
use tokio::net::TcpListener;

use super::{CONFIRMED, restore, seal_a_segment};
use crate::expiry::build_false_clock;
use crate::harness::{Cluster, http, inforce};

#[tokio::test]
async fn a_backup_fails_if_a_trim_takes_its_segments_during_the_download() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 0;
        config.node_args = vec!["--audit-min-retention=0s".into()];
    })
    .await;
    seal_a_segment(&cluster).await;
    cluster.inforce("backup whole").run().await.ended(0, "audit segment");
    std::fs::remove_dir_all(cluster.dir().join("audit-volumes")).unwrap();

    let node = cluster.nodes()[0].url.clone();
    let token = cluster.token().to_owned();
    let pass_on = async move |uri: Uri| {
        let request =
            |method, path: &str| http(method, format!("{node}{path}")).bearer_auth(&token);
        let reply =
            request(Method::GET, uri.path_and_query().unwrap().as_str()).send().await.unwrap();
        let mut headers = reply.headers().clone();
        headers.remove("transfer-encoding");
        let reply = (reply.status(), headers, reply.bytes().await.unwrap());
        if uri.path() == "/v1/backup" {
            let before = json!({"before": Timestamp::now()});
            // The node counts whole milliseconds.
            tokio::time::sleep(Duration::from_millis(20)).await;
            let trim = request(Method::POST, "/v1/audit/trim").json(&before).send().await;
            trim.unwrap().error_for_status().unwrap();
        }
        reply
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let backup = format!("backup raced --url http://{}", listener.local_addr().unwrap());
    let routes = Router::new().fallback(move |uri| {
        let pass_on = pass_on.clone();
        async move { pass_on(uri).await }
    });
    tokio::spawn(axum::serve(listener, routes).into_future());
    let backup = inforce(&backup).env("INFORCE_TOKEN", cluster.token()).within(cluster.dir());
    backup.run().await.ended(1, "can be restored, but its trail lacks");
    cluster.inforce("backup later").run().await.succeeded();
}

#[tokio::test]
async fn a_restore_from_a_machine_whose_clock_is_behind_changes_no_answer_about_the_past() {
    let cluster = Cluster::start(0).await;
    cluster.run_all(&["grant ana read ward/4"]).await;
    let pause = || tokio::time::sleep(Duration::from_millis(20));
    pause().await;
    let explain = format!("audit explain ana read ward/4 --at {}", Timestamp::now());
    pause().await;
    cluster.run_all(&["revoke ana read ward/4", "backup monday"]).await;

    cluster.lose_every_disk();
    let switch = cluster.dir().join("ahead");
    // Any more, and the certificates would not be valid yet.
    std::fs::write(&switch, "-600").unwrap();
    let restore = restore(&cluster, 0..3, &format!("monday {CONFIRMED}"));
    let restore = restore.env("LD_PRELOAD", build_false_clock(cluster.dir())).env("AHEAD", switch);
    restore.run().await.succeeded();
    cluster.inforce(&explain).run().await.ended(0, "allowed");
}
