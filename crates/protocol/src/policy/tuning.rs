//! The thresholds by which caches are judged, in time. journal/fencing.md has their measurements.

use std::time::Duration;

use crate::{LeaseLength, LeaseRequest, MAX_LEASE, Renewal};

/// A threshold, as it stands while leases adapt and are under 500 ms.
///
/// Longer leases mean a slower fleet or network, which is judged more leniently. So thresholds
/// stretch in proportion to longer leases, and to any lease that was fixed by hand.
#[derive(Clone, Copy, Debug)]
pub(super) struct Threshold(Duration);

/// By how much one cache's thresholds are stretched.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Scale(LeaseLength);

impl Scale {
    pub(crate) fn of(lease: LeaseLength) -> Self {
        Self(lease)
    }

    pub(super) fn adaptive(lease: Duration) -> Self {
        Self(LeaseLength::clamped(lease).max(LeaseLength::DEFAULT))
    }

    /// An adaptive cache is judged by the `usual` lease of its fleet, and not by its own. Otherwise
    /// a slow cache would earn leniency by being slow.
    /// A fixed lease earns leniency only as far as its length is `allowed`.
    pub(super) fn of_request(request: &LeaseRequest, usual: Duration, allowed: Duration) -> Self {
        match request.condition.renewal {
            Renewal::Fixed => Self::of(request.length.min(Self::adaptive(allowed).0)),
            Renewal::Relayed | Renewal::Direct => Self::adaptive(usual),
        }
    }
}

impl Threshold {
    const fn micros(count: u64) -> Self {
        Self(Duration::from_micros(count))
    }

    pub(super) fn at(self, Scale(lease): Scale) -> Duration {
        let [nanos, lease, default] =
            [self.0, lease.get(), LeaseLength::DEFAULT.get()].map(|it| it.as_nanos() as u64);
        Duration::from_nanos(nanos * lease / default)
    }
}

/// In this time a cache renews with a majority of the nodes, and reviews its feeder once.
pub(super) const ROUND: Threshold = Threshold::micros(125_000);

/// A cache whose feed has brought no grants for this long renews directly, in turns.
pub(super) const QUIET_FEED: Threshold = Threshold::micros(250_000);

/// A cache that could ask no node for this long was paused, or cut off from all of them.
pub(super) const PAUSE: Threshold = Threshold::micros(187_500);

/// A cache may trail its peers by this much, beyond what their own speed allows for.
pub(super) const TOLERATED_LAG: Threshold = Threshold::micros(62_500);

/// A cache that trails the log by this much, and is not gaining, is stuck.
pub(super) const STUCK: Threshold = Threshold::micros(250_000);

/// A cache that is silent for this long is down. No fault is charged for more, since its lease
/// has run out by then and writes no longer wait.
pub(super) const OUTAGE: Threshold = Threshold::micros(500_000);

/// A node that has not heard most of its servers for this long takes itself to be cut off. That is
/// longer than caches pass a node over in turn, and comes before it would find any of them down.
pub(super) const UNHEARD: Threshold = Threshold::micros(375_000);

/// A cache that has been late for this long is warned, and tries another feeder.
pub(super) const WARN_AT: Threshold = Threshold::micros(125_000);

/// A cache that has been late for this long is suppressed.
pub(super) const SUPPRESS_AT: Threshold = Threshold::micros(750_000);

/// A cache may be heard for a round into its fault, and take a round to ask again after it.
pub(super) const UNSEEN_FAULT: Threshold = Threshold::micros(250_000);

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
pub(super) const DELAY_AT_ONCE: Threshold = Threshold::micros(3_000_000);

/// Where leases adapt, an incarnation earns its first by keeping up for one part in this many of the
/// length that it asks for. That is less than a round, so a cache's second request succeeds.
pub(super) const PROBATION_ONE_IN: u32 = 5;

/// A node that has made no survey for this long was paused itself, and blames no cache.
pub(super) const NODE_STALL: Duration = Duration::from_millis(100);

/// After a partition, links come back one by one: a dial begun during it is given up within this time.
pub(super) const RECONNECTED_WITHIN: Duration = Duration::from_secs(3);

/// The least that a cache asks for, and so what a silent server costs a write in a healthy fleet.
pub(crate) const SHORTEST_ADAPTIVE: Duration = Duration::from_millis(100);

/// The most that a cache asks for. The rest of [`MAX_LEASE`] is how far it may trail the log (N2).
pub(super) const LONGEST_ADAPTIVE: Duration = Duration::from_millis(1_500);

/// A lease is this many times as long as the age that recent ones reached before their renewal.
pub(super) const SAFETY_FACTOR: u32 = 2;

/// While renewals are on time, the length falls to 37% in this time.
pub(super) const LENGTH_DECAY: Duration = Duration::from_secs(2);

/// With one part in this many of its lease left, a cache asks the nodes directly.
pub(super) const RESCUE_ONE_IN: u32 = 5;

/// A first rescue that no majority has answered is repeated after this long, which is just within
/// the grace period. Any sooner, and a whole fleet would add to the queue that it is waiting in.
pub(super) const RESCUE_AGAIN: Duration = Duration::from_millis(250);

/// A fleet that trails the log by more than this is congested, and not merely between two ranges.
pub(super) const CONGESTED: Duration = Duration::from_millis(50);

/// In a congested fleet, a rescue is granted this many times the lag. The queue that its reply has
/// to pass is still growing, and the lease must outlast the next reply's way through it as well.
pub(super) const CONGESTED_RESCUE_FACTOR: u32 = 16;

/// A wave of rescues is over once no further server has joined it for this long.
pub(super) const RESCUES_OVER: Duration = Duration::from_millis(20);

/// A fleet that trails the log by more than this has its writers slowed. It is more than a held
/// range or a failed feeder costs, and leaves time to drain what is committed already within 2 s.
pub(super) const TOLERATED_FLEET_LAG: Duration = Duration::from_millis(500);

/// The changes that a node may still have on their way to such a fleet. They take as many bytes as
/// the headers and grants of one range, so a smaller window would spare a link little.
pub(super) const LEAST_WINDOW: f64 = 100.0;

/// A window that has grown beyond any backlog of small writes is open again.
pub(super) const OPEN_WINDOW: f64 = 40_000.0;

/// At half of [`TOLERATED_FLEET_LAG`] a window grows 2.7 times in this time, which is slow enough for
/// the lag to show a full link. The lag is a sawtooth, whose last peak falls to 37% in the same time.
pub(super) const WINDOW_GROWTH: Duration = Duration::from_millis(500);

/// A direct link whose reply took longer than [`CONGESTED`] rests for this many times the excess.
pub(super) const REST_FACTOR: u32 = 4;

/// No link rests for longer, since a cache cannot leave a broken feeder meanwhile.
pub(super) const LONGEST_REST: Duration = Duration::from_millis(500);

/// The least lease ahead of a large range, whose bytes hold up the grants behind them.
pub(super) const BURST_LEASE: Duration = Duration::from_millis(500);

/// A direct link that has been idle for this long is used once, which keeps it open and tests it.
pub(crate) const KEEPALIVE: Duration = Duration::from_secs(10);

const _: () = {
    assert!(LONGEST_ADAPTIVE.as_millis() < MAX_LEASE.as_millis());
    let (round, outage) = (ROUND.0.as_micros(), OUTAGE.0.as_micros());
    assert!(round * 8 / 7 < PAUSE.0.as_micros(), "a round must not pass for a pause");
    assert!(outage < SUPPRESS_AT.0.as_micros(), "one outage is forgiven");
    assert!(WARN_AT.0.as_micros() < SUPPRESS_AT.0.as_micros(), "the warning comes first");
    assert!(2 * LATENESS_SUPPRESSION.as_millis() < BACK_WITHIN.as_millis());
};
