//! What all of one server's links together may take from a node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::bucket::{Bucket, Rate};

/// Lease requests a second, for each cache that a server may have. A lease of 500 ms takes under 10.
const REQUESTS_EACH: u32 = 50;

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

/// What a node sends beyond the allowances, to all servers together: 512 MiB a second. A server's 8
/// private caches get a whole window each in 4 s, whatever they have taken before.
const SURPLUS: Rate = Rate::per_second(512 << 10, 32 << 10);

/// A server that is overdrawn pays so many turns to begin a snapshot. The surplus then pays for 32
/// beginnings a second, as its own allowance would.
const ENTRY_FEE: usize = 4;

/// Servers take turns at the surplus, of so many KiB each. A turn must outlast a timer's tick, or
/// whoever woke first would take all.
const TURN: u32 = 4 << 10;

/// The feed links of one server that count when ranges are paced. With 1 node of 3 down, each of the
/// others feeds this many of a server's 8 private caches.
const SEATS: usize = 4;

/// What pays for a piece of the log's past.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Payer {
    Snapshots,
    Surplus,
    Reserve,
    Credit,
}

/// The node's one bucket for servers that have spent their own. A node cannot tell a server that is
/// recovering from one that only pretends to, so it serves both, and bounds what they take in all.
#[derive(Clone)]
pub(super) struct Surplus(Arc<Mutex<Bucket>>);

impl Surplus {
    pub(super) fn new(now: Instant) -> Self {
        Self(Arc::new(Mutex::new(Bucket::full(now, SURPLUS))))
    }
}

/// A server's turn at the surplus.
struct Turn {
    begins: Instant,
    taken: u32,
}

impl Turn {
    /// Once the turn is used up, the next is behind those that other servers have booked.
    fn take(&mut self, now: Instant, kib: u32, surplus: &Surplus) {
        self.taken = self.taken.saturating_add(kib);
        if self.taken >= TURN {
            *self = Self { begins: now + surplus.0.lock().book(now, self.taken), taken: 0 };
        }
    }
}

/// One server's rate limits. Each is a bucket of its own, so loading never holds up a renewal.
pub(crate) struct Allowance {
    requests: Mutex<Bucket>,
    snapshots: Mutex<Bucket>,
    past_ranges: Mutex<Bucket>,
    on_credit: Mutex<Bucket>,
    surplus: Surplus,
    turn: Mutex<Turn>,
    /// The links that wait to pay for the past, in the order in which they came.
    line: tokio::sync::Mutex<()>,
    seats: Arc<Semaphore>,
}

impl Allowance {
    pub(super) fn new(now: Instant, caches: u32, surplus: Surplus) -> Self {
        let requests = caches.saturating_mul(REQUESTS_EACH);
        let bucket = |rate| Mutex::new(Bucket::full(now, rate));
        Self {
            requests: bucket(Rate::per_second(requests, requests)),
            snapshots: bucket(SNAPSHOTS.times(caches.div_ceil(USUAL_CACHES))),
            past_ranges: bucket(PAST_RANGES.times(caches.div_ceil(USUAL_CACHES))),
            on_credit: bucket(ON_CREDIT.times(caches.div_ceil(USUAL_CACHES))),
            surplus,
            turn: Mutex::new(Turn { begins: now, taken: 0 }),
            line: tokio::sync::Mutex::new(()),
            seats: Arc::new(Semaphore::new(SEATS)),
        }
    }

    /// A server at a node whose surplus others have taken, for a day to come.
    #[cfg(test)]
    pub(crate) fn without_surplus(now: Instant) -> Self {
        let server = Self::new(now, USUAL_CACHES, Surplus::new(now));
        server.turn.lock().begins += Duration::from_secs(86_400);
        server
    }

    /// Books a lease request, direct or relayed. Returns how long the link must wait for it.
    pub(crate) fn book_request(&self, now: Instant) -> Duration {
        self.requests.lock().book(now, 1)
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
        let turn = self.turn.lock().begins.saturating_duration_since(now);
        let mut soonest = (wait, Payer::Snapshots).min((turn, Payer::Surplus));
        if carried >= PROVEN_BYTES {
            soonest = soonest.min((reserve.wait(now), Payer::Reserve));
        }
        if is_in_debt {
            soonest = soonest.min((reserve.wait_for(now, reserve.rate.burst / 2), Payer::Reserve));
            soonest = soonest.min((self.on_credit.lock().wait(now), Payer::Credit));
        }
        soonest
    }

    fn book_past(&self, now: Instant, payer: Payer, kib: u32) {
        let bucket = match payer {
            Payer::Snapshots | Payer::Credit => &self.snapshots,
            Payer::Surplus => return self.turn.lock().take(now, kib, &self.surplus),
            Payer::Reserve => &self.past_ranges,
        };
        bucket.lock().book(now, kib);
        if payer == Payer::Credit {
            self.on_credit.lock().book(now, kib);
        }
    }

    /// Whether earlier snapshots are unpaid. The next is then paid for as it goes, like the past.
    pub(crate) fn is_overdrawn(&self, now: Instant) -> bool {
        !self.snapshots.lock().wait(now).is_zero()
    }

    /// Waits until a server that is overdrawn may begin a snapshot.
    pub(crate) async fn pay_entry_fee(&self) {
        for _ in 0..ENTRY_FEE {
            self.pay_for_past_ranges((TURN as usize) << 10, 0).await;
        }
    }

    /// Any other snapshot is paid for afterwards, since it is sent while it is written.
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

fn kib(bytes: usize) -> u32 {
    bytes.div_ceil(1 << 10).try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_servers_64_links_get_4_seats_and_pass_them_on() {
        let server = Allowance::without_surplus(Instant::now());
        let mut seats: Vec<_> = (0..64).filter_map(|_| server.take_seat()).collect();
        assert_eq!(seats.len(), 4);
        seats.pop();
        assert!(server.take_seat().is_some());
    }

    #[test]
    fn snapshots_that_begin_together_exceed_the_burst_and_are_paid_for_afterwards() {
        let start = Instant::now();
        let server = Allowance::without_surplus(start);
        (0..128).for_each(|_| assert!(!server.is_overdrawn(start)));
        (0..128).for_each(|_| server.charge_snapshot(start, 400 << 20));
        assert!(server.is_overdrawn(start + Duration::from_secs(22 * 60)));
        assert!(!server.is_overdrawn(start + Duration::from_secs(23 * 60)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_cache_that_takes_all_the_past_that_it_can_keeps_no_other_from_a_snapshot() {
        let now = || tokio::time::Instant::now().into_std();
        let server = Allowance::without_surplus(now());
        for _ in 0..10_000 {
            server.pay_for_past_ranges(1 << 20, usize::MAX).await;
            assert!(!server.is_overdrawn(now()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_debt_for_snapshots_is_repaid_however_much_of_the_past_is_taken_meanwhile() {
        let now = || tokio::time::Instant::now().into_std();
        let began = now();
        let server = Allowance::without_surplus(began);
        server.charge_snapshot(began, (8_192 + 400) << 20);
        while server.is_overdrawn(now()) {
            assert!(now() - began < Duration::from_secs(55), "the debt is not repaid");
            server.pay_for_past_ranges(64 << 10, usize::MAX).await;
        }
    }

    #[test]
    fn a_server_that_downloads_all_that_it_can_gets_36_mib_a_second_and_still_renews() {
        let start = Instant::now();
        let server = Allowance::without_surplus(start);
        let hour = Duration::from_secs(3_600);
        let mut mib = 0;
        let mut next_range = start;
        for now in (0..36_000).map(|tenth| start + hour * tenth / 36_000) {
            if !server.is_overdrawn(now) {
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
