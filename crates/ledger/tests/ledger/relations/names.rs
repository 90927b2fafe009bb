//! What a name stands for: a store's name that is ambiguous, and a subject's two spellings.

use inforce_index::relate::{Scope, Unanswerable};
use inforce_ledger::Hazard;
use serde_json::json;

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
