//! When a cache that has lost its witnesses takes a new name (Q5). Until then its checks wait for rounds.
//!
//! A new name costs a few messages, and a row at each relay. But no answer to an earlier request counts,
//! so a cache that renamed itself whenever it could might never have a round confirmed.

use std::time::Duration;

use crate::{Backoff, Moment};

/// How long a name is kept at least, from its first lease.
const KEPT_FOR: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(60));

/// One cache's recent changes of name.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Renames {
    /// How many names it has taken since its witnesses last could prove a check.
    fruitless: u32,
    /// When the present name had its first lease.
    served_since: Option<Moment>,
    is_renamed: bool,
}

impl Renames {
    /// The present name has had a lease, and its witnesses may be counting that.
    pub(crate) fn note_lease(&mut self, now: Moment, is_witnessed: bool) {
        self.served_since.get_or_insert(now);
        if is_witnessed {
            self.fruitless = 0;
        }
    }

    /// The first is due at once, since every start needs one.
    pub(crate) fn is_due(&self, now: Moment) -> bool {
        let kept_for = KEPT_FOR.delay(self.fruitless);
        !self.is_renamed || self.served_since.is_some_and(|since| now >= since + kept_for)
    }

    pub(crate) fn note_rename(&mut self) {
        *self = Self { fruitless: self.fruitless + 1, served_since: None, is_renamed: true };
    }
}
