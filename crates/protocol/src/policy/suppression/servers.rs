//! Flap damping by a server's certified name, which outlives a crash.
//!
//! Lateness may be a feeder's fault, so 2 good seconds clear it. Silence is the cache's own fault,
//! so it is held against the server, whatever the incarnation, and for up to 40 s.

use std::collections::BTreeMap;

use super::flaps::{Flaps, Outage, longest_suppression};
use crate::policy::tuning::{OUTAGE, Scale};
use crate::{CacheName, Moment};

/// One entry for each server whose penalty has yet to decay.
#[derive(Debug, Default)]
pub(super) struct ServerPenalties(BTreeMap<CacheName, Server>);

#[derive(Debug, Default)]
struct Server {
    flaps: Flaps,
    suppressed_until: Moment,
    /// When its last outage began, until the cache that was down or a later one has had a lease.
    out_since: Option<Moment>,
}

impl ServerPenalties {
    /// Charges `server` for an outage that has lasted until `now`.
    pub(super) fn charge(&mut self, now: Moment, server: CacheName, outage: Outage) {
        let it = self.0.entry(server).or_default();
        it.suppressed_until = it.flaps.charge(now, outage).max(it.suppressed_until);
        it.out_since = Some(outage.began);
    }

    /// Until when a cache on `server` is suppressed, or `None` if the server has no penalty.
    ///
    /// A newcomer pays for its predecessors. A sibling that has been `present_since` long before
    /// does not.
    pub(super) fn suppression(
        &self,
        now: Moment,
        server: CacheName,
        present_since: Moment,
        process_started: Moment,
        scale: Scale,
    ) -> Option<Moment> {
        let it = self.0.get(&server)?;
        let inherited = it.suppressed_until.min(present_since + longest_suppression(scale));
        // The last process may have died unseen, or long after it last kept up. So until one has
        // been let in, each process is taken to follow an outage, whatever this node saw.
        let own = process_started + it.flaps.suppression(now, scale) - OUTAGE.at(scale);
        Some(if it.out_since.is_some() { inherited.max(own) } else { inherited })
    }

    /// A cache that has been on `server` since `present_since` has been granted a lease.
    pub(super) fn readmit(&mut self, server: CacheName, present_since: Moment) {
        if let Some(it) = self.0.get_mut(&server) {
            it.out_since.take_if(|since| *since < present_since);
        }
    }

    pub(super) fn forget_decayed(&mut self, now: Moment) {
        self.0.retain(|_, it| !it.flaps.has_decayed(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LeaseLength;
    use crate::policy::suppression::flaps::MAX_PENALTY;

    #[test]
    fn a_server_takes_one_entry_however_often_it_fails_and_none_once_it_has_stopped() {
        let (mut servers, mut now) = (ServerPenalties::default(), Moment::ZERO);
        let (server, lease) = ("ward".parse().unwrap(), LeaseLength::DEFAULT);
        for _ in 0..1_000 {
            let outage = Outage { began: now, lasted: lease.get(), scale: Scale::of(lease) };
            now = now + lease.get();
            servers.charge(now, server, outage);
        }
        assert_eq!(servers.0.len(), 1);
        servers.forget_decayed(now + MAX_PENALTY);
        assert!(servers.0.is_empty());
    }
}
