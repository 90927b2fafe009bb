//! A receipt is never silent: each removal or lock-out is verified, has a finding, or is unchecked.

use inforce_api::WriteVerdict::{AccessRemains, Unverified, Verified};
use inforce_api::{Finding, Receipt};
use serde_json::{Value, json};

use super::naive::Model;
use super::{Node, change};

fn hospital(tuples: &[&str]) -> Node {
    let model = [
        "group#member: [user,group#member]",
        "patient#treats: [user,user:*,group#member]",
        "patient#blocked: [user,user:*,group#member]",
        "patient#reader: treats but blocked",
        "chart#patient: [patient]",
        "chart#author: [user]",
        "chart#reader: author or reader/patient",
    ];
    let mut node = Node::new();
    node.model(&Model::parse(&model).json()).unwrap();
    node.write(tuples).unwrap();
    node
}

fn delete(node: &mut Node, tuple: &str) -> Receipt {
    node.receipt(json!([change("delete_tuple", tuple)]))
}

fn checks(findings: &[Finding]) -> Vec<String> {
    let spell = |it: &Finding| match &it.check {
        Some(check) => format!("{} {} {}", check.subject, check.action, check.resource),
        None => "?".to_owned(),
    };
    findings.iter().map(spell).collect()
}

fn of_subject(op: &str, subject: &str) -> Value {
    json!([{"op": op, "subject": subject}])
}

#[test]
fn deleting_a_kind_of_tuple_that_the_store_lacks_still_checks_the_access() {
    let mut node = hospital(&["user:ana treats patient:1", "user:bo treats patient:2"]);
    let receipt = delete(&mut node, "user:ana reader patient:1");
    assert_eq!(checks(&receipt.still_allowed), ["user:ana reader patient:1"]);
    assert_eq!(receipt.verdict(), AccessRemains);
    assert_eq!(delete(&mut node, "user:bo reader patient:1").verdict(), Verified);
    assert_eq!(delete(&mut node, "user:ana raeder patient:1").verdict(), Unverified);
}

#[test]
fn a_lifted_block_names_a_member_if_any_can_be_named() {
    let nested = ["user:ana member group:night", "group:night#member member group:agency"];
    let blocks = ["group:agency#member blocked patient:1", "user:* blocked patient:1"];
    for removed in [nested[0], nested[1], blocks[0]] {
        let mut node = hospital(&[nested[0], nested[1], blocks[0], "user:ana treats patient:1"]);
        let receipt = delete(&mut node, removed);
        assert_eq!(checks(&receipt.now_allowed), ["user:ana reader patient:1"], "{removed}");
        assert_eq!((receipt.verdict(), receipt.waivable), (Unverified, vec![0]), "{removed}");
    }
    let mut node = hospital(&[blocks[1], "user:ana treats patient:1"]);
    let receipt = delete(&mut node, blocks[1]);
    assert_eq!(checks(&receipt.now_allowed), ["?"]);
    assert_eq!((receipt.verdict(), receipt.waivable), (Unverified, vec![0]));
}

#[test]
fn two_removals_that_each_hide_the_other_still_report_the_lifted_block() {
    let tuples = ["user:ana member group:night", "group:night#member blocked patient:1"];
    let mut node = hospital(&[tuples[0], tuples[1], "user:ana treats patient:1"]);
    let receipt = node.receipt(tuples.map(|it| change("delete_tuple", it)).into());
    assert_eq!(checks(&receipt.now_allowed), ["user:ana reader patient:1", "?"]);
}

#[test]
fn a_removal_or_a_block_is_followed_to_other_objects() {
    let tuples = [
        "user:ana member group:night",
        "group:night#member treats patient:1",
        "patient:1 patient chart:1",
        "user:ana author chart:1",
    ];
    let changes = [
        change("delete_tuple", tuples[0]),
        change("write_tuple", "user:ana blocked patient:1"),
        change("write_tuple", "group:night#member blocked patient:1"),
    ];
    for change in changes {
        let receipt = hospital(&tuples).receipt(json!([change]));
        assert_eq!(checks(&receipt.still_allowed), ["user:ana reader chart:1"], "{change}");
        assert_eq!(hospital(&tuples[..3]).receipt(json!([change])).verdict(), Verified, "{change}");
    }
    assert_eq!(delete(&mut hospital(&tuples), tuples[2]).verdict(), AccessRemains);
    assert_eq!(delete(&mut hospital(&tuples[..3]), tuples[2]).verdict(), Verified);
}

#[test]
fn revoke_all_reports_what_a_wildcard_leaves() {
    let mut node = hospital(&["user:ana treats patient:1"]);
    assert_eq!(node.receipt(of_subject("revoke_all", "ana")).verdict(), Verified);
    node.write(["user:ana treats patient:1", "user:* treats patient:2"]).unwrap();
    let receipt = node.receipt(of_subject("revoke_all", "ana"));
    assert_eq!(checks(&receipt.still_allowed), ["user:ana reader patient:2"]);
    node.send(of_subject("suspend", "ana")).unwrap();
    node.write(["user:ana treats patient:1"]).unwrap();
    assert_eq!(node.receipt(of_subject("revoke_all", "ana")).verdict(), Verified);
}

#[test]
fn a_suspension_that_meets_a_team_of_tuples_is_not_verified() {
    for suspended in ["group/agency", "contractors"] {
        let mut node = hospital(&["user:ana member group:agency"]);
        let grant = json!({"op": "grant", "subject": "group/agency", "action": "enter", "resource": "yard"});
        let join = json!({"op": "join", "subject": "group/agency", "group": "contractors"});
        node.send(json!([grant, join])).unwrap();
        let receipt = node.receipt(of_subject("suspend", suspended));
        assert_eq!(node.check("user:ana member group:agency"), Ok(true));
        assert_eq!((receipt.people_reached, &receipt.unchecked[..]), (Some(0), &[0][..]));
        assert_eq!(receipt.verdict(), Unverified);
    }
}

#[test]
fn only_a_removal_or_a_lock_out_that_is_unchecked_spoils_the_verdict() {
    let mut node = hospital(&[]);
    for (op, relation, verdict) in [
        ("write_tuple", "treats", Verified),
        ("write_tuple", "blocked", Unverified),
        ("delete_tuple", "treats", Unverified),
    ] {
        let burst = (0..20_000).map(|n| change(op, &format!("user:{n} {relation} patient:1")));
        let receipt = node.receipt(burst.collect());
        assert!(!receipt.unchecked.is_empty());
        assert_eq!(receipt.verdict(), verdict, "{op} {relation}");
    }
}

#[test]
fn revoke_all_changes_nothing_if_an_earlier_change_has_removed_the_only_block() {
    let block = "user:ana blocked patient:1";
    let changes = json!([change("delete_tuple", block), {"op": "revoke_all", "subject": "ana"}]);
    assert_eq!(hospital(&[block]).receipt(changes).unchanged, [1]);
}

#[test]
fn leaving_an_offboarded_group_is_judged_for_somebody_who_is_in_it_only_through_another() {
    let mut node = hospital(&["group:nurses#member blocked patient:1"]);
    let link = |op, subject, group| json!({"op": op, "subject": subject, "group": group});
    let joins = [link("join", "group/locums", "group/nurses"), link("join", "bo", "group/locums")];
    node.send(joins.into()).unwrap();
    node.send(json!([{"op": "bind_groups", "store": "s", "relation": "member"}])).unwrap();
    node.settle();
    let offboard = json!({"op": "revoke_all", "subject": "group/nurses"});
    let receipt = node.receipt(json!([offboard, link("leave", "bo", "group/nurses")]));
    assert_eq!(checks(&receipt.still_allowed), ["user:bo member group:nurses"]);
}

#[test]
fn a_suspension_that_its_own_request_resumes_is_unverified_whatever_else_is_suspended() {
    let mut node = hospital(&["user:ana treats patient:1"]);
    node.send(of_subject("suspend", "ana")).unwrap();
    let changes = ["suspend", "resume"].map(|op| json!({"op": op, "subject": "user:ana"}));
    assert_eq!(node.receipt(changes.into()).verdict(), Unverified);
}

#[test]
fn a_binding_that_is_as_asked_is_unchanged() {
    let mut node = hospital(&[]);
    let receipt = node.receipt(json!([{"op": "bind_groups", "store": "s"}]));
    assert_eq!((receipt.changed, receipt.unchanged), (0, vec![0]));
}
