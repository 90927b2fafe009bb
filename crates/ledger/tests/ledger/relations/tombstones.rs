//! Removing a person or a group never gives access, and leaves none.

use std::collections::BTreeSet;

use inforce_api::{FactKind, time};
use inforce_ledger::{Hazard, Selection, StoredTuple, TupleCursor};
use serde_json::{Value, json};

use super::bindings::{join, leave};
use super::naive::Model;
use super::{Node, change, given};

/// `prescriber` both grants and denies, `member` may, and `visitor` only grants.
const WARDS: [&str; 4] = [
    "group#member: [user,group#member]",
    "ward#prescriber: [user,user+low,group#member]",
    "ward#visitor: [user,group#member]",
    "ward#verifier: [user:*] but prescriber",
];

const ANA: &str = "user:ana prescriber ward:1";

/// What somebody may do on ward 1.
#[derive(Debug, PartialEq)]
enum May {
    Prescribe,
    Verify,
    Nothing,
}

fn wards(tuples: &[&str]) -> Node {
    let mut node = Node::new();
    node.model(&Model::parse(&WARDS).json()).unwrap();
    node.send(json!([{"op": "bind_groups", "store": "s", "relation": "member"}])).unwrap();
    node.settle();
    node.write(["user:* verifier ward:1"].iter().chain(tuples)).unwrap();
    node
}

fn revoke_all(subject: &str) -> Value {
    json!({"op": "revoke_all", "subject": subject})
}

fn with(mut change: Value, field: &str, value: impl Into<Value>) -> Value {
    change[field] = value.into();
    change
}

fn spell(tuples: Vec<StoredTuple>) -> Vec<String> {
    let spell = |it: StoredTuple| format!("{} {} {}", it.user, it.relation, it.object);
    let mut tuples = Vec::from_iter(tuples.into_iter().map(spell));
    tuples.sort_unstable();
    tuples
}

impl Node {
    fn may(&self, user: &str) -> May {
        let allows = |relation| self.check(&format!("user:{user} {relation} ward:1")).unwrap();
        match [allows("prescriber"), allows("verifier")] {
            [true, false] => May::Prescribe,
            [false, true] => May::Verify,
            [false, false] => May::Nothing,
            [true, true] => panic!("{user} may do both"),
        }
    }

    fn live(&self) -> Vec<String> {
        let pin = self.ledger.pin();
        spell(pin.tuples(pin.store("s").unwrap(), Selection::All, TupleCursor::default(), 99).0)
    }

    fn tombstones(&self) -> Vec<String> {
        let pin = self.ledger.pin();
        spell(pin.tombstones(pin.store("s").unwrap(), Selection::All, TupleCursor::default(), 99).0)
    }

    /// The kinds of fact that the last position added (true) and removed.
    fn facts(&mut self) -> Vec<(FactKind, bool)> {
        let facts = self.ledger.take_effects().implied().facts;
        facts.into_iter().map(|(fact, added)| (fact.kind, added)).collect()
    }

    /// Another cluster, into which the store has been imported.
    fn imported(&self) -> Self {
        let mut copy = Self::new();
        copy.send(json!([{"op": "delete_store", "store": "s"}])).unwrap();
        for change in self.exported() {
            copy.send(json!([change])).unwrap();
            copy.settle();
        }
        copy
    }
}

#[test]
fn a_removed_person_keeps_her_blocks_and_nothing_else() {
    let mut node = wards(&[ANA, "user:ana visitor ward:1"]);
    assert_eq!(node.may("ana"), May::Prescribe);
    node.send(json!([revoke_all("ana")])).unwrap();
    node.restart();
    assert_eq!([node.may("ana"), node.may("bo")], [May::Nothing, May::Verify]);
    assert_eq!(node.live(), ["user:* verifier ward:1"]);
    assert_eq!(node.tombstones(), [ANA]);
    assert_eq!(node.ledger.pin().tuples_of("ana").count(), 0);
}

#[test]
fn a_disbanded_group_blocks_only_those_whom_it_blocked() {
    let mut node = wards(&["group:all#member prescriber ward:1"]);
    let joins = [join("ana", "group/a"), join("bo", "group/b"), join("group/a", "group/all")];
    node.send(joins.into()).unwrap();
    node.send(json!([revoke_all("group/a"), leave("ana", "group/a")])).unwrap();
    node.send(json!([revoke_all("group/b"), leave("bo", "group/b")])).unwrap();
    assert_eq!([node.may("ana"), node.may("bo")], [May::Nothing, May::Verify]);

    // Whoever takes the group's name inherits its blocks, and nothing that it gave.
    node.send(json!([join("cy", "group/a")])).unwrap();
    assert_eq!(node.may("cy"), May::Nothing);
    node.send(json!([join("group/a", "group/all")])).unwrap();
    assert_eq!([node.may("ana"), node.may("cy")], [May::Nothing, May::Prescribe]);
    node.send(json!([leave("ana", "group/a"), leave("cy", "group/a")])).unwrap();
    assert_eq!([node.may("ana"), node.may("cy")], [May::Verify, May::Verify]);
}

#[test]
fn the_changes_of_one_request_do_what_they_would_do_one_by_one() {
    let write = change("write_tuple", ANA);
    let choices = [
        with(write.clone(), "tombstone", true),
        write,
        change("delete_tuple", ANA),
        revoke_all("ana"),
    ];
    for number in 0..2 * 4usize.pow(4) {
        let before = &[ANA][..number / 256];
        let changes = [1, 4, 16, 64].map(|digit| choices[number / digit % 4].clone());
        let mut together = wards(before);
        together.send(changes.clone().into()).unwrap();
        let mut apart = wards(before);
        changes.iter().for_each(|change| _ = apart.send(json!([change])).unwrap());
        assert_eq!(together.live(), apart.live(), "{changes:?}");
        assert_eq!(together.tombstones(), apart.tombstones(), "{changes:?}");
    }
}

#[test]
fn a_tombstone_is_no_duplicate_and_a_strict_deletion_clears_it() {
    let strict = |op| json!([with(change(op, ANA), "strict", true)]);
    let mut node = wards(&[ANA]);
    node.send(json!([revoke_all("ana")])).unwrap();
    assert_eq!(node.facts(), [(FactKind::Tuple, false), (FactKind::Tombstone, true)]);
    node.send(json!([revoke_all("ana")])).unwrap();
    assert_eq!(node.facts(), []);
    node.send(strict("write_tuple")).unwrap();
    assert_eq!(node.facts(), [(FactKind::Tuple, true), (FactKind::Tombstone, false)]);
    assert_eq!(node.may("ana"), May::Prescribe);
    assert_eq!(node.send(strict("write_tuple")), Err(Hazard::TupleExists));

    node.send(json!([revoke_all("ana")])).unwrap();
    node.send(strict("delete_tuple")).unwrap();
    assert_eq!(node.facts(), [(FactKind::Tombstone, false)]);
    assert_eq!(node.may("ana"), May::Verify);
    assert_eq!(node.send(strict("delete_tuple")), Err(Hazard::NoTuple));
}

#[test]
fn a_tombstone_keeps_its_expiry_and_its_condition_even_through_an_export() {
    let mut node = wards(&[]);
    let write = change("write_tuple", &format!("{ANA}+low"));
    node.send(json!([with(write, "expires_at", json!(time(5_000)))])).unwrap();
    node.send(json!([revoke_all("ana")])).unwrap();
    for mut node in [node.imported(), node] {
        let allows = |node: &Node, relation, x: u32| {
            let question = format!("user:ana {relation} ward:1");
            node.check_given(None, &question, &given(&json!({"x": x}), [""; 0])).unwrap()
        };
        assert!(!allows(&node, "prescriber", 0) && !allows(&node, "verifier", 0));
        assert!(allows(&node, "verifier", 9));
        node.ledger.expire(node.ledger.position().next(), 5_000).unwrap();
        assert_eq!(node.facts(), [(FactKind::Tombstone, false)]);
        assert!(allows(&node, "verifier", 0));
    }
}

#[test]
fn the_tombstones_of_a_group_that_no_tuple_can_spell_are_exported_and_cleared() {
    let mut node = wards(&["group:all#member prescriber ward:1"]);
    let team = "group/Team #1: nights";
    node.send(json!([join("ana", team), join(team, "group/all")])).unwrap();
    node.send(json!([revoke_all(team), leave("ana", team)])).unwrap();
    let mut copy = node.imported();
    assert_eq!(copy.tombstones(), node.tombstones());
    assert_eq!([copy.may("ana"), copy.may("bo")], [May::Nothing, May::Verify]);

    let membership = |op| {
        let change = change(op, "user:ana member group:any");
        json!([with(change, "object", "group:Team #1: nights")])
    };
    assert!(copy.send(membership("write_tuple")).is_err());
    copy.send(membership("delete_tuple")).unwrap();
    assert_eq!(copy.may("ana"), May::Verify);
}

#[test]
fn a_tombstone_outlasts_the_model_that_needed_it() {
    let mut node = wards(&[ANA]);
    let subtracting = node.ledger.pin().store("s").unwrap().model(None).unwrap().id();
    let lenient = [&WARDS[..3], &["ward#verifier: [user:*]"]].concat();
    node.model(&Model::parse(&lenient).json()).unwrap();
    node.send(json!([{"op": "retire_model", "store": "s", "model": subtracting}])).unwrap();
    node.send(json!([revoke_all("ana")])).unwrap();
    for mut node in [node.imported(), node] {
        assert_eq!(node.may("ana"), May::Verify);
        node.model(&Model::parse(&WARDS).json()).unwrap();
        assert_eq!(node.may("ana"), May::Nothing);
    }
}

#[test]
fn a_deleted_store_leaves_no_tombstone() {
    let mut node = wards(&[ANA]);
    node.send(json!([revoke_all("ana")])).unwrap();
    node.send(json!([{"op": "delete_store", "store": "s"}])).unwrap();
    node.settle();
    node.send(json!([{"op": "create_store", "name": "s"}])).unwrap();
    node.model(&Model::parse(&WARDS).json()).unwrap();
    node.write([ANA]).unwrap();
    assert_eq!(node.facts(), [(FactKind::Tuple, true)]);
    assert_eq!(node.may("ana"), May::Prescribe);
}

#[test]
fn a_contextual_tuple_stands_in_for_a_tombstone_and_never_lifts_its_block() {
    let mut node = wards(&[ANA]);
    node.send(json!([revoke_all("ana")])).unwrap();
    let conditional = format!("{ANA}+low");
    for (tuple, x, prescribes) in
        [(ANA, 0, true), (&conditional, 0, true), (&conditional, 9, false)]
    {
        let given = given(&json!({"x": x}), [tuple]);
        assert_eq!(node.check_given(None, ANA, &given), Ok(prescribes), "{tuple} at {x}");
        assert_eq!(node.check_given(None, "user:ana verifier ward:1", &given), Ok(false));
    }
}

/// Each of these tuples grants one relation and blocks another, so none is safe to write first.
#[test]
fn no_part_of_an_import_allows_what_the_whole_denies() {
    let model = Model::parse(&[
        "group#member: [user]",
        "ward#prescriber: [user,user+low]",
        "ward#pharmacist: [user,group#member]",
        "ward#prescribes: prescriber but pharmacist",
        "ward#dispenses: pharmacist but prescriber",
    ]);
    let mut node = Node::new();
    node.model(&model.json()).unwrap();
    node.write([ANA, "user:ana member group:x", "group:x#member pharmacist ward:1"]).unwrap();
    node.write([r#"user:bo prescriber ward:1+low+{"x":0}"#, "user:bo pharmacist ward:1"]).unwrap();
    node.write(["user:cy prescriber ward:1", "user:di pharmacist ward:1"]).unwrap();
    node.send(json!([revoke_all("di")])).unwrap();

    let mut copy = Node::new();
    copy.send(json!([{"op": "delete_store", "store": "s"}])).unwrap();
    for line in node.exported() {
        copy.send(json!([line])).unwrap();
        for user in ["ana", "bo", "di"] {
            for relation in ["prescribes", "dispenses"] {
                let question = format!("user:{user} {relation} ward:1");
                assert_ne!(copy.check(&question), Ok(true), "{question}, after {line}");
            }
        }
    }
    assert_eq!(copy.check("user:cy prescribes ward:1"), Ok(true));
    let lines = |node: &Node| BTreeSet::from_iter(node.exported().iter().map(Value::to_string));
    assert_eq!(lines(&copy), lines(&node));
}
