//! An operator's commands do what they say, and their advice works.

use std::fs;

use reqwest::Method;
use serde_json::{Value, json};

use super::leave_out_and_repeat;
use crate::harness::{Cluster, reader};
use crate::stores::model;

#[tokio::test]
#[should_panic(expected = "the deleted user is still there")]
async fn known_issue_a_repeated_deletion_keeps_a_user_who_has_two_spellings() {
    let cluster = Cluster::start(0).await;
    let provider = cluster.provider();
    let (maria, _) = provider.create("Users", json!({"userName": "maria"})).await;
    cluster.write(["maria", "Maria"].map(|it| reader(it).grant())).await;
    let deletion = async {
        assert_eq!(provider.send(Method::DELETE, &maria, Value::Null).await.0, 204);
    };
    leave_out_and_repeat(&cluster, deletion).await;
    cluster.run_all(&["release"]).await;

    let (status, user) = provider.send(Method::GET, &maria, Value::Null).await;
    assert_ne!(status, 200, "the deleted user is still there: {user}");
    assert_eq!(status, 404);
}

#[tokio::test]
#[should_panic(expected = "it has stopped again")]
async fn known_issue_a_resumed_import_repeats_a_refusal_whose_cause_is_mended() {
    const ADVICE: &str = "go on with --resume";
    let cluster = Cluster::start(0).await;
    cluster.hospital(&[]).await;
    let tuple = json!({"op": "write_tuple", "store": "h", "user": "user:ana", "relation": "visits", "object": "patient:1"});
    fs::write(cluster.dir().join("in.jsonl"), format!("{tuple}\n")).unwrap();
    cluster.inforce("import in.jsonl").run().await.ended(1, ADVICE);

    let mut wider = model(true);
    let patient = &mut wider["type_definitions"][2];
    patient["relations"]["visits"] = json!({"this": {}});
    patient["metadata"]["relations"]["visits"] =
        json!({"directly_related_user_types": [{"type": "user"}]});
    fs::write(cluster.dir().join("wider.json"), wider.to_string()).unwrap();
    cluster.run_all(&["model write h wider.json", "apply in.jsonl --dry-run"]).await;

    let resumed = cluster.inforce("import in.jsonl --resume").run().await;
    assert!(!resumed.stderr.contains(ADVICE), "it has stopped again: {}", resumed.stderr);
    resumed.succeeded();
}

#[tokio::test]
#[should_panic(expected = "her grant has applied as root's")]
async fn known_issue_a_config_files_token_overrides_the_variable() {
    let cluster = Cluster::start(0).await;
    let maria = cluster.appoint("maria", "--read").await;
    let root = cluster.dir().join("root.token");
    fs::write(&root, cluster.token()).unwrap();
    fs::write(cluster.dir().join("operator.toml"), format!("token-file = '{}'", root.display()))
        .unwrap();

    cluster.run_as(&maria, "grant ana read ward/4").await.ended(1, "needs the right");
    cluster.run_as(&maria, "grant ana read ward/4 --config operator.toml").await;
    assert!(cluster.export().await.is_empty(), "her grant has applied as root's");
}

/// It has heard of a revocation as soon as that is in force.
async fn one_node() -> Cluster {
    Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 0;
    })
    .await
}

#[tokio::test]
#[should_panic(expected = "no member has got the list")]
async fn known_issue_a_list_that_is_published_to_no_members_directory_is_a_success() {
    let cluster = one_node().await;
    cluster.run_all(&["cert issue operator eve --ca ca --out stolen"]).await;
    let revoke = "cert revoke stolen/cert.pem --ca ca --publish data tls/nod-1";
    let revoked = cluster.inforce(revoke).run().await;
    assert_ne!(revoked.code, Some(0), "no member has got the list: {}", revoked.stdout);
}

/// Revokes a relay, which must not wait for the server `gone`.
async fn revoke_a_relay(cluster: &Cluster) {
    cluster.run_all(&["cert issue relay east-1 --site east --ca ca --out east-1"]).await;
    let revoked = cluster.inforce("cert revoke-relay east-1 --ca ca").run().await;
    let is_awaited = revoked.stdout.contains("gone.cache.inforce");
    assert!(!is_awaited, "a revoked server is still awaited: {}", revoked.stdout);
    revoked.succeeded();
}

#[tokio::test]
#[should_panic(expected = "a revoked server is still awaited")]
async fn known_issue_a_server_with_an_issued_certificate_stays_unheard_after_revoke_server() {
    let cluster = one_node().await;
    cluster.run_all(&["cert issue cache gone --ca ca --out gone"]).await;
    cluster.run_all(&["cert revoke-server gone --allow-unknown"]).await;
    revoke_a_relay(&cluster).await;
}

#[tokio::test]
#[should_panic(expected = "a revoked server is still awaited")]
async fn known_issue_an_enrolled_server_stays_unheard_after_its_certificate_is_revoked() {
    let cluster = one_node().await;
    cluster.make_tokens("gone").await;
    cluster.enrol("gone", "gone", 0).await.succeeded();
    cluster.run_all(&["cert revoke gone/cert.pem"]).await;
    revoke_a_relay(&cluster).await;
}
