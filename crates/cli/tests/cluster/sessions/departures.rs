//! What becomes of sessions, and of receipts, when a server or its relays go away.

use std::time::Instant;

use inforce_api::HoldReason;
use inforce_faults::Flow;

use super::{change, cluster, counts, hold, run, start_agent, write};
use crate::harness::eventually;

#[tokio::test]
#[should_panic(expected = "no receipt counts the session")]
async fn known_issue_a_stuck_session_on_a_server_that_stays_cut_off_is_in_no_receipt() {
    let cluster = cluster(1, 0).await;
    run(&cluster, &["grant ana read ward/4"]).await;
    let mut stuck = hold(&cluster, 0, "ana read ward/4").await;
    cluster.network.set_where(|from, to| [from, to].contains(&"server-1"), Flow::Cut);
    stuck.revoked().await;
    let mut ids = 0..;
    eventually("the server is off the rolls", async || {
        let id = ids.next().unwrap().to_string();
        write(&cluster, 0, &id, change("grant", "bo")).await["holds"] == counts(0, 0)
    })
    .await;
    let receipt = write(&cluster, 0, "fired", change("revoke", "ana")).await;
    assert_eq!(receipt["holds"]["unconfirmed"], 1, "no receipt counts the session");
}

#[tokio::test]
async fn an_agent_that_has_stopped_is_unheard_only_if_it_left_a_session_open() {
    for is_released in [true, false] {
        let cluster = cluster(1, 0).await;
        let mut names = (0..).map(|nth| format!("user-{nth}"));
        eventually("a write follows the stop closely enough", async || {
            let name = names.next().unwrap();
            write(&cluster, 0, &format!("in-{name}"), change("grant", &name)).await;
            let session = hold(&cluster, 0, &format!("{name} read ward/4")).await;
            if is_released {
                assert_eq!(session.end().await, 204);
            }
            let stopped = Instant::now();
            cluster.server(0).stop().await;
            let receipt = write(&cluster, 0, &name, change("revoke", &name)).await;
            if stopped.elapsed() >= inforce_protocol::HOLDS_END_WITHIN {
                start_agent(&cluster).await;
                return false;
            }
            assert_eq!(receipt["holds"]["servers_unheard"], u32::from(!is_released), "{receipt}");
            assert_eq!(receipt["verdict"] == "verified", is_released, "{receipt}");
            true
        })
        .await;
    }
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
