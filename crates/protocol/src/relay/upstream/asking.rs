//! When a relay begins a round, what it asks for, and what it tells the nodes meanwhile.

use std::cmp::Reverse;
use std::time::Duration;

use smallvec::SmallVec;

use super::{Life, Upstream};
use crate::policy::cadence::CLOSEST_OVERLAP;
use crate::policy::length::{asked_by_relay, relay_renews_every};
use crate::policy::tuning::{RELAY_PROBES_EVERY, SHORTEST_LEASE};
use crate::policy::weighted_median;
use crate::relay::Effect;
use crate::relay::backing::Backing;
use crate::relay::uplink::Uplink;
use crate::time::usable;
use crate::{Headcount, Moment, RelayRequest, Report, Round, Seen, Summary, ToNode};

/// Renewals that can wait for their turn gather for this long, and share one round.
const GATHER: Duration = Duration::from_millis(4);

/// Rounds overlap by up to this many to a round trip.
const OVERLAP: u32 = 8;

/// A relay that is further than this from the nodes holds leases for the caches that it stands by for.
/// A nearer one can fetch them when they are needed.
const NEAR: Duration = Duration::from_millis(4);

/// A summary that has changed goes out no sooner than this after the last.
const SUMMARY_SPACING: Duration = Duration::from_millis(20);

impl Upstream {
    /// Its caches in a few numbers, as its tables last counted them.
    pub fn summary(&self, _now: Moment) -> Summary {
        let digests = || self.slots.iter().map(|slot| slot.digest);
        let mut asked = Vec::from_iter(digests().map(|it| (it.usual_lease, it.servers)));
        let mut beats = Vec::from_iter(digests().map(|it| (it.needed_beat, it.servers)));
        Summary {
            incarnation: self.incarnation,
            servers: digests().map(|it| it.servers).sum(),
            caches: digests().map(|it| it.caches).sum(),
            linked: digests().map(|it| it.linked).sum(),
            usual_lease: weighted_median(&mut asked).unwrap_or_default(),
            round: digests().map(|it| it.round).max().unwrap_or_default(),
            needed_beat: weighted_median(&mut beats).unwrap_or_default(),
            round_trip: self.news.round_trip,
            trusts_clock: self.settings.trusts_clock,
            oldest_version: self.oldest_version,
            seen: digests().map(|it| it.seen).fold(Seen::default(), Seen::and),
        }
    }

    pub(super) fn summarize(&mut self, now: Moment) {
        let digests = || self.slots.iter().map(|slot| slot.digest);
        let counts = (digests().map(|it| it.caches).sum(), digests().map(|it| it.linked).sum());
        let news = (counts.0, counts.1, self.oldest_version);
        let has_changed = std::mem::replace(&mut self.summarized, news) != news;
        // P3: a crowded fleet needs longer leases at once.
        let needed = digests().fold((Duration::ZERO, Duration::ZERO), |most, it| {
            (it.usual_lease.max(most.0), it.needed_beat.max(most.1))
        });
        let has_risen = needed.0 > self.needed.0 * 5 / 4 || needed.1 > self.needed.1 * 5 / 4;
        let mut summary = None;
        for uplink in self.nodes.values_mut().filter(|_| has_changed || has_risen) {
            let soon = now + SUMMARY_SPACING - RELAY_PROBES_EVERY;
            uplink.summarized_at = uplink.summarized_at.map(|at| at.min(soon));
        }
        let is_due = |it: &Uplink| it.summarized_at.is_none_or(|at| now >= at + RELAY_PROBES_EVERY);
        if self.nodes.values().any(|it| it.is_free(now) && is_due(it)) {
            summary = Some(self.summary(now));
        }
        if has_risen || summary.is_some() {
            self.needed = needed;
        }
        for (&node, uplink) in self.nodes.iter_mut().filter(|(_, it)| it.is_free(now) && is_due(it))
        {
            uplink.summarized_at = Some(now);
            self.effects.extend(summary.map(|it| Effect::Tell(node, ToNode::Summary(it))));
        }
    }

    pub(super) fn ask_and_report(&mut self, now: Moment, fresh_nonce: impl FnOnce() -> u64) {
        let may_speak = now >= self.spent.free_at();
        let mut has_spoken = may_speak && self.next_round_at(now) <= now;
        if has_spoken {
            self.begin_round(now, fresh_nonce);
        }
        let report = self.report();
        let Report { applied, census, .. } = report;
        let counted = (census.registered, census.at_home);
        let report = |nonce| Report { nonce, ..report };
        let Some((_, length)) = self.round_began else {
            self.next_tick = self.next_tick.min(self.spent.free_at());
            return;
        };
        let round = self.requests.round();
        for (&node, uplink) in self.nodes.iter_mut().filter(|(_, it)| it.is_connected) {
            if now < uplink.quiet_until() {
                self.next_tick = self.next_tick.min(uplink.quiet_until());
                continue;
            }
            let is_voter =
                self.news.head.as_ref().is_some_and(|it| it.membership.roster.0.contains(&node));
            let is_due = uplink.asked.is_none_or(|(asked, at)| {
                asked < round.number && (is_voter || now >= at + SHORTEST_LEASE)
            });
            let message = match uplink.last.map(|id| id.round.nonce) {
                last if is_due && uplink.is_free(now) => {
                    // P2: a node that hears a relay and is not heard would wait for it in vain.
                    let is_in_vain =
                        self.news.backing.is_partial && self.settings.own_node != Some(node);
                    let length = if is_in_vain { Duration::ZERO } else { length };
                    let id = self.requests.next(now);
                    uplink.ask(now, id, length);
                    let follows = last.unwrap_or(round.nonce);
                    let origin = self.news.histories.followed();
                    ToNode::Request(RelayRequest {
                        report: report(round.nonce),
                        id,
                        follows,
                        origin,
                        length,
                    })
                }
                Some(last)
                    if uplink.is_owed(now, applied.position)
                        || uplink.counted != counted && uplink.is_free(now) =>
                {
                    if !may_speak {
                        self.next_tick = self.next_tick.min(self.spent.free_at());
                        continue;
                    }
                    has_spoken = true;
                    ToNode::Report(report(last))
                }
                _ => continue,
            };
            uplink.spoken_to_at = now;
            uplink.reported = applied.position;
            uplink.counted = counted;
            self.effects.push_back(Effect::Tell(node, message));
        }
        if has_spoken {
            self.spent.speak(now, self.news.fleet.cadence);
        }
        self.next_tick = self.next_tick.min(self.next_round_at(now).max(self.spent.free_at()));
    }

    /// What it has to tell any node, but for the nonce.
    fn report(&self) -> Report {
        let history = self.news.head.as_ref().map(|head| &head.history);
        // A mark that is forgotten would stand for a later position.
        let mark =
            history.map(|it| it.mark_from(self.reported)).filter(|it| it.position == self.reported);
        let applied = mark.unwrap_or_default();
        let census: Headcount = self.slots.iter().map(|slot| slot.census).sum();
        let mut votes = SmallVec::<[_; 16]>::from_iter(self.slots.iter().map(|slot| slot.vote));
        let Reverse(half_have) = weighted_median(&mut votes).unwrap_or_default();
        let head = history.map(|it| it.position()).unwrap_or_default();
        Report { incarnation: self.incarnation, nonce: 0, applied, census, half_have, head }
    }

    /// T10: the nonce is drawn after the tables have recorded the leases that the round is to back. A
    /// relay that trusts its clock is never reverted, and needs a new one only when it has dropped its head.
    fn begin_round(&mut self, now: Moment, fresh_nonce: impl FnOnce() -> u64) {
        let nonce = if self.settings.trusts_clock { self.news.epoch } else { fresh_nonce() };
        self.requests.begin(Round { number: self.next_round(), nonce });
        self.news.round_trip =
            self.of_majority(now, |it| it.distance.get()).unwrap_or(self.news.round_trip);
        self.news.nodes_delay = self.of_majority(now, |it| it.worst_delay(now)).unwrap_or_default();
        let length = match self.longest_needed() {
            Duration::ZERO => Duration::ZERO,
            // P2: a relay that could not use its last leases would only delay writes with more.
            _ if !self.news.readiness.grants_anything() => Duration::ZERO,
            longest if self.settings.trusts_clock => {
                asked_by_relay(longest, self.news.round_trip, self.renews_every())
            }
            // A grantor may cut a sixteenth off a lease.
            longest => longest + longest / 8,
        };
        self.round_began = Some((now, length));
    }

    /// The longest lease that it must be able to grant. A relay without caches needs none, and so no
    /// write waits for it.
    fn longest_needed(&self) -> Duration {
        let stands_by = self.settings.trusts_clock
            && self.news.round_trip > NEAR
            && self.slots.iter().any(|slot| slot.digest.seen.servers > 0);
        let least = if stands_by { SHORTEST_LEASE } else { Duration::ZERO };
        let longest = self.slots.iter().map(|slot| slot.longest).fold(least, Duration::max);
        if self.news.head.is_none() || self.life == Life::Stopped {
            Duration::ZERO
        } else {
            longest
        }
    }

    fn renews_every(&self) -> Duration {
        relay_renews_every(self.longest_needed(), self.news.round_trip, self.news.fleet.cadence)
    }

    /// How much must be left of `backing`, for it to grant leases of their full length.
    pub(super) fn time_needed(&self, backing: &Backing) -> Duration {
        self.longest_needed().min(usable(backing.length) * 3 / 4)
    }

    fn next_round_at(&self, now: Moment) -> Moment {
        let Some((began, length)) = self.round_began else { return now };
        let number = self.requests.round().number;
        let longest = self.longest_needed();
        let is_renewing = !longest.is_zero();
        let lacks_time =
            self.settings.trusts_clock && self.news.readiness.grants_anything() && length < longest;
        let overlap = (self.news.round_trip / OVERLAP).max(CLOSEST_OVERLAP);
        let is_urgent = self.slots.iter().any(|slot| slot.urgent > number) || lacks_time;
        let pause = if is_urgent {
            if self.news.backing.round >= number { Duration::ZERO } else { overlap }
        } else if is_renewing && self.has_paced_report(now) {
            overlap.min(self.renews_every())
        } else if self.slots.iter().any(|slot| slot.wanted > number)
            && now >= self.news.backing.until
        {
            overlap.max(GATHER)
        } else if is_renewing {
            self.renews_every()
        } else {
            return began + RELAY_PROBES_EVERY;
        };
        let is_free = |node: &_| self.nodes.get(node).is_some_and(|it| it.is_free(now));
        let can_be_backed = self.news.backing.is_partial
            || self.head().is_some_and(|it| it.membership.roster.reached_by_majority(is_free));
        began + if can_be_backed { pause } else { RELAY_PROBES_EVERY }
    }

    /// P5: whether a report is about to use up the relay's turn to speak, so that a round had better go along.
    fn has_paced_report(&self, now: Moment) -> bool {
        let is_owed = |it: &Uplink| it.is_free(now) && it.is_owed(now, self.reported);
        !self.news.fleet.cadence.is_zero() && self.nodes.values().any(is_owed)
    }

    /// The least that `measure` is for a majority of the roster, among the nodes that have granted lately.
    fn of_majority(&self, now: Moment, measure: impl Fn(&Uplink) -> Duration) -> Option<Duration> {
        let is_heard =
            |it: &&Uplink| it.granted_at.is_some_and(|at| now < at + 4 * RELAY_PROBES_EVERY);
        let of = |node: &_| self.nodes.get(node).filter(is_heard).map(|it| Reverse(measure(it)));
        self.head()?.membership.roster.reached_by_majority(of).map(|Reverse(it)| it)
    }
}
