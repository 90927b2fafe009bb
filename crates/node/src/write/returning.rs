//! A node that has just started leaves writes to the others until it is current.
//!
//! It grants leases once it has applied its read index. But the log has moved on while it loaded a large
//! state, and a write would wait for all of that, where another node would answer at once.

use std::sync::atomic::Ordering::Relaxed;

use inforce_protocol::{NodeName, Roster};

use super::Writer;

impl Writer {
    /// Whether, at some time since its start, this node has served and had all that the leader vouched for.
    pub(crate) fn has_been_current(&self) -> bool {
        if !self.was_current.load(Relaxed) && self.is_current() {
            self.was_current.store(true, Relaxed);
        }
        self.was_current.load(Relaxed)
    }

    /// After a power cut no other node could do better, so this one then takes what it can.
    ///
    /// Until it has loaded its state it knows no roster, and hears no node. But a node that listens to it
    /// has found it in a state of its own, and so is further on.
    pub(super) fn leaves_writes_to_others(&self) -> bool {
        let Roster(roster) = &self.leases.membership().roster;
        if roster.is_empty() {
            return self.leases.is_listened_to();
        }
        let is_better = |node: &NodeName| *node != self.name && self.serves(node);
        !self.has_been_current() && roster.iter().any(is_better)
    }

    fn is_current(&self) -> bool {
        let vouched = self.log.leader().map(|leader| self.leases.vouched_by(&leader));
        self.serves(&self.name) && vouched <= Some(self.rights.get().applied)
    }

    fn serves(&self, node: &NodeName) -> bool {
        self.leases.service_of(node).is_some_and(|it| it.granting && it.vouching && !it.stalled)
    }
}
