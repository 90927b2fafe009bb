//! What a node makes of its relays' rolls and tallies (L5).
//!
//! A cache may be on several rolls, and its tallies may come by several relays. So the node keeps both by
//! the cache's name: a cache is heard if any relay has heard it under any of its names, and its newest tally
//! replaces the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use smallvec::SmallVec;

use super::missing::Missing;
use crate::bulletin::Bulletin;
use crate::leftovers::Leftovers;
use crate::lineage::Lineage;
use crate::message::holds::EVERY_POSITION;
use crate::{
    AgentId, Blame, HOLDS_END_WITHIN, Heard, HoldCount, HoldTally, Incarnation, LogPrefix, Moment,
    NodeHolds, Position, RelayHolds, RelayId,
};

/// A write can be retried for an hour. Beyond so many writes that took holds away, the oldest go sooner.
pub(super) const SUMS_KEPT_FOR: Duration = Duration::from_secs(3_600);
pub(super) const MOST_SUMS: usize = 1 << 16;

/// No cache is this far ahead of a node whose vouch a write waits for, and no section is this long.
const PLAUSIBLE_POSITIONS: u64 = 1 << 20;

/// A link that has been silent for this long has ended, so nothing more will be said of its roll.
const ROLLS_KEPT_FOR: Duration = Duration::from_secs(600);

type RelayKey = (RelayId, Incarnation);

/// What one link of a relay has said of the caches that have holds.
#[derive(Debug)]
struct Roll {
    relay: RelayKey,
    link: u64,
    /// Once the relay has another link, its reports say nothing of this roll.
    is_replaced: bool,
    reported: Position,
    /// L2: by then, any hold that rests on this node's leases to the relay has been revoked.
    until: Moment,
    caches: BTreeSet<Incarnation>,
    behind: BTreeMap<Incarnation, Position>,
}

impl Roll {
    fn heard(&self, cache: &Incarnation) -> Position {
        self.behind.get(cache).copied().unwrap_or(self.reported)
    }
}

/// One node's knowledge of holds.
#[derive(Debug, Default)]
pub(super) struct Holders {
    rolls: BTreeMap<u64, Roll>,
    next_roll: u64,
    /// The rolls that each cache is on, and under which name.
    listings: BTreeMap<Lineage, SmallVec<[(u64, Incarnation); 2]>>,
    tallies: Bulletin<Blame, BTreeMap<Incarnation, HoldCount>>,
    unheard: u32,
    missing: Missing,
    told_missing: u32,
    unsure_upto: Position,
    has_holders: bool,
    /// What the nodes have yet to be told, but for the sums after the version `told`.
    news: Option<NodeHolds>,
    told: u64,
    leftovers: Leftovers,
    told_leftovers: u64,
}

impl Holders {
    /// Its first news is its doubt, since the others still have the vouches of its earlier process.
    pub(super) fn new() -> Self {
        Self { unsure_upto: EVERY_POSITION, news: Some(NodeHolds::default()), ..Self::default() }
    }

    /// `leased_until` is when the last lease ends that the node has granted to the relay.
    pub(super) fn hear(
        &mut self,
        now: Moment,
        relay: RelayId,
        leased_until: Moment,
        history: &LogPrefix,
        news: &RelayHolds,
    ) {
        let number = self.roll_for(relay, leased_until.max(now) + HOLDS_END_WITHIN, news);
        news.roll.iter().for_each(|&(cache, heard)| self.list(number, cache, heard));
        for &HoldTally { cache, origin, blame, count } in &news.tallies {
            let nearest = blame.after.min(history.position());
            if origin == history.origin()
                && blame.upto.0.saturating_sub(nearest.0) <= PLAUSIBLE_POSITIONS
            {
                self.count(now, blame, cache, count);
            }
        }
        for &leftover in &news.leftovers {
            if self.leftovers.hear(now, leftover) {
                self.news.get_or_insert_default();
            }
        }
        self.note_holders(now);
    }

    fn roll_for(&mut self, relay: RelayId, until: Moment, news: &RelayHolds) -> u64 {
        let relay = (relay, news.incarnation);
        // What an earlier link sent can arrive after what a later one did.
        let is_replaced =
            self.rolls.values().any(|it| is_same(&it.relay, &relay) && it.link > news.link);
        let mut own = self.rolls.iter_mut().rev().filter(|(_, it)| is_same(&it.relay, &relay));
        if news.is_whole {
            own.for_each(|(_, roll)| roll.is_replaced |= roll.link <= news.link);
        } else if let Some((&number, _)) = own.find(|(_, roll)| roll.link == news.link) {
            return number;
        }
        self.next_roll += 1;
        let roll = Roll {
            relay,
            link: news.link,
            is_replaced,
            reported: Position::ZERO,
            until,
            caches: BTreeSet::new(),
            behind: BTreeMap::new(),
        };
        self.rolls.insert(self.next_roll, roll);
        self.next_roll
    }

    fn list(&mut self, number: u64, cache: Incarnation, heard: Heard) {
        let roll = self.rolls.get_mut(&number).expect("a roll is forgotten after its caches");
        match heard {
            Heard::Upto(position) => roll.behind.insert(cache, position),
            Heard::InStep | Heard::Gone => roll.behind.remove(&cache),
        };
        let listings = self.listings.entry(cache.lineage()).or_default();
        if heard == Heard::Gone {
            roll.caches.remove(&cache);
            listings.retain(|it| *it != (number, cache));
            self.missing.note_rolls();
        } else if roll.caches.insert(cache) {
            listings.push((number, cache));
            self.missing.note_rolls();
        }
        if listings.is_empty() {
            self.listings.remove(&cache.lineage());
        }
    }

    fn count(&mut self, now: Moment, blame: Blame, cache: Incarnation, count: HoldCount) {
        let known = self.tallies.get(&blame).and_then(|by_cache| by_cache.get(&cache));
        if known.is_none_or(|&known| count.follows(known)) {
            let mut by_cache = self.tallies.take(&blame).unwrap_or_default();
            by_cache.insert(cache, count);
            self.tallies.post(now, blame, by_cache);
            self.news.get_or_insert_default();
        }
    }

    /// The node has granted `relay` a lease that ends at `end`, or an empty one then.
    #[inline]
    pub(super) fn note_lease(&mut self, relay: &RelayKey, end: Moment) {
        for roll in self.rolls.values_mut().filter(|it| !it.is_replaced) {
            if is_same(&roll.relay, relay) {
                self.missing.note_renewal(roll.until);
                roll.until = roll.until.max(end + HOLDS_END_WITHIN);
            }
        }
    }

    /// L5: the node's vouch goes from `last` to `position`. `reported` says how far a relay has reported.
    #[inline]
    pub(super) fn note_vouch(
        &mut self,
        now: Moment,
        [last, position]: [Position; 2],
        reported: impl FnMut(&RelayKey) -> Position,
    ) {
        let unheard =
            if self.listings.is_empty() { 0 } else { self.count_unheard(now, position, reported) };
        if std::mem::replace(&mut self.unheard, unheard) != unheard {
            self.news.get_or_insert_default().unheard.push((last.next(), unheard));
        }
        let missing = self.missing(now).len() as u32;
        if std::mem::replace(&mut self.told_missing, missing) != missing {
            self.news.get_or_insert_default().missing.push((last.next(), missing));
        }
    }

    pub(super) fn note_record(&mut self, agent: AgentId, is_on_record: bool) {
        self.missing.note_record(agent, is_on_record);
    }

    /// L8: the agents on record of which no roll can say whether they have been heard.
    #[inline]
    pub(super) fn missing(&mut self, now: Moment) -> &BTreeSet<AgentId> {
        self.missing.find(now, self.rolls.values().map(|it| (it.until, &it.caches)))
    }

    /// L5: whether the node [`is_unsure`](super::doubt) as it vouches beyond `last`.
    pub(super) fn note_doubt(&mut self, last: Position, is_unsure: bool) {
        if is_unsure != (self.unsure_upto == EVERY_POSITION) {
            self.unsure_upto = if is_unsure { EVERY_POSITION } else { last };
            self.news.get_or_insert_default();
        }
    }

    fn count_unheard(
        &mut self,
        now: Moment,
        position: Position,
        mut reported: impl FnMut(&RelayKey) -> Position,
    ) -> u32 {
        for roll in self.rolls.values_mut().filter(|it| !it.is_replaced && !it.caches.is_empty()) {
            roll.reported = roll.reported.max(reported(&roll.relay));
        }
        let is_unheard = |cache: &Lineage| {
            self.listings[cache].iter().all(|(roll, name)| self.rolls[roll].heard(name) < position)
        };
        let mut unheard = BTreeSet::<Lineage>::new();
        for roll in self.rolls.values().filter(|roll| now < roll.until) {
            if roll.reported < position {
                unheard.extend(roll.caches.iter().map(|it| it.lineage()).filter(is_unheard));
            } else {
                unheard.extend(roll.behind.keys().map(|it| it.lineage()).filter(is_unheard));
            }
        }
        unheard.len() as u32
    }

    /// Forgets what no write can ask about any longer.
    pub(super) fn prune(&mut self, now: Moment) {
        let is_over = |it: &Roll| now >= it.until + ROLLS_KEPT_FOR * u32::from(!it.is_replaced);
        while let Some((&number, roll)) = self.rolls.iter().find(|(_, roll)| is_over(roll)) {
            roll.caches.clone().into_iter().for_each(|cache| self.list(number, cache, Heard::Gone));
            self.rolls.remove(&number);
        }
        self.tallies.forget(now, SUMS_KEPT_FOR, MOST_SUMS);
        self.note_holders(now);
    }

    fn note_holders(&mut self, now: Moment) {
        let has_holders = self.rolls.values().any(|it| now < it.until && !it.caches.is_empty());
        if std::mem::replace(&mut self.has_holders, has_holders) != has_holders {
            self.news.get_or_insert_default();
        }
    }

    #[inline]
    pub(super) fn take_news(&mut self, history: &LogPrefix) -> Option<NodeHolds> {
        let mut news = self.news.take()?;
        news.leftovers.extend(self.leftovers.since(self.told_leftovers));
        self.told_leftovers = self.leftovers.version();
        let seen = std::mem::replace(&mut self.told, self.tallies.version());
        let sums = self.tallies.since(seen).map(|(blame, it)| (blame, it.values().copied().sum()));
        let origin = history.origin();
        let Self { has_holders, unsure_upto, .. } = *self;
        Some(NodeHolds { origin, has_holders, unsure_upto, sums: sums.collect(), ..news })
    }
}

/// Incarnations differ in their first bytes, and names may not.
fn is_same(one: &RelayKey, other: &RelayKey) -> bool {
    one.1 == other.1 && one.0 == other.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_late_roll_of_an_earlier_link_does_not_replace_that_of_a_later_one() {
        let mut holders = Holders::default();
        let relay = RelayId::Node(1.into());
        for link in [2, 1] {
            let news = RelayHolds {
                incarnation: Incarnation([1; 16]),
                link,
                is_whole: true,
                roll: Vec::new(),
                tallies: Vec::new(),
                leftovers: Vec::new(),
            };
            holders.roll_for(relay, Moment::ZERO, &news);
        }
        let live = holders.rolls.values().filter(|it| !it.is_replaced);
        assert_eq!(Vec::from_iter(live.map(|it| it.link)), [2]);
    }
}
