//! Readings of a clock, and the lengths that a lease may have.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// No lease is longer, so a node that has forgotten its leases knows how long to wait (N4).
pub const MAX_LEASE: Duration = Duration::from_secs(2);

/// No cache's lease is longer, since a relay counts only so much of its own (T1).
pub const MAX_CACHE_LEASE: Duration =
    Duration::from_millis(MAX_LEASE.as_millis() as u64 * USABLE_PERCENT as u64 / 100);

/// H4: within this time of a node's first serving, a relay or a cache asks it, or begins a fresh
/// dial to it.
pub const ASKS_WITHIN: Duration = Duration::from_millis(3_600);

/// H4: a node is reached if a dial and one request take no longer than this.
pub(crate) const ANSWERED_WITHIN: Duration = Duration::from_secs(3);

/// H4: how long a new cluster's nodes serve before they take a request.
pub const FOUNDING_WAIT: Duration = Duration::from_secs(10);

// The relay's clock may be 10% slow, and the node's 10% fast. Then the relay's last lease runs out.
const _: () = assert!(
    (ASKS_WITHIN.as_millis() + ANSWERED_WITHIN.as_millis()) * 11 / 9
        + MAX_CACHE_LEASE.as_millis() * 101 / 100
        <= FOUNDING_WAIT.as_millis()
);

/// For this long after a lease has lapsed or a grant's time has come, a check waits rather than fail,
/// unless its handle says otherwise. This is what lets a lease of 25 ms ride out a stall.
pub const GRACE_PERIOD: Duration = Duration::from_secs(1);

const NANOS_PER_MS: u64 = 1_000_000;

/// Shorter leases would be spent on their own round trip.
const MIN_LEASE: Duration = Duration::from_millis(20);

/// A time daemon may slow the holder's clock by 10%; the rest is for the two oscillators.
const USABLE_PERCENT: u32 = 88;

/// C2: the part of a lease of this `length` that its holder may count on.
pub(crate) fn usable(length: Duration) -> Duration {
    length.saturating_mul(USABLE_PERCENT) / 100
}

/// The length of a lease of which this much is [`usable`].
pub(crate) fn with_usable(part: Duration) -> Duration {
    part.saturating_mul(100) / USABLE_PERCENT
}

/// A reading of one party's own clock, in nanoseconds.
///
/// No clock has to agree with another, so a moment is deliberately not serializable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment(pub u64);

impl Moment {
    /// Earlier than every reading: as a deadline, it refuses every check.
    pub const ZERO: Self = Self(0);

    /// The time that has passed since `earlier`, or none if that is later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Moment {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.since(earlier)
    }
}

impl Sub<Duration> for Moment {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

/// A wall clock, as it runs on from one reading by its holder's own clock. It is the Unix time in
/// milliseconds that it showed at [`Moment::ZERO`], or zero if it has never been read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WallTime(pub u64);

impl WallTime {
    /// The clock that shows `unix_ms` at `moment`.
    pub fn showing(unix_ms: u64, moment: Moment) -> Self {
        Self(unix_ms.saturating_sub(moment.0 / NANOS_PER_MS))
    }

    /// The same clock, set forward by `ms`, unless it has never been read.
    pub(crate) fn ahead_by(self, ms: u64) -> Self {
        if self.0 == 0 { self } else { Self(self.0.saturating_add(ms)) }
    }

    /// What it shows at `moment`. One that has never been read stays at zero.
    pub fn unix_ms(self, moment: Moment) -> u64 {
        if self.0 == 0 { 0 } else { self.0.saturating_add(moment.0 / NANOS_PER_MS) }
    }
}

/// A length that an operator may give a lease: never more than [`MAX_LEASE`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "Duration")]
pub struct LeaseLength(Duration);

/// A length that no lease may have.
#[derive(Debug, thiserror::Error)]
#[error("a lease lasts between {MIN_LEASE:?} and {MAX_LEASE:?}, not {0:?}")]
pub struct BadLeaseLength(Duration);

impl LeaseLength {
    /// A fixed length that suits most networks.
    pub const DEFAULT: Self = Self(Duration::from_millis(500));

    /// The longest that a cache may ask for.
    pub const MAX: Self = Self(MAX_LEASE);

    /// The whole length, which the grantor waits out.
    pub const fn get(self) -> Duration {
        self.0
    }

    /// The allowed length that is nearest to `length`.
    pub fn clamped(length: Duration) -> Self {
        Self(length.clamp(MIN_LEASE, MAX_LEASE))
    }

    /// The part of the lease that the holder may answer in (C2).
    pub fn usable(self) -> Duration {
        usable(self.0)
    }
}

impl TryFrom<Duration> for LeaseLength {
    type Error = BadLeaseLength;

    fn try_from(length: Duration) -> Result<Self, BadLeaseLength> {
        let allowed = (MIN_LEASE..=MAX_LEASE).contains(&length);
        allowed.then_some(Self(length)).ok_or(BadLeaseLength(length))
    }
}
