//! Checks under a model, and changes to stores, are held to the documents' meaning.

use inforce_checker::{Rule, history::*, store::*, ward::*};

use crate::history::*;

const TREATS: Tuple = Tuple(Kind::Treats, 0, 0);
const BLOCKED: Tuple = Tuple(Kind::Blocked, 0, 0);
const OPEN: Tuple = Tuple(Kind::Open, 0, 0);

fn write(tuple: Tuple) -> Op {
    Op::Store(StoreOp::WriteTuple(tuple))
}

fn model(number: u32, formula: Formula) -> Op {
    let permissions = [(); 4].map(|()| formula.clone());
    Op::Store(StoreOp::WriteModel(Box::new(Model { number, teams_treat: false, permissions })))
}

/// From position 44 on: model 1 is "treats", model 2 is "treats and open but not blocked", and
/// both allow [`CHART`].
fn clinic() -> History {
    let both = Formula::And(Box::new([Formula::Treats, Formula::Open]));
    let strict = Formula::ButNot(Box::new([both, Formula::Blocked]));
    let create = Op::Store(StoreOp::Create);
    let ops = [create, model(1, Formula::Treats), model(2, strict), write(TREATS), write(OPEN)];
    let mut history = History::sound();
    (40..).zip(ops).for_each(|(at, op)| history.change(at, op, Outcome::InForce(at)));
    history
}

impl History {
    /// Position 40 is at 70 s, and each later one a second later.
    fn change(&mut self, id: u64, op: Op, outcome: Outcome) {
        let changes = vec![(Ward::store(0), op)];
        self.events.push(Event::Request(Request { id, changes, precondition: None }));
        self.attempt(id, span((id + 30) * 1000, (id + 30) * 1000 + 10), outcome);
    }

    /// The rules that are broken, but for `Evidence`, which so few checks never give.
    fn breaches(&self) -> Vec<Rule> {
        let mut broken = self.report().broken();
        assert_eq!(broken.pop(), Some(Rule::Evidence));
        broken
    }
}

/// After these ops, each at a position of its own, only the `right` reply passes.
#[track_caller]
fn assert_gives(right: &Reply, pin: Option<u32>, ops: &[Op]) {
    for reply in [Reply::Allow(0), Reply::Deny(0), Reply::NoModel, Reply::NoStore] {
        let mut history = clinic();
        let told = 44 + ops.len() as u64;
        (45..).zip(ops).for_each(|(at, op)| history.change(at, op.clone(), Outcome::InForce(at)));
        history.check(0, (told + 30) * 1000 + 20, told, reply.clone()).ward =
            Ward::store(0).pinned(pin);
        // An error from after the check is no excuse for one during it.
        let later = if *right == Reply::NoStore { StoreOp::Create } else { StoreOp::Delete };
        history.change(60, Op::Store(later), Outcome::InForce(60));
        assert_eq!(
            history.breaches(),
            Vec::from_iter((reply != *right).then_some(Rule::Prefix)),
            "{reply:?}"
        );
    }
}

#[test]
fn a_block_denies_under_the_model_that_has_it() {
    assert_gives(&Reply::Allow(0), None, &[]);
    assert_gives(&Reply::Deny(0), None, &[write(BLOCKED)]);
    assert_gives(&Reply::Allow(0), Some(1), &[write(BLOCKED)]);
    let by_a_team = [(Kind::Member, 0, 1), (Kind::Nested, 1, 2), (Kind::TeamBlocked, 2, 0)];
    assert_gives(
        &Reply::Deny(0),
        None,
        &by_a_team.map(|(it, from, to)| write(Tuple(it, from, to))),
    );
}

#[test]
fn an_intersection_needs_both() {
    for tuple in [TREATS, OPEN] {
        assert_gives(&Reply::Deny(0), None, &[Op::Store(StoreOp::DeleteTuple(tuple))]);
    }
}

#[test]
fn revoke_all_lifts_no_block_and_a_suspension_overrules_any_model() {
    let revoke_all = Op::RevokeAll { subject: 0 };
    assert_gives(&Reply::Deny(0), Some(1), std::slice::from_ref(&revoke_all));
    assert_gives(&Reply::Deny(0), None, &[write(BLOCKED), revoke_all, write(TREATS)]);
    assert_gives(&Reply::Deny(0), Some(1), &[Op::Suspend { subject: 0 }]);
}

#[test]
fn a_tombstone_blocks_whom_it_blocked_until_it_is_deleted() {
    let membership = Tuple(Kind::Member, 0, 1);
    for (blocked_team, reply) in [(2, Reply::Deny(0)), (0, Reply::Allow(0))] {
        let others = [Tuple(Kind::Nested, 1, 2), Tuple(Kind::TeamBlocked, blocked_team, 0)];
        let mut ops = Vec::from(others.map(write));
        ops.extend([write(membership), Op::RevokeAll { subject: 0 }, write(TREATS)]);
        assert_gives(&reply, None, &ops);
        ops.push(Op::Store(StoreOp::DeleteTuple(membership)));
        assert_gives(&Reply::Allow(0), None, &ops);
    }
}

#[test]
fn a_tombstone_grants_nothing_until_it_is_written() {
    let mut ops = vec![model(3, Formula::Blocked), write(BLOCKED), Op::RevokeAll { subject: 0 }];
    assert_gives(&Reply::Deny(0), None, &ops);
    ops.push(write(BLOCKED));
    assert_gives(&Reply::Allow(0), None, &ops);
}

#[test]
fn only_the_first_model_that_follows_a_relation_may_take_longer() {
    for (waits_ms, is_late) in [([3_700, 700], false), ([3_800, 10], true), ([10, 800], true)] {
        let mut history = clinic();
        for (id, wait_ms) in [50, 60].into_iter().zip(waits_ms) {
            let changes = vec![(Ward::store(0), model(id as u32, Formula::StaffFromUnit))];
            history.events.push(Event::Request(Request { id, changes, precondition: None }));
            let sent = (id + 30) * 1000;
            history.attempt(id, span(sent, sent + wait_ms), Outcome::InForce(id));
        }
        assert_eq!(history.breaches(), Vec::from_iter(is_late.then_some(Rule::Wait)));
    }
}

#[test]
fn a_retired_model_and_a_deleted_store_give_errors() {
    assert_gives(&Reply::NoModel, Some(1), &[Op::Store(StoreOp::RetireModel(1))]);
    assert_gives(&Reply::NoStore, Some(1), &[Op::Store(StoreOp::Delete)]);
}

#[test]
fn an_answer_from_before_an_acknowledged_retirement_is_stale() {
    let mut history = clinic();
    history.change(45, Op::Store(StoreOp::RetireModel(1)), Outcome::InForce(45));
    history.check(0, 75_020, 45, Reply::Allow(-1)).ward = Ward::store(0).pinned(Some(1));
    assert_eq!(history.breaches(), [Rule::Fresh]);
}

#[test]
fn a_change_applies_exactly_if_its_store_can_take_it() {
    let unfit = [write(Tuple(Kind::TeamTreats, 0, 0)), Op::Store(StoreOp::RetireModel(2))];
    for (op, fits) in unfit.map(|op| (op, false)).into_iter().chain([(write(BLOCKED), true)]) {
        for (outcome, applied) in
            [(Outcome::InForce(45), true), (Outcome::PreconditionFailed, false)]
        {
            let mut history = clinic();
            history.change(45, op.clone(), outcome);
            let breach = (applied != fits).then_some(Rule::Precondition);
            assert_eq!(history.breaches(), Vec::from_iter(breach), "{op:?}");
        }
    }
}
