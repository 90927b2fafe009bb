//! A mistake neither misses a lock-out nor lifts one. The ledger's own tests cover each case.

mod held;

use inforce_api::{AuditOutcome, AuditQuery};
use reqwest::Method;
use serde_json::json;

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, reader, reply};

#[tokio::test]
async fn a_command_that_would_miss_or_lift_a_lockout_needs_a_flag() {
    let cluster = Cluster::start(1).await;
    let mut worker = cluster.worker(0);
    cluster.run_all(&["grant pat read ward/4", "join pat days", "join days firm"]).await;
    for line in ["suspend frim", "revoke-all frim"] {
        cluster.inforce(line).run().await.ended(1, r#"nothing mentions "frim""#);
    }
    cluster.run_all(&["suspend firm"]).await;
    cluster.inforce("suspend starts-monday --allow-unknown").run().await.ended(3, "reached nobody");

    for line in ["leave pat days --allow-unknown", "apply -"] {
        let change = r#"{"op": "leave", "subject": "days", "group": "firm"}"#;
        cluster.inforce(line).feed(change).await.ended(1, "add --lift-lockout");
        assert_eq!(worker.check(&reader("pat")).await, Deny, "{line}");
    }
    let trail = cluster.client.audit(&AuditQuery::default()).await.unwrap();
    assert_eq!(trail.entries[0].outcome, AuditOutcome::Rejected);
    cluster.inforce("revoke-all days").run().await.ended(0, "stays locked out");
    assert_eq!(worker.check(&reader("pat")).await, Deny);
    cluster.run_all(&["leave pat days --lift-lockout"]).await;
    assert_eq!(worker.check(&reader("pat")).await, Allow);
}

#[tokio::test]
async fn over_http_an_unknown_name_is_refused_only_if_the_request_asks_and_then_for_good() {
    let cluster = Cluster::start(1).await;
    let mut worker = cluster.worker(0);
    cluster.write([reader("ana").grant()]).await;
    let changes = ["ana", "typo"].map(|subject| json!({"op": "suspend", "subject": subject}));
    let send = |request| reply(cluster.http(0, Method::POST, "/v1/changes").json(&request));

    let guarded = json!({"id": "1", "refuse": ["unknown_subject"], "changes": changes});
    let (status, problem) = send(guarded.clone()).await;
    assert_eq!((status, &problem["type"]), (409, &json!("unknown_subject")));
    assert_eq!(problem["outcome"], "not_applied");
    assert_eq!(worker.check(&reader("ana")).await, Allow);

    assert_eq!(send(json!({"id": "2", "changes": changes})).await.0, 200);
    assert_eq!(worker.check(&reader("ana")).await, Deny);
    // It was told that it would never apply, so a late copy must not, even if it now could.
    assert_eq!(send(guarded).await, (409, problem));
}

#[tokio::test]
async fn a_renamed_users_old_name_is_unknown_and_an_administrators_is_not() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let (user, _) = cluster.provider().create("Users", json!({"userName": "bo"})).await;
    cluster.write([reader("bo").grant()]).await;
    let rename = cluster.http(0, Method::PUT, &format!("/scim/v2/{user}"));
    assert_eq!(reply(rename.json(&json!({"userName": "bob"}))).await.0, 200);
    for line in ["suspend bo", "revoke-all bo"] {
        cluster.inforce(line).run().await.ended(1, "renamed");
    }
    cluster
        .run_all(&[
            "suspend bob",
            "admin appoint otto --operate --outside-directory",
            "suspend otto",
        ])
        .await;
}

#[tokio::test]
async fn over_http_a_leave_lifts_a_lockout_only_if_it_waives_the_safeguard() {
    let cluster = Cluster::start(1).await;
    let mut worker = cluster.worker(0);
    cluster.run_all(&["grant pat read ward/4", "join pat firm", "suspend firm"]).await;
    let changes = json!([{"op": "leave", "subject": "pat", "group": "firm"}]);
    let send = |request| reply(cluster.http(0, Method::POST, "/v1/changes").json(&request));
    for request in [
        json!({"id": "1", "changes": changes, "dry_run": true}),
        json!({"id": "1", "changes": changes}),
        json!({"id": "2", "changes": changes, "refuse": []}),
    ] {
        let (status, problem) = send(request).await;
        assert_eq!((status, &problem["type"]), (409, &json!("lifts_lockout")));
    }
    assert_eq!(worker.check(&reader("pat")).await, Deny);
    let waived = json!({"id": "3", "changes": changes, "waive": ["lifts_lockout"]});
    assert_eq!(send(waived).await.0, 200);
    assert_eq!(worker.check(&reader("pat")).await, Allow);
}

#[tokio::test]
async fn one_unknown_name_does_not_hold_up_a_file_of_lockouts() {
    let cluster = Cluster::start(1).await;
    cluster.write([reader("ana").grant()]).await;
    let changes = ["typo", "ana"].map(|subject| json!({"op": "suspend", "subject": subject}));
    cluster.inforce("apply -").feed(&json!(changes).to_string()).await.ended(3, "reached nobody");
    assert_eq!(cluster.worker(0).check(&reader("ana")).await, Deny);
}

#[tokio::test]
async fn a_revocation_that_misses_says_what_was_meant_in_a_dry_run_and_a_retry_too() {
    let cluster = Cluster::start(1).await;
    cluster.write([reader("pat").grant()]).await;
    for flags in ["--dry-run", "--id once", "--id once"] {
        let ran = cluster.inforce(&format!("revoke Pat read ward/4 {flags}")).run().await;
        ran.ended(3, "did you mean `revoke pat read ward/4`?");
    }
    cluster.inforce("revoke patt read ward/4").run().await.ended(3, "reached nobody");
    cluster.run_all(&["revoke pat read ward/4"; 2]).await;
}
