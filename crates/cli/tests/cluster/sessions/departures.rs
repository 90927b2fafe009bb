//! What becomes of sessions, and of receipts, when a server or its relays go away.

use std::time::Instant;

use inforce_faults::Flow;
use serde_json::json;

use super::{await_metric, change, cluster, counts, hold, left_over, run, start_agent, write};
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

/// The manual advises a repeat after a server was unheard.
#[tokio::test]
async fn a_repeat_counts_the_stuck_session_although_it_does_not_spell_its_subject() {
    let role = |action| json!({"op": "define_role", "role": "carer", "actions": [action]});
    for removal in [role("write"), json!({"op": "suspend", "subject": "employee/ana"})] {
        let cluster = cluster(1, 0).await;
        write(&cluster, 0, "role", role("read")).await;
        run(&cluster, &["grant ana carer ward/4"]).await;
        let mut held = "ana read ward/4";
        if removal["op"] == "suspend" {
            let users = json!({"reader": {"directly_related_user_types": [{"type": "employee"}]}});
            let chart = json!({"type": "chart", "relations": {"reader": {"this": {}}}, "metadata": {"relations": users}});
            let model =
                json!({"schema_version": "1.1", "type_definitions": [{"type": "employee"}, chart]});
            run(&cluster, &["store create ehr"]).await;
            write(
                &cluster,
                0,
                "model",
                json!({"op": "write_model", "store": "ehr", "definition": model}),
            )
            .await;
            run(&cluster, &["grant employee:ana reader chart:1 --store ehr"]).await;
            held = "employee:ana reader chart:1 ehr";
        }
        let _stuck = hold(&cluster, 0, held).await;
        assert_eq!(write(&cluster, 0, "first", removal.clone()).await["holds"]["unconfirmed"], 1);
        await_metric(&cluster, "holds_unconfirmed_total 1").await;
        let repeat = write(&cluster, 0, "second", removal).await;
        assert_eq!((&repeat["holds"], &repeat["verdict"]), (&left_over(1), &json!("unverified")));
    }
}
