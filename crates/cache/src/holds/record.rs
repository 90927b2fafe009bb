//! Keeps this agent on the log's record for as long as it may have sessions (L8).
//!
//! The cache's thread says whether it needs to be on record, and takes no hold until the log says so. The
//! [clerk](super::clerk) tells the nodes.

use inforce_protocol::{Origin, Position, Stint};
use tokio::sync::watch;

/// What the agent wants the log of one history to say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Wish {
    pub(super) origin: Origin,
    pub(super) stint: Stint,
}

/// What the cache's thread and the task share.
#[derive(Default)]
pub(super) struct Record {
    pub(super) wish: watch::Sender<Wish>,
    /// The last wish that has come true, and from which position on.
    pub(super) granted: watch::Sender<Option<(Wish, Position)>>,
    is_covered: watch::Sender<bool>,
}

impl Record {
    /// Says whether the agent, which follows `origin`, may have sessions.
    pub(super) fn state(&self, origin: Origin, has_sessions: bool) {
        self.wish.send_if_modified(|last| {
            let wish = Wish { origin, stint: last.stint.saying(has_sessions) };
            std::mem::replace(last, wish) != wish
        });
    }

    /// The log has a `later` stint than the agent has asked for, so no wish counts until it is beyond
    /// that. Returns whether it can be.
    pub(super) fn go_beyond(&self, later: Stint) -> bool {
        self.granted.send_replace(None);
        self.wish.send_if_modified(|Wish { stint, .. }| {
            let beyond = later.max(*stint).far_beyond(stint.is_on_record());
            beyond.inspect(|&it| *stint = it).is_some()
        })
    }

    pub(super) fn note_cover(&self, is_covered: bool) {
        if *self.is_covered.borrow() != is_covered {
            self.is_covered.send_replace(is_covered);
        }
    }

    /// An agent that went on record before it was on the rolls would be missing in between.
    pub(super) async fn until_due(&self, stint: Stint) {
        _ = self.is_covered.subscribe().wait_for(|&it| it || !stint.is_on_record()).await;
    }

    /// The agent has been cut off or away, so an operator may have struck it off, or a run of its machine
    /// that was undone may have gone off the record. It begins another stint.
    pub(super) fn renew(&self) {
        self.wish.send_if_modified(|Wish { stint, .. }| {
            if stint.is_on_record() {
                *stint = stint.saying(false).saying(true);
            }
            stint.is_on_record()
        });
    }

    /// Whether a cache at `position` may take a hold. Every node keeps the later entries apart (L3).
    pub(super) fn admits(&self, position: Position) -> bool {
        let wish = *self.wish.borrow();
        wish.stint.is_on_record()
            && self.granted.borrow().is_some_and(|(it, at)| it == wish && at <= position)
    }

    /// Whether the agent has last said that it may have sessions.
    pub(super) fn is_wanted(&self) -> bool {
        self.wish.borrow().stint.is_on_record()
    }

    /// Whether the agent is known to be off the record.
    pub(super) fn is_clear(&self) -> bool {
        let wish = *self.wish.borrow();
        wish.stint == Stint::default()
            || !wish.stint.is_on_record() && self.granted.borrow().is_some_and(|it| it.0 == wish)
    }

    pub(super) async fn until_clear(&self) {
        let mut granted = self.granted.subscribe();
        while !self.is_clear() {
            _ = granted.changed().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hold_waits_for_the_entry_of_its_own_stint_and_history() {
        let record = Record::default();
        let grant = |at| record.granted.send_replace(Some((*record.wish.borrow(), Position(at))));
        record.state(Origin(1), true);
        assert!(!record.admits(Position(9)) && !record.is_clear());
        grant(5);
        assert_eq!([4, 5].map(|at| record.admits(Position(at))), [false, true]);
        // The request to be taken off may have applied, although no reply has come.
        record.state(Origin(1), false);
        record.state(Origin(1), true);
        assert!(!record.admits(Position(9)));
        grant(7);
        record.state(Origin(2), true);
        assert!(!record.admits(Position(9)));
        record.state(Origin(2), false);
        assert!(!record.is_clear());
        grant(8);
        assert!(record.is_clear() && !record.admits(Position(9)));
    }
}
