//! What a receipt says when a removal is repeated.

use serde_json::json;

use super::{await_metric, change, cluster, counts, hold, left_over, run, write};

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

#[tokio::test]
async fn a_lock_out_counts_the_session_that_an_earlier_revocation_is_still_waiting_for() {
    let cluster = cluster(1, 0).await;
    run(&cluster, &["grant ana read ward/4", "grant ana read ward/5", "grant bo read ward/4"])
        .await;
    let mut stuck = hold(&cluster, 0, "ana read ward/4").await;
    let meanwhile = async {
        stuck.revoked().await;
        let suspend = |name| write(&cluster, 1, name, json!({"op": "suspend", "subject": name}));
        tokio::join!(suspend("ana"), suspend("bo"))
    };
    let (_, (own, other)) =
        tokio::join!(write(&cluster, 0, "fired", change("revoke", "ana")), meanwhile);
    assert_eq!((&own["holds"], &own["verdict"]), (&left_over(1), &json!("unverified")));
    assert_eq!((&other["holds"], &other["verdict"]), (&counts(0, 0), &json!("verified")));
}
