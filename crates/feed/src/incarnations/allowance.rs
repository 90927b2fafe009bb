//! What all of one member's links together may ask for.

use std::time::{Duration, Instant};

use inforce_link::LinkError;
use inforce_protocol::{Rate, TokenBucket};
use parking_lot::Mutex;

/// The rates below are for a server with up to this many caches, and grow beyond that.
const USUAL_CACHES: u32 = 64;

/// Messages that answer nothing. Checks wait for some of them, but a cache has one under way at a
/// time, so an agent reaches this only with a round trip of under 50 µs.
const MESSAGES: Rate = Rate::per_second(20_000, 20_000);

/// In KiB: 8 GiB at once, which is 20 snapshots of 60 million grants, and then 32 MiB a second.
const SNAPSHOTS: Rate = Rate::per_second(32 << 10, 8 << 20);

/// A snapshot costs this much besides its size, or small ones would be free.
const SNAPSHOT_OVERHEAD: usize = 1 << 20;

/// One member's rate limits. Each is a bucket of its own, so loading never holds up a renewal.
#[derive(Debug)]
pub struct Allowance {
    messages: Mutex<TokenBucket<Instant>>,
    snapshots: Mutex<TokenBucket<Instant>>,
}

impl Allowance {
    pub(super) fn new(now: Instant, caches: u32) -> Self {
        let times = caches.div_ceil(USUAL_CACHES);
        let bucket = |rate: Rate| Mutex::new(TokenBucket::full(now, rate.times(times)));
        Self { messages: bucket(MESSAGES), snapshots: bucket(SNAPSHOTS) }
    }

    /// Books some messages. Returns how long the link must go unread for them.
    pub fn book_messages(&self, now: Instant, count: u64) -> Duration {
        self.messages.lock().book(now, count)
    }

    /// Fails while earlier snapshots are unpaid. The cache then tries elsewhere.
    pub(crate) fn admit_snapshot(&self, now: Instant) -> Result<(), LinkError> {
        self.snapshots.lock().wait(now).is_zero().then_some(()).ok_or(LinkError::OverLimit)
    }

    /// A snapshot is paid for afterwards, since it is sent while it is written.
    pub(crate) fn charge_snapshot(&self, now: Instant, bytes: usize) {
        self.snapshots.lock().book(now, (SNAPSHOT_OVERHEAD + bytes).div_ceil(1 << 10) as u64);
    }

    /// Whether a new allowance would allow no more bytes.
    pub(super) fn is_repaid(&self, now: Instant) -> bool {
        self.snapshots.lock().is_full(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshots_that_begin_together_exceed_the_burst_and_are_paid_for_afterwards() {
        let start = Instant::now();
        let server = Allowance::new(start, 64);
        (0..128).for_each(|_| server.admit_snapshot(start).unwrap());
        (0..128).for_each(|_| server.charge_snapshot(start, 400 << 20));
        server.admit_snapshot(start + Duration::from_secs(22 * 60)).unwrap_err();
        server.admit_snapshot(start + Duration::from_secs(23 * 60)).unwrap();
    }

    #[test]
    fn a_server_that_loads_all_that_it_can_gets_34_mib_a_second_and_still_renews() {
        let start = Instant::now();
        let server = Allowance::new(start, 64);
        let hour = Duration::from_secs(3_600);
        let mut mib = 0;
        for now in (0..36_000).map(|tenth| start + hour * tenth / 36_000) {
            if server.admit_snapshot(now).is_ok() {
                server.charge_snapshot(now, 400 << 20);
                mib += 400;
            }
            assert!(server.book_messages(now, 1).is_zero());
        }
        assert!((32..=34).contains(&(mib / hour.as_secs())), "{mib} MiB");
    }
}
