//! Receipts of requests that mean to keep somebody out, and may do the opposite.

use inforce_api::WriteVerdict::{self, AccessRemains, Unverified, Verified};
use inforce_api::time;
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
            (&[treats, &on_chart], "delete_tuple", &on_chart, (Verified, true)),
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
fn a_block_whose_time_has_passed_is_unverified() {
    let mut node = clinic(&Model::parse(&CLINIC).json(), &["user:ana treats chart:1"]);
    node.now_ms += 2_000;
    for (end, expected) in
        [(node.now_ms - 1_000, (Unverified, true)), (node.now_ms + 1_000, (Verified, false))]
    {
        let mut block = change("write_tuple", "user:ana blocked chart:1");
        block["expires_at"] = json!(time(end));
        assert_eq!(outcome(&mut node, block), expected);
    }
}

#[test]
fn a_new_condition_on_a_tuple_that_can_deny_is_unverified() {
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
    let mut node = clinic(&model, &["user:ana listed team:1", "team:1#member blocked chart:1"]);
    for (user, verdict) in [("ana", Unverified), ("ana", Verified), ("bo", Verified)] {
        let mut write = change("write_tuple", &format!("user:{user} listed team:1"));
        write["condition"] = json!({"name": "on"});
        assert_eq!(node.receipt(json!([write])).verdict(), verdict, "{user}");
    }
}
