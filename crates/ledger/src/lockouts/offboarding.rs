//! An offboarding ends no lock-out: `revoke_all` suspends a subject that it would otherwise free.
//!
//! Sparing the membership instead would give the subject the group's grants back at its `resume`.

use std::borrow::Cow;

use foldhash::HashSet;
use inforce_index::{Id, Relation, Space, View};

use super::{Draft, few_steps, offboards_from_too_many};
use crate::reads::spend;
use crate::{Ledger, Op};

impl Ledger {
    /// Whether the `revoke_all`s among `ops` have few groups to walk through. What else their subjects
    /// hold does not count, since an offboarding removes only a few facts, and marks the rest.
    pub fn offboards_briefly(&self, ops: &[Op<'_>]) -> bool {
        !ops.iter().any(|op| matches!(op, Op::RevokeAll { .. }))
            || Draft::if_brief(self.index.view(), ops).is_some()
    }

    /// Whether there are `steps` enough to walk through all the groups above `subject`.
    pub fn has_groups_within(&self, subject: &str, steps: &mut usize) -> bool {
        let view = self.index.view();
        walks_above(view, Vec::from_iter(view.id(Space::Subject, subject)), steps)
    }
}

fn walks_above(view: View<'_>, mut unvisited: Vec<Id>, steps: &mut usize) -> bool {
    let mut seen = HashSet::default();
    while let Some(member) = unvisited.pop() {
        for membership in view.edges(Relation::Groups, member) {
            if !spend(steps, 1) {
                return false;
            }
            unvisited.extend(seen.insert(membership.to).then_some(membership.to));
        }
    }
    true
}

/// A name that a `revoke_all` suspends.
pub(crate) struct Kept<'a> {
    /// The index of that change.
    pub(crate) change: usize,
    pub(crate) name: Cow<'a, str>,
}

/// The names that the `revoke_all`s among `ops` suspend, in order.
pub(crate) fn kept_locked_out<'a>(view: View<'a>, ops: &[Op<'a>]) -> Vec<Kept<'a>> {
    let offboards = ops.iter().any(|op| matches!(op, Op::RevokeAll { .. }));
    if offboards { Draft::of(view, ops).kept } else { Vec::new() }
}

/// What is known of the groups so far, so that a burst of offboardings walks above each only once.
pub(super) struct Locks {
    closed: HashSet<Id>,
    /// With each of these, all the groups above it are here too.
    open: HashSet<Id>,
    steps_left: usize,
}

impl Locks {
    pub(super) fn new(steps: usize) -> Self {
        Self { closed: HashSet::default(), open: HashSet::default(), steps_left: steps }
    }

    /// Notes a change that may lock `subject` out.
    pub(super) fn may_close(&mut self, subject: Id) {
        if self.open.contains(&subject) {
            self.open = HashSet::default();
        }
    }

    /// Notes a change that may let anybody back in.
    pub(super) fn may_open(&mut self) {
        if !self.closed.is_empty() {
            self.closed = HashSet::default();
        }
    }
}

impl<'a> Draft<'a> {
    /// The draft of `ops`, unless it takes over [a few steps](few_steps).
    pub(super) fn if_brief(view: View<'a>, ops: &[Op<'a>]) -> Option<Self> {
        let steps = few_steps(ops);
        let draft =
            (!offboards_from_too_many(view, ops, steps)).then(|| Self::within(view, ops, steps));
        draft.filter(|it| it.locks.steps_left > 0)
    }

    /// Whether `subject` has no suspension of its own, and `revoke_all` would now take it out of a
    /// group that is locked out.
    pub(super) fn would_be_freed(&mut self, subject: Id) -> bool {
        self.suspended_since(subject).is_none()
            && self.groups_to_leave(subject).into_iter().any(|group| self.is_locked_out(group))
    }

    /// Reads no membership twice, however often the request empties `subject`. There is no bound
    /// on these, since giving up would suspend somebody whom nobody had locked out.
    fn groups_to_leave(&self, subject: Id) -> Vec<Id> {
        let emptied = self.emptied.get(&subject);
        let old = emptied.is_none().then(|| self.view.edges(Relation::Groups, subject));
        let old = old.into_iter().flatten().map(|edge| (edge.to, 0));
        let new = self.joined.get(&subject).into_iter().flatten().rev().copied();
        let held = old.chain(new.take_while(|(_, time)| Some(time) > emptied));
        let held = held.filter(|(group, time)| self.left.get(&(subject, *group)) < Some(time));
        held.map(|(group, _)| group).filter(|&group| group != self.deactivated).collect()
    }

    /// A walk that runs out of steps says "locked out", so joining many groups hides no suspension.
    fn is_locked_out(&mut self, group: Id) -> bool {
        if self.locks.open.contains(&group) {
            return false;
        }
        let mut seen = HashSet::from_iter([group]);
        let mut unvisited = vec![group];
        while let Some(next) = unvisited.pop() {
            if self.locks.closed.contains(&next) || self.suspended_since(next).is_some() {
                self.locks.closed.insert(group);
                return true;
            }
            let above = Vec::from_iter(self.groups(next).take(self.locks.steps_left + 1));
            if !spend(&mut self.locks.steps_left, above.len()) {
                return true;
            }
            let above = above.into_iter().filter(|(_, span)| span.after).map(|(group, _)| group);
            unvisited.extend(above.filter(|it| !self.locks.open.contains(it) && seen.insert(*it)));
        }
        self.locks.open.extend(seen);
        false
    }
}

#[cfg(test)]
mod tests {
    use inforce_protocol::Position;

    use crate::{Ledger, Op, Request};

    #[test]
    fn without_a_store_an_offboarding_is_judged_without_waiting_for_the_reverse_index() {
        let mut ledger = Ledger::new().unwrap();
        let names = Vec::from_iter((0..1_000).map(|n: u32| n.to_string()));
        let changes = names.iter().map(|subject| Op::Suspend { subject }).collect();
        let request =
            Request { id: "1", actor: "root", reason: None, preconditions: Vec::new(), changes };
        ledger.apply(Position(1), 0, &request).unwrap();
        assert!(ledger.offboards_briefly(&[Op::RevokeAll { subject: "ana" }]));
        assert!(!ledger.reverse.pin_later().is_ready(), "it was brought up to date");
    }
}
