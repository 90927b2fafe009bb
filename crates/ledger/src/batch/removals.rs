//! Removals of any size: they take effect at one position, and the sweep reclaims their space.
//!
//! One entry removes only so many edges that no change spells out. Beyond that it *ends* them, which
//! takes one assignment for a whole set, or for all that are due. Every reader of the index passes
//! over an edge that has ended. It keeps its names and its place among the expiries until the sweep
//! removes it, or until a write of the same edge takes its place.
//!
//! A subject's tuples end by its [departure](Edge::departure), which takes one assignment too.

use inforce_index::{Delta, Edge, Expiry, Id, Pinned, Relation};

use super::{Batch, Mode, Step};
use crate::Effects;
use crate::effects::Ending;
use crate::expiries::Expiries;
use crate::reads::{spend, tuples_of};

impl Batch<'_> {
    /// Takes away the groups and the tuples that `subject` had before the batch, but for its `lock`.
    pub(super) fn take_holdings(&mut self, subject: Id, lock: Option<Edge>) {
        let view = self.view.ignoring_removals();
        let groups = view.ignoring_deactivations().edges(Relation::Groups, subject);
        let groups = groups.filter(|&it| Some(it) != lock);
        if let Some(groups) = self.few_holdings(groups) {
            groups.into_iter().for_each(|membership| self.remove(membership));
        } else {
            self.ended_sets.insert((Relation::Groups, subject), self.changes);
            self.spared.extend(lock.filter(|&it| view.contains(it)));
        }
        let Some(reverse) = self.reverse_pin.clone() else { return };
        if let Some(tuples) =
            self.few_holdings(tuples_of(subject, view, reverse.view().ignoring_removals()))
        {
            tuples.into_iter().for_each(|tuple| self.take_from_user(tuple));
        } else {
            self.ended_sets.insert((Relation::Departures, subject), self.changes);
            self.endings.push(Ending::Departure(subject, reverse));
            self.add(Edge::departure(subject));
            self.add(Edge::DEPARTING);
        }
    }

    /// Offboards what its user holds, unless that is a wildcard, which is nobody.
    pub(super) fn take_from_user(&mut self, edge: Edge) {
        if edge.relation != Relation::Usersets || !self.view.contains(Edge::wildcard(edge.to)) {
            self.offboard(edge);
        }
    }

    /// The steps that exempt the tuples which `last` writes from their users' departures.
    pub(super) fn renewals(&self, last: &[Step]) -> Vec<Step> {
        let had_any = self.view.overrides(Relation::Objects);
        let has_departed = |user| {
            self.ended_sets.contains_key(&(Relation::Departures, user))
                || (had_any && self.view.contains(Edge::departure(user)))
        };
        let written = last.iter().filter(|step| step.outcome.is_some());
        let renewals = written.filter_map(|step| step.edge.renewal());
        renewals.filter(|it| has_departed(it.from)).map(Step::unasked).collect()
    }

    /// Takes away the grants or the text that `owner` had before the batch. Later steps still count.
    pub(super) fn empty(&mut self, relation: Relation, owner: Id) {
        if !self.remove_if_few(self.view.ignoring_removals().edges(relation, owner)) {
            self.ended_sets.insert((relation, owner), self.changes);
        }
    }

    /// Takes away all that is due at `unix_ms`.
    pub(crate) fn expire(&mut self, expiries: &Expiries, unix_ms: u64) {
        let times = self.clock.unix_ms() + 1..=unix_ms;
        if !self.remove_if_few(expiries.within(times.clone())) {
            self.new_clock = Some(Expiry::at(unix_ms));
            self.endings.push(Ending::Due(expiries.clone(), times));
        }
    }

    /// The delta that ends edges. Those are left to the sweep, and `effects` can list them.
    pub(super) fn end(&mut self, effects: &mut Effects) -> Delta {
        let mut delta = Delta::default();
        self.new_clock.inspect(|&time| delta.set_clock(time));
        effects.endings = std::mem::take(&mut self.endings);
        for &(relation, owner) in self.ended_sets.keys() {
            delta.end_set(relation, owner);
            let swept = if relation == Relation::Departures { Relation::Objects } else { relation };
            self.stores.remains.resume_at(Edge::link(swept, owner, Id(0)));
            let holds_facts = matches!(relation, Relation::Grants | Relation::Groups);
            effects.endings.extend(holds_facts.then_some(Ending::Set(relation, owner)));
        }
        delta
    }

    /// Removes some of the edges that have ended, which changes no answer.
    pub(crate) fn reclaim(&mut self, expiries: &Expiries, reverse: impl Fn() -> Pinned) {
        if self.clock == Expiry::ENDED {
            return self.reclaim_sets(reverse);
        }
        let mut expired = expiries.within(0..=self.clock.unix_ms());
        expired.by_ref().take(self.stores.remains.limit).for_each(|edge| self.remove(edge));
        if expired.next().is_none() {
            // Otherwise a leader whose clock was ahead would go on ending grants early.
            self.new_clock = Some(Expiry::ENDED);
        }
    }

    /// A departure's sets come in the order of their relations, so its mark outlasts its tuples.
    fn reclaim_sets(&mut self, reverse: impl Fn() -> Pinned) {
        let mut reads_left = self.stores.remains.limit;
        let is_committed = self.view.is_committed();
        while reads_left > 0
            && let Some(first) = self.stores.remains.pop()
        {
            let reverse = (first.relation == Relation::Shares).then(&reverse);
            for (edge, lifetime) in
                reverse.as_ref().map_or(self.view, Pinned::view).lifetimes_from(first)
            {
                if reads_left == 0 {
                    return self.stores.remains.resume_at(edge);
                }
                reads_left -= 1;
                let Some(expiry) = lifetime.side(is_committed) else { continue };
                if self.view.has_departed(edge) {
                    self.offboard(edge.at_home());
                } else if expiry == Expiry::ENDED || edge.relation == Relation::Departures {
                    self.remove(edge);
                }
            }
            reads_left = reads_left.saturating_sub(1);
            let next = match first.relation {
                Relation::Objects => Relation::Shares,
                Relation::Shares => Relation::Departures,
                _ => continue,
            };
            self.stores.remains.resume_at(Edge::link(next, first.from, Id(0)));
        }
        if !self.stores.remains.has_sets() {
            self.remove(Edge::DEPARTING);
        }
    }

    fn remove_if_few(&mut self, edges: impl Iterator<Item = Edge>) -> bool {
        self.few(edges).map(|edges| edges.into_iter().for_each(|edge| self.remove(edge))).is_some()
    }

    /// A receipt follows each group and tuple that is taken, so to a preview any number are few.
    fn few_holdings(&mut self, edges: impl Iterator<Item = Edge>) -> Option<Vec<Edge>> {
        if self.mode == Mode::Preview { Some(edges.collect()) } else { self.few(edges) }
    }

    /// All of `edges`, unless they are too many. After the first that are, any are, so that a batch
    /// reads only so many however often it asks. A stage has room for any number, and ends only the
    /// first large sets.
    fn few(&mut self, edges: impl Iterator<Item = Edge>) -> Option<Vec<Edge>> {
        if let Mode::Stage { ended_sets } = self.mode {
            let most =
                if self.ended_sets.len() < ended_sets { self.removals_left } else { usize::MAX };
            let edges = Vec::from_iter(edges.take(most.saturating_add(1)));
            return (edges.len() <= most).then_some(edges);
        }
        let edges = Vec::from_iter(edges.take(self.removals_left + 1));
        spend(&mut self.removals_left, edges.len()).then_some(edges)
    }
}
