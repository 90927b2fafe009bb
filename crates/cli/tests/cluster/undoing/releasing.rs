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

impl Cluster {
    /// Restores to the time before `later`, and writes that to `later.jsonl`.
    async fn restore_to_before(&self, later: impl Future<Output = ()>) {
        let archiver = self.archiver().await;
        let chosen = Timestamp::now();
        tokio::time::sleep(Duration::from_millis(20)).await;
        later.await;
        self.wait_for_archive().await;
        archiver.kill();
        let flags = format!("--replay --until {chosen} --left-out later.jsonl");
        self.restore_from(0, &flags).await.succeeded();
        self.wait_for_node(0).await.unwrap();
        strike_off_unknown_servers(self, &self.nodes()[0].url).await;
    }

    async fn repeat_left_out(&self) {
        let applied = self.inforce("apply later.jsonl --allow-unknown --lift-lockout").run().await;
        applied.ended(3, "reached nobody");
    }

    /// Applies the one change that a release asks for, which is an `op`, and releases.
    async fn mend_and_release(&self, op: &str) {
        let refused = self.inforce("release").run().await;
        refused.ended(1, &format!(r#"{{"op":"{op}""#));
        let line = refused.stderr.lines().find_map(|it| Some(&it[it.find('{')?..])).unwrap();
        self.inforce("apply -").feed(line).await.succeeded();
        self.run_all(&["release"]).await;
    }

    /// Gives the store `docs` a model with these relations, which anybody or everybody may have.
    async fn write_docs_model(&self, relations: &[String]) {
        let users = json!({"directly_related_user_types": [{"type": "user"}, {"type": "user", "wildcard": {}}]});
        let each = |value: serde_json::Value| {
            serde_json::Map::from_iter(relations.iter().map(|it| (it.clone(), value.clone())))
        };
        let doc = json!({"type": "doc", "relations": each(json!({"this": {}})), "metadata": {"relations": each(users)}});
        let model = json!({"op": "write_model", "store": "docs", "definition": {"schema_version": "1.1", "type_definitions": [{"type": "user"}, doc]}});
        self.inforce("apply -").feed(&model.to_string()).await.succeeded();
    }

    /// The provider has Maria and Omar. Returns her path, and a token of the administrator `office`.
    async fn with_office(is: &str) -> (Self, String, String) {
        let cluster = Self::start(0).await;
        let maria = cluster.provide_at("Users", json!({"userName": "maria"})).await;
        cluster.provide_at("Users", json!({"userName": "omar"})).await;
        let token = cluster.appoint("office", &format!("--read {is}")).await;
        (cluster, maria, token)
    }
}

#[tokio::test]
async fn by_effect_a_token_that_a_reappointment_has_ended_is_owed() {
    let (cluster, _, token) = Cluster::with_office("--user maria").await;
    let later = ["admin appoint office --read --user omar", "admin appoint office --read"];
    cluster.restore_to_before(async { _ = cluster.run_all(&later).await }).await;
    cluster.inforce("release").run().await.ended(1, "the revocation of token");
    cluster.run_all(&[later[0], "release"]).await;
    assert_eq!(cluster.status_for(&token, Method::GET, "/v1/export").await, 401);
}

#[tokio::test]
async fn by_effect_an_administrator_who_was_tied_to_a_leaver_is_owed() {
    let (cluster, maria, token) = Cluster::with_office("--outside-directory").await;
    let tie = "admin appoint office --read --user maria";
    let later = async {
        cluster.run_all(&[tie]).await;
        cluster.provide_at(&maria, json!({"userName": "maria", "active": false})).await;
    };
    cluster.restore_to_before(later).await;
    cluster.repeat_left_out().await;
    cluster.inforce("release").run().await.ended(1, "locked out the administrator office");
    cluster.run_all(&[tie, "release"]).await;
    assert_eq!(cluster.status_for(&token, Method::GET, "/v1/export").await, 403);
}

#[tokio::test]
async fn by_effect_an_administrator_whose_user_was_deleted_and_replaced_is_owed() {
    let (cluster, maria, token) = Cluster::with_office("--user maria").await;
    let later = async {
        let deletion = cluster.http(0, Method::DELETE, &format!("/scim/v2/{maria}"));
        assert_eq!(deletion.send().await.unwrap().status(), 204);
        cluster.provide_at("Users", json!({"userName": "maria"})).await;
    };
    cluster.restore_to_before(later).await;
    cluster.inforce("release").run().await.ended(1, "locked out the administrator office");
    cluster.run_all(&["admin dismiss office", "release"]).await;
    assert_eq!(cluster.status_for(&token, Method::GET, "/v1/export").await, 401);
}

#[tokio::test]
async fn by_effect_an_offboarding_does_not_stand_for_the_deletion_of_a_wildcard() {
    let cluster = Cluster::start(0).await;
    cluster.run_all(&["store create docs"]).await;
    cluster.write_docs_model(&["viewer".into()]).await;
    cluster.run_all(&["grant user:* viewer doc:1 --store docs"]).await;
    let later = async {
        cluster.write([inforce_api::Change::RevokeAll { subject: reader("user:*").subject }]).await;
        cluster.run_all(&["revoke user:* viewer doc:1 --store docs"]).await;
    };
    cluster.restore_to_before(later).await;
    cluster.mend_and_release("delete_tuple").await;
}

#[tokio::test]
async fn by_effect_a_long_change_is_printed_whole() {
    let cluster = Cluster::start(0).await;
    cluster.run_all(&["store create docs"]).await;
    cluster.write_docs_model(&["viewer".into()]).await;
    let relations = Vec::from_iter((0..60).map(|it| format!("viewer_{it}")));
    cluster.restore_to_before(cluster.write_docs_model(&relations)).await;
    cluster.mend_and_release("write_model").await;
}

#[tokio::test]
async fn by_effect_a_user_whose_creation_spread_a_lockout_to_another_spelling_is_owed() {
    for is_repeated in [false, true] {
        let cluster = Cluster::start(0).await;
        cluster.provide_at("Users", json!({"userName": "bo"})).await;
        let suspension = inforce_api::Change::Suspend { subject: reader("ana").subject };
        cluster.write([reader("Ana").grant(), suspension]).await;
        let later = async {
            for name in ["ana", "cy"] {
                cluster.provide_at("Users", json!({"userName": name})).await;
            }
        };
        cluster.restore_to_before(later).await;
        if is_repeated {
            cluster.repeat_left_out().await;
            cluster.run_all(&["release"]).await;
        } else {
            cluster.mend_and_release("add_people").await;
        }
        let explained = cluster.inforce("explain Ana read ward/4").run().await.stdout;
        assert!(explained.starts_with("denied"), "{explained}");
    }
}

#[tokio::test]
async fn by_effect_a_later_history_is_read_from_its_fork() {
    let cluster = Cluster::start(0).await;
    cluster.write([reader("bo").grant()]).await;
    let mut end = None;
    let mistakes = async {
        for nth in 0..100 {
            end = Some(cluster.write([reader(format!("mistake-{nth}")).grant()]).await.position);
        }
    };
    cluster.restore_to_before(mistakes).await;
    let suspension = inforce_api::Change::Suspend { subject: reader("bo").subject };
    assert!(Some(cluster.write([suspension]).await.position) < end, "its position is used twice");
    cluster.run_all(&["release"]).await;
    cluster.archive_and_leave_out(&[]).await;

    cluster.restore_from(0, "--replay").await.ended(0, "IN DOUBT");
    cluster.inforce("release").run().await.ended(1, "a lock-out of bo");
}

#[tokio::test]
#[should_panic(expected = "her token has outlasted her")]
async fn known_issue_a_reappointment_in_two_steps_keeps_the_first_users_token() {
    let (cluster, _, token) = Cluster::with_office("--user maria").await;
    for is in ["--outside-directory", "--user omar"] {
        cluster.run_all(&[&format!("admin appoint office --read {is}")]).await;
    }
    let status = cluster.status_for(&token, Method::GET, "/v1/export").await;
    assert_eq!(status, 401, "her token has outlasted her");
}

#[tokio::test]
#[should_panic(expected = "it advises deleting the new store")]
async fn known_issue_a_release_takes_a_new_store_for_the_deleted_one_of_its_name() {
    let cluster = Cluster::start(0).await;
    cluster.run_all(&["store create docs"]).await;
    cluster.restore_to_before(async {}).await;
    let deletion = r#"{"op":"delete_store","store":"docs"}"#;
    cluster.inforce("apply -").feed(deletion).await.succeeded();
    cluster.run_all(&["store create docs"]).await;
    let said = cluster.inforce("release").run().await.stderr;
    assert!(!said.contains(deletion), "it advises deleting the new store");
}
