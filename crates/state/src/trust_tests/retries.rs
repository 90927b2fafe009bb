//! Tests that the retry of a write without an idempotency key undoes nobody else's change.

use inforce_ledger::{Hazard, Objection};

use super::spellings::refused;
use super::*;
use crate::KEYLESS;
use crate::stage::{Job, Next};

impl Node {
    pub(super) fn with_patients() -> Self {
        let mut node = Self::new();
        node.given([json!({"op": "create_store", "name": "s"})]);
        node.given([model("first")]);
        node
    }

    fn keyless(&mut self, sender: &Actor, change: &Value) -> Reply {
        self.write(sender, &format!("{KEYLESS}{}", self.state.ledger.position()), json!([change]))
    }
}

fn model(other_type: &str) -> Value {
    let treats = json!({"treats": {"directly_related_user_types": [{"type": "user"}]}});
    let patient = json!({"type": "patient", "relations": {"treats": {"this": {}}}, "metadata": {"relations": treats}});
    let types = json!([{"type": "user"}, {"type": other_type}, patient]);
    json!({"op": "write_model", "store": "s", "definition": {"schema_version": "1.1", "type_definitions": types}})
}

pub(super) fn tuple(verb: &str, user: &str) -> Value {
    let [op, user] = [format!("{verb}_tuple"), format!("user:{user}")];
    json!({"op": op, "store": "s", "user": user, "relation": "treats", "object": "patient:17"})
}

/// A change, and one that undoes it.
fn pairs() -> [[Value; 2]; 3] {
    [
        [tuple("write", "ana"), tuple("delete", "ana")],
        [tuple("delete", "ana"), tuple("write", "ana")],
        [model("second"), model("third")],
    ]
}

#[test]
fn a_repeat_that_would_undo_anothers_change_is_refused_until_10_minutes_after_the_last() {
    let offboarding = [tuple("write", "ana"), json!({"op": "revoke_all", "subject": "ana"})];
    for [change, undoing] in pairs().into_iter().chain([offboarding]) {
        let mut node = Node::with_patients();
        let rota = node.appoint("rota", json!({"change": true}));
        for harmless in [&change, &change, &tuple("delete", "bo")] {
            assert_eq!(node.keyless(&rota, harmless), APPLIED);
        }
        node.given([undoing]);
        node.restart();
        for _ in 0..3 {
            node.run_for(590);
            let repeat = node.keyless(&rota, &change);
            assert_eq!(repeat, refused(Hazard::UndoesLaterChange), "{change}");
        }
        node.run_for(610);
        assert_eq!(node.keyless(&rota, &change), APPLIED);
    }
}

#[test]
fn a_sender_may_redo_what_it_has_undone_itself_or_sends_under_a_key() {
    for [change, undoing] in pairs() {
        let mut node = Node::with_patients();
        let [rota, other] = ["rota", "other"].map(|it| node.appoint(it, json!({"change": true})));
        for own in [&change, &undoing, &change, &undoing, &change] {
            assert_eq!(node.keyless(&rota, own), APPLIED);
        }
        assert_eq!(node.change(&rota, undoing.clone()), APPLIED);
        assert_eq!(node.keyless(&rota, &change), APPLIED);
        assert_eq!(node.keyless(&other, &undoing), APPLIED);
        assert_eq!(node.keyless(&rota, &change), refused(Hazard::UndoesLaterChange));
        assert_eq!(node.change(&rota, change), APPLIED);
    }
}

/// As OpenFGA's writes are by default.
fn strict(mut change: Value) -> Value {
    change["strict"] = true.into();
    change
}

#[test]
fn the_repeat_of_a_write_that_was_refused_as_needless_undoes_nobody_elses_change() {
    for (verb, opposite, hazard) in
        [("write", "delete", Hazard::TupleExists), ("delete", "write", Hazard::NoTuple)]
    {
        let mut node = Node::with_patients();
        let rota = node.appoint("rota", json!({"change": true}));
        let change = strict(tuple(verb, "ana"));
        node.given([tuple(verb, "ana")]);
        assert_eq!(node.keyless(&rota, &change), refused(hazard));
        node.given([tuple(opposite, "ana")]);
        node.restart();
        assert_eq!(node.keyless(&rota, &change), refused(Hazard::UndoesLaterChange));

        node.given([tuple(verb, "ana")]);
        assert_eq!(node.keyless(&rota, &tuple(opposite, "ana")), APPLIED);
        assert_eq!(node.keyless(&rota, &change), APPLIED);
    }
}

#[test]
fn a_sender_that_mends_the_cause_of_a_refusal_may_send_the_write_again() {
    let mut node = Node::with_patients();
    let rota = node.appoint("rota", json!({"change": true}));
    node.given([tuple("write", "ana")]);
    let both = json!([strict(tuple("write", "ana")), strict(tuple("write", "bo"))]);
    assert_eq!(node.write(&rota, "keyless-first", both.clone()), refused(Hazard::TupleExists));
    assert_eq!(node.keyless(&rota, &tuple("delete", "ana")), APPLIED);
    assert_eq!(node.write(&rota, "keyless-second", both), APPLIED);

    let mut early = strict(tuple("write", "cy"));
    early["user"] = "nurse:cy".into();
    assert_eq!(node.keyless(&rota, &early), refused(Hazard::UserNotAdmitted));
    let mut wider = model("nurse");
    let treats = &mut wider["definition"]["type_definitions"][2]["metadata"]["relations"]["treats"];
    treats["directly_related_user_types"] = json!([{"type": "user"}, {"type": "nurse"}]);
    node.given([wider]);
    assert_eq!(node.keyless(&rota, &early), APPLIED);
}

impl Node {
    fn keyless_in_stages(&mut self, sender: &Actor, changes: &[Value]) -> Reply {
        let position = self.state.ledger.position().0;
        let request = json!({"id": format!("{KEYLESS}{position}"), "changes": changes});
        let request = serde_json::from_value(request).unwrap();
        let entry = command::write(sender, &request, InForceStamp::default());
        let mut job = Job::with_stage(entry, position << 8);
        let mut reply = None;
        loop {
            match job.next(|| &self.state) {
                Next::Plan(planner) => job.planned(planner.run()),
                Next::Propose(piece) => self.run(&piece),
                Next::Finish(last) => {
                    reply = Some(self.run(&last));
                    job.finished(bytes::Bytes::new());
                }
                Next::Done => return reply.unwrap(),
                _ => {}
            }
        }
    }
}

#[test]
fn the_repeat_of_a_refused_write_undoes_no_change_to_a_tuple_that_the_refusal_did_not_name() {
    let kinds = [("write", "delete", Hazard::TupleExists), ("delete", "write", Hazard::NoTuple)];
    for (verb, opposite, hazard) in kinds {
        for (is_staged, more_refusals) in [(false, 0), (true, 0), (false, 2), (true, 2)] {
            let mut node = Node::with_patients();
            let rota = node.appoint("rota", json!({"change": true}));
            let all = ["ana", "bo", "cy"].map(|it| strict(tuple(verb, it)));
            let send = |node: &mut Node| {
                if is_staged {
                    return node.keyless_in_stages(&rota, &all);
                }
                node.write(&rota, &format!("{KEYLESS}{}", node.state.ledger.position()), json!(all))
            };
            node.given([tuple(verb, "ana"), tuple(opposite, "bo"), tuple(verb, "cy")]);
            assert_eq!(send(&mut node), refused(hazard));
            node.given([tuple(opposite, "cy")]);
            for _ in 0..more_refusals {
                node.run_for(590);
                assert!(matches!(send(&mut node), Ok(Outcome::Refused(_))));
            }
            assert_eq!(node.keyless(&rota, &tuple(opposite, "ana")), APPLIED);
            node.restart();
            let objection = Objection { hazard: Hazard::UndoesLaterChange, change: 2 };
            assert_eq!(send(&mut node), Ok(Outcome::Refused(objection)));

            node.given([tuple(verb, "cy")]);
            assert_eq!(node.keyless(&rota, &tuple(opposite, "cy")), APPLIED);
            assert_eq!(send(&mut node), APPLIED);
        }
    }
}

#[test]
fn a_staged_write_of_any_length_is_not_repeated_over_anothers_deletion() {
    for (count, exists) in [(2, true), (2_500, false), (2_500, true)] {
        let mut node = Node::with_patients();
        let rota = node.appoint("rota", json!({"change": true}));
        let changes = Vec::from_iter((0..count).map(|n| strict(tuple("write", &n.to_string()))));
        node.given(exists.then(|| tuple("write", "0")));
        let first = if exists { refused(Hazard::TupleExists) } else { APPLIED };
        assert_eq!(node.keyless_in_stages(&rota, &changes), first);
        node.given((0..count).map(|n| tuple("delete", &n.to_string())));
        let repeat = node.keyless_in_stages(&rota, &changes);
        assert_eq!(repeat, refused(Hazard::UndoesLaterChange), "{count}, {exists}");
        node.run_for(610);
        assert_eq!(node.keyless_in_stages(&rota, &changes), APPLIED);
    }
}
