//! Keeping out a server whose caches crash, pause or fall silent again and again.
//!
//! A restart wipes out an incarnation's conduct, and two good seconds its debt, since lateness may
//! be a feeder's fault. Silence is the cache's own, so it is held against the proven name of its
//! server, and for longer. This is only policy: withholding a lease is always safe.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{CacheName, LeaseLength, LeaseRequest, Moment};

/// How long it takes to live down an absence of a whole lease. One such absence costs nothing.
const ONE_ABSENCE: Duration = Duration::from_secs(16);

/// Nothing is remembered for longer. A third absence in quick succession gets a server this far.
const MOST_OWED: Duration = Duration::from_secs(40);

/// A server must answer within five seconds of the end of its fault. The rest is for round trips.
const BACK_WITHIN: Duration = Duration::from_millis(4_750);

/// A silence that writes had to wait for, or would have if the cache had held a lease.
#[derive(Clone, Copy, Debug)]
pub(super) struct Absence {
    pub(super) server: CacheName,
    /// When the cache was last seen to keep up.
    pub(super) began: Moment,
    /// How long it can have delayed a write.
    pub(super) harm: Duration,
    pub(super) lease: LeaseLength,
}

/// One entry for each server that has been absent within [`MOST_OWED`].
#[derive(Debug, Default)]
pub(super) struct Absences(BTreeMap<CacheName, Reputation>);

#[derive(Debug, Default)]
struct Reputation {
    charged_at: Moment,
    lived_down_at: Moment,
    probation_ends: Moment,
}

impl Absences {
    /// Charges a server for an absence that has lasted until `now`, or has just ended.
    pub(super) fn charge(&mut self, now: Moment, Absence { server, began, harm, lease }: Absence) {
        let it = self.0.entry(server).or_default();
        // Private caches that fall silent together delay the same writes, and so count once.
        let harm = now.since(began.max(it.charged_at)).min(harm);
        let added = ONE_ABSENCE.mul_f64(harm.div_duration_f64(lease.get()));
        let owed = (it.lived_down_at.since(now) + added).min(MOST_OWED);
        // From its beginning, because a node cannot tell how long the way back from a fault took.
        let probation_ends = began + probation(owed, lease);
        *it = Reputation {
            charged_at: now,
            lived_down_at: now + owed,
            probation_ends: probation_ends.max(it.probation_ends),
        };
    }

    /// Until when a cache on `server` gets no lease, if it has been there since `present_since`.
    /// So a newcomer serves its predecessors' probation, and a sibling that never failed does not.
    /// `None` if the server has no absence to live down.
    pub(super) fn probation_ends(
        &self,
        now: Moment,
        present_since: Moment,
        server: CacheName,
        request: &LeaseRequest,
    ) -> Option<Moment> {
        let (it, lease) = (self.0.get(&server)?, request.length);
        let inherited = it.probation_ends.min(present_since + probation(MOST_OWED, lease));
        // The last process may have died unseen, or long after it last kept up. So a new one is
        // taken to follow an absence of a lease, whatever this node saw.
        let started = now - request.condition.running_for;
        let own = started + probation(it.lived_down_at.since(now), lease) - lease.get();
        Some(inherited.max(own))
    }

    pub(super) fn forget_lived_down(&mut self, now: Moment) {
        self.0.retain(|_, it| now < it.lived_down_at);
    }
}

/// How long after the beginning of an absence a server that then `owed` this much is kept out.
fn probation(owed: Duration, lease: LeaseLength) -> Duration {
    // A cache may be heard for a quarter of a lease into its fault, and take as long to ask again.
    let longest = BACK_WITHIN - lease.get() / 2;
    longest.mul_f64(owed.saturating_sub(ONE_ABSENCE).div_duration_f64(MOST_OWED - ONE_ABSENCE))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_takes_one_entry_however_often_it_fails_and_none_once_it_has_stopped() {
        let (mut absences, mut now) = (Absences::default(), Moment::ZERO);
        let (server, lease) = ("ward".parse().unwrap(), LeaseLength::DEFAULT);
        for _ in 0..1_000 {
            let began = now;
            now = now + lease.get();
            absences.charge(now, Absence { server, began, harm: lease.get(), lease });
        }
        assert_eq!(absences.0.len(), 1);
        absences.forget_lived_down(now + MOST_OWED);
        assert!(absences.0.is_empty());
    }
}
