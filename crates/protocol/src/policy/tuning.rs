//! The thresholds by which caches are judged, in time. journal/fencing.md has their measurements.

use std::time::Duration;

use crate::{ASKS_WITHIN, LeaseLength, MAX_LEASE};

/// A threshold, as it stands while leases adapt and are under 500 ms.
///
/// Longer leases mean a slower fleet or network, which is judged more leniently. So thresholds
/// stretch in proportion to longer leases, and to any lease that was fixed by hand.
#[derive(Clone, Copy, Debug)]
pub(super) struct Threshold(Duration);

/// By how much one cache's thresholds are stretched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Scale(LeaseLength);

impl Scale {
    pub(crate) fn of(lease: LeaseLength) -> Self {
        Self(lease)
    }

    pub(super) fn adaptive(lease: Duration) -> Self {
        Self(LeaseLength::clamped(lease).max(LeaseLength::DEFAULT))
    }
}

impl Threshold {
    pub(super) fn at(self, Scale(lease): Scale) -> Duration {
        let [nanos, lease, default] =
            [self.0, lease.get(), LeaseLength::DEFAULT.get()].map(|it| it.as_nanos() as u64);
        Duration::from_nanos(nanos * lease / default)
    }
}

/// In this time a cache renews with a majority of the nodes, and reviews its feeder once.
pub(super) const PERIOD: Threshold = Threshold(Duration::from_millis(125));

/// A cache whose feed has brought no grants for this long renews directly, by its rota.
pub(super) const QUIET_FEED: Threshold = Threshold(Duration::from_millis(250));

/// A cache that could ask no node for this long was paused, or cut off from all of them.
pub(super) const PAUSE: Threshold = Threshold(Duration::from_micros(187_500));

/// A cache may trail its peers by this much, beyond what their own speed allows for.
pub(super) const TOLERATED_LAG: Threshold = Threshold(Duration::from_micros(62_500));

/// A cache that trails the log by this much, and is not gaining, is stuck.
pub(super) const STUCK: Threshold = Threshold(Duration::from_millis(250));

/// A cache that is silent for this long is down. One that renews by its rota may pass a node over for half of it.
pub(super) const OUTAGE: Threshold = Threshold(Duration::from_millis(500));

/// A node that has not heard most of its servers for this long takes itself to be cut off. That is
/// longer than caches pass a node over in their rotas, and comes before it would find any of them down.
pub(super) const UNHEARD: Threshold = Threshold(Duration::from_millis(375));

/// A cache that has been late for this long is warned, and tries another feeder.
pub(super) const WARN_AT: Threshold = Threshold(Duration::from_millis(125));

/// A cache that has been late for this long is suppressed.
pub(super) const SUPPRESS_AT: Threshold = Threshold(Duration::from_millis(750));

/// The most that one stall adds to that, so that it takes three, as it does with outages.
pub(super) const STALL_COST: Threshold = Threshold(Duration::from_micros(312_500));

/// Lateness leaks away by 1 ms in this many, so a cache may be late for 3% of the time for ever.
pub(super) const LATENESS_LEAK_ONE_IN: u32 = 32;

/// An outage is punished with this many times what its run had cost. Then the third on the shortest
/// lease earns 4 s, and a shorter suppression would be over before most crash loops' next crash.
pub(super) const OUTAGE_FACTOR: u32 = 40;

/// In a run of outages, the cuts that checks can wait out are free until they have cost this much.
/// A few lost packets make such a cut, and a server that is suppressed for it refuses for seconds.
pub(super) const CUTS_FREE: Duration = Duration::from_secs(2);

/// A cache may be heard for a period into its fault, and take a period to ask again after it.
pub(super) const UNSEEN_FAULT: Threshold = Threshold(Duration::from_millis(250));

/// A cache that was suppressed for lateness must keep up for this long. Two of these fit into
/// [`BACK_WITHIN`], in case its feeder fails at the end of the first.
pub(super) const LATENESS_SUPPRESSION: Duration = Duration::from_secs(2);

/// A server must answer within 5 s of the end of its fault. The other 250 ms are for round trips.
pub(super) const BACK_WITHIN: Duration = Duration::from_millis(4_750);

/// A server earns back 1 ms of credit in this many, and so a whole lease of 2 s in 8.5 minutes.
pub(super) const CREDIT_ONE_IN: u32 = 256;

/// A server without credit still gets this many times the lease that its fleet asks for. That is
/// enough for any cache that is near enough not to be late.
pub(super) const FLEET_LEASES_FREE: u32 = 2;

/// All of a server's caches together may delay writes for 1 ms in this many, beyond
/// [`DELAY_AT_ONCE`]. In the 5 s after its fault, a server so makes room for a feeder's failure.
pub(super) const DELAY_ONE_IN: u32 = 8;
pub(super) const DELAY_AT_ONCE: Threshold = Threshold(Duration::from_secs(3));

/// Where leases adapt, an incarnation earns its first by keeping up for one part in this many of the
/// length that it asks for. That is less than a period, so a cache's second request succeeds.
pub(super) const PROBATION_ONE_IN: u32 = 5;

/// A node that has made no survey for this long was paused itself, and blames no cache.
pub(super) const NODE_STALL: Duration = Duration::from_millis(100);

/// After a partition, links come back one by one: a dial begun during it is given up within this time.
pub(super) const RECONNECTED_WITHIN: Duration = Duration::from_secs(3);

/// The least that a cache asks for, and so what a silent server costs a write in a healthy fleet.
pub(crate) const SHORTEST_ADAPTIVE: Duration = Duration::from_millis(100);

/// The most that a cache asks for. The rest of [`MAX_LEASE`] is how far it may trail the log (N2).
pub(super) const LONGEST_ADAPTIVE: Duration = Duration::from_millis(1_500);

/// A direct reply that takes longer than this has been queueing.
pub(super) const SLOW_REPLY: Duration = Duration::from_millis(50);

/// After a slow reply, a direct link rests for this many times the excess.
pub(super) const REST_FACTOR: u32 = 4;

/// A cache bears a broken feed link for no longer than this, however long its lease and its periods.
/// No direct link rests for longer either, since a cache cannot leave its feeder meanwhile.
pub(super) const LONGEST_QUIET: Duration = Duration::from_millis(500);

/// A cache is distant if its quickest round trip to most nodes takes this long. A nearer one has the
/// time to judge its feeder by the other nodes' replies, and then to shake hands with the next.
pub(super) const DISTANT: Duration = Duration::from_millis(100);

/// A distant node whose answers come sooner through the feeder is asked directly at most this often.
pub(crate) const REMEASURE_EVERY: Duration = Duration::from_secs(1);

/// A direct link that has been idle for this long is used once, which keeps it open and tests it.
pub(crate) const KEEPALIVE: Duration = Duration::from_secs(10);

/// How often a node that says that it is starting is asked, although the feed brings the leases.
pub(crate) const ASK_STARTING_EVERY: Duration = Duration::from_millis(500);

/// A node of which nothing has been heard for this long is asked. A working feed brings its answers
/// more than 3 times as often, even on the longest leases.
pub(crate) const ASK_SILENT_AFTER: Duration = Duration::from_secs(1);

/// A link that has brought no reply for this long could not bring a usable one.
pub(crate) const REDIAL_AFTER: Duration = MAX_LEASE;

// H4: a silent node is asked at one tick, and dialed afresh at another.
const _: () = {
    assert!(PERIOD.0.as_millis() <= QUIET_FEED.0.as_millis());
    let between_ticks =
        QUIET_FEED.0.as_millis() * MAX_LEASE.as_millis() / LeaseLength::DEFAULT.get().as_millis();
    assert!(ASK_STARTING_EVERY.as_millis() <= ASK_SILENT_AFTER.as_millis());
    let waits = ASK_SILENT_AFTER.as_millis() + REDIAL_AFTER.as_millis();
    assert!(waits + 2 * between_ticks <= ASKS_WITHIN.as_millis());
};

const _: () = {
    assert!(LONGEST_ADAPTIVE.as_millis() < MAX_LEASE.as_millis());
    let period = PERIOD.0.as_micros();
    let outage = OUTAGE.0.as_micros();
    assert!(period * 8 / 7 < PAUSE.0.as_micros(), "a period must not pass for a pause");
    assert!(outage < SUPPRESS_AT.0.as_micros(), "one outage is forgiven");
    assert!(2 * STALL_COST.0.as_micros() < SUPPRESS_AT.0.as_micros(), "so are two stalls");
    assert!(WARN_AT.0.as_micros() < SUPPRESS_AT.0.as_micros(), "the warning comes first");
    assert!(2 * LATENESS_SUPPRESSION.as_millis() < BACK_WITHIN.as_millis());
};
