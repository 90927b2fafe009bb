//! A scoped snapshot of a state that is large enough to be searched on several threads.

use inforce_index::{Delta, Edge, Id, Relation, Space, Writer};
use inforce_protocol::{Incarnation, Origin, Position, ServerScope};

#[test]
fn no_lock_out_is_lost_where_two_threads_meet() {
    const SUBJECTS: u32 = 600_000;
    let new_region = || Writer::create(None, Origin(1), Incarnation([1; 16])).unwrap();
    let is_suspended = |id: &u32| matches!(id % 1_024, 0 | 1_023) || *id == SUBJECTS - 1;
    let suspended = Vec::from_iter((0..SUBJECTS).filter(is_suspended).map(Id));
    let mut delta = Delta::default();
    for &id in &suspended {
        delta.set_name(Space::Subject, id, Some(&format!("user-{}", id.0)));
        delta.set_edge(Edge::suspension(id), true);
    }
    let mut whole = new_region();
    whole.apply(&delta.encode(), Position(1)).unwrap();

    let mut snapshot = Vec::new();
    let scope = ServerScope::new(Default::default(), false);
    whole.pin().write_snapshot_for(Some(&scope), &mut snapshot).unwrap();
    let mut scoped = new_region();
    scoped.load(&snapshot[..], Position(1)).unwrap();
    let kept = scoped.view().all_edges(Relation::Suspended).map(|edge| edge.from);
    assert_eq!(Vec::from_iter(kept), suspended);
}
