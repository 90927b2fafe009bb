//! A bound relation is a view of the directory, even while it is being filled or emptied.

use inforce_api::Safeguard::LiftsLockout;
use inforce_ledger::{Hazard, MAX_COPIED_AHEAD, Op, Selection, TupleCursor};
use serde_json::{Value, json};

use super::naive::Model;
use super::{Node, change};

const MODEL: [&str; 5] = [
    "group#member: [user,user:*,group#member]",
    "group#lead: [user]",
    "patient#treats: [user,group#member]",
    "patient#blocked: [group#member]",
    "patient#reader: treats but blocked",
];

/// More people than one entry of a sweep gets through.
const CROWD: usize = 12_000;

/// The ward treats a patient, who has blocked the agency.
fn ward() -> Node {
    let mut node = Node::new();
    node.model(&Model::parse(&MODEL).json()).unwrap();
    node.write(["group:ward#member treats patient:1", "group:agency#member blocked patient:1"])
        .unwrap();
    node
}

pub(super) fn join(subject: &str, group: &str) -> Value {
    json!({"op": "join", "subject": subject, "group": group})
}

pub(super) fn leave(subject: &str, group: &str) -> Value {
    json!({"op": "leave", "subject": subject, "group": group})
}

impl Node {
    fn bind_to(&mut self, relation: Option<&str>) -> Result<(), Hazard> {
        self.send(json!([{"op": "bind_groups", "store": "s", "relation": relation}])).map(drop)
    }

    pub(super) fn settle(&mut self) {
        while self.ledger.needs_sweep() {
            self.sweep();
        }
    }

    fn reads(&self, user: &str) -> bool {
        self.check(&format!("user:{user} reader patient:1")).unwrap()
    }

    /// Copies the store a change at a time, after none of which may one of `questions` be allowed.
    fn copy_denying(&self, questions: &[&str]) -> Self {
        let pin = self.ledger.pin();
        let store = pin.store("s").unwrap();
        assert!(pin.can_copy(store));
        let mut copy = Self::new();
        copy.send(json!([{"op": "delete_store", "store": "s"}])).unwrap();
        copy.settle();
        for change in pin.copy_of_store(store) {
            copy.send(json!([change])).unwrap();
            copy.settle();
            for question in questions {
                assert_ne!(copy.check(question), Ok(true), "{question} after {change:?}");
            }
        }
        copy
    }

    pub(super) fn exported(&self) -> Vec<Value> {
        let pin = self.ledger.pin();
        pin.export(pin.store("s").unwrap()).map(|it| json!(it)).collect()
    }
}

#[test]
fn only_the_directory_changes_a_bound_relation() {
    let mut node = ward();
    node.bind_to(Some("member")).unwrap();
    node.send(json!([join("ana", "group/ward"), join("group/night", "group/ward")])).unwrap();
    let refused = [
        json!([change("delete_tuple", "user:ana member group:ward")]),
        json!([change("delete_tuple", "group:night#member member group:ward")]),
        json!([change("write_tuple", "user:ana member group:ward")]),
        json!([change("write_tuple", "user:bo member group:ward")]),
        json!([change("write_tuple", "user:* member group:ward")]),
        json!([join("bo", "group/ward"), change("delete_tuple", "user:bo member group:ward")]),
    ];
    for changes in refused {
        assert_eq!(node.send(changes.clone()), Err(Hazard::Bound), "{changes}");
    }
    node.write(["user:bo lead group:ward"]).unwrap();
    assert!(node.reads("ana") && !node.reads("bo"));
}

#[test]
fn a_relation_that_has_tuples_cannot_be_bound() {
    for stray in ["user:ana member group:ward", "user:* member group:ward"] {
        let mut node = ward();
        node.write([stray]).unwrap();
        assert_eq!(node.bind_to(Some("member")), Err(Hazard::HasTuples));
        node.send(json!([change("delete_tuple", stray)])).unwrap();
        assert_eq!(node.bind_to(Some("member")), Ok(()));
        assert_eq!(node.bind_to(Some("member")), Ok(()));
        assert_eq!(node.bind_to(Some("lead")), Err(Hazard::CannotBind));
    }
}

#[test]
fn whoever_left_while_a_store_was_unbound_is_not_in_it_once_it_is_bound_again() {
    let mut node = ward();
    let joins = [("ana", "group/Ward 4"), ("bo", "group/Ward 4"), ("group/Ward 4", "group/ward")];
    node.send(joins.map(|(member, group)| join(member, group)).into()).unwrap();
    node.bind_to(Some("member")).unwrap();
    assert_eq!(node.bind_to(None), Err(Hazard::Copying));
    node.settle();
    assert!(node.reads("ana"));

    let unbind = [Op::BindGroups { store: "s", relation: None }];
    let objection = node.ledger.objection(&unbind, &[LiftsLockout], |_| false, |_| false);
    assert_eq!(objection.map(|it| it.hazard), Some(Hazard::LiftsBlock));
    node.bind_to(None).unwrap();
    assert_eq!(node.bind_to(Some("member")), Err(Hazard::Copying));
    node.settle();
    assert!(!node.reads("ana") && !node.reads("bo"));

    node.send(json!([leave("ana", "group/Ward 4")])).unwrap();
    node.bind_to(Some("member")).unwrap();
    node.settle();
    assert!(!node.reads("ana") && node.reads("bo"));
}

#[test]
fn nobody_has_one_groups_access_without_anothers_block_while_a_view_fills_or_empties() {
    let mut node = ward();
    let person = |n: usize| format!("u{n}");
    let temps = (0..CROWD).map(|n| join(&person(n), "group/temps"));
    node.send(temps.chain([join("group/temps", "group/agency")]).collect()).unwrap();
    let mut joiners = (0..CROWD).rev().step_by(500).flat_map(|n| [n, CROWD - 1 - n]).map(person);
    for relation in [Some("member"), None] {
        node.bind_to(relation).unwrap();
        node.sweeps = 0;
        while node.ledger.needs_sweep() {
            for joiner in joiners.by_ref().take(2) {
                let changes = json!([leave(&joiner, "group/none"), join(&joiner, "group/ward")]);
                assert_eq!(node.receipt(changes).unchanged, [0]);
                let treats = node.check(&format!("user:{joiner} treats patient:1"));
                assert!(relation.is_none() || treats == Ok(true), "{joiner} joined in vain");
                assert!(!node.reads(&joiner), "{joiner}");
            }
            node.sweep();
            node.restart();
            assert_eq!((0..CROWD).find(|&n| node.reads(&person(n))), None);
        }
        assert!(node.sweeps > 3 && joiners.clone().next().is_some());
    }
    assert_eq!(node.bind_to(Some("member")), Ok(()), "a tuple outlived the binding");
}

#[test]
fn an_imported_store_takes_its_memberships_from_its_new_directory() {
    let mut old = ward();
    old.bind_to(Some("member")).unwrap();
    old.send(json!([join("ana", "group/ward")])).unwrap();
    let mut new = Node::new();
    new.send(json!([{"op": "delete_store", "store": "s"}])).unwrap();
    new.send(json!([join("bo", "group/ward")])).unwrap();
    for change in old.exported() {
        new.send(json!([change])).unwrap();
        new.settle();
    }
    assert!(!new.reads("ana") && new.reads("bo"));
}

#[test]
fn a_join_that_would_copy_too_much_ahead_waits_for_the_copy() {
    let mut node = ward();
    let teams = (0..=MAX_COPIED_AHEAD).map(|n| join("group/all", &format!("group/{n}")));
    node.send(teams.chain([join("ana", "group/all")]).collect()).unwrap();
    node.bind_to(Some("member")).unwrap();
    assert_eq!(node.send(json!([join("ana", "group/ward")])), Err(Hazard::Copying));
    node.send(json!([join("bo", "group/ward"), join("ana", "locked-out")])).unwrap();
    node.settle();
    node.send(json!([join("ana", "group/ward")])).unwrap();
}

#[test]
fn no_block_is_verified_while_its_group_may_lack_members() {
    let mut node = ward();
    node.send(json!([join("ana", "group/temps")])).unwrap();
    node.write(["user:ana treats patient:1"]).unwrap();
    node.bind_to(Some("member")).unwrap();
    let block = json!([change("write_tuple", "group:temps#member blocked patient:1")]);
    assert_eq!(node.receipt(block.clone()).unverified, [0]);
    assert!(node.reads("ana"));
    node.settle();
    assert_eq!(node.receipt(block).unverified, [0; 0]);
    assert!(!node.reads("ana"));
}

/// Ana's first and last groups are these, and more lie between them than one entry copies.
fn crowded(first: &str, last: &str) -> Node {
    let mut node = Node::new();
    let model = [&["group#member: [user]"], &MODEL[2..]].concat();
    node.model(&Model::parse(&model).json()).unwrap();
    let between = (0..2 * CROWD).map(|n| join("ana", &format!("group/{n}")));
    node.send([join("ana", first)].into_iter().chain(between).chain([join("ana", last)]).collect())
        .unwrap();
    node.write(["group:ward#member treats patient:1", "group:agency#member blocked patient:1"])
        .unwrap();
    node
}

#[test]
fn somebody_who_is_copied_or_removed_in_pieces_has_no_access_without_the_block() {
    for [first, last] in [["group/ward", "group/agency"], ["group/agency", "group/ward"]] {
        let mut node = crowded(first, last);
        for relation in [Some("member"), None] {
            node.bind_to(relation).unwrap();
            while node.ledger.needs_sweep() {
                node.sweep();
                node.restart();
                assert!(!node.reads("ana"), "{first} is first, on the way to {relation:?}");
            }
            assert_eq!(node.check("user:ana treats patient:1"), Ok(relation.is_some()));
        }
        assert_eq!(node.bind_to(Some("member")), Ok(()), "a tuple outlived the binding");
    }
}

fn has_tombstones(node: &Node) -> bool {
    let pin = node.ledger.pin();
    !pin.tombstones(pin.store("s").unwrap(), Selection::All, TupleCursor::default(), 1).0.is_empty()
}

#[test]
fn a_join_between_the_pieces_is_in_force_and_lifts_no_block() {
    let mut node = crowded("group/agency", "group/ward");
    for relation in [Some("member"), None] {
        node.bind_to(relation).unwrap();
        // The copy has made its first tombstones before the first `join`.
        while relation.is_some() && !has_tombstones(&node) {
            node.sweep();
        }
        while node.ledger.needs_sweep() {
            node.sweep();
            node.send(json!([join("ana", "group/ward")])).unwrap();
            assert!(relation.is_none() || node.check("user:ana treats patient:1") == Ok(true));
            assert!(relation.is_none() || node.check("user:ana member group:0") == Ok(true));
            assert!(!node.reads("ana"), "on the way to {relation:?}");
        }
    }
}

#[test]
fn a_model_waits_while_somebody_is_half_copied() {
    let mut node = Node::new();
    node.model(&Model::parse(&["group#member: [user]"]).json()).unwrap();
    node.send((0..2 * CROWD).map(|n| join("ana", &format!("group/{n}"))).collect()).unwrap();
    node.bind_to(Some("member")).unwrap();
    while node.check("user:ana member group:0") == Ok(false) {
        node.sweep();
    }
    assert_eq!(node.try_model(&Model::parse(&MODEL).json()), Err(Hazard::Copying));
    node.settle();
    node.try_model(&Model::parse(&MODEL).json()).unwrap();
}

#[test]
fn no_part_of_a_copy_lifts_a_block_on_the_bound_relation_itself() {
    let model = [
        "group#member: [user,group#member]",
        "group#banned: [user,group#member]",
        "group#active: member but banned",
    ];
    let mut node = Node::new();
    node.model(&Model::parse(&model).json()).unwrap();
    node.bind_to(Some("member")).unwrap();
    let joins = [join("ana", "group/ward"), join("bo", "group/ward"), join("bo", "group/agency")];
    node.send(json!([joins[0], joins[1], joins[2], join("cy", "group/ward")])).unwrap();
    node.settle();
    node.write(["user:ana banned group:ward", "group:agency#member banned group:ward"]).unwrap();

    let copy = node.copy_denying(&["user:ana active group:ward", "user:bo active group:ward"]);
    assert_eq!(copy.check("user:cy active group:ward"), Ok(true));

    // Bo's tombstone in the agency now blocks him, and could only follow the binding.
    node.send(json!([{"op": "revoke_all", "subject": "bo"}, joins[1]])).unwrap();
    assert_eq!(node.check("user:bo active group:ward"), Ok(false));
    let pin = node.ledger.pin();
    assert!(!pin.can_copy(pin.store("s").unwrap()));
}

#[test]
fn no_part_of_a_copy_lifts_a_block_on_a_tuple_that_can_also_deny() {
    let more = ["patient#auditor: [user]", "patient#reviewer: auditor but treats"];
    let mut node = Node::new();
    node.model(&Model::parse(&[&MODEL[..], &more].concat()).json()).unwrap();
    node.write(["user:ana treats patient:1", "user:bo treats patient:1"]).unwrap();
    node.write(["user:ana member group:night", "group:night#member blocked patient:1"]).unwrap();
    let copy = node.copy_denying(&["user:ana reader patient:1"]);
    assert!(copy.reads("bo"));
}

#[test]
fn a_copy_makes_no_tombstone_of_a_tuple_that_none_of_its_models_subtracts() {
    let mut node = Node::new();
    let old = ["doc#listed: [user]", "doc#reader: [user] but listed"];
    let old = node.model(&Model::parse(&old).json()).unwrap();
    node.write(["user:ana listed doc:1", "user:bo listed doc:1"]).unwrap();
    node.send(json!([{"op": "revoke_all", "subject": "bo"}])).unwrap();
    node.model(&Model::parse(&["doc#struck: [user]", "doc#listed: [user] but struck"]).json())
        .unwrap();
    node.send(json!([{"op": "retire_model", "store": "s", "model": old}])).unwrap();
    node.write(["user:ana struck doc:1"]).unwrap();
    let tuples = node.exported().into_iter().filter(|it| it["op"] == "write_tuple");
    let spell =
        |it: Value| format!("{} {} {}", it["user"], it["relation"], it["tombstone"] == true);
    let tuples = Vec::from_iter(tuples.map(spell).map(|it| it.replace('"', "")));
    assert_eq!(tuples.len(), 3, "{tuples:?}");
    assert!(tuples.contains(&"user:bo listed true".to_owned()), "{tuples:?}");
    assert_eq!(tuples[2], "user:ana listed false");
}
