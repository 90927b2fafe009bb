//! The model gives each op the meaning that the documents give it.

use inforce_checker::{Rule, history::Reply, ward::*};

use crate::history::*;

/// After these ops, one answer about [`CHART`] passes and the other does not.
#[track_caller]
fn assert_allowed(allowed: bool, ops: &[Op]) {
    for (reply, right) in [(Reply::Allow(0), allowed), (Reply::Deny(0), !allowed)] {
        let mut history = History::sound();
        history.write(40, span(70_000, 70_010), ops.to_vec());
        history.check(0, 70_020, 40, reply);
        history.breaks(if right { &[] } else { &[Rule::Prefix] });
    }
}

fn join(subject: u8, group: u8) -> Op {
    Op::Join { subject, group }
}

fn role(role: u8, actions: &[u8]) -> Op {
    Op::DefineRole { role, actions: actions.to_vec() }
}

fn parent(resource: u8, parent: u8) -> Op {
    Op::SetParent { resource, parent }
}

/// Allows [`CHART`] through two groups, two roles and two parents, and then does one more thing.
fn roundabout(last: Op) -> Vec<Op> {
    let groups = [join(0, 1), join(1, 2)];
    let roles = [role(1, &[0]), role(2, &[1])];
    let parents = [parent(0, 1), parent(1, 2)];
    [groups, roles, parents, [grant(Triple::new(2, 2, 2)), last]].concat()
}

#[test]
fn a_batch_applies_in_order() {
    assert_allowed(false, &[grant(CHART), Op::Revoke { grant: CHART }]);
    assert_allowed(true, &[Op::Revoke { grant: CHART }, grant(CHART)]);
}

#[test]
fn cycles_and_second_parents_are_harmless() {
    for op in [join(2, 0), role(0, &[2]), parent(2, 0), parent(0, 3)] {
        assert_allowed(true, &roundabout(op));
    }
}

#[test]
fn every_step_of_the_way_is_needed() {
    assert_allowed(false, &roundabout(Op::Leave { subject: 1, group: 2 }));
    assert_allowed(false, &roundabout(role(2, &[3])));
    assert_allowed(false, &roundabout(Op::UnsetParent { resource: 1, parent: 2 }));
}

#[test]
fn a_members_grant_does_not_reach_its_group() {
    assert_allowed(false, &[join(1, 0), grant(Triple::new(1, 0, 0))]);
}

#[test]
fn suspending_a_group_locks_out_its_members_own_grants() {
    let mut ops = vec![grant(CHART), join(0, 1), join(1, 2), Op::Suspend { subject: 2 }];
    assert_allowed(false, &ops);
    ops.push(Op::Resume { subject: 2 });
    assert_allowed(true, &ops);
}

#[test]
fn revoke_all_keeps_a_subject_locked_out_in_its_own_name() {
    let mut ops = vec![grant(CHART), join(0, 1), join(1, 2), Op::Suspend { subject: 2 }];
    ops.extend([Op::RevokeAll { subject: 1 }, Op::Resume { subject: 2 }]);
    assert_allowed(false, &ops);
    ops.push(Op::Resume { subject: 1 });
    assert_allowed(true, &ops);
}

#[test]
fn revoke_all_takes_grants_and_memberships_but_leaves_a_suspension() {
    for subject in 0..3 {
        assert_allowed(false, &roundabout(Op::RevokeAll { subject }));
    }
    assert_allowed(
        false,
        &[Op::Suspend { subject: 0 }, Op::RevokeAll { subject: 0 }, grant(CHART)],
    );
}
