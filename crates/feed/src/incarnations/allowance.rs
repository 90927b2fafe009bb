//! What all of one member's links together may ask for.

use std::time::{Duration, Instant};

use inforce_protocol::{Rate, TokenBucket};
use parking_lot::Mutex;

/// The rates below are for a server with up to this many caches, and grow beyond that.
const USUAL_CACHES: u32 = 64;

/// Messages that answer nothing. Checks wait for some of them, but a cache has one under way at a
/// time, so an agent reaches this only with a round trip of under 50 µs.
const MESSAGES: Rate = Rate::per_second(20_000, 20_000);

/// In KiB: 8 GiB at once, which is 20 snapshots of 60 million grants, and then 32 MiB a second.
const DOWNLOADS: Rate = Rate::per_second(32 << 10, 8 << 20);

/// Snapshots that are cut afresh for a member: enough for all its caches, and then one in 10 s.
const SNAPSHOTS: Rate = Rate { every: Duration::from_secs(10), burst: USUAL_CACHES };

/// One member's rate limits. Each is a bucket of its own, so loading never holds up a renewal.
#[derive(Debug)]
pub struct Allowance {
    messages: Mutex<TokenBucket<Instant>>,
    downloads: Mutex<TokenBucket<Instant>>,
    snapshots: Mutex<TokenBucket<Instant>>,
}

impl Allowance {
    pub(crate) fn new(now: Instant, caches: u32) -> Self {
        let times = caches.div_ceil(USUAL_CACHES);
        let bucket = |rate: Rate| Mutex::new(TokenBucket::full(now, rate.times(times)));
        Self {
            messages: bucket(MESSAGES),
            downloads: bucket(DOWNLOADS),
            snapshots: bucket(SNAPSHOTS),
        }
    }

    /// Books some messages. Returns how long the link must go unread for them.
    pub fn book_messages(&self, now: Instant, count: u64) -> Duration {
        self.messages.lock().book(now, count)
    }

    /// Books `bytes` of a download. What goes beyond the allowance leaves no debt.
    pub(crate) fn take_download(&self, now: Instant, bytes: usize) {
        self.downloads.lock().try_take(now, bytes.div_ceil(1 << 10) as u32);
    }

    /// Whether less than a second's worth of those bytes is left.
    pub fn is_spent(&self, now: Instant) -> bool {
        !self.downloads.lock().wait_for(now, 32 << 10).is_zero()
    }

    /// Whether the member may have a snapshot that is dropped as soon as nobody is loading it.
    pub(crate) fn take_snapshot(&self, now: Instant) -> bool {
        self.snapshots.lock().try_take(now, 1)
    }

    /// Whether a new allowance would allow no more.
    pub(super) fn is_repaid(&self, now: Instant) -> bool {
        self.downloads.lock().is_full(now) && self.snapshots.lock().is_full(now)
    }
}
