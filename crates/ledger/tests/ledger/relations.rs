//! Stores, models and tuples: against a naive evaluator on random models, and case by case.

mod access;
mod alarms;
mod bindings;
mod blind_spots;
mod cases;
mod conditions;
mod diffs;
mod emergencies;
mod filters;
mod guests;
mod hostile;
mod lineage;
mod lists;
mod naive;
mod names;
mod proofs;
mod random;
mod reasons;
mod removals;
mod sharing;
mod side_effects;
mod tombstones;
mod verdicts;
mod wide;

use inforce_api::{Change, Given, Ulid, WriteRequest};
use inforce_index::relate::{Scope, Unanswerable};
use inforce_ledger::{Hazard, Ledger, Outcome, Request};
use inforce_model::Tuple;
use serde_json::{Value, json};

/// A ledger with the store `s`, driven as a node drives it.
struct Node {
    ledger: Ledger,
    now_ms: u64,
    sweeps: usize,
}

impl Node {
    fn new() -> Self {
        let mut node = Self { ledger: Ledger::new().unwrap(), now_ms: 0, sweeps: 0 };
        node.send(json!([{"op": "create_store", "name": "s"}])).unwrap();
        node
    }

    /// Sends a request once, and returns the id of what it created.
    fn send(&mut self, changes: Value) -> Result<Option<Ulid>, Hazard> {
        let changes: Vec<Change> = serde_json::from_value(changes).unwrap();
        let request = WriteRequest::new(changes);
        let position = self.ledger.position().next();
        let request = Request::new(&request, "root");
        let outcome = match self.ledger.objection(&request.changes, &[], |_| false, |_| false) {
            Some(objection) => self.ledger.refuse(position, &request, objection),
            None => self.ledger.apply(position, self.now_ms, &request).unwrap().0,
        };
        match outcome {
            Outcome::Applied => Ok(request.created(position)),
            Outcome::Refused(objection) => Err(objection.hazard),
            other => panic!("{other:?}"),
        }
    }

    fn try_model(&mut self, model: &Value) -> Result<Option<Ulid>, Hazard> {
        self.send(json!([{"op": "write_model", "store": "s", "definition": model}]))
    }

    /// Writes a model, after whatever sweep it needs.
    fn model(&mut self, model: &Value) -> Result<Ulid, Hazard> {
        loop {
            match self.try_model(model) {
                Err(Hazard::Copying | Hazard::Sweeping) => self.sweep(),
                outcome => return outcome.map(Option::unwrap),
            }
        }
    }

    fn sweep(&mut self) {
        assert!(self.ledger.needs_sweep());
        self.ledger.sweep(self.ledger.position().next()).unwrap();
        self.sweeps += 1;
    }

    fn write(&mut self, tuples: impl IntoIterator<Item: AsRef<str>>) -> Result<(), Hazard> {
        self.send(tuples.into_iter().map(|it| change("write_tuple", it.as_ref())).collect())
            .map(drop)
    }

    fn check(&self, question: &str) -> Result<bool, Unanswerable> {
        self.check_pinned(None, question)
    }

    fn check_pinned(&self, model: Option<&str>, question: &str) -> Result<bool, Unanswerable> {
        self.ledger.pin().relates(Scope { model, ..Scope::new("s") }, tuple(question), &mut ())
    }

    fn check_given(
        &self,
        model: Option<&str>,
        question: &str,
        given: &Given,
    ) -> Result<bool, Unanswerable> {
        let scope = Scope { store: "s", model, given: Some(given) };
        self.ledger.pin().relates(scope, tuple(question), &mut ())
    }

    /// Goes on from a snapshot, as a node does after a restart.
    fn restart(&mut self) {
        let mut bytes = Vec::new();
        self.ledger.snapshot().write(&mut bytes).unwrap();
        self.ledger = Ledger::restore(&bytes[..]).unwrap();
    }
}

fn parts(text: &str) -> [&str; 3] {
    Vec::from_iter(text.split(' ')).try_into().unwrap()
}

fn tuple(text: &str) -> Tuple<'_> {
    let [user, relation, object] = parts(text);
    Tuple::parse(user, relation, object).unwrap()
}

/// A tuple, which may end in a condition and its context, as in `user:ana reads doc:1+low+{"x":1}`.
fn spelled(text: &str) -> Value {
    let mut pieces = text.split('+');
    let [user, relation, object] = parts(pieces.next().unwrap());
    let mut tuple = json!({"user": user, "relation": relation, "object": object});
    if let Some(name) = pieces.next() {
        let context: Value = pieces.next().unwrap_or("{}").parse().unwrap();
        tuple["condition"] = json!({"name": name, "context": context});
    }
    tuple
}

fn change(op: &str, tuple: &str) -> Value {
    let mut change = spelled(tuple);
    change["op"] = op.into();
    change["store"] = "s".into();
    change
}

fn given(context: &Value, tuples: impl IntoIterator<Item: AsRef<str>>) -> Given {
    let tuples = Value::from_iter(tuples.into_iter().map(|it| spelled(it.as_ref())));
    serde_json::from_value(json!({"context": context, "contextual_tuples": tuples})).unwrap()
}
