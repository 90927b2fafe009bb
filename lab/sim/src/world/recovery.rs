//! The second part of a run: the faults end, and the cluster must become well by itself.

use std::time::Duration;

use super::World;
use crate::clock::ms;
use crate::judge::{Verdict, require};
use crate::plan::{LONGEST_FAULT, Plan, Weather};
use crate::server::Server;
use crate::store::Model;

/// After the last fault has ended: a redial or a node's silence, a return to the site's relays, and slack.
const RECOVERY: Duration = ms(8_000);

/// How long the cluster must stay well to count as such. It spans a renewal of the longest lease.
const STEADY: Duration = ms(600);

/// A few calm round trips. A write that takes longer has waited for something.
const PROMPT: Duration = ms(20);

impl<M: Model> World<M> {
    /// The longest that a write takes when it waits for nobody.
    pub(super) fn prompt(&self) -> Duration {
        let distance = self.sites.iter().map(|site| site.distance).max().unwrap_or_default();
        PROMPT + self.env.cadence + 2 * distance
    }

    /// The round trip that each of a server's leases takes, beyond its relay.
    pub(super) fn detour(&self, server: &Server<M>) -> Duration {
        let site = server.host.site_relays.first().and_then(|it| self.site_of(it.party()));
        let site = site.map(|site| self.sites[site]).filter(|site| !site.trusts_clocks);
        site.map_or(Duration::ZERO, |site| 2 * site.distance)
    }

    /// Whether `server` has been without a lease for longer than `span`. A fixed lease may be too short
    /// for a detour, and the server's checks then wait.
    pub(super) fn has_lapsed(&self, server: &Server<M>, span: Duration) -> bool {
        let excused =
            if server.host.lease.is_some() { 2 * self.detour(server) } else { Duration::ZERO };
        !server.host.has_lease_at(self.env.now.saturating_sub(span + excused))
    }

    pub(super) fn recover(&mut self, plan: &Plan) -> Verdict {
        self.env.note(format_args!("THE STORM IS OVER"));
        self.env.weather = Weather::CALM;
        self.writing = !plan.recovers_idle;
        // A message may be held by one fault, and then held back by another.
        let limit = 2 * LONGEST_FAULT + RECOVERY;
        self.become_well(limit)?;
        if !std::mem::replace(&mut self.writing, true) {
            self.become_well(limit)?;
        }
        Ok(())
    }

    /// Within `limit` it must stop refusing checks and delaying writes, and then stay that way.
    pub(super) fn become_well(&mut self, limit: Duration) -> Verdict {
        let mut last_ill = self.env.now;
        let mut ailment = "";
        let well = self.run_until(limit + STEADY, |world| {
            if let Some(found) = world.ailment() {
                last_ill = world.env.now;
                ailment = found;
            }
            world.env.now >= last_ill + STEADY
        })?;
        require!(well, Stuck, "after {limit:?} of calm, {ailment} at {last_ill:?}");
        Ok(())
    }

    fn ailment(&self) -> Option<&'static str> {
        let now = self.env.now;
        let last = self.env.log().last();
        let waits = |it: &Server<M>| {
            let most = PROMPT + self.env.cadence + 4 * self.detour(it);
            it.waiting_since().is_some_and(|since| now > since + most)
        };
        if self.servers.iter().any(|it| self.has_lapsed(it, Duration::ZERO)) {
            Some("a cache refuses")
        } else if self.servers.iter().any(|it| it.history() != Some(last.history)) {
            Some("a cache follows another history")
        } else if self.servers.iter().any(waits) {
            Some("a check is waiting")
        } else if self.longest_wait() > self.prompt() {
            Some("a write is waiting")
        } else if !last.members.iter().all(|node| self.nodes[node.0].is_vouching(now)) {
            Some("a node does not vouch")
        } else {
            last.rosters.unsettled().map(|_| "a roster change is unsettled")
        }
    }

    /// The age of the oldest write that some node of the roster would not yet acknowledge.
    fn longest_wait(&self) -> Duration {
        let roster = self.env.log().last().roster.iter();
        self.wait_beyond(roster.map(|node| self.nodes[node.0].in_force()).min().unwrap_or_default())
    }

    /// The age of the oldest write after `position`.
    pub(super) fn wait_beyond(&self, position: inforce_protocol::Position) -> Duration {
        let waiting = self.writes[self.env.current.0]
            .iter()
            .rev()
            .take_while(|write| write.position > position);
        waiting.last().map_or(Duration::ZERO, |oldest| self.env.now - oldest.committed_at)
    }
}
