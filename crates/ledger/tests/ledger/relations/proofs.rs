//! A verdict goes by the facts and the rules, whatever their names, and whoever a search happens to find.

use inforce_api::WriteVerdict::{self, AccessRemains, Unverified, Verified};
use inforce_api::{Ulid, WriteRequest, time};
use inforce_ledger::Request;
use serde_json::{Value, json};

use super::naive::Model;
use super::{Node, change};

const CLINIC: [&str; 12] = [
    "team#member: [user,team#member]",
    "site#banned: [user]",
    "ward#site: [site]",
    "ward#staff: [user]",
    "ward#barred: [user] or banned/site",
    "user#delegate: [user]",
    "chart#ward: [ward]",
    "chart#author: [user]",
    "chart#treats: [user,team#member]",
    "chart#blocked: [user,team#member]",
    "chart#reader: treats or staff/ward but blocked but barred/ward",
    "chart#typist: delegate/author",
];

fn clinic(tuples: &[&str]) -> Node {
    let mut node = Node::new();
    node.model(&Model::parse(&CLINIC).json()).unwrap();
    node.write(tuples).unwrap();
    node
}

fn verdict(tuples: &[&str], change: &Value) -> WriteVerdict {
    clinic(tuples).receipt(json!([change])).verdict()
}

fn for_an_hour(tuple: &str) -> Value {
    let mut write = change("write_tuple", tuple);
    write["expires_at"] = json!(time(3_600_000));
    write
}

/// The folded names whose sessions `change` answers for, unless those are everybody's.
fn losers(node: &mut Node, change: Value) -> Option<Vec<String>> {
    node.send(json!([change])).unwrap();
    let request = WriteRequest::new(serde_json::from_value(json!([change])).unwrap());
    node.ledger.pin().losers(&Request::new(&request, "root").changes, 0)
}

#[test]
fn ending_a_tuple_that_leads_to_a_block_is_unverified_although_nobody_gets_in_today() {
    let member = "user:ana member team:1";
    let link = "ward:4 ward chart:1";
    let site = "site:1 site ward:4";
    let cases: [(&str, &[&str], _); 8] = [
        ("user:ana blocked chart:1", &[], Unverified),
        (member, &["team:1#member blocked chart:1"], Unverified),
        (member, &["team:1#member member team:2", "team:2#member blocked chart:1"], Unverified),
        (member, &["team:1#member treats chart:1", "team:2#member blocked chart:1"], Verified),
        (link, &["user:bo barred ward:4"], Unverified),
        (link, &[site, "user:bo banned site:1"], Unverified),
        (link, &[site, "user:bo banned site:2", "user:bo staff ward:4"], Verified),
        (link, &[], Verified),
    ];
    for (tuple, others, expected) in cases {
        let tuples = [&[tuple], others].concat();
        assert_eq!(verdict(&tuples, &change("delete_tuple", tuple)), expected, "{tuples:?}");
    }
}

#[test]
fn a_write_is_unverified_if_an_expiry_will_lift_a_block_that_it_leads_to() {
    let member = "user:ana member team:1";
    let block = "team:1#member blocked chart:1";
    let known = ["user:ana treats chart:1", "user:bo member team:1", "user:bo member team:2"];
    for (others, write, expected) in [
        (&[block][..], for_an_hour(member), Unverified),
        (&[], for_an_hour(member), Verified),
        (&[block], for_an_hour("user:ana member team:2"), Verified),
        (&[], for_an_hour("user:ana blocked chart:1"), Unverified),
        (&[], for_an_hour(block), Unverified),
        (&[member], change("write_tuple", block), Verified),
    ] {
        assert_eq!(verdict(&[&known, others].concat(), &write), expected, "{write} {others:?}");
    }
    for tuple in [block, "team:1#member member team:2"] {
        let mut node = clinic(&[&known[..], &["team:2#member blocked chart:1"]].concat());
        node.send(json!([for_an_hour(member)])).unwrap();
        assert_eq!(node.receipt(json!([change("write_tuple", tuple)])).verdict(), Unverified);
    }
}

#[test]
fn a_block_on_an_object_that_only_blocks_mention_reaches_nobody() {
    let mut node = clinic(&["user:zed treats chart:MRN-ab12", "ward:4 ward chart:2"]);
    for (tuple, is_stranger) in [
        ("user:zed blocked chart:mrn-ab12", true),
        ("user:zed blocked chart:MRN-ab21", true),
        ("user:zed blocked chart:MRN-ab12", false),
        ("user:zed barred ward:5", true),
        ("user:zed barred ward:4", false),
        ("ward:4 ward chart:3", false),
    ] {
        for _ in 0..2 {
            let receipt = node.receipt(json!([change("write_tuple", tuple)]));
            assert_eq!(receipt.reached_nobody == [0], is_stranger, "{tuple}");
        }
    }
}

#[test]
fn a_groups_suspension_is_unverified_while_it_spares_another_spelling_of_a_member() {
    let join = |subject, group| json!({"op": "join", "subject": subject, "group": group});
    for (member, holder, expected) in [
        ("quin", "user:quin", Unverified),
        ("user:quin", "quin", Unverified),
        ("quin", "group:nights", Unverified),
        ("quin", "quin", Verified),
    ] {
        let mut node = clinic(&[]);
        let grant = json!({"op": "grant", "subject": holder, "action": "read", "resource": "x"});
        node.send(json!([join(member, "group/nights"), join("group/nights", "firm"), grant]))
            .unwrap();
        let suspend = |subject| json!({"op": "suspend", "subject": subject});
        assert_eq!(node.receipt(json!([suspend("firm")])).verdict(), expected, "{holder}");
        assert_eq!(node.receipt(json!([suspend("firm"), suspend(holder)])).verdict(), Verified);
    }
}

#[test]
fn a_removal_answers_for_everybodys_sessions_only_if_its_subject_stands_for_others() {
    let of = |op, subject| json!({"op": op, "subject": subject});
    let revoke = |it| json!({"op": "revoke", "subject": it, "action": "read", "resource": "x"});
    let cases: [(_, Option<&[&str]>); 9] = [
        (revoke("employee/bo"), Some(&["employee/bo", "employee:bo"])),
        (of("suspend", "employee:bo"), Some(&["employee/bo", "employee:bo"])),
        (of("suspend", "user:Bo"), Some(&["bo"])),
        (revoke("mora"), Some(&["mora"])),
        (change("delete_tuple", "user:mora treats chart:1"), Some(&["mora"])),
        (change("delete_tuple", "user:mora author chart:1"), None),
        (of("revoke_all", "mora"), None),
        (of("revoke_all", "team/1"), None),
        (revoke("group/empty"), None),
    ];
    for (change, expected) in cases {
        let mut node = clinic(&["user:mora author chart:1", "user:sam delegate user:mora"]);
        assert_eq!(json!(losers(&mut node, change.clone())), json!(expected), "{change}");
    }
}

#[test]
fn a_suspension_names_the_access_that_still_runs_through_somebody_whom_it_locks_out() {
    let suspend = |subject| json!({"op": "suspend", "subject": subject});
    let [author, delegate] = ["user:mora author chart:1", "user:sam delegate user:mora"];
    for suspended in ["mora", "user:mora", "firm"] {
        let cases: [(&[&str], Option<Value>, _); 5] = [
            (&[author, delegate], None, AccessRemains),
            (&[author, delegate], Some(change("delete_tuple", delegate)), Verified),
            (&[author, delegate], Some(suspend("sam")), Verified),
            (&["user:mora treats chart:1", delegate], None, Verified),
            (&[author, "user:sam delegate user:bo"], None, Verified),
        ];
        for (tuples, also, expected) in cases {
            let mut node = clinic(tuples);
            node.send(json!([{"op": "join", "subject": "mora", "group": "firm"}])).unwrap();
            let receipt = node.receipt([suspend(suspended)].into_iter().chain(also).collect());
            assert_eq!(receipt.verdict(), expected, "{suspended} {tuples:?}");
            for finding in receipt.still_allowed {
                let check =
                    json!({"subject": "user:sam", "action": "typist", "resource": "chart:1"});
                assert_eq!(json!(finding.check), check);
            }
        }
    }
    let mut node = clinic(&["user:mora treats chart:1", delegate]);
    node.send(json!([{"op": "supply", "store": "s", "relation": "chart#author"}])).unwrap();
    let unseen = node.receipt(json!([suspend("mora")])).unseen;
    assert_eq!(unseen.first().and_then(|it| it.supplied.as_deref()), Some("chart#author"));
}

#[test]
fn a_suspension_shares_the_doubt_of_an_earlier_one_only_if_that_lies_under_it() {
    let mut node = clinic(&["user:bo member team:1"]);
    let joins = [["cy", "days"], ["days", "firm"], ["team/1", "nights"], ["nights", "firm"]];
    node.send(
        joins
            .map(|[subject, group]| json!({"op": "join", "subject": subject, "group": group}))
            .into(),
    )
    .unwrap();
    let suspensions =
        ["firm", "cy", "days", "nights"].map(|it| json!({"op": "suspend", "subject": it}));
    assert_eq!(node.receipt(suspensions.into()).unverified, [0, 3]);
}

const EXEMPTIONS: [&str; 2] =
    ["group#member: [user,group#member]", "chart#exempt: [user,group#member]"];

/// Its readers are `treats but not (blocked but not exempt)`, and Ana is blocked.
fn clinic_with_exemptions() -> (Node, Ulid) {
    let mut model = Model::parse(&[&CLINIC[..], &EXEMPTIONS].concat()).json();
    let named = |relation| json!({"computedUserset": {"relation": relation}});
    let but = |base, subtract| json!({"difference": {"base": base, "subtract": subtract}});
    let types = model["type_definitions"].as_array_mut().unwrap();
    let chart = types.iter_mut().find(|it| it["type"] == "chart").unwrap();
    chart["relations"]["reader"] = but(named("treats"), but(named("blocked"), named("exempt")));
    let mut node = Node::new();
    let model = node.model(&model).unwrap();
    let tuples =
        ["user:ana treats chart:1", "user:ana blocked chart:1", "group:er#member exempt chart:1"];
    node.write(tuples).unwrap();
    (node, model)
}

#[test]
fn an_exemption_lifts_a_block_by_a_tuple_a_join_or_a_binding() {
    let bind = json!({"op": "bind_groups", "store": "s", "relation": "member"});
    let join = |group| json!({"op": "join", "subject": "ana", "group": group});
    for (first, then, lifts) in [
        (&bind, change("write_tuple", "user:ana exempt chart:1"), true),
        (&bind, join("group/er"), true),
        (&bind, join("group/night"), false),
        (&join("group/er"), bind.clone(), true),
    ] {
        let (mut node, _) = clinic_with_exemptions();
        node.send(json!([first])).unwrap();
        node.settle();
        let receipt = node.receipt(json!([then]));
        node.settle();
        assert_eq!(node.check("user:ana reader chart:1"), Ok(lifts), "{then}");
        assert_eq!(receipt.waivable == [0], lifts, "{then}");
        assert!(node.ledger.pin().joins_may_lift_blocks());
    }
}

#[test]
fn a_grant_or_a_tuple_whose_time_has_passed_needs_known_names_as_a_removal_does() {
    let grant = |it| json!({"op": "grant", "subject": it, "action": "read", "resource": "x"});
    let tuple = |it| change("write_tuple", &format!("user:{it} treats chart:1"));
    for (name, expected) in [("ana", Verified), ("anna", Unverified)] {
        for mut ended in [grant(name), tuple(name)] {
            let mut node = clinic(&["user:ana treats chart:1"]);
            node.send(json!([grant("ana")])).unwrap();
            node.now_ms = 2_000;
            ended["expires_at"] = json!(time(1_000));
            assert_eq!(node.receipt(json!([ended])).verdict(), expected, "{ended}");
        }
    }
}

#[test]
fn a_block_on_an_object_that_only_rows_may_have_is_unseen() {
    let mut node = clinic(&["user:zed treats chart:1", "user:bo staff ward:4"]);
    node.send(json!([{"op": "supply", "store": "s", "relation": "chart#ward"}])).unwrap();
    for (tuple, expected) in [
        ("user:zed blocked chart:1", Verified),
        ("user:zed blocked chart:l", Unverified),
        ("user:zed barred ward:4", Verified),
        ("user:zed barred ward:04", Unverified),
    ] {
        for _ in 0..2 {
            let receipt = node.receipt(json!([change("write_tuple", tuple)]));
            assert_eq!(receipt.verdict(), expected, "{tuple}");
            let supplied = receipt.unseen.first().and_then(|it| it.supplied.as_deref());
            assert_eq!(supplied, (expected == Unverified).then_some("chart#ward"), "{tuple}");
            assert!(receipt.reached_nobody.is_empty(), "{tuple}");
        }
    }
}

#[test]
fn an_exemption_that_only_an_older_model_has_lifts_a_block_until_that_is_retired() {
    let bind = json!({"op": "bind_groups", "store": "s", "relation": "member"});
    let join = json!({"op": "join", "subject": "ana", "group": "group/er"});
    let exempt = change("write_tuple", "user:ana exempt chart:1");
    for (first, then) in [(&bind, &exempt), (&bind, &join), (&join, &bind)] {
        for is_retired in [false, true] {
            let (mut node, older) = clinic_with_exemptions();
            node.model(&Model::parse(&[&CLINIC[..], &EXEMPTIONS].concat()).json()).unwrap();
            if is_retired {
                node.send(json!([{"op": "retire_model", "store": "s", "model": older}])).unwrap();
            }
            node.send(json!([first])).unwrap();
            node.settle();
            let receipt = node.receipt(json!([then]));
            node.settle();
            assert_eq!(node.check("user:ana reader chart:1"), Ok(false), "{then}");
            let pinned = node.check_pinned(Some(&older.to_string()), "user:ana reader chart:1");
            assert_eq!(pinned == Ok(true), !is_retired, "{then}");
            assert_eq!(receipt.waivable == [0], !is_retired, "{then}");
            assert_eq!(node.ledger.pin().joins_may_lift_blocks(), !is_retired);
        }
    }
}
