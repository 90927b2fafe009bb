//! Removals of any size: they take effect at one position, and the sweep reclaims their space.
//!
//! One entry removes only so many edges that no change spells out. Beyond that it *ends* them, which
//! takes one assignment for a whole set, or for all that are due. Every reader of the index passes
//! over an edge that has ended. It keeps its names and its place among the expiries until the sweep
//! removes it, or until a write of the same edge takes its place.

use imbl::OrdMap;
use inforce_index::{Deadline, Delta, Edge, Id, Relation, View};
use serde::{Deserialize, Serialize};

use super::Batch;
use crate::Effects;
use crate::effects::Ending;
use crate::expiries::Expiries;

/// The edges that one entry removes unasked, which takes about 10 ms.
pub(crate) const MAX_REMOVALS: usize = 5_000;

/// The sets that have ended, and still store edges. These types are part of a snapshot's format.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Remains {
    /// By relation and owner, the target and action at which the sweep goes on.
    sets: OrdMap<(u8, u32), [u32; 2]>,
    /// [`MAX_REMOVALS`], except in tests.
    pub(crate) limit: usize,
}

impl Default for Remains {
    fn default() -> Self {
        Self { sets: OrdMap::new(), limit: MAX_REMOVALS }
    }
}

impl Remains {
    /// Whether the state stores any edge that has ended.
    pub(crate) fn are_left(&self, view: View<'_>) -> bool {
        !self.sets.is_empty() || view.clock() != Deadline::ENDED
    }

    /// Whether the reverse index has `edge` only because the sweep has not come to it. Ending a
    /// subject's grants does not touch the holders of its resources.
    pub(crate) fn include(&self, view: View<'_>, edge: Edge) -> bool {
        edge.relation == Relation::Holders
            && self.sets.contains_key(&(Relation::Grants as u8, edge.to.0))
            && !view.contains(Edge::grant(edge.to, edge.action, edge.from))
    }

    /// Has the sweep go on at `edge`.
    fn resume_at(&mut self, edge: Edge) {
        self.sets.insert((edge.relation as u8, edge.from.0), [edge.to.0, edge.action.0]);
    }

    fn pop(&mut self) -> Option<Edge> {
        let &((relation, from), [to, action]) = self.sets.get_min()?;
        self.sets.remove(&(relation, from));
        let relation = Relation::ALL[usize::from(relation)];
        Some(Edge { relation, from: Id(from), to: Id(to), action: Id(action) })
    }
}

impl Batch<'_> {
    /// Takes away the grants or the text that `owner` had before the batch. Later steps still count.
    pub(super) fn empty(&mut self, relation: Relation, owner: Id) {
        if !self.remove_if_few(self.view.edges(relation, owner)) {
            self.ended_sets.insert((relation, owner), self.changes);
        }
    }

    /// Takes away all that is due at `unix_ms`.
    pub(crate) fn expire(&mut self, expiries: &Expiries, unix_ms: u64) {
        let times = self.clock.unix_ms() + 1..=unix_ms;
        if !self.remove_if_few(expiries.within(times.clone())) {
            self.new_clock = Some(Deadline::at(unix_ms));
            self.endings.push(Ending::Due(expiries.by_grant().clone(), times));
        }
    }

    /// The delta that ends edges. Those are left to the sweep, and `effects` can list them.
    pub(super) fn end(&mut self, effects: &mut Effects) -> Delta {
        let mut delta = Delta::default();
        self.new_clock.inspect(|&time| delta.set_clock(time));
        effects.endings = std::mem::take(&mut self.endings);
        for &(relation, owner) in self.ended_sets.keys() {
            delta.end_set(relation, owner);
            self.stores.remains.resume_at(Edge::link(relation, owner, Id(0)));
            effects.endings.extend((relation == Relation::Grants).then_some(Ending::Grants(owner)));
        }
        delta
    }

    /// Removes some of the edges that have ended, which changes no answer.
    pub(crate) fn reclaim(&mut self, expiries: &Expiries) {
        if self.clock == Deadline::ENDED {
            return self.reclaim_sets();
        }
        let mut expired = expiries.within(0..=self.clock.unix_ms());
        expired.by_ref().take(self.stores.remains.limit).for_each(|edge| self.remove(edge));
        if expired.next().is_none() {
            // Otherwise a leader whose clock was ahead would go on ending grants early.
            self.new_clock = Some(Deadline::ENDED);
        }
    }

    fn reclaim_sets(&mut self) {
        let mut reads_left = self.stores.remains.limit;
        while let Some(first) = self.stores.remains.pop() {
            for (edge, deadline) in self.view.stored_from(first) {
                if reads_left == 0 {
                    return self.stores.remains.resume_at(edge);
                }
                reads_left -= 1;
                if deadline == Deadline::ENDED {
                    self.remove(edge);
                }
            }
        }
    }

    /// Removes all of `edges`, or else none, and says which. After the first that are too many, any
    /// are, so that a batch reads only so many however often it asks.
    fn remove_if_few(&mut self, edges: impl Iterator<Item = Edge>) -> bool {
        let edges = Vec::from_iter(edges.take(self.removals_left + 1));
        let are_few = edges.len() <= self.removals_left;
        self.removals_left = self.removals_left.saturating_sub(edges.len());
        if are_few {
            edges.into_iter().for_each(|edge| self.remove(edge));
        }
        are_few
    }
}
