//! Tells a short pause by the peers' clocks, which have run on meanwhile.
//!
//! A node pings its peers with its gossip, and each answers with the time since its own boot. An
//! answer that is merely slow cannot pass for a pause, since the offset is bounded from both sides.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use inforce_index::boottime;
use inforce_protocol::{Moment, NodeName, Roster};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use super::offset::{Hidden, Offset, SHORTEST_PAUSE, Sample};

const PING_INTERVAL: Duration = Duration::from_millis(50);

/// Peers give up on a silent node's link, and take up to this long to dial it again.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// If every answer leaves room for a pause for this long, the way to the peer has grown longer.
const LONGEST_DOUBT: Duration = Duration::from_secs(1);

/// Asks for a peer's clock. It holds the sender's, in nanoseconds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Ping(pub(super) u64);

impl Ping {
    /// By its sender's clock.
    pub(crate) fn sent(self) -> Moment {
        Moment(self.0)
    }
}

/// The answer to a [`Ping`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Pong {
    pub(super) ping: Ping,
    /// When the answering process started, which tells its clock from that of another boot.
    pub(super) started: u64,
    pub(super) nanos: u64,
}

impl Pong {
    /// When the ping was sent, by the clock of the node that gets this.
    pub(crate) fn asked(self) -> Moment {
        self.ping.sent()
    }

    pub(crate) fn started(self) -> Moment {
        Moment(self.started)
    }
}

#[derive(Debug)]
pub(crate) struct PeerClocks {
    is_needed: bool,
    pub(crate) started: Moment,
    next_ping: AtomicU64,
    /// Wakes the gossip when a request waits for a ping.
    pub(crate) is_awaited: Notify,
    /// How many peers make a majority with this node. One of them has seen any change that it missed.
    quorum: AtomicUsize,
    clocks: watch::Sender<BTreeMap<NodeName, PeerClock>>,
}

#[derive(Debug)]
struct PeerClock {
    started: u64,
    offset: Offset,
    /// Every pause before this has been noted.
    compared: Moment,
    doubtful_since: Option<Moment>,
}

impl PeerClocks {
    pub(super) fn new(is_needed: bool) -> Self {
        Self {
            is_needed,
            started: boottime(),
            next_ping: AtomicU64::new(0),
            is_awaited: Notify::new(),
            quorum: AtomicUsize::new(0),
            clocks: watch::Sender::default(),
        }
    }

    pub(crate) fn follow(&self, roster: &Roster) {
        self.quorum.store(roster.majority() - 1, SeqCst);
    }

    /// The ping that the next message of gossip should carry, if any.
    pub(crate) fn ping(&self) -> Option<Ping> {
        let now = boottime();
        let is_due = self.next_ping.load(SeqCst) <= now.0;
        is_due.then(|| {
            self.next_ping.store((now + PING_INTERVAL).0, SeqCst);
            // Read afresh, so that it is later than the call of everybody whose wish was just cleared.
            Ping(boottime().0)
        })
    }

    pub(crate) fn answer(&self, ping: Ping) -> Pong {
        Pong { ping, started: self.started.0, nanos: boottime().0 }
    }

    pub(super) fn ping_now(&self) {
        self.next_ping.store(0, SeqCst);
        self.is_awaited.notify_one();
    }

    /// Waits for enough answers to a ping that is sent after the call. False if they do not come.
    pub(super) async fn compare(&self) -> bool {
        let called = boottime();
        self.ping_now();
        let is_enough = |clocks: &_| self.is_quorum_after(clocks, called);
        timeout(ANSWER_TIMEOUT, self.clocks.subscribe().wait_for(is_enough)).await.is_ok()
    }

    /// Whether enough peers have answered a ping that was sent after `moment`.
    pub(super) fn is_compared_after(&self, moment: Moment) -> bool {
        self.is_quorum_after(&self.clocks.borrow(), moment)
    }

    fn is_quorum_after(&self, clocks: &BTreeMap<NodeName, PeerClock>, moment: Moment) -> bool {
        clocks.values().filter(|it| it.compared > moment).count() >= self.quorum.load(SeqCst)
    }

    /// Takes in an answer. A pause that it shows is `noted` before any request goes on.
    pub(super) fn hear(&self, peer: NodeName, pong: Pong, now: Moment, noted: impl FnOnce(Hidden)) {
        if !self.is_needed {
            return;
        }
        let Pong { ping, started, nanos } = pong;
        let asked = Moment(ping.0).min(now);
        let sample = Sample { asked, answered: now, nanos, resolution: Duration::ZERO };
        let fresh = || PeerClock {
            started,
            offset: Offset::of(sample),
            compared: asked,
            doubtful_since: None,
        };
        self.clocks.send_modify(|clocks| {
            let clock = clocks.entry(peer).or_insert_with(fresh);
            if clock.started != started {
                *clock = fresh();
            }
            let leap = clock.offset.observe(sample);
            if leap.at_least > SHORTEST_PAUSE {
                noted(Hidden { after: clock.compared, length: leap.at_least });
            } else if leap.at_most > SHORTEST_PAUSE {
                if asked > *clock.doubtful_since.get_or_insert(now) + LONGEST_DOUBT {
                    *clock = fresh();
                }
                return;
            }
            clock.compared = clock.compared.max(asked);
            clock.doubtful_since = None;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    /// Hears that a peer's clock showed `peer_ms`. Returns the pause found, and how far all are known.
    fn hear(
        clocks: &PeerClocks,
        [asked_ms, answered_ms]: [u64; 2],
        peer_ms: u64,
    ) -> (Option<u128>, u64) {
        let pong = Pong { ping: Ping(asked_ms * MS), started: 0, nanos: peer_ms * MS };
        let mut found = None;
        clocks.hear(1.into(), pong, Moment(answered_ms * MS), |it| found = Some(it.length));
        (found.map(|it| it.as_millis()), clocks.clocks.borrow()[&1.into()].compared.0 / MS)
    }

    #[test]
    fn a_slow_peer_shows_no_pause_and_rules_none_out() {
        let clocks = PeerClocks::new(true);
        assert_eq!(hear(&clocks, [100, 100], 9_100), (None, 100));
        assert_eq!(hear(&clocks, [200, 1_100], 10_100), (None, 100));
        assert_eq!(hear(&clocks, [1_200, 1_200], 10_200), (None, 1_200));
    }

    #[test]
    fn a_slow_answer_puts_off_the_finding_of_a_pause_and_does_not_hide_it() {
        let clocks = PeerClocks::new(true);
        hear(&clocks, [100, 100], 9_100);
        for asked_ms in [200, 250, 300, 350] {
            assert_eq!(hear(&clocks, [asked_ms, 1_000], asked_ms + 9_500), (None, 100));
        }
        assert_eq!(hear(&clocks, [1_100, 1_100], 10_600), (Some(490), 1_100));
    }

    #[test]
    fn a_fast_clock_or_a_longer_way_is_no_pause() {
        for (tenths, later_way_ms) in [(11, 0), (10, 400)] {
            let clocks = PeerClocks::new(true);
            for ms in (0..60_000).step_by(100) {
                let way_ms = if ms < 30_000 { 0 } else { later_way_ms };
                let (found, known) =
                    hear(&clocks, [ms, ms + 2 * way_ms], (ms + way_ms) * tenths / 10);
                assert_eq!(found, None);
                assert!(known == ms || (30_000..32_000).contains(&ms), "at {ms}");
            }
        }
    }
}
