//! A relay's part in the rules for holds: its roll of the caches that have some, and their tallies (L1, L4).
//!
//! A table enters a cache on the roll when that says that it has holds, and notes the round that has yet to
//! begin. The upstream half tells each node of the roll before it asks or reports, so a node that has
//! answered that round knows of the cache. A table hands over its part of the roll together with its
//! vouch, so the relay never reports beyond a cache that the nodes take to be in step.

use std::collections::{BTreeMap, VecDeque};

use super::Effect;
use crate::bulletin::Bulletin;
use crate::leftovers::Leftovers;
use crate::{
    Blame, CacheRequest, HOLDS_END_WITHIN, Heard, HoldTally, Incarnation, Leftover, Moment,
    NodeName, Position, RelayHolds, RequestId, TALLIES_KEPT_FOR, ToNode,
};

/// More would not fit into the first message on a link.
const MOST_TALLIES: usize = 100_000;

/// A cache that has holds.
#[derive(Clone, Copy, Debug)]
struct Holder {
    request: RequestId,
    applied: Position,
    /// The first round that began after it was on the roll.
    round: Option<u64>,
    /// L2: by then, any hold that rests on this relay's leases has been revoked.
    until: Moment,
}

/// One table's caches that have holds.
#[derive(Clone, Debug, Default)]
pub(super) struct Holders {
    holders: BTreeMap<Incarnation, Holder>,
    /// Those that have come since the last sync.
    tallies: Vec<HoldTally>,
    leftovers: Vec<Leftover>,
    /// The table's vouch at the last review, and when the next is due even if that stays.
    vouch: Option<Position>,
    review_at: Moment,
    is_any_behind: bool,
}

impl Holders {
    /// Takes a request from a cache of the relay's history that may have holds. A relay that `is_alone`
    /// also covers those of caches that do not follow it (T12).
    #[inline]
    pub(super) fn hear(&mut self, now: Moment, request: &CacheRequest, is_alone: bool) {
        if request.health.has_holds || !self.holders.is_empty() {
            self.hear_holder(now, request, is_alone || request.follow.is_some());
        }
    }

    fn hear_holder(&mut self, now: Moment, request: &CacheRequest, needs_cover: bool) {
        let CacheRequest { incarnation, id, applied, health, .. } = *request;
        let until = now + HOLDS_END_WITHIN;
        match self.holders.get_mut(&incarnation) {
            Some(holder) if id < holder.request => {}
            Some(holder) => {
                holder.request = id;
                holder.applied = applied.position;
                if !health.has_holds {
                    holder.until = Moment::ZERO;
                } else if needs_cover {
                    holder.until = holder.until.max(until);
                }
                if self.is_any_behind || !health.has_holds {
                    self.review_at = Moment::ZERO;
                }
            }
            None if health.has_holds && needs_cover => {
                let holder = Holder { request: id, applied: applied.position, round: None, until };
                self.holders.insert(incarnation, holder);
                self.review_at = Moment::ZERO;
            }
            None => {}
        }
    }

    /// L2: the cache has no session left, and will take no other.
    pub(super) fn strike_off(&mut self, cache: &Incarnation) {
        if let Some(holder) = self.holders.get_mut(cache) {
            holder.until = Moment::ZERO;
            self.review_at = Moment::ZERO;
        }
    }

    pub(super) fn hear_tally(&mut self, tally: HoldTally) {
        self.tallies.push(tally);
    }

    pub(super) fn hear_leftover(&mut self, leftover: Leftover) {
        self.leftovers.push(leftover);
    }

    /// L1: whether a lease that ends by `end` covers the cache's holds, given that each node which backs
    /// it has answered `round`. If so, the cache stays on the roll for as long as they may last.
    #[inline]
    pub(super) fn cover(&mut self, cache: &Incarnation, round: u64, end: Moment) -> bool {
        let Some(holder) = self.holders.get_mut(cache) else { return false };
        let covers = holder.until > Moment::ZERO && holder.round.is_some_and(|it| it <= round);
        if covers {
            holder.until = holder.until.max(end + HOLDS_END_WITHIN);
        }
        covers
    }

    /// L4: brings the `roll` up to date with the table's `vouch`. `round` has yet to begin.
    #[inline]
    pub(super) fn sync(
        &mut self,
        now: Moment,
        vouch: Option<Position>,
        round: u64,
        roll: &mut Roll,
    ) {
        self.tallies.drain(..).for_each(|tally| roll.hear_tally(now, tally));
        self.leftovers.drain(..).for_each(|it| roll.has_news |= roll.leftovers.hear(now, it));
        if !self.holders.is_empty() && (vouch != self.vouch || now >= self.review_at) {
            self.review(now, vouch, round, roll);
        }
    }

    fn review(&mut self, now: Moment, vouch: Option<Position>, round: u64, roll: &mut Roll) {
        self.vouch = vouch;
        self.review_at = now + HOLDS_END_WITHIN;
        self.is_any_behind = false;
        self.holders.retain(|&cache, holder| {
            holder.round.get_or_insert(round);
            // Without a vouch, the relay reports whatever comes.
            let heard = match vouch {
                _ if now >= holder.until => Heard::Gone,
                Some(vouch) if holder.applied >= vouch => Heard::InStep,
                _ => Heard::Upto(holder.applied),
            };
            roll.set(cache, heard);
            if heard != Heard::Gone {
                self.is_any_behind |= heard != Heard::InStep;
                self.review_at = self.review_at.min(holder.until);
            }
            heard != Heard::Gone
        });
    }
}

/// One open link to a node.
#[derive(Clone, Copy, Debug)]
struct Listener {
    link: u64,
    /// The version of the tallies that it has carried, if it has carried anything.
    told: Option<u64>,
    told_leftovers: u64,
}

/// What the upstream half tells the nodes.
#[derive(Clone, Debug, Default)]
pub(super) struct Roll {
    caches: BTreeMap<Incarnation, Heard>,
    /// The changes to those since the last tick.
    changes: Vec<(Incarnation, Heard)>,
    tallies: Bulletin<(Incarnation, Blame), HoldTally>,
    leftovers: Leftovers,
    listeners: BTreeMap<NodeName, Listener>,
    has_news: bool,
    /// A relay that has never heard of a hold says nothing at all.
    has_spoken: bool,
}

impl Roll {
    fn set(&mut self, cache: Incarnation, heard: Heard) {
        let last = match heard {
            Heard::Gone => self.caches.remove(&cache),
            _ => self.caches.insert(cache, heard),
        };
        if last.unwrap_or(Heard::Gone) != heard {
            self.changes.push((cache, heard));
            self.has_news = true;
        }
    }

    fn hear_tally(&mut self, now: Moment, tally: HoldTally) {
        let key = (tally.cache, tally.blame);
        if self.tallies.get(&key).is_none_or(|known| tally.count.follows(known.count)) {
            self.tallies.post(now, key, tally);
            self.has_news = true;
        }
    }

    /// T5: the relay will report from a new head, whatever its tables have vouched for.
    pub(super) fn fall_out_of_step(&mut self, reported: Position) {
        let in_step = self.caches.iter().filter(|(_, heard)| **heard == Heard::InStep);
        for cache in Vec::from_iter(in_step.map(|(&cache, _)| cache)) {
            self.set(cache, Heard::Upto(reported));
        }
    }

    pub(super) fn connected(&mut self, now: Moment, node: NodeName) {
        self.listeners.insert(node, Listener { link: now.0, told: None, told_leftovers: 0 });
        self.leftovers.forget(now);
        self.has_news |= self.has_spoken;
    }

    pub(super) fn disconnected(&mut self, node: NodeName) {
        self.listeners.remove(&node);
    }

    /// L4: call it before each request and report.
    #[inline]
    pub(super) fn tell(&mut self, now: Moment, relay: Incarnation, effects: &mut VecDeque<Effect>) {
        if std::mem::take(&mut self.has_news) {
            self.tell_news(now, relay, effects);
        }
    }

    fn tell_news(&mut self, now: Moment, incarnation: Incarnation, effects: &mut VecDeque<Effect>) {
        self.has_spoken = true;
        for (&node, Listener { link, told, told_leftovers }) in &mut self.listeners {
            let seen = told.replace(self.tallies.version());
            let roll = match seen {
                Some(_) => self.changes.clone(),
                None => self.caches.iter().map(|(&cache, &heard)| (cache, heard)).collect(),
            };
            let tallies = self.tallies.since(seen.unwrap_or(0)).map(|(_, &it)| it).collect();
            let leftovers = self.leftovers.since(*told_leftovers).collect();
            *told_leftovers = self.leftovers.version();
            let is_whole = seen.is_none();
            let news = RelayHolds { incarnation, link: *link, is_whole, roll, tallies, leftovers };
            effects.push_back(Effect::Tell(node, ToNode::Holds(news)));
        }
        self.changes.clear();
        self.tallies.forget(now, TALLIES_KEPT_FOR, MOST_TALLIES);
    }
}
