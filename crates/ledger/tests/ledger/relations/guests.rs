//! Receipts and lists take in the users whom checks can name, and tuples cannot.

use inforce_api::WriteVerdict::{AccessRemains, Unverified, Verified};
use inforce_index::relate::Scope;
use inforce_ledger::UserKind;
use serde_json::{Value, json};

use super::access::{holders, permissions};
use super::bindings::join;
use super::naive::Model;
use super::{Node, change};

const NAMES: [&str; 4] = ["ana", "ana_gmail.com#EXT#@clinic.example", "Ana Berg", "urn:ana"];

/// A bound store with two models, in which `name` is among the locums and on the night shift.
fn clinic(name: &str, tuples: &[&str]) -> Node {
    let model = [
        "group#member: [user,group#member]",
        "ward#staff: [group#member]",
        "chart#ward: [ward]",
        "chart#treats: [user:*,group#member]",
        "chart#on_call: [group#member]",
        "chart#restricted: [user,group#member]",
        "chart#reader: treats or staff/ward but restricted or on_call",
    ];
    let mut node = Node::new();
    node.model(&Model::parse(&model).json()).unwrap();
    node.model(&Model::parse(&[&model[..], &["ward#cleans: [user]"]].concat()).json()).unwrap();
    node.send(json!([{"op": "bind_groups", "store": "s", "relation": "member"}])).unwrap();
    node.settle();
    node.send(json!([join(name, "group/locums"), join(name, "group/night")])).unwrap();
    node.write(tuples).unwrap();
    node
}

fn plain(op: &str, subject: &str, action: &str, resource: &str) -> Value {
    json!({"op": op, "subject": subject, "action": action, "resource": resource})
}

#[test]
fn a_verdict_does_not_depend_on_whether_a_tuple_can_spell_the_user() {
    let treats = "group:locums#member treats chart:1";
    let restricted = "group:night#member restricted chart:1";
    let link = "ward:4 ward chart:1";
    let everybody = "user:* treats chart:1";
    for name in NAMES {
        let cases: [(&[&str], _, _); 7] = [
            (&[treats, restricted], change("delete_tuple", restricted), Unverified),
            (&[treats], change("write_tuple", restricted), Verified),
            (
                &["group:locums#member on_call chart:1"],
                change("write_tuple", restricted),
                AccessRemains,
            ),
            (
                &[treats, "group:night#member staff ward:4", link],
                change("delete_tuple", link),
                AccessRemains,
            ),
            (&[treats], plain("revoke", name, "reader", "chart/1"), AccessRemains),
            (&[everybody], json!({"op": "revoke_all", "subject": name}), AccessRemains),
            (
                &[everybody],
                plain("grant", &format!("user:{name}"), "restricted", "chart:1"),
                Unverified,
            ),
        ];
        for (tuples, request, verdict) in cases {
            let receipt = clinic(name, tuples).receipt(json!([request]));
            assert_eq!(receipt.verdict(), verdict, "{request} for {name}: {receipt:?}");
        }
    }
}

#[test]
fn lists_have_a_user_whom_no_tuple_can_spell() {
    for name in NAMES {
        let node = clinic(name, &["group:locums#member treats chart:1"]);
        let row = format!("s: user:{name} reader chart:1");
        assert!(holders(&node, "chart:1", "reader", 1).contains(&row), "{row}");
        for asked in [name, &format!("user:{name}")] {
            assert!(permissions(&node, asked, 1, &|| false).contains(&row), "{row} for {asked}");
        }
    }
}

#[test]
fn lists_have_a_group_that_no_tuple_can_spell() {
    let mut node = clinic("group/Night Porters", &["group:locums#member treats chart:1"]);
    node.send(json!([join("bo", "group/Night Porters")])).unwrap();
    let row = "s: group:Night Porters#member reader chart:1".to_owned();
    assert!(holders(&node, "chart:1", "reader", 1).contains(&row));
    assert!(permissions(&node, "group:Night Porters#member", 1, &|| false).contains(&row));
    for group in ["group/Night Porters", "group:Night Porters"] {
        assert!(permissions(&node, group, 1, &|| false).contains(&row), "{group}");
        assert_eq!(holders(&node, group, "member", 1), ["s: user:bo member group:Night Porters"]);
    }
}

#[test]
fn a_removal_under_a_typed_name_that_covers_nobody_is_not_verified() {
    for name in &NAMES[1..3] {
        let typed = &format!("user:{name}");
        let lock_out = |op| json!({"op": op, "subject": typed});
        for request in
            [plain("revoke", typed, "read", "rota"), lock_out("revoke_all"), lock_out("suspend")]
        {
            let mut node = clinic(name, &["group:locums#member treats chart:1"]);
            node.send([name, &**typed].map(|it| plain("grant", it, "read", "rota")).into())
                .unwrap();
            assert_eq!(node.receipt(json!([request])).verdict(), AccessRemains, "{request}");
            let row = format!("grants: {name} read rota");
            assert!(permissions(&node, typed, 9, &|| false).contains(&row), "{row}");
        }
    }
}

#[test]
fn a_removal_answers_for_the_other_spelling_of_an_id_with_a_colon_or_a_hash() {
    for name in ["urn:ana", "ana#1"] {
        let both = [name, &format!("user:{name}")];
        for subject in both {
            let lock_out = |op| json!({"op": op, "subject": subject});
            let revoke = plain("revoke", subject, "read", "rota");
            for request in [revoke, lock_out("revoke_all"), lock_out("suspend")] {
                let mut node = Node::new();
                node.send(both.map(|it| plain("grant", it, "read", "rota")).into()).unwrap();
                assert_eq!(node.receipt(json!([request])).verdict(), AccessRemains, "{request}");
            }
        }
    }
}

#[test]
fn a_lists_wildcard_does_not_stand_for_somebody_whose_typed_name_is_blocked() {
    let night = ["restricted", "on_call"].map(|it| format!("group:night#member {it} chart:1"));
    let mut node = clinic("user:ana", &["user:* treats chart:1", &night[0], &night[1]]);
    node.send(json!([{"op": "add_people", "users": ["ana"]}])).unwrap();
    assert_eq!(node.check("user:ana reader chart:1"), Ok(false));
    let pin = node.ledger.pin();
    let mut lister = pin.lister(Scope::new("s"), &|| false).unwrap();
    let ids = lister.users(UserKind { kind: "user", relation: None }, "reader", "chart:1").unwrap();
    assert_eq!(ids.excluded_in_any_case, ["ana"]);
}

#[test]
fn a_lock_out_of_a_guests_typed_name_answers_for_a_wildcard() {
    let typed = format!("user:{}", NAMES[1]);
    for op in ["revoke_all", "suspend"] {
        let mut node = clinic("ana", &["user:* treats chart:1"]);
        node.send(json!([plain("grant", &typed, "read", "rota")])).unwrap();
        let receipt = node.receipt(json!([{"op": op, "subject": typed}]));
        assert_eq!(receipt.verdict(), Unverified, "{op}");
    }
}
