//! Tests that the retry of a write without an idempotency key undoes nobody else's change.

use inforce_ledger::Hazard;

use super::spellings::refused;
use super::*;
use crate::KEYLESS;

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
fn a_repeat_that_would_undo_anothers_change_is_refused_for_10_minutes() {
    let offboarding = [tuple("write", "ana"), json!({"op": "revoke_all", "subject": "ana"})];
    for [change, undoing] in pairs().into_iter().chain([offboarding]) {
        let mut node = Node::with_patients();
        let rota = node.appoint("rota", json!({"change": true}));
        for harmless in [&change, &change, &tuple("delete", "bo")] {
            assert_eq!(node.keyless(&rota, harmless), APPLIED);
        }
        node.given([undoing]);
        node.restart();
        node.run_for(590);
        assert_eq!(node.keyless(&rota, &change), refused(Hazard::UndoesLaterChange), "{change}");
        node.run_for(20);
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
