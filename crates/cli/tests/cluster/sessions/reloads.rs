//! What becomes of sessions when their server loads its state afresh (O2).

use std::time::{Duration, Instant};

use inforce_api::HoldReason;
use inforce_protocol::{GRACE_PERIOD, HOLDS_CURRENT_FOR};
use serde_json::json;

use super::{change, cluster, counts, hold, left_over, run, write};
use crate::harness::{Cluster, eventually};

/// A server whose scope is the bound store `cafe`, where ana is among the staff, and plain grants.
/// Its leases are the usual ones, since a write that outwaits a long one gives any session its time.
async fn scoped_cafe() -> Cluster {
    let cluster = Cluster::start(1).await;
    let users = json!({"member": {"directly_related_user_types": [{"type": "user"}]}});
    let group = json!({"type": "group", "relations": {"member": {"this": {}}}, "metadata": {"relations": users}});
    let model = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, group]});
    let changes = [
        json!({"op": "create_store", "name": "cafe"}),
        json!({"op": "write_model", "store": "cafe", "definition": model}),
        json!({"op": "bind_groups", "store": "cafe", "relation": "member"}),
        json!({"op": "join", "subject": "ana", "group": "group/staff"}),
    ];
    for (id, change) in changes.into_iter().enumerate() {
        write(&cluster, 0, &id.to_string(), change).await;
    }
    run(&cluster, &["cert scope server-1 --stores cafe --grants", "grant bo read ward/4"]).await;
    cluster
}

#[tokio::test]
async fn a_write_that_ends_a_binding_gives_a_scoped_servers_session_its_time() {
    for op in ["bind_groups", "delete_store"] {
        let cluster = scoped_cafe().await;
        let mut stuck = hold(&cluster, 0, "user:ana member group:staff cafe").await;
        let began = Instant::now();
        let receipt = write(&cluster, 0, "closed", json!({"op": op, "store": "cafe"})).await;
        assert!(began.elapsed() >= Duration::from_secs(1), "the session had 1 s: {receipt}");
        assert_ne!(receipt["holds"], counts(0, 0));
        assert_eq!(receipt["verdict"], "unverified");
        stuck.revoked().await;
    }
}

#[tokio::test]
async fn a_session_that_outlasts_a_reload_counts_until_it_is_confirmed() {
    let cluster = cluster(1, 0).await;
    run(&cluster, &["store create cafe", "grant ana read ward/4", "grant bo read ward/4"]).await;
    let mut stuck = hold(&cluster, 0, "ana read ward/4").await;
    run(&cluster, &["cert scope server-1 --stores cafe --grants"]).await;
    assert_eq!(stuck.revoked().await.1, HoldReason::NotCurrent);
    let mut ids = (0..).map(|id: u32| id.to_string());
    let mut revoke =
        async |name| write(&cluster, 0, &ids.next().unwrap(), change("revoke", name)).await;
    let _loaded = hold(&cluster, 0, "bo read ward/4").await;
    eventually("the old incarnation is forgotten", async || {
        revoke("cy").await["holds"] == counts(0, 0)
    })
    .await;
    assert_eq!(revoke("ana").await["holds"], left_over(1));
    assert_eq!(stuck.end().await, 204);
    assert_eq!(revoke("ana").await["holds"], counts(0, 0));
}

/// The first round that the promise covers must spare the session. Whether it covers a round is told from
/// the snapshot's position and from the clock, and never from the outcome.
#[tokio::test]
async fn a_change_of_binding_spares_a_scoped_servers_other_sessions_if_no_entry_is_beside_it() {
    // No hold lapses sooner after it was taken (L1, L2).
    const IN_TIME: Duration = GRACE_PERIOD.saturating_sub(HOLDS_CURRENT_FOR);
    let cluster = scoped_cafe().await;
    let mut rounds = 0..;
    eventually("a reload is quick, and finds only that entry", async || {
        let round = rounds.next().unwrap();
        let write =
            async |id: &str, change| write(&cluster, 0, &format!("{id}-{round}"), change).await;
        write("open", json!({"op": "bind_groups", "store": "cafe", "relation": "member"})).await;
        write("hired", change("grant", "bo")).await;
        assert_eq!(hold(&cluster, 0, "bo read ward/4").await.end().await, 204);
        let began = Instant::now();
        let other = hold(&cluster, 0, "bo read ward/4").await;
        let own = hold(&cluster, 0, "user:ana member group:staff cafe").await;
        let after_the_reload = async {
            let own = own.obey().await;
            let told = async { (other.obey().await, began.elapsed()) };
            (own, tokio::join!(write("fired", change("revoke", "bo")), told))
        };
        let unbind = write("closed", json!({"op": "bind_groups", "store": "cafe"}));
        let (closed, (own, (fired, (other, took)))) = tokio::join!(unbind, after_the_reload);
        let [closed, fired] = [closed, fired].map(|it| it["position"].as_u64().unwrap());
        let log = std::fs::read_to_string(cluster.server(0).log()).unwrap();
        let mut loads = log.lines().filter(|it| it.contains("downloaded a snapshot"));
        let is_alone = loads.any(|it| it.ends_with(&format!("position={closed}")));
        // The server has to have had the entry before, too.
        let was_current = [own.0, other.0].iter().all(|&it| it + 1 >= closed);
        let is_covered = is_alone && was_current && took < IN_TIME;
        if is_covered {
            assert_eq!([own, other], [closed, fired].map(|it| (it, HoldReason::Denied)));
        }
        is_covered
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "the reload has ended it")]
async fn known_issue_an_unbinding_amid_other_writes_ends_a_scoped_servers_other_sessions() {
    let cluster = scoped_cafe().await;
    let mut other = hold(&cluster, 0, "bo read ward/4").await;
    cluster.server(0).freeze();
    write(&cluster, 0, "closed", json!({"op": "bind_groups", "store": "cafe"})).await;
    write(&cluster, 0, "hired", change("grant", "cy")).await;
    cluster.server(0).thaw();
    write(&cluster, 0, "fired", change("revoke", "bo")).await;
    assert_eq!(other.revoked().await.1, HoldReason::Denied, "the reload has ended it");
}

#[tokio::test]
async fn a_session_outlives_the_reload_of_its_servers_relays() {
    let cluster = cluster(1, 1).await;
    run(&cluster, &["store create cafe", "store create ehr", "store create lab"]).await;
    run(&cluster, &["cert scope server-1 --stores cafe --grants"]).await;
    let mut rounds = (0..).zip(["cafe,ehr", "cafe,lab"].into_iter().cycle());
    let mut spared_in_a_row = 0;
    eventually("the server has its links to the nodes, and those answer in time", async || {
        let (round, stores) = rounds.next().unwrap();
        let name = format!("user-{round}");
        write(&cluster, 0, &format!("in-{name}"), change("grant", &name)).await;
        eventually("it follows a relay", async || {
            let caches = cluster.client.status().await.unwrap().caches;
            caches.iter().any(|it| it.relay.starts_with("relay"))
        })
        .await;
        let session = hold(&cluster, 0, &format!("{name} read ward/4")).await;
        let line = format!("cert scope relay-1 relay-2 --relays --stores {stores} --grants");
        run(&cluster, &[&line]).await;
        let (fired, revoked) =
            tokio::join!(write(&cluster, 0, &name, change("revoke", &name)), session.obey());
        let is_spared = revoked == (fired["position"].as_u64().unwrap(), HoldReason::Denied);
        spared_in_a_row = if is_spared { spared_in_a_row + 1 } else { 0 };
        spared_in_a_row == 2
    })
    .await;
}
