//! Emergency access: who may take it, what it leaves alone, and its review.

use inforce_api::{AuditQuery, ReviewQuery};
use reqwest::Method;

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, eventually, final_log, logged, reader, reply};

const OPEN: &str = "break-glass open read ward/4 --reason unconscious";

/// Lets Ana, who has no other right, break the glass on the ward, and returns her token.
async fn nurse(cluster: &Cluster) -> String {
    let right = "grant nurses break-glass:read hospital";
    cluster.run_all(&[right, "set-parent ward/4 hospital", "join ana nurses"]).await;
    cluster.appoint("ana", "").await
}

#[tokio::test]
async fn the_right_alone_gives_a_short_access_to_oneself_and_never_past_a_suspension() {
    let cluster = Cluster::start(1).await;
    let ana = nurse(&cluster).await;
    let mut worker = cluster.worker(0);
    cluster.run_all(&["set-parent ward/5 clinic"]).await;
    let refusal = async |line| cluster.run_as(&ana, line).await;
    let outside = refusal("break-glass open read ward/5 --reason x").await;
    outside.ended(1, "needs the right `break-glass:read`");
    assert_eq!(refusal("break-glass open read unheard-of --reason x").await.stderr, outside.stderr);
    refusal("break-glass open delete ward/4 --reason x").await.ended(1, "needs the right");
    refusal("break-glass open read ward/4 --reason x --for 241m").await.ended(2, "4 hours");
    refusal("break-glass open read ward/4 --reason=").await.ended(2, "needs a reason");
    refusal("break-glass list").await.ended(1, "needs the right `read`");
    cluster.run_all(&["suspend nurses"]).await;
    refusal(OPEN).await.ended(1, "locked out");
    cluster.run_all(&["resume nurses"]).await;
    assert_eq!(worker.check(&reader("ana")).await, Deny);

    let once = format!("{OPEN} --id once --json");
    let first = cluster.run_as(&ana, &once).await.json();
    assert_eq!(worker.check(&reader("ana")).await, Allow);
    cluster.run_all(&["suspend ana"]).await;
    assert_eq!(worker.check(&reader("ana")).await, Deny);
    cluster.run_all(&["resume ana", "revoke ana read ward/4"]).await;
    assert_eq!(cluster.run_as(&ana, &once).await.json()["expires_at"], first["expires_at"]);
    assert_eq!(worker.check(&reader("ana")).await, Deny, "a late retry undid the revocation");

    cluster.run_as(&ana, &format!("{OPEN} --for 1s")).await.succeeded();
    eventually("it expires", async || worker.check(&reader("ana")).await == Deny).await;
    let trail = cluster.inforce("audit --subject ana").run().await.succeeded();
    assert!(
        trail.contains("open read ward/4 --for 3600s\n    grant ana read ward/4 until"),
        "{trail}"
    );
    cluster.inforce("audit verify").run().await.succeeded();
}

#[tokio::test]
async fn a_grant_that_is_held_already_is_never_shortened() {
    let cluster = Cluster::start(0).await;
    let ana = nurse(&cluster).await;
    let end = async || {
        let paths = "/v1/paths?subject=ana&action=read&resource=ward/4";
        reply(cluster.http(0, Method::GET, paths)).await.1["paths"][0][0]["expires_at"].clone()
    };
    for (expiry, changes) in [("", 0), ("--expires 2h", 0), ("--expires 30m", 1)] {
        cluster.run_all(&[&format!("grant ana read ward/4 {expiry}")]).await;
        let before = end().await;
        let opened = cluster.run_as(&ana, &format!("{OPEN} --json")).await.json();
        let trail = cluster.client.audit(&AuditQuery::default()).await.unwrap();
        assert_eq!(trail.entries[0].change_count, changes, "{expiry}");
        assert_eq!(&end().await, if changes == 0 { &before } else { &opened["expires_at"] });
    }
    let listed = cluster.client.review_list(&ReviewQuery::default()).await.unwrap();
    assert_eq!(listed.accesses.len(), 3);
}

#[tokio::test]
async fn somebody_else_reviews_it_and_the_list_outlasts_a_snapshot() {
    let flags = ["--snapshot-every", "5"].map(String::from).into();
    let cluster = Cluster::start_with(|it| {
        it.nodes = 1;
        it.node_args = flags;
    })
    .await;
    let ana = nurse(&cluster).await;
    cluster.run_as(&ana, OPEN).await.succeeded();
    let opened = cluster.run_as(&ana, &format!("{OPEN} --json")).await.json();
    let node = &cluster.nodes()[0];
    logged(node, "the glass was broken").await;

    let review = format!("break-glass review {} --note justified", opened["position"]);
    let auditor = cluster.appoint("otto", "--read").await;
    cluster.run_all(&["admin appoint ana --read --operate"]).await;
    for own in [cluster.token_from(&ana, "otto").await, ana] {
        cluster.run_as(&own, &review).await.ended(1, "their own");
    }
    let first = cluster.run_as(&auditor, &review).await.succeeded();
    assert_eq!(cluster.run_as(&auditor, &review).await.succeeded(), first);
    cluster.inforce(&review).run().await.ended(2, "reviewed it already");
    cluster.run_as(&auditor, &format!("{review} --unjustified")).await.ended(2, "already");
    cluster.inforce("audit --actor otto").run().await.ended(0, "break-glass review");

    for person in 0..30 {
        cluster.write([reader(person).grant()]).await;
    }
    node.stop().await;
    node.start().unwrap();
    cluster.inforce("break-glass list --reviewed").run().await.ended(0, r#"otto "justified""#);
    let (_, waiting) = reply(cluster.http(0, Method::GET, "/v1/break-glass")).await;
    assert_eq!(waiting["accesses"].as_array().unwrap().len(), 1);
    let scrape = cluster.http(0, Method::GET, "/metrics").send().await.unwrap();
    assert!(scrape.text().await.unwrap().contains("inforce_break_glass_unreviewed 1\n"));
}

#[tokio::test]
async fn a_review_says_whether_the_access_was_justified() {
    let cluster = Cluster::start(1).await;
    let ana = nurse(&cluster).await;
    for (flag, listed) in [("", "justified: root"), (" --unjustified", "UNJUSTIFIED: root")] {
        let opened = cluster.run_as(&ana, &format!("{OPEN} --json")).await.json();
        let review = format!("break-glass review {}{flag}", opened["position"]);
        cluster.inforce(&review).run().await.succeeded();
        cluster.inforce("break-glass list --reviewed").run().await.ended(0, listed);
        cluster.inforce("audit --actor root").run().await.ended(0, &format!("{review}\n"));
    }
}

#[tokio::test]
async fn a_node_that_restarts_does_not_log_an_old_access_again() {
    let cluster = Cluster::start_with(|it| it.nodes = 1).await;
    let ana = nurse(&cluster).await;
    cluster.run_as(&ana, OPEN).await.succeeded();
    let node = &cluster.nodes()[0];
    node.stop().await;
    node.start().unwrap();
    cluster.write([reader(0).grant()]).await;
    let log = final_log(node).await;
    assert_eq!(log.matches("the glass was broken").count(), 1, "{log}");
}
