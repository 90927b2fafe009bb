//! What all of one server's links together may take from a node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_link::LinkError;
use inforce_protocol::{Rate, TokenBucket};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Lease requests a second, for each cache that a server may have. A lease of 500 ms takes under 10.
const REQUESTS_EACH: u32 = 50;

/// Requests for empty leases, which checks wait for. A cache has one under way at a time, so an
/// agent reaches this only with a round trip of under 50 µs.
const CONFIRMATIONS: Rate = Rate::per_second(20_000, 20_000);

/// The rates below are in KiB, for a server with up to this many caches, and grow beyond that.
const USUAL_CACHES: u32 = 64;

/// 8 GiB at once, which is 20 snapshots of 60 million grants, and then 32 MiB a second.
const SNAPSHOTS: Rate = Rate::per_second(32 << 10, 8 << 20);

/// A snapshot costs this much besides its size, or small ones would be free.
const SNAPSHOT_OVERHEAD: usize = 1 << 20;

/// The log's past is paid for like a snapshot, and this is its reserve: twice a feed's whole window
/// at once, and then 4 MiB a second.
const PAST_RANGES: Rate = Rate::per_second(4 << 10, 512 << 10);

/// Links that keep breaking must not use the reserve up, so it is for one that has carried this much.
/// That takes 2 s at the snapshots' rate, and so leaves it 3 s of promise 18 for the rest.
const PROVEN_BYTES: usize = 64 << 20;

/// The past leaves so many KiB of the snapshots' bucket, or it would keep every snapshot waiting.
const LEFT_FOR_SNAPSHOTS: u32 = 4 << 10;

/// A longer wait for that bucket is a debt for snapshots. Every link may use half of the reserve meanwhile.
const LONGEST_WAIT: Duration = Duration::from_millis(100);

/// The past may also add to such a debt, at 24 MiB a second. The debt still shrinks, so a server gets
/// no more in all, and its next snapshot is only put off.
const ON_CREDIT: Rate = Rate::per_second(24 << 10, 1 << 10);

/// The feed links of one server that count when ranges are paced. With 1 node of 3 down, each of the
/// others feeds this many of a server's 8 private caches.
const SEATS: usize = 4;

/// What pays for a piece of the log's past.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Payer {
    Snapshots,
    Reserve,
    Credit,
}

/// One server's rate limits. Each is a bucket of its own, so loading never holds up a renewal.
pub(crate) struct Allowance {
    requests: Mutex<TokenBucket<Instant>>,
    confirmations: Mutex<TokenBucket<Instant>>,
    snapshots: Mutex<TokenBucket<Instant>>,
    past_ranges: Mutex<TokenBucket<Instant>>,
    on_credit: Mutex<TokenBucket<Instant>>,
    /// The links that wait to pay for the past, in the order in which they came.
    line: tokio::sync::Mutex<()>,
    seats: Arc<Semaphore>,
}

impl Allowance {
    pub(super) fn new(now: Instant, caches: u32) -> Self {
        let requests = caches.saturating_mul(REQUESTS_EACH);
        let bucket = |rate| Mutex::new(TokenBucket::full(now, rate));
        Self {
            requests: bucket(Rate::per_second(requests, requests)),
            confirmations: bucket(CONFIRMATIONS.times(caches.div_ceil(USUAL_CACHES))),
            snapshots: bucket(SNAPSHOTS.times(caches.div_ceil(USUAL_CACHES))),
            past_ranges: bucket(PAST_RANGES.times(caches.div_ceil(USUAL_CACHES))),
            on_credit: bucket(ON_CREDIT.times(caches.div_ceil(USUAL_CACHES))),
            line: tokio::sync::Mutex::new(()),
            seats: Arc::new(Semaphore::new(SEATS)),
        }
    }

    /// Books a lease request, direct or relayed. Returns how long the link must wait for it.
    pub(crate) fn book_request(&self, now: Instant) -> Duration {
        self.requests.lock().book(now, 1)
    }

    /// The same for an empty lease, so that a server's checks cannot use up its renewals.
    pub(crate) fn book_confirmation(&self, now: Instant) -> Duration {
        self.confirmations.lock().book(now, 1)
    }

    /// Waits until `bytes` of the log from before a link was opened may be sent, and only then
    /// books them. So a link that ends while it waits leaves no debt. It has `carried` so much before.
    pub(crate) async fn pay_for_past_ranges(&self, bytes: usize, carried: usize) {
        let _first_in_line = self.line.lock().await;
        let now = || tokio::time::Instant::now().into_std();
        let (wait, payer) = self.payer_for_past(now(), carried);
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
        self.book_past(now(), payer, kib(bytes));
    }

    /// How soon the past can be paid for on a link that has `carried` so much, and by what.
    fn payer_for_past(&self, now: Instant, carried: usize) -> (Duration, Payer) {
        let wait = self.snapshots.lock().wait_for(now, LEFT_FOR_SNAPSHOTS);
        let is_in_debt = wait > LONGEST_WAIT;
        let reserve = self.past_ranges.lock();
        let mut soonest = (wait, Payer::Snapshots);
        if carried >= PROVEN_BYTES {
            soonest = soonest.min((reserve.wait(now), Payer::Reserve));
        }
        if is_in_debt {
            soonest = soonest.min((reserve.wait_for(now, reserve.rate.burst / 2), Payer::Reserve));
            soonest = soonest.min((self.on_credit.lock().wait(now), Payer::Credit));
        }
        soonest
    }

    fn book_past(&self, now: Instant, payer: Payer, kib: u64) {
        let bucket = if payer == Payer::Reserve { &self.past_ranges } else { &self.snapshots };
        bucket.lock().book(now, kib);
        if payer == Payer::Credit {
            self.on_credit.lock().book(now, kib);
        }
    }

    /// Fails while earlier snapshots are unpaid. The cache then tries another node.
    pub(crate) fn admit_snapshot(&self, now: Instant) -> Result<(), LinkError> {
        self.snapshots.lock().wait(now).is_zero().then_some(()).ok_or(LinkError::OverLimit)
    }

    /// A snapshot is paid for afterwards, since it is sent while it is written.
    pub(crate) fn charge_snapshot(&self, now: Instant, bytes: usize) {
        self.snapshots.lock().book(now, kib(SNAPSHOT_OVERHEAD + bytes));
    }

    /// One of the server's few seats among a feed's subscribers, if any is free.
    pub(crate) fn take_seat(&self) -> Option<OwnedSemaphorePermit> {
        Arc::clone(&self.seats).try_acquire_owned().ok()
    }

    /// Whether a new allowance would allow no more bytes.
    pub(super) fn is_repaid(&self, now: Instant) -> bool {
        self.snapshots.lock().is_full(now) && self.past_ranges.lock().is_full(now)
    }
}

fn kib(bytes: usize) -> u64 {
    bytes.div_ceil(1 << 10) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_servers_64_links_get_4_seats_and_pass_them_on() {
        let server = Allowance::new(Instant::now(), 64);
        let mut seats: Vec<_> = (0..64).filter_map(|_| server.take_seat()).collect();
        assert_eq!(seats.len(), 4);
        seats.pop();
        assert!(server.take_seat().is_some());
    }

    #[test]
    fn snapshots_that_begin_together_exceed_the_burst_and_are_paid_for_afterwards() {
        let start = Instant::now();
        let server = Allowance::new(start, 64);
        (0..128).for_each(|_| server.admit_snapshot(start).unwrap());
        (0..128).for_each(|_| server.charge_snapshot(start, 400 << 20));
        server.admit_snapshot(start + Duration::from_secs(22 * 60)).unwrap_err();
        server.admit_snapshot(start + Duration::from_secs(23 * 60)).unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_cache_that_takes_all_the_past_that_it_can_keeps_no_other_from_a_snapshot() {
        let now = || tokio::time::Instant::now().into_std();
        let server = Allowance::new(now(), 64);
        for _ in 0..10_000 {
            server.pay_for_past_ranges(1 << 20, usize::MAX).await;
            server.admit_snapshot(now()).unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_debt_for_snapshots_is_repaid_however_much_of_the_past_is_taken_meanwhile() {
        let now = || tokio::time::Instant::now().into_std();
        let began = now();
        let server = Allowance::new(began, 64);
        server.charge_snapshot(began, (8_192 + 400) << 20);
        while server.admit_snapshot(now()).is_err() {
            assert!(now() - began < Duration::from_secs(55), "the debt is not repaid");
            server.pay_for_past_ranges(64 << 10, usize::MAX).await;
        }
    }

    #[test]
    fn a_server_that_downloads_all_that_it_can_gets_36_mib_a_second_and_still_renews() {
        let start = Instant::now();
        let server = Allowance::new(start, 64);
        let hour = Duration::from_secs(3_600);
        let mut mib = 0;
        let mut next_range = start;
        for now in (0..36_000).map(|tenth| start + hour * tenth / 36_000) {
            if server.admit_snapshot(now).is_ok() {
                server.charge_snapshot(now, 400 << 20);
                mib += 400;
            }
            if now >= next_range {
                let (wait, payer) = server.payer_for_past(now, usize::MAX);
                server.book_past(now, payer, 10 << 10);
                next_range = now + wait;
                mib += 10;
            }
            assert!(server.book_request(now).is_zero());
        }
        assert!((36..=38).contains(&(mib / hour.as_secs())), "{mib} MiB");
    }
}
