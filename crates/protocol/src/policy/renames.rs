//! When a cache that has lost its witnesses takes a new name (Q5). Until then its checks ask the nodes.
//!
//! A new name costs every lease and every link. On a machine that is starved of CPU time, the handshakes
//! are enough to lose the witnesses again, and a cache that renamed itself each time would never answer.

use std::time::Duration;

use crate::{Backoff, Moment};

/// How long a name is kept at least, from its first lease.
const KEPT_FOR: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(60));

/// A name that has lasted this much longer shows that the trouble has passed.
const CALM: Duration = Duration::from_secs(5);

/// A name under which witnesses have proved checks was affordable, so the next waits for 4 s at most.
const MOST_AFTER_SUCCESS: u32 = 4;

/// One cache's recent changes of name.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Renames {
    /// How many have followed each other without calm.
    in_a_row: u32,
    /// When the present name had its first lease.
    served_since: Option<Moment>,
}

impl Renames {
    /// The cache has a lease, and perhaps its witnesses too.
    pub(crate) fn note_lease(&mut self, now: Moment, has_witnesses: bool) {
        self.served_since.get_or_insert(now);
        if has_witnesses {
            self.in_a_row = self.in_a_row.min(MOST_AFTER_SUCCESS);
        }
    }

    /// The first is due at once, since every start needs one.
    pub(crate) fn is_due(&self, now: Moment) -> bool {
        self.in_a_row == 0 || self.due().is_some_and(|due| now >= due)
    }

    pub(crate) fn note_rename(&mut self, now: Moment) {
        let was_calm = self.due().is_some_and(|due| now >= due + CALM);
        *self = Self { in_a_row: if was_calm { 1 } else { self.in_a_row + 1 }, served_since: None };
    }

    fn due(&self) -> Option<Moment> {
        Some(self.served_since? + KEPT_FOR.delay(self.in_a_row.saturating_sub(1)))
    }
}
