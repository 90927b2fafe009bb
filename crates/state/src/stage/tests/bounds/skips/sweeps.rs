//! After a skip one entry may sweep many times, and all of that must reach the index.

use super::outcomes::{model, offboarding};
use super::*;

#[test]
fn no_later_commit_brings_the_edges_of_a_skipped_one_into_force() {
    let mut logger = Logger::after(Leader::new());
    let commit = logger.prepare(&mut logger.job(write((0..COUNT).map(own_chart))));
    let skipped = logger.log.len();
    logger.log(commit);
    logger.stage(write(grants(0..COUNT)));
    let mut node = logger.without(skipped);
    node.restart(Some(Founding { id: 7, generation: 7, nodes: Vec::new() }));

    let mut later = Logger::after(node);
    let last = || (0..COUNT).map(|it| own_chart(COUNT + it));
    let commit = later.prepare(&mut later.job(write(last())));
    assert_eq!(reply(&later.log(commit)), APPLIED);
    let mut expected = Leader::new();
    expected.given(grants(0..COUNT).chain(last()));
    assert!(later.leader.contents().0 == expected.contents().0);
}

#[test]
fn a_model_that_had_to_sweep_first_is_the_one_that_judges_tuples() {
    let mut logger = offboarding();
    logger.sweep();
    assert_eq!(reply(&logger.log(write([model(&["reader", "owner"])]))), APPLIED);
    let owner = json!({"op": "write_tuple", "store": "docs", "user": "user:ana", "relation": "owner", "object": "doc:1"});
    assert_eq!(reply(&logger.without(1).log(&write([owner]))), APPLIED);
}
