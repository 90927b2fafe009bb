//! Receipts of requests that mean to keep somebody out, and may do the opposite.

use inforce_api::WriteVerdict::{self, AccessRemains, Unverified, Verified};
use inforce_api::{WriteRequest, time};
use inforce_ledger::Request;
use serde_json::{Value, json};

use super::naive::Model;
use super::{Node, change};

const CLINIC: [&str; 9] = [
    "team#listed: [user]",
    "team#banned: [user]",
    "team#member: listed but banned",
    "ward#blocked: [user]",
    "chart#ward: [ward]",
    "chart#owner: [user]",
    "chart#treats: [user]",
    "chart#blocked: [user,team#member]",
    "chart#reader: treats but blocked but blocked/ward or owner",
];

/// `Ana` is a provider's user.
fn clinic(model: &Value, tuples: &[&str]) -> Node {
    let mut node = Node::new();
    node.model(model).unwrap();
    node.send(json!([{"op": "add_people", "users": ["Ana"]}])).unwrap();
    node.write(tuples).unwrap();
    node
}

/// The verdict on `request`, and whether `ana` then reads the chart.
fn outcome(node: &mut Node, request: Value) -> (WriteVerdict, bool) {
    let verdict = node.receipt(json!([request])).verdict();
    (verdict, node.check("user:ana reader chart:1") == Ok(true))
}

#[test]
fn a_block_or_its_end_is_judged_for_every_spelling_of_its_user() {
    for user in ["user:ana", "user:Ana"] {
        let [listed, banned, on_ward, on_chart] =
            ["listed team:1", "banned team:1", "blocked ward:1", "blocked chart:1"]
                .map(|it| format!("{user} {it}"));
        let [treats, owns] = ["user:ana treats chart:1", "user:ana owner chart:1"];
        let link = "ward:1 ward chart:1";
        let team = "team:1#member blocked chart:1";
        let cases: [(&[&str], _, &str, _); 10] = [
            (&[treats, link, &on_ward], "delete_tuple", link, (Unverified, true)),
            (&[treats, team, &listed], "delete_tuple", &listed, (Unverified, true)),
            (
                &[treats, team, "user:ana listed team:1"],
                "write_tuple",
                "user:ana banned team:1",
                (Unverified, true),
            ),
            (&[treats, &listed], "write_tuple", &banned, (Verified, true)),
            (&[treats, &on_chart], "delete_tuple", &on_chart, (Unverified, true)),
            (&[owns, &listed], "write_tuple", team, (AccessRemains, true)),
            (&[owns, link], "write_tuple", &on_ward, (AccessRemains, true)),
            (&[owns], "write_tuple", &on_chart, (AccessRemains, true)),
            (&[treats, &listed], "write_tuple", team, (Verified, false)),
            (&[treats, link], "write_tuple", &on_ward, (Verified, false)),
        ];
        for (tuples, op, tuple, expected) in cases {
            let mut node = clinic(&Model::parse(&CLINIC).json(), tuples);
            assert_eq!(
                outcome(&mut node, change(op, tuple)),
                expected,
                "{op} {tuple} in {tuples:?}"
            );
        }
    }
}

#[test]
fn what_may_lift_a_block_on_rows_is_unverified() {
    let supply = |op| json!({"op": op, "store": "s", "relation": "chart#blocked"});
    for request in [supply("unsupply"), change("write_tuple", "user:ana banned team:1")] {
        let tuples = ["user:ana treats chart:1", "user:ana listed team:1"];
        let mut node = clinic(
            &Model::parse(&[&CLINIC[..], &["chart#blocked: [team#member]"]].concat()).json(),
            &tuples,
        );
        node.send(json!([supply("supply")])).unwrap();
        let receipt = node.receipt(json!([request]));
        assert_eq!((receipt.verdict(), receipt.now_allowed.len()), (Unverified, 1), "{request}");
    }
}

#[test]
fn a_block_for_a_time_needs_the_waiver_and_none_verifies_one_whose_time_has_passed() {
    let mut node = clinic(&Model::parse(&CLINIC).json(), &["user:ana treats chart:1"]);
    node.now_ms += 2_000;
    for (end, has_passed) in [(node.now_ms - 1_000, true), (node.now_ms + 1_000, false)] {
        let mut block = change("write_tuple", "user:ana blocked chart:1");
        block["expires_at"] = json!(time(end));
        let receipt = node.receipt(json!([block]));
        assert_eq!((receipt.verdict(), receipt.waivable.is_empty()), (Unverified, has_passed));
        assert_eq!(node.check("user:ana reader chart:1"), Ok(has_passed));
    }
}

fn model_with_shifts() -> Value {
    let mut model = Model::parse(&CLINIC).json();
    let types = model["type_definitions"].as_array_mut().unwrap();
    let team = types.iter_mut().find(|it| it["type"] == "team").unwrap();
    team["metadata"]["relations"]["listed"]["directly_related_user_types"] =
        json!([{"type": "user"}, {"type": "user", "condition": "on"}]);
    let chart = types.iter_mut().find(|it| it["type"] == "chart").unwrap();
    chart["metadata"]["relations"]["treats"] = chart["metadata"]["relations"]["blocked"].clone();
    let parameters = json!({"shift": {"type_name": "TYPE_NAME_BOOL"}});
    model["conditions"] =
        json!({"on": {"name": "on", "expression": "shift", "parameters": parameters}});
    model
}

#[test]
fn a_new_condition_on_a_tuple_that_can_deny_is_unverified() {
    let model = model_with_shifts();
    let mut node = clinic(&model, &["user:ana listed team:1", "team:1#member blocked chart:1"]);
    for (user, verdict) in [("ana", Unverified), ("ana", Verified), ("bo", Verified)] {
        let mut write = change("write_tuple", &format!("user:{user} listed team:1"));
        write["condition"] = json!({"name": "on"});
        assert_eq!(node.receipt(json!([write])).verdict(), verdict, "{user}");
    }
}

/// A bound store in which the locums are banned from a team, which is blocked from the chart.
fn clinic_with_groups(tuples: &[&str]) -> Node {
    let groups = [
        "group#member: [user,group#member]",
        "crew#member: [user]",
        "team#banned: [user,group#member,crew#member]",
        "chart#treats: [user,group#member,team#member]",
        "chart#blocked: [user,team#member,group#member]",
    ];
    let bans = [
        "group:locums#member banned team:1",
        "crew:1#member banned team:1",
        "team:1#member blocked chart:1",
    ];
    let model = Model::parse(&[&CLINIC[..], &groups].concat()).json();
    let mut node = clinic(&model, &[&bans, tuples].concat());
    node.send(json!([{"op": "bind_groups", "store": "s", "relation": "member"}])).unwrap();
    node.settle();
    node
}

fn join(subject: &str, group: &str) -> Value {
    json!({"op": "join", "subject": subject, "group": group})
}

#[test]
fn joining_what_is_banned_from_a_blocked_team_is_unverified() {
    for request in [
        join("ana", "group/locums"),
        join("ana", "group/agency"),
        join("group/night", "group/locums"),
        change("write_tuple", "user:ana member crew:1"),
    ] {
        for treats in ["user:ana treats chart:1", "group:night#member treats chart:1"] {
            let mut node = clinic_with_groups(&[treats, "user:ana listed team:1"]);
            node.send(json!([join("ana", "group/night"), join("group/agency", "group/locums")]))
                .unwrap();
            assert_eq!(node.check("user:ana reader chart:1"), Ok(false));
            assert_eq!(outcome(&mut node, request.clone()), (Unverified, true), "{request}");
            assert_eq!(outcome(&mut node, request.clone()), (Verified, true), "{request} again");
        }
    }
}

#[test]
fn a_join_that_gives_access_is_verified_unless_it_leads_past_a_block() {
    let treats = "group:locums#member treats chart:1";
    let cases: [(&[&str], _); 4] = [
        (&[treats], true),
        (&[treats, "user:ana listed team:1"], true),
        (&["user:ana listed team:1"], false),
        (&["user:ana owner chart:1", "group:locums#member blocked chart:1"], true),
    ];
    for (tuples, reads) in cases {
        let mut node = clinic_with_groups(tuples);
        assert_eq!(
            outcome(&mut node, join("ana", "group/locums")),
            (Unverified, reads),
            "{tuples:?}"
        );
        let mut node = clinic_with_groups(tuples);
        node.send(json!([change("delete_tuple", "team:1#member blocked chart:1")])).unwrap();
        assert_eq!(
            outcome(&mut node, join("ana", "group/locums")),
            (Verified, reads),
            "{tuples:?}"
        );
    }
}

#[test]
fn many_joins_of_a_widely_blocked_group_are_verified() {
    let mut node = clinic_with_groups(&[]);
    node.write((0..2_000).map(|it| format!("group:agency#member blocked chart:{it}"))).unwrap();
    let joins = (0..5_000).map(|it| join(&format!("user-{it}"), "group/agency"));
    assert_eq!(node.receipt(joins.collect()).verdict(), Verified);
}

#[test]
fn a_join_that_may_lift_a_block_on_rows_is_unverified() {
    let mut node = clinic_with_groups(&["user:ana listed team:1"]);
    node.send(json!([change("delete_tuple", "team:1#member blocked chart:1")])).unwrap();
    node.send(json!([{"op": "supply", "store": "s", "relation": "chart#blocked"}])).unwrap();
    for (group, verdict) in [("group/night", Verified), ("group/locums", Unverified)] {
        assert_eq!(node.receipt(json!([join("ana", group)])).verdict(), verdict, "{group}");
    }
}

#[test]
fn whatever_leads_to_a_suspension_or_a_block_answers_for_open_sessions() {
    let of_store = |op, relation| json!({"op": op, "store": "s", "relation": relation});
    let cases: [(_, _, Option<&[&str]>); 12] = [
        (join("bo", "leavers"), true, Some(&["bo"])),
        (join("bo", "temps"), true, Some(&["bo"])),
        (join("group/night", "temps"), true, None),
        (join("bo", "group/agency"), true, Some(&["bo"])),
        (join("bo", "group/night"), false, Some(&[])),
        (change("write_tuple", "user:bo listed team:1"), true, Some(&["bo"])),
        (change("write_tuple", "user:bo listed team:2"), false, Some(&[])),
        (of_store("bind_groups", "member"), true, None),
        (of_store("supply", "chart#ward"), true, None),
        (json!({"op": "add_people", "users": ["Bo"]}), true, None),
        (json!({"op": "create_store", "name": "s", "allow_same_name": true}), true, None),
        (json!({"op": "create_store", "name": "t"}), false, Some(&[])),
    ];
    for (change, are_at_stake, losers) in cases {
        let mut node = clinic_with_groups(&["group:agency#member blocked chart:1"]);
        node.send(json!([join("temps", "leavers"), {"op": "suspend", "subject": "leavers"}]))
            .unwrap();
        node.send(json!([change])).unwrap();
        let request = WriteRequest::new(serde_json::from_value(json!([change])).unwrap());
        let ops = Request::new(&request, "root").changes;
        let pin = node.ledger.pin();
        assert_eq!(pin.may_end_sessions(&ops, 0), are_at_stake, "{change}");
        assert_eq!(json!(pin.losers(&ops, 0)), json!(losers), "{change}");
    }
}

#[test]
fn without_a_receipt_a_join_is_in_doubt_only_while_a_bound_model_subtracts_a_membership_twice() {
    let mut node = clinic_with_groups(&["user:ana treats chart:1", "user:ana listed team:1"]);
    assert_eq!(outcome(&mut node, join("ana", "group/locums")), (Unverified, true));
    assert!(node.ledger.pin().joins_may_lift_blocks());
    let once = ["group#member: [user,group#member]", "chart#blocked: [team#member,group#member]"];
    node.model(&Model::parse(&[&CLINIC[..], &once].concat()).json()).unwrap();
    assert!(node.ledger.pin().joins_may_lift_blocks(), "a check may pin an older model");
    let pin = node.ledger.pin();
    for older in pin.store("s").unwrap().models().skip(1) {
        node.send(json!([{"op": "retire_model", "store": "s", "model": older.id()}])).unwrap();
    }
    assert!(!node.ledger.pin().joins_may_lift_blocks());
}

#[test]
fn a_new_condition_puts_sessions_at_stake() {
    let mut node =
        clinic(&model_with_shifts(), &["user:ana listed team:1", "team:1#member treats chart:1"]);
    let mut write = change("write_tuple", "user:ana listed team:1");
    write["condition"] = json!({"name": "on", "context": {"shift": false}});
    assert_eq!(node.check("user:ana reader chart:1"), Ok(true));
    node.send(json!([write])).unwrap();
    assert_eq!(node.check("user:ana reader chart:1"), Ok(false));
    let request = WriteRequest::new(serde_json::from_value(json!([write])).unwrap());
    let are_at_stake =
        node.ledger.pin().may_end_sessions(&Request::new(&request, "root").changes, 0);
    assert!(are_at_stake, "an unheard server would not spoil the verdict");
}

#[test]
fn letting_in_only_a_spelling_that_no_fact_mentions_is_unverified() {
    let model = Model::parse(&[&CLINIC[..], &["chart#treats: [user:*]"]].concat()).json();
    for [stored, other] in [["Bo", "bo"], ["bo", "Bo"]] {
        let mut node = clinic(&model, &["team:1#member blocked chart:1", "user:* treats chart:1"]);
        node.send(json!([{"op": "add_people", "users": [stored]}])).unwrap();
        let tuples = ["listed team:1", "owner chart:1"].map(|it| format!("user:{stored} {it}"));
        node.write(&tuples).unwrap();
        let question = format!("user:{other} reader chart:1");
        assert_eq!(node.check(&question), Ok(false));
        let receipt = node.receipt(json!([change("delete_tuple", &tuples[0])]));
        assert_eq!((receipt.verdict(), node.check(&question)), (Unverified, Ok(true)), "{stored}");
    }
}
