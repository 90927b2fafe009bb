//! Breaking the glass in a store: it opens the check that was asked for, or it writes nothing.

use std::num::NonZeroUsize;

use inforce_api::{EmergencyAccess, time};
use inforce_index::relate::Narrow;
use inforce_ledger::{Obstacle, Op};
use serde_json::{Value, json};

use super::naive::Model;
use super::{Node, change, given, parts};

const HOUR_MS: u64 = 3_600_000;
const RELATIONS: [&str; 4] = ["treats", "emergency", "blocked", "reader"];

fn model() -> Value {
    let model = Model::parse(&[
        "group#member: [user]",
        "patient#treats: [user,user+low]",
        "patient#emergency: [user,user:*]",
        "patient#blocked: [user,user+low]",
        "patient#cares: treats or emergency",
        "patient#reader: cares but blocked",
        "patient#signs: treats and emergency",
    ]);
    model.json()
}

fn right(subject: &str, relation: &str, resource: &str) -> Value {
    let action = format!("break-glass:{relation}");
    json!({"op": "grant", "subject": subject, "action": action, "resource": resource})
}

/// Ana may break the glass for every relation of every patient.
fn hospital(tuples: &[&str]) -> Node {
    let mut node = Node::new();
    node.model(&model()).unwrap();
    node.send(RELATIONS.iter().map(|it| right("ana", it, "patient:*")).collect()).unwrap();
    node.write(tuples).unwrap();
    node
}

fn access(check: &str, via: Option<&str>) -> EmergencyAccess {
    let [subject, action, resource] = parts(check);
    let access = json!({
        "position": 0, "id": "once", "reason": "unconscious", "time": time(0), "expires_at": time(HOUR_MS),
        "subject": subject, "action": action, "resource": resource, "via": via,
    });
    serde_json::from_value(access).unwrap()
}

/// Returns whether it wrote anything.
fn open(node: &mut Node, access: &EmergencyAccess) -> Result<bool, Obstacle> {
    let change = node.ledger.opening(access)?.change;
    let changes = Vec::from_iter(change.iter().map(Op::from));
    node.ledger.open(node.ledger.position().next(), 0, &changes).unwrap();
    Ok(change.is_some())
}

fn read(node: &mut Node) -> Result<bool, Obstacle> {
    open(node, &access("ana reader patient:1", Some("emergency")))
}

fn expire(node: &mut Node, unix_ms: u64) {
    node.ledger.expire(node.ledger.position().next(), unix_ms).unwrap();
}

#[test]
fn it_opens_the_check_until_the_tuple_expires() {
    let mut node = hospital(&[]);
    assert_eq!(open(&mut node, &access("ana reader patient:1", None)), Err(Obstacle::NotAdmitted));
    assert_eq!(read(&mut node), Ok(true));
    expire(&mut node, HOUR_MS - 1);
    assert_eq!(node.check("user:ana reader patient:1"), Ok(true));
    assert_eq!(node.check("user:ana reader patient:2"), Ok(false));
    expire(&mut node, HOUR_MS);
    assert_eq!(node.check("user:ana reader patient:1"), Ok(false));
}

#[test]
fn it_is_refused_if_the_check_could_still_be_denied() {
    for block in ["user:ana blocked patient:1", "user:ana blocked patient:1+low"] {
        assert_eq!(read(&mut hospital(&[block])), Err(Obstacle::StillDenied), "{block}");
    }
    let half = access("ana signs patient:1", Some("emergency"));
    assert_eq!(open(&mut hospital(&[]), &half), Err(Obstacle::StillDenied));

    let mut node = hospital(&[]);
    node.send(json!([right("ana", "read", "ward/4"), {"op": "suspend", "subject": "ana"}]))
        .unwrap();
    assert!(read(&mut node).is_err());
    assert!(open(&mut node, &access("ana read ward/4", None)).is_err());
}

#[test]
fn a_condition_is_never_removed_and_matters_only_if_the_check_depends_on_it() {
    let mut node = hospital(&["user:ana treats patient:1+low"]);
    let over_it = access("ana reader patient:1", Some("treats"));
    assert_eq!(open(&mut node, &over_it), Err(Obstacle::Conditional));
    assert_eq!(read(&mut node), Ok(true));
    let context = given(&json!({"x": 1_000}), [""; 0]);
    assert_eq!(node.check_given(None, "user:ana treats patient:1", &context), Ok(false));
    assert_eq!(node.check_given(None, "user:ana reader patient:1", &context), Ok(true));
}

#[test]
fn a_tuple_that_is_held_is_lengthened_and_never_shortened() {
    for (end, is_written) in [(None, false), (Some(2 * HOUR_MS), false), (Some(1), true)] {
        let mut node = hospital(&[]);
        let mut held = change("write_tuple", "user:ana emergency patient:1");
        held["expires_at"] = json!(end.map(time));
        node.send(json!([held])).unwrap();
        assert_eq!(read(&mut node), Ok(is_written));
        assert_eq!(node.ledger.next_expiry(), end.map(|end| end.max(HOUR_MS)));
    }
}

#[test]
fn it_writes_no_block_no_wildcard_and_no_membership_of_a_bound_relation() {
    let mut node = hospital(&[]);
    node.send(json!([right("*", "emergency", "patient:1"), right("ana", "member", "group:*")]))
        .unwrap();
    node.send(json!([{"op": "bind_groups", "store": "s", "relation": "member"}])).unwrap();
    let mut refusal = |check| open(&mut node, &access(check, None)).unwrap_err();
    assert_eq!(refusal("ana blocked patient:1"), Obstacle::CanDeny);
    assert_eq!(refusal("* emergency patient:1"), Obstacle::Misspelled);
    assert_eq!(refusal("ana member group:doctors"), Obstacle::NotAdmitted);
}

#[test]
fn the_right_is_for_the_relation_that_is_written_and_a_whole_type_only_in_a_store() {
    let mut node = hospital(&[]);
    node.send(json!([right("bo", "reader", "patient:1"), right("ana", "print", "patient:*")]))
        .unwrap();
    let lacks = |right: &str| Err(Obstacle::NoRight(format!("break-glass:{right}")));
    assert_eq!(open(&mut node, &access("bo reader patient:1", Some("treats"))), lacks("treats"));
    assert_eq!(open(&mut node, &access("ana print patient:1", None)), lacks("print"));
}

#[test]
fn a_store_must_be_named_if_several_could_answer() {
    let mut node = hospital(&[]);
    node.send(json!([{"op": "create_store", "name": "t"}])).unwrap();
    let unnamed = access("ana emergency patient:1", None);
    let named = |store: &str| EmergencyAccess { store: store.parse().ok(), ..unnamed.clone() };
    assert_eq!(node.ledger.opening(&unnamed).unwrap().store.as_deref(), Some("s"));
    assert_eq!(open(&mut node, &named("t")), Err(Obstacle::NoStore));

    node.send(json!([{"op": "write_model", "store": "t", "definition": model()}])).unwrap();
    assert_eq!(open(&mut node, &unnamed), Err(Obstacle::SeveralStores));
    assert_eq!(open(&mut node, &named("t")), Ok(true));
    assert_eq!(node.check("user:ana emergency patient:1"), Ok(false));
}

#[test]
fn it_revives_no_tombstone() {
    let mut node = hospital(&["user:ana blocked patient:1"]);
    node.send(json!([{"op": "revoke_all", "subject": "ana"}])).unwrap();
    node.send(RELATIONS.iter().map(|it| right("ana", it, "patient:*")).collect()).unwrap();
    assert_eq!(open(&mut node, &access("ana blocked patient:1", None)), Err(Obstacle::CanDeny));
    assert_eq!(read(&mut node), Err(Obstacle::StillDenied));
}

#[test]
fn one_imported_tombstone_closes_a_relation_to_emergencies() {
    let mut node = hospital(&[]);
    let mut tombstone = change("write_tuple", "user:bo emergency patient:2");
    tombstone["tombstone"] = true.into();
    node.send(json!([tombstone])).unwrap();
    assert_eq!(read(&mut node), Err(Obstacle::CanDeny));
}

#[test]
fn it_is_refused_while_a_clock_that_was_ahead_would_end_its_grant_at_once() {
    let mut node = hospital(&[]);
    node.ledger.limit_removals(NonZeroUsize::MIN);
    let brief = |subject| json!({"op": "grant", "subject": subject, "action": "read", "resource": "ward/5", "expires_at": time(1)});
    node.send(json!([right("ana", "read", "ward/4"), brief("bo"), brief("cy")])).unwrap();
    expire(&mut node, 2 * HOUR_MS);
    let access = access("ana read ward/4", None);
    assert_eq!(open(&mut node, &access), Err(Obstacle::StillDenied));
    node.settle();
    assert_eq!(open(&mut node, &access), Ok(true));
}

/// The check visits `reader`, `emergency` and `blocked`, and 2 relations of each team.
#[test]
fn an_entry_of_release_0_1_is_still_refused_where_its_check_was_too_wide() {
    let model = Model::parse(&[
        "team#staff: [user]",
        "team#member: staff",
        "patient#emergency: [user]",
        "patient#blocked: [team#member]",
        "patient#reader: emergency but blocked",
    ]);
    let mut node = Node::new();
    node.model(&model.json()).unwrap();
    node.send(json!([right("ana", "emergency", "patient:*")])).unwrap();
    let access = access("ana reader patient:1", Some("emergency"));
    for (teams, was_opened) in [(510, true), (511, false)] {
        node.write((0..teams).map(|n| format!("team:{n}#member blocked patient:1"))).unwrap();
        assert_eq!(node.ledger.opening_by(&access, &mut Narrow).is_ok(), was_opened);
        assert!(node.ledger.opening(&access).is_ok());
    }
}
