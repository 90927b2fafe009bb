//! The second part of a run: the faults end, and the cluster must become well by itself.

use std::time::Duration;

use super::World;
use crate::clock::ms;
use crate::judge::{Verdict, require};
use crate::plan::{LONGEST_FAULT, Plan, Weather};
use crate::server::Server;
use crate::store::Model;

/// After the last fault has ended: a redial or a node's silence, a suppression, and slack.
const RECOVERY: Duration = ms(8_000);

/// How long the cluster must stay well to count as such. It spans a renewal of the longest lease.
const STEADY: Duration = ms(600);

/// A few calm round trips. A write that takes longer has waited for something.
pub(super) const PROMPT: Duration = ms(20);

impl<M: Model> World<M> {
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
        let states = || self.servers.iter().map(|server| server.host.answers_from(now));
        if states().any(|state| state.is_none()) {
            Some("a cache refuses")
        } else if states().flatten().any(|state| state.history != last.history) {
            Some("a cache follows another history")
        } else if self.servers.iter().filter_map(Server::waiting_since).any(|it| now > it + PROMPT)
        {
            Some("a check is waiting")
        } else if self.longest_wait() > PROMPT {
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
