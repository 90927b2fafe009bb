//! Keeping out a server whose caches crash or fall silent again and again.
//!
//! A restart wipes out an incarnation's conduct, and two good seconds its debt, since lateness may
//! be a feeder's fault. Silence is the cache's own, so it is held against the proven name of its
//! server, and for longer. This is only policy: withholding a lease is always safe.

use std::collections::BTreeMap;

use super::reputation::{Absence, Reputation, longest_probation};
use crate::{CacheName, LeaseRequest, Moment};

/// One entry for each server that has an absence to live down.
#[derive(Debug, Default)]
pub(super) struct Absences(BTreeMap<CacheName, Absentee>);

#[derive(Debug, Default)]
struct Absentee {
    reputation: Reputation,
    probation_ends: Moment,
    /// When its last absence began, until the cache that was absent or a later one has had a lease.
    out_since: Option<Moment>,
}

impl Absences {
    /// Charges `server` for an absence that has lasted until `now`.
    pub(super) fn charge(&mut self, now: Moment, server: CacheName, absence: Absence) {
        let it = self.0.entry(server).or_default();
        it.probation_ends = it.reputation.charge(now, absence).max(it.probation_ends);
        it.out_since = Some(absence.began);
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
        let inherited = it.probation_ends.min(present_since + longest_probation(lease));
        // The last process may have died unseen, or long after it last kept up. So until one has
        // been let in, each is taken to follow an absence of a lease, whatever this node saw.
        let started = now - request.condition.running_for;
        let own = started + it.reputation.probation(now, lease) - lease.get();
        Some(if it.out_since.is_some() { inherited.max(own) } else { inherited })
    }

    /// A cache that has been on `server` since `present_since` has been granted a lease.
    pub(super) fn readmit(&mut self, server: CacheName, present_since: Moment) {
        if let Some(it) = self.0.get_mut(&server) {
            it.out_since.take_if(|since| *since < present_since);
        }
    }

    pub(super) fn forget_lived_down(&mut self, now: Moment) {
        self.0.retain(|_, it| !it.reputation.is_lived_down(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LeaseLength;
    use crate::node::reputation::MOST_OWED;

    #[test]
    fn a_server_takes_one_entry_however_often_it_fails_and_none_once_it_has_stopped() {
        let (mut absences, mut now) = (Absences::default(), Moment::ZERO);
        let (server, lease) = ("ward".parse().unwrap(), LeaseLength::DEFAULT);
        for _ in 0..1_000 {
            let began = now;
            now = now + lease.get();
            absences.charge(now, server, Absence { began, lasted: lease.get(), lease });
        }
        assert_eq!(absences.0.len(), 1);
        absences.forget_lived_down(now + MOST_OWED);
        assert!(absences.0.is_empty());
    }
}
