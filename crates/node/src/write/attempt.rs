//! N7 at the leader: turns away an attempt that a pause may have held up, wherever it then was.

use inforce_log::ProposeError;
use inforce_protocol::Moment;

use super::Writer;
use super::intake::Unlogged;
use crate::pauses::Look;

/// One submission of requests whose senders would send them again, if they were dropped.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub(super) look: Look,
    pub(super) arrived: Moment,
}

impl Attempt {
    /// Why it may not be appended now. The last word is had just before the entry that applies it.
    pub(super) fn objection(self, leader: &Writer) -> Option<Unlogged> {
        let pauses = &leader.peers.pauses;
        if pauses.is_unbroken_since(leader.name, self.look) {
            return None;
        }
        if pauses.around(self.arrived).is_some() {
            return Some(Unlogged::Paused);
        }
        // Only its node can tell a pause from a slow link, and it looks again before it tries again.
        Some(Unlogged::Log(ProposeError::NotApplied))
    }
}
