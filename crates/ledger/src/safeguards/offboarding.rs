//! An offboarding ends no lock-out: `revoke_all` suspends a subject that it would otherwise free.
//!
//! Sparing the membership instead would give the subject the group's grants back at its `resume`.

mod blocks;

use std::borrow::Cow;

use foldhash::HashSet;
use inforce_index::{Edge, Id, Relation, Space, View};

use super::{Draft, few_steps, offboards_from_too_many};
use crate::id_set::IdSet;
use crate::reads::{STRIDE, spend};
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
    // No removal locks anybody out, so the search relies only on the sets that lead it to a lock-out.
    if offboards { Draft::of(view.ignoring_removals(), ops).kept } else { Vec::new() }
}

/// What is known of the groups so far, so that a burst of offboardings walks above each only once.
pub(super) struct Locks {
    closed: HashSet<Id>,
    /// With each of these, all the groups above it are here too.
    open: IdSet,
    steps_left: usize,
}

impl Locks {
    pub(super) fn new(steps: usize) -> Self {
        Self { closed: HashSet::default(), open: IdSet::default(), steps_left: steps }
    }

    /// Notes a change that may lock `subject` out.
    pub(super) fn may_close(&mut self, subject: Id) {
        if self.open.contains(subject) {
            self.open = IdSet::default();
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
        // G2: a suspension that comes meanwhile matters only if the offboarding was to bring one.
        let suspensions = [Edge::suspension(subject), Edge::covering_suspension(subject)];
        let is_there = |edge: &Edge| match self.suspensions.get(edge) {
            Some(since) => since.is_some(),
            None => self.view.through(None).contains(*edge),
        };
        if !suspensions.iter().any(is_there) {
            let Some(group) = self.first_locked_group(subject) else { return false };
            self.view.rely_on_edge(Edge::link(Relation::Groups, subject, group));
        }
        self.suspended_since(subject).is_none()
    }

    fn first_locked_group(&mut self, subject: Id) -> Option<Id> {
        self.groups_to_leave(subject).chunks(STRIDE).find_map(|groups| {
            let unknown = groups.iter().filter(|&&it| !self.locks.open.contains(it));
            self.view.prefetch_ids(unknown.map(|&group| (Space::Subject, group)));
            groups.iter().copied().find(|&group| self.is_locked_out(group))
        })
    }

    /// Reads no membership twice, however often the request empties `subject`. There is no bound
    /// on these, since giving up would suspend somebody whom nobody had locked out.
    fn groups_to_leave(&self, subject: Id) -> Vec<Id> {
        let emptied = self.emptied.get(&subject);
        let view = self.view.ignoring_deactivations();
        let old = emptied.is_none().then(|| view.edges(Relation::Groups, subject));
        let old = old.into_iter().flatten().map(|edge| (edge.to, 0));
        let new = self.joined.get(&subject).into_iter().flatten().rev().copied();
        let held = old.chain(new.take_while(|(_, time)| Some(time) > emptied));
        let held = held.filter(|(group, time)| self.left.get(&(subject, *group)) < Some(time));
        held.map(|(group, _)| group).filter(|&group| group != self.deactivated).collect()
    }

    /// A walk that runs out of steps says "locked out", so joining many groups hides no suspension.
    fn is_locked_out(&mut self, group: Id) -> bool {
        if self.locks.open.contains(group) {
            return false;
        }
        // Nothing bounds the number of these, since a walk from one would spend no step.
        if self.has_nothing_above(group) {
            self.locks.open.insert(group);
            return false;
        }
        let mut seen = HashSet::from_iter([group]);
        let mut unvisited = vec![group];
        while let Some(next) = unvisited.pop() {
            if self.locks.closed.contains(&next) || self.suspended_since(next).is_some() {
                self.locks.closed.insert(group);
                seen.into_iter().for_each(|it| self.view.rely_on(Relation::Groups, it));
                return true;
            }
            let above = Vec::from_iter(self.groups(next).take(self.locks.steps_left + 1));
            if !spend(&mut self.locks.steps_left, above.len()) {
                return true;
            }
            let above = above.into_iter().filter(|(_, span)| span.after).map(|(group, _)| group);
            unvisited.extend(above.filter(|&it| !self.locks.open.contains(it) && seen.insert(it)));
        }
        seen.into_iter().for_each(|group| _ = self.locks.open.insert(group));
        false
    }

    /// Whether neither the state nor the request so far has suspended `group`, or put it in another.
    fn has_nothing_above(&self, group: Id) -> bool {
        let suspensions = [Edge::suspension(group), Edge::covering_suspension(group)];
        self.view.stores_none(Space::Subject, group, &[Relation::Groups, Relation::Suspended])
            && !self.joined.contains_key(&group)
            && !suspensions.iter().any(|it| self.suspensions.contains_key(it))
    }
}

#[cfg(test)]
mod tests {
    use inforce_protocol::Position;

    use super::Draft;
    use crate::{Ledger, Op, Request};

    fn ledger_after(changes: Vec<Op<'_>>) -> Ledger {
        let mut ledger = Ledger::new().unwrap();
        let request =
            Request { id: "1", actor: "root", reason: None, preconditions: Vec::new(), changes };
        ledger.apply(Position(1), 0, &request).unwrap();
        ledger
    }

    #[test]
    fn a_group_that_had_nothing_above_it_is_judged_by_the_changes_before_the_offboarding() {
        let join = |subject, group| Op::Join { subject, group };
        let [ana, bo] = ["ana", "bo"].map(|subject| Op::RevokeAll { subject });
        let firm = Op::Suspend { subject: "firm" };
        let ledger = ledger_after(vec![join("ana", "team/a"), join("bo", "team/a"), firm]);
        let suspensions = ["team/a", "team:a"].map(|subject| Op::Suspend { subject });
        for lock in suspensions.into_iter().chain([join("team/a", "firm")]) {
            let kept = Draft::of(ledger.index.view(), &[ana.clone(), lock, bo.clone()]).kept;
            assert_eq!(Vec::from_iter(kept.iter().map(|it| &*it.name)), ["bo"]);
        }
    }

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
