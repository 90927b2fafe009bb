//! When an edge ends, on the log's own clock.
//!
//! Removing a million edges rewrites a million entries. *Ending* them takes one: either the state's
//! clock [moves past](crate::Delta::set_clock) their expiries, or their whole set is
//! [ended](crate::Delta::end_set) at its root. No check and no list sees an edge that has ended. It
//! only takes space, until a later delta removes it.

use std::num::NonZeroU64;

/// A time that the log has given. No machine's clock is ever compared with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Expiry(NonZeroU64);

impl Expiry {
    /// The expiry of an edge that has ended, whatever the clock says. It is also where the clock
    /// stands until it is set.
    pub const ENDED: Self = Self::at(0);

    /// The expiry of an edge that lasts until it is removed.
    pub const NEVER: Self = Self(NonZeroU64::MAX);

    /// A Unix time in milliseconds.
    pub const fn at(unix_ms: u64) -> Self {
        Self(NonZeroU64::MIN.saturating_add(unix_ms))
    }

    /// That time.
    pub const fn unix_ms(self) -> u64 {
        self.0.get() - 1
    }

    /// That time, unless it never comes.
    pub fn expiry(self) -> Option<u64> {
        (self != Self::NEVER).then(|| self.unix_ms())
    }

    /// Whether an edge with this expiry still counts in a state that has this `clock`.
    #[inline]
    pub fn is_after(self, clock: Self) -> bool {
        self > clock || self == Self::NEVER
    }
}
