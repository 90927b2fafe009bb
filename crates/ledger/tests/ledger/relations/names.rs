//! What a name stands for: a store's name that is ambiguous, and a subject's two spellings.

mod people;

use inforce_api::Safeguard::LiftsLockout;
use inforce_api::WriteVerdict;
use inforce_index::relate::{Scope, Unanswerable};
use inforce_ledger::{Hazard, Op, Triple, also_covered, type_check};
use serde_json::{Value, json};

use super::bindings::{join, leave};
use super::naive::Model;
use super::{Node, change, tuple};

const READS: &str = "user:ana reader chart:1";

fn charts() -> Node {
    let mut node = Node::new();
    node.model(&Model::parse(&["chart#reader: [user]"]).json()).unwrap();
    node.write([READS]).unwrap();
    node
}

impl Node {
    /// Creates another store that is called `s`, and returns its id.
    fn namesake(&mut self) -> String {
        let create = json!([{"op": "create_store", "name": "s", "allow_same_name": true}]);
        self.send(create).unwrap().unwrap().to_string()
    }

    fn delete_store(&mut self, store: &str) {
        self.send(json!([{"op": "delete_store", "store": store}])).unwrap();
    }
}

#[test]
fn a_name_that_two_stores_have_is_an_error_until_the_newer_is_deleted() {
    let mut node = charts();
    let first = node.ledger.store_id("s").unwrap().to_owned();
    let second = node.namesake();
    // A change to either store must not point the name at it.
    let definition = Model::parse(&["chart#reader: [user]"]).json();
    node.send(json!([{"op": "write_model", "store": first, "definition": definition}])).unwrap();
    node.restart();

    assert_eq!(node.check(READS), Err(Unanswerable::AmbiguousStore));
    assert_eq!(node.send(json!([change("delete_tuple", READS)])), Err(Hazard::AmbiguousStore));
    assert_eq!(node.ledger.store_id("s"), None);
    let pin = node.ledger.pin();
    assert_eq!(pin.store("s").err(), Some(Unanswerable::AmbiguousStore));
    assert_eq!(pin.relates(Scope::new(&first), tuple(READS), &mut ()), Ok(true));
    let listed = pin.stores(&Default::default()).stores;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.answers_to_name)), [false; 2]);

    node.delete_store(&second);
    assert_eq!(node.check(READS), Ok(true));
}

#[test]
fn a_name_never_passes_to_a_namesake() {
    let mut node = charts();
    let first = node.ledger.store_id("s").unwrap().to_owned();
    node.namesake();
    node.delete_store(&first);
    assert_eq!(node.check(READS), Err(Unanswerable::NoStore));
    assert_eq!(node.ledger.store_id("s"), None);
    assert_eq!(node.send(json!([{"op": "create_store", "name": "s"}])), Err(Hazard::NameTaken));
}

fn of(op: &str, subject: &str) -> Value {
    json!([{"op": op, "subject": subject}])
}

/// Ana reads by a tuple, and each spelling of her name holds a grant.
fn spelled_twice() -> Node {
    let mut node = charts();
    let grant = |it| json!({"op": "grant", "subject": it, "action": "enter", "resource": "ward"});
    node.send(json!([grant("ana"), grant("user:ana")])).unwrap();
    node
}

/// Whether the tuple, the grant of `ana` and that of `user:ana` each allow.
fn access(node: &Node) -> [bool; 3] {
    let enters =
        |subject| node.ledger.allows(Triple { subject, action: "enter", resource: "ward" });
    [node.check(READS).unwrap(), enters("ana"), enters("user:ana")]
}

#[test]
fn only_a_typed_name_covers_another_and_no_two_cover_the_same() {
    let covering = [("user:ana", "ana"), ("team:night", "team/night"), ("user:a/b", "user/a/b")];
    for (name, subject) in covering {
        assert_eq!(also_covered(name).as_deref(), Some(subject));
    }
    for name in ["ana", "team/night", "user:*", "team:night#member", "group/a:b", "urn:x:y"] {
        assert_eq!(also_covered(name), None, "{name}");
    }
}

#[test]
fn a_lock_out_of_a_typed_name_covers_both_spellings_and_says_so() {
    for op in ["suspend", "revoke_all"] {
        let mut node = spelled_twice();
        let receipt = node.receipt(of(op, "user:ana"));
        assert_eq!(access(&node), [false; 3], "{op}");
        assert_eq!(json!(receipt.also_covered), json!([{"change": 0, "subject": "ana"}]));
        assert_eq!(receipt.verdict(), WriteVerdict::Verified);

        let mut node = spelled_twice();
        assert_eq!(node.receipt(of(op, "ana")).also_covered, []);
        assert_eq!(access(&node), [false, false, true], "{op}");
    }
}

#[test]
fn a_removal_is_not_verified_while_the_other_spelling_keeps_the_access() {
    let revoke =
        |it| json!([{"op": "revoke", "subject": it, "action": "enter", "resource": "ward"}]);
    for (changes, kept) in [
        (of("suspend", "ana"), "user:ana"),
        (of("revoke_all", "ana"), "user:ana"),
        (revoke("ana"), "user:ana"),
        (revoke("user:ana"), "ana"),
    ] {
        let receipt = spelled_twice().receipt(changes.clone());
        assert_eq!(receipt.verdict(), WriteVerdict::AccessRemains, "{changes}");
        assert_eq!(json!(receipt.still_allowed)[0]["check"]["subject"], kept);
    }
    let mut node = charts();
    node.send(json!([join("bo", "group:x"), join("cy", "group/x")])).unwrap();
    assert_eq!(node.receipt(of("suspend", "group/x")).verdict(), WriteVerdict::Unverified);
    assert_eq!(node.receipt(of("suspend", "group:x")).verdict(), WriteVerdict::Verified);
}

#[test]
fn a_leave_is_not_verified_while_the_membership_stays_under_other_spellings() {
    let mut node = charts();
    node.send(json!([join("ana", "group/x")])).unwrap();
    for (subject, group) in [("user:ana", "group:x"), ("ana", "group:x"), ("user:ana", "group/x")] {
        assert_eq!(node.receipt(json!([leave(subject, group)])).unverified, [0]);
    }
    let both = json!([leave("user:ana", "group:x"), leave("ana", "group/x")]);
    assert_eq!(node.receipt(both).verdict(), WriteVerdict::Verified);
}

#[test]
fn no_model_has_a_type_that_a_lock_out_would_know_by_another_name() {
    for (kind, is_valid) in [("employee", true), ("hr/employee", false)] {
        let definition = json!({"schema_version": "1.1", "type_definitions": [{"type": kind}]});
        let change = json!({"op": "write_model", "store": "s", "definition": definition});
        assert_eq!(type_check(&[serde_json::from_value(change).unwrap()]).is_ok(), is_valid);
    }
}

#[test]
fn a_resume_undoes_just_what_the_same_suspend_did_and_names_what_is_left() {
    let cases = [("user:ana", "ana", [false, false, true]), ("ana", "user:ana", [false; 3])];
    for (resumed, left, expected) in cases {
        let mut node = spelled_twice();
        node.send(of("suspend", "ana")).unwrap();
        node.send(of("suspend", "user:ana")).unwrap();
        node.restart();
        let denied = node.receipt(of("resume", resumed)).still_denied;
        assert_eq!(json!(denied)[0]["because"]["suspended"], left);
        assert_eq!(node.explain(READS), format!("{left} is suspended"));
        assert_eq!(access(&node), expected);
        node.send(of("resume", left)).unwrap();
        assert_eq!(access(&node), [true; 3]);
    }
}

#[test]
fn the_safeguard_against_lifting_a_lock_out_knows_both_spellings() {
    let mut node = charts();
    node.send(json!([{"op": "join", "subject": "ana", "group": "firm/x"}])).unwrap();
    node.send(of("suspend", "firm:x")).unwrap();
    assert_eq!(node.check(READS), Ok(false));
    let leave = Op::Leave { subject: "ana", group: "firm/x" };
    let cases = [
        (Op::Resume { subject: "firm/x" }, Some(Hazard::LiftsLockout)),
        (Op::Resume { subject: "firm:x" }, None),
        (Op::Suspend { subject: "user:ana" }, None),
    ];
    for (first, hazard) in cases {
        let ops = [first, leave.clone()];
        let objection = node.ledger.objection(&ops, &[LiftsLockout], |_| false, |_| false);
        assert_eq!(objection.map(|it| it.hazard), hazard, "{ops:?}");
    }
    node.send(of("revoke_all", "user:ana")).unwrap();
    assert!(node.ledger.locks_out("ana"));
}

#[test]
fn the_suspension_of_a_team_of_tuples_claims_nobody() {
    let mut node = Node::new();
    node.model(&Model::parse(&["firm#member: [user]"]).json()).unwrap();
    node.write(["user:ana member firm:x"]).unwrap();
    let grant = json!({"op": "grant", "subject": "firm/x", "action": "enter", "resource": "lot"});
    node.send(json!([grant])).unwrap();
    for name in ["firm/x", "firm:x"] {
        let receipt = node.receipt(of("suspend", name));
        assert_eq!(receipt.people_reached, Some(0));
        assert_eq!(receipt.verdict(), WriteVerdict::Unverified);
    }
}
