//! When a cache stops waiting for its home.
//!
//! Each grant says when the next is due, and the rest of the lease is slack. An *early* alarm comes halfway
//! through that slack, so that the cache has another home before any check waits. It costs the messages of
//! a few turns, and so it must be paid for from the [`Budget`]. Without the means, or when the relay's long
//! rounds show that machines are crowded, the alarm is *late*: it comes once the turns that were missed
//! have paid for it, and still in time for another relay to answer within the grace period.

use std::time::Duration;

use super::contact::PATIENCE;
use super::lifelines::SMALL_SITE;
use super::{Contact, Homes, JITTER, Motive, Situation, State};
use crate::{Backoff, GRACE_PERIOD, Moment, Readiness};

/// An early alarm, or a move that is not forced, costs the time of so many turns. So many can be saved up.
const TURNS_EACH: u32 = 16;
const SAVED: u32 = 3;

/// A late alarm waits for this long and so many rounds. So does a site's cache before it turns to a node.
pub(super) const LONG_PATIENCE: Duration = Duration::from_millis(100);
const ROUNDS_MISSED: u32 = 3;

/// How long a home may send nothing of the log that it has. Each move starts a long range again.
pub(super) fn feed_patience(restarts: u32) -> Duration {
    const FEED_PATIENCE: Backoff = Backoff::new(Duration::from_millis(125), Duration::from_secs(4));
    FEED_PATIENCE.delay(restarts)
}

/// What a cache may spend on messages that no relay has called for. It is a token bucket whose rate
/// follows the home's pace.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Budget {
    full_at: Moment,
}

impl Budget {
    /// From when on it can pay once, and have `reserve` more.
    pub(super) fn allows_at(self, home: &Contact, reserve: u32) -> Moment {
        self.full_at - Self::price(home) * (SAVED - 1 - reserve)
    }

    /// It never runs into debt, since what cannot be paid for has been waited for.
    pub(super) fn spend(&mut self, now: Moment, home: &Contact) {
        let price = Self::price(home);
        self.full_at = (self.full_at.max(now) + price).min(now + price * SAVED);
    }

    fn price(home: &Contact) -> Duration {
        (home.next_turn * TURNS_EACH).min(GRACE_PERIOD)
    }
}

impl Homes {
    /// Brings up to date what the home is expected to send.
    pub(super) fn watch_home(&mut self, now: Moment, cache: Situation) {
        let Some(home) = self.home.map(|index| &mut self.contacts[index]) else { return };
        if home.latest <= cache.received || cache.applied < cache.received {
            self.fed_at = now;
        }
        if cache.is_awaited {
            home.expect_answer(now);
        }
    }

    /// Why the home is not to be relied on.
    pub(super) fn fault(&self, now: Moment, cache: Situation) -> Option<Motive> {
        let home = self.at_home()?;
        if self.overdue_at(cache).is_some_and(|at| at <= now) {
            Some(Motive::Overdue)
        } else if self.starved_at(cache).is_some_and(|at| at <= now) {
            Some(Motive::Starved)
        } else {
            (!home.readiness.grants()).then_some(Motive::Unready)
        }
    }

    /// When the home has failed to send a lease in time.
    pub(super) fn overdue_at(&self, cache: Situation) -> Option<Moment> {
        let home = self.at_home().filter(|it| it.readiness.grants())?;
        let talk = home.talk.as_ref()?;
        let due = talk.due.max(talk.pause_ends);
        match self.state {
            State::Moving | State::Searching if !talk.has_answered => {
                // A site that has failed it once is not waited for relay by relay.
                let limit = self.nodes_allowed_at().filter(|_| !home.is_node());
                return Some(limit.map_or(due, |at| at.max(talk.pause_ends).min(due)));
            }
            State::Searching => return Some(due),
            _ => {}
        }
        let distance = home.distance.get();
        let slack = cache.deadline.since(talk.due + JITTER + 2 * distance);
        let early = if cache.is_awaited { due } else { due.max(talk.due + slack / 2) };
        let latest = cache.deadline + GRACE_PERIOD / 2 - home.cycle - distance;
        // Other relays have such queues too, so asking them any sooner would save no check.
        let latest = latest.max(due + 2 * home.queued.min(GRACE_PERIOD / 2));
        let late = (due + self.long_patience(home)).min(latest).max(early);
        Some(if self.round(home) > PATIENCE {
            late
        } else {
            self.budget.allows_at(home, 0).clamp(early, late)
        })
    }

    /// When the home has kept the log to itself for too long. That is sooner if the lease is running out.
    pub(super) fn starved_at(&self, cache: Situation) -> Option<Moment> {
        let home = self.at_home().filter(|it| it.latest > cache.received)?;
        let since = self.fed_at
            + 2 * (home.distance.get() + home.cycle + home.queued.min(GRACE_PERIOD / 4));
        let soonest = since + feed_patience(self.restarts) * 2 / 3;
        let at = (cache.deadline - self.lease / 2)
            .clamp(soonest, since + feed_patience(self.restarts + 2));
        Some(at.max(home.talk.as_ref()?.pause_ends))
    }

    /// When a site has had the time for a move between its own relays. So one relay's failure costs the
    /// site's line nothing. A small site with only one has nothing to wait for.
    pub(super) fn nodes_allowed_at(&self) -> Option<Moment> {
        let (from, _, at) = self.left.filter(|it| !self.contacts[it.0].is_node())?;
        let well = self.contacts.iter().filter(|it| !it.is_node() && it.readiness.grants());
        if well.count() < 2 && self.site_size() <= SMALL_SITE {
            return Some(at).filter(|_| self.home == Some(from));
        }
        let has_served = |it: &&Contact| it.talk.as_ref().is_some_and(|talk| talk.has_answered);
        let site = self.contacts.iter().filter(|it| !it.is_node()).filter(has_served);
        let late_at = site.filter_map(Contact::late_at).max().map_or(at, |late_at| late_at.max(at));
        Some(late_at + self.long_patience(&self.contacts[from]).min(GRACE_PERIOD / 4))
    }

    /// Whether a large site's relays run and lack leases. Most likely the nodes are overloaded then, every
    /// other site has the same trouble, and all their caches together would make it last.
    pub(super) fn suspects_nodes(&self, now: Moment) -> bool {
        let since = self.left.map_or(now, |(.., at)| at);
        let is_wanting = |it: &Contact| it.answered_at >= since || it.readiness != Readiness::Ready;
        let mut site = self.contacts.iter().filter(|it| !it.is_node() && it.servers > SMALL_SITE);
        !self.uses_nodes() && site.any(|it| it.answers(now) && is_wanting(it))
    }

    /// When it turns to them all the same, with half of the grace period to spare. It takes a round trip
    /// each to ask one how it is, to fetch the log and to get a lease.
    pub(super) fn last_resort_at(&self) -> Moment {
        let is_served = !self.lease.is_zero();
        let spare = (GRACE_PERIOD * 2 / 5).saturating_sub(3 * self.distance_of_nodes());
        if is_served { self.served_until + spare } else { self.served_until }
    }

    fn long_patience(&self, relay: &Contact) -> Duration {
        LONG_PATIENCE.max(ROUNDS_MISSED * self.round(relay))
    }

    /// The part of a `relay`'s cycle that its way to the nodes cannot explain. In a sudden overload, the
    /// queue that its last answer met shows more than it knew when it sent that.
    pub(super) fn round(&self, relay: &Contact) -> Duration {
        relay.cycle.saturating_sub(self.detour(relay)).max(relay.queued)
    }

    /// The round trip to the nodes that each of a `relay`'s leases may take, as the lifelines show it.
    pub(super) fn detour(&self, relay: &Contact) -> Duration {
        let is_direct = relay.is_node() || relay.is_timed;
        if is_direct { Duration::ZERO } else { self.distance_of_nodes().min(relay.cycle) }
    }

    fn distance_of_nodes(&self) -> Duration {
        let nodes = self.contacts.iter().filter(|it| it.is_node());
        nodes.map(|it| it.distance.get()).max().unwrap_or_default()
    }
}
