//! The audit trail leaves nothing out of a search, and does not guess at the past.

use inforce_api::Timestamp;

use crate::harness::{Cluster, reader};

#[tokio::test]
#[should_panic(expected = "it has guessed at the lost time")]
async fn known_issue_audit_explain_answers_for_a_time_that_a_restore_has_lost() {
    let cluster = Cluster::start(0).await;
    cluster.write([reader("bo").grant()]).await;
    cluster.run_all(&["backup monday.backup"]).await;
    cluster.write([reader("ana").grant(), reader("bo").revoke()]).await;
    let then = Timestamp::now();
    cluster.restore_from(0, "").await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    cluster.run_all(&["release"]).await;

    for (user, untrue) in [("ana", "denied"), ("bo", "allowed")] {
        let explain = format!("audit explain {user} read ward/4 --at {then}");
        let answer = cluster.inforce(&explain).run().await.stdout;
        assert!(!answer.starts_with(untrue), "it has guessed at the lost time: {answer}");
    }
}

#[tokio::test]
#[should_panic(expected = "the search has left out")]
async fn known_issue_a_search_by_resource_misses_broken_glass_that_changed_nothing() {
    let cluster = Cluster::start(0).await;
    cluster.run_all(&["grant ana break-glass:read ward/4"]).await;
    let ana = cluster.appoint("ana", "").await;
    let bo = cluster.appoint("bo", "").await;
    let open = "break-glass open read ward/4 --reason";
    cluster.run_as(&ana, &format!("{open} bleeding --for 1h")).await.succeeded();
    cluster.run_as(&ana, &format!("{open} unconscious --for 10m")).await.succeeded();
    cluster.run_as(&bo, &format!("{open} snooping")).await.ended(1, "needs the right");

    let missed_by = async |search| {
        let found = cluster.inforce(search).run().await.succeeded();
        assert!(found.contains("bleeding"), "{found}");
        Vec::from_iter(["unconscious", "snooping"].into_iter().filter(|it| !found.contains(it)))
    };
    assert_eq!(missed_by("audit").await, [""; 0]);
    let missed = missed_by("audit --resource ward/4").await;
    assert!(missed.is_empty(), "the search has left out {missed:?}");
}
