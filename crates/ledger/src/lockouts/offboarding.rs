//! An offboarding ends no lock-out: `revoke_all` suspends a subject that it would otherwise free.
//!
//! Sparing the membership instead would give the subject the group's grants back at its `resume`.

use std::borrow::Cow;

use foldhash::HashSet;
use inforce_index::{Id, Relation, View};

use super::Draft;
use crate::Op;
use crate::reads::spend;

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

impl Draft<'_> {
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
