//! A release lets nobody back in whom the restore knows, or the hold shows, to have been shut out.

use std::time::Duration;

use inforce_api::Timestamp;
use inforce_link::{LinkError, Purpose};
use reqwest::Method;
use serde_json::json;

use crate::backups::{restore, strike_off_unknown_servers};
use crate::certificates::dialer;
use crate::harness::{Cluster, reader};

#[tokio::test]
async fn no_release_passes_until_left_out_dismissals_and_lockouts_are_repeated() {
    let cluster = Cluster::start(0).await;
    let eve = cluster.appoint("eve", "--read").await;
    cluster.appoint("max", "--read --change").await;
    cluster.write(["ana", "bo"].map(|it| reader(it).grant())).await;
    let archiver = cluster.archiver().await;
    let chosen = Timestamp::now();
    tokio::time::sleep(Duration::from_millis(20)).await;
    let owed = [
        ("admin dismiss eve", "the dismissal of eve"),
        ("admin appoint max --read", "took rights from max"),
        ("suspend ana", "a lock-out of ana"),
    ];
    cluster.run_all(&owed.map(|it| it.0)).await;
    // Neither leaves anything to repeat.
    cluster
        .run_all(&["suspend bo", "resume bo", "admin appoint zed --read", "admin dismiss zed"])
        .await;
    cluster.wait_for_archive().await;
    archiver.kill();

    cluster.restore_from(0, &format!("--replay --until {chosen}")).await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    strike_off_unknown_servers(&cluster, &cluster.nodes()[0].url).await;
    for (repeat, doubt) in owed {
        cluster.inforce("release").run().await.ended(1, doubt);
        cluster.run_all(&[repeat]).await;
    }
    cluster.run_all(&["release", "audit verify"]).await;
    assert_eq!(cluster.status_for(&eve, Method::GET, "/v1/export").await, 401);
}

#[tokio::test]
async fn no_release_passes_a_revocation_that_a_lost_rename_has_misdirected() {
    let cluster = Cluster::start(0).await;
    cluster.provide_at("Users", json!({"userName": "ana.ruiz"})).await;
    cluster.write(["ana.ruiz", "bo", "cy"].map(|it| reader(it).grant())).await;
    cluster.run_all(&["join bo staff", "backup monday.backup"]).await;
    cluster.restore_from(0, "").await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    strike_off_unknown_servers(&cluster, &cluster.nodes()[0].url).await;

    // These reach somebody, if only the first time.
    let leave = serde_json::from_value(json!({"op": "leave", "subject": "bo", "group": "staff"}));
    let offboard = inforce_api::Change::RevokeAll { subject: reader("cy").subject };
    let removals = [reader("bo").revoke(), leave.unwrap(), offboard];
    for _ in 0..2 {
        cluster.write(removals.clone()).await;
    }
    cluster.write([reader("ana.berg").revoke()]).await;
    let refused = cluster.inforce("release").run().await;
    refused.ended(1, "ana.berg");
    assert_eq!(refused.stderr.matches("has removed nothing").count(), 1, "{}", refused.stderr);
    cluster.run_all(&["revoke ana.ruiz read ward/4", "release --accept-doubts"]).await;
}

#[tokio::test]
async fn no_release_passes_a_revocation_that_may_have_hit_another_holder_of_the_name() {
    let cluster = Cluster::start(0).await;
    let ana = cluster.provide_at("Users", json!({"userName": "ana"})).await;
    let bo = cluster.provide_at("Users", json!({"userName": "bo"})).await;
    cluster.write(["ana", "bo", "cy"].map(|it| reader(it).grant())).await;
    cluster.run_all(&["backup monday.backup"]).await;
    cluster.provide_at(&ana, json!({"userName": "ana.berg"})).await;
    cluster.provide_at(&bo, json!({"userName": "ana"})).await;
    cluster.restore_from(0, "").await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    strike_off_unknown_servers(&cluster, &cluster.nodes()[0].url).await;

    // Cy is not the provider's, and a suspension stays with its name.
    cluster.run_all(&["revoke ana read ward/4", "revoke cy read ward/4", "suspend bo"]).await;
    cluster.inforce("release").run().await.ended(1, "under the old name too: ana\n");
    cluster.run_all(&["revoke bo read ward/4", "release --accept-doubts"]).await;
}

#[tokio::test]
async fn a_name_that_was_given_up_in_what_is_left_out_is_locked_out_in_any_case() {
    let cluster = Cluster::start(0).await;
    let ana = cluster.provide_at("Users", json!({"userName": "Ana"})).await;
    let everybody = json!({"directly_related_user_types": [{"type": "user", "wildcard": {}}]});
    let doc = json!({"type": "doc", "relations": {"viewer": {"this": {}}}, "metadata": {"relations": {"viewer": everybody}}});
    let model = json!({"op": "write_model", "store": "docs", "definition": {"schema_version": "1.1", "type_definitions": [{"type": "user"}, doc]}});
    cluster.run_all(&["store create docs"]).await;
    cluster.inforce("apply -").feed(&model.to_string()).await.succeeded();
    cluster.run_all(&["grant user:* viewer doc:1 --store docs"]).await;
    let archiver = cluster.archiver().await;
    let chosen = Timestamp::now();
    tokio::time::sleep(Duration::from_millis(20)).await;
    for name in ["Ana.Berg", "Ana.Cruz"] {
        cluster.provide_at(&ana, json!({"userName": name})).await;
    }
    cluster.wait_for_archive().await;
    archiver.kill();

    let flags = format!("--replay --until {chosen} --left-out later.jsonl");
    cluster.restore_from(0, &flags).await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    cluster.inforce("apply later.jsonl --allow-unknown").run().await.ended(3, "reached nobody");
    cluster.run_all(&["release"]).await;
    for (name, answer) in [("ANA.BERG", "denied"), ("ANA.CRUZ", "allowed")] {
        let explain = format!("explain user:{name} viewer doc:1 --store docs");
        let explained = cluster.inforce(&explain).run().await.stdout;
        assert!(explained.starts_with(answer), "{name}: {explained}");
    }
}

impl Cluster {
    /// Archives the `later` commands. Returns the flags of a restore that leaves them out.
    async fn archive_and_leave_out(&self, later: &[&str]) -> String {
        let archiver = self.archiver().await;
        let chosen = Timestamp::now();
        tokio::time::sleep(Duration::from_millis(20)).await;
        self.run_all(later).await;
        self.wait_for_archive().await;
        archiver.kill();
        format!("--replay --until {chosen}")
    }
}

#[tokio::test]
async fn a_release_names_whatever_kept_somebody_out_and_does_no_longer() {
    let cluster = Cluster::start(0).await;
    let ana = cluster.provide_at("Users", json!({"userName": "ana"})).await;
    cluster.write(["ana", "bo", "cy", "di"].map(|it| reader(it).grant())).await;
    cluster.provide_at(&ana, json!({"userName": "ana", "active": false})).await;
    cluster.run_all(&["join di leavers", "suspend leavers"]).await;
    let later = ["suspend ana", "join bo leavers", "revoke-all cy", "grant cy read payslips"];
    let flags = cluster.archive_and_leave_out(&later).await;
    cluster.restore_from(0, &flags).await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    strike_off_unknown_servers(&cluster, &cluster.nodes()[0].url).await;

    let owed = [
        r#"{"op":"suspend","subject":"ana"}"#,
        r#"{"op":"join","subject":"bo","group":"leavers"}"#,
        r#"{"op":"revoke","subject":"cy","action":"read","resource":"ward/4"}"#,
    ];
    for line in owed {
        cluster.inforce("release").run().await.ended(1, line);
        cluster.inforce("apply -").feed(line).await.succeeded();
    }
    cluster.run_all(&["release"]).await;
}

#[tokio::test]
async fn a_release_that_was_practised_on_a_rehearsal_accepts_nothing_for_a_real_restore() {
    let cluster = Cluster::start(0).await;
    cluster.write([reader("bo").grant()]).await;
    let flags = cluster.archive_and_leave_out(&["suspend bo"]).await;
    cluster.lose_every_disk();
    let line = format!("{} {flags}", cluster.backups()[0].display());
    restore(&cluster, 0..3, &line).run().await.succeeded();
    cluster.run_all(&["release --accept-doubts", "backup rehearsed"]).await;

    cluster.lose_every_disk();
    restore(&cluster, 0..3, "rehearsed --old-nodes-are-stopped").run().await.succeeded();
    cluster.inforce("release").run().await.ended(1, "a lock-out of bo");
}

#[tokio::test]
async fn a_restore_carries_the_revocations_of_a_later_history_and_owes_it_its_lockouts() {
    let cluster = Cluster::start(0).await;
    cluster.write([reader("bo").grant()]).await;
    cluster.archive_and_leave_out(&[]).await;
    cluster.restore_from(0, "--replay").await.succeeded();
    cluster.run_all(&["release"]).await;
    strike_off_unknown_servers(&cluster, &cluster.nodes()[0].url).await;
    let stolen = cluster.plan_server(&cluster.config().server).unwrap();
    cluster.inforce("cert revoke").arg(stolen.tls.join("cert.pem")).run().await.succeeded();
    cluster.archive_and_leave_out(&["suspend bo"]).await;
    // Only the log is to know.
    for list in [cluster.dir().join("ca"), cluster.operator_tls().to_owned()] {
        _ = std::fs::remove_file(list.join("crl.pem"));
    }

    cluster.restore_from(0, "--replay").await.ended(0, "IN DOUBT");
    let refused = cluster.inforce("release").run().await;
    for doubt in ["a lock-out of bo", "is of another history"] {
        refused.ended(1, doubt);
    }
    assert!(!refused.stderr.contains("the revocation of"), "{}", refused.stderr);
    cluster.run_all(&["release --accept-doubts"]).await;
    let dialed = dialer(&stolen.tls).dial(&cluster.nodes()[0].address, Purpose::Feed).await;
    assert!(matches!(dialed, Err(LinkError::Revoked)), "{:?}", dialed.err());
}
