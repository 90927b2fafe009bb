//! N7 and D11: a node notices that it has been paused, or put back to a snapshot.
//!
//! A request can wait for a paused node for any length of time. Its sender may give up meanwhile, and
//! make the opposite change through another node. A frozen process sees the gap on its own clock, but a
//! hypervisor stops that clock too. So a guest compares it with clocks that run on: its host's if it
//! has that, its RTC, and otherwise its peers'. Before it proposes a request, it makes a comparison
//! that began after it read the request.
//!
//! A revert looks like a pause, but the node has then forgotten votes and leases. It also breaks
//! every busy link. So after a pause that the machine's own devices show, a node makes no new link
//! until peers answer on the old ones. If they do not, or the pause was long, it starts again.

mod offset;
mod outside;
mod peer_clocks;
pub(crate) mod requests;
mod silences;
mod timeline;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use inforce_index::boottime;
use inforce_index::machine::MachineClock;
use inforce_link::RevertDetector;
use inforce_log::WallClock;
use inforce_protocol::{Moment, NodeName};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use self::offset::Hidden;
use self::outside::{LONG_PAUSE, Outside};
pub(crate) use self::peer_clocks::{PeerClocks, Ping, Pong};
pub(crate) use self::silences::Look;
use self::silences::Silences;
pub(crate) use self::timeline::{Pause, Timeline};

const TICK: Duration = Duration::from_millis(50);

/// A thread that does nothing else is not kept off its core for this long by mere load.
pub(crate) const FREEZE: Duration = Duration::from_millis(500);

/// How long the peers have to answer on the links from before a pause.
const OLD_LINKS_TIMEOUT: Duration = Duration::from_secs(2);

/// What a node knows of its own pauses.
#[derive(Debug)]
pub(crate) struct Pauses {
    timeline: Mutex<Timeline>,
    outside: Mutex<Outside>,
    /// When a pause was noticed that no old link is yet known to have outlasted.
    suspect_since: Mutex<Option<Moment>>,
    is_suspect: AtomicBool,
    pub(crate) peer_clocks: PeerClocks,
    silences: Mutex<Silences>,
    /// Cancelled once a revert cannot be ruled out any more.
    pub(crate) reverted: CancellationToken,
    wall_clock: WallClock,
    has_only_peers: bool,
}

impl Pauses {
    pub(crate) fn new(clock: &MachineClock, wall_clock: WallClock) -> Self {
        let outside = Outside::of(clock);
        Self {
            has_only_peers: outside.has_no_device(),
            timeline: Mutex::new(Timeline::new(FREEZE, boottime())),
            outside: Mutex::new(outside),
            peer_clocks: PeerClocks::new(!matches!(clock, MachineClock::Steady)),
            silences: Mutex::default(),
            suspect_since: Mutex::default(),
            is_suspect: AtomicBool::new(false),
            reverted: CancellationToken::new(),
            wall_clock,
        }
    }

    /// Starts a thread that keeps watch for as long as this lives. The machine may also have been
    /// reverted while no node ran, which the file `record` shows. Then `forget` is called first.
    pub(crate) fn start(
        self: &Arc<Self>,
        record: Option<&Path>,
        forget: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        if record.is_some_and(|it| self.outside.lock().resume(it)) {
            tracing::warn!(
                "this machine was paused or reverted, so its disk counts as after a reboot"
            );
            forget()?;
        }
        self.look();
        let weak = Arc::downgrade(self);
        let watch = move || {
            while weak.upgrade().inspect(|it| _ = it.look()).is_some() {
                std::thread::sleep(TICK);
            }
        };
        std::thread::Builder::new().name("pauses".into()).spawn(watch).map(drop)
    }

    /// Finds out about every pause before the call. False if too few peers have answered for that.
    pub(crate) async fn catch_up(&self) -> bool {
        let is_known = self.look() || self.peer_clocks.compare().await;
        self.timeline.lock().run(boottime());
        is_known
    }

    /// The known pause that a request which was `read` at that moment may have waited through.
    pub(crate) fn around(&self, read: Moment) -> Option<Pause> {
        self.timeline.lock().around(read)
    }

    /// Whether this node is known to have been paused after `moment`.
    pub(crate) fn since(&self, moment: Moment) -> bool {
        let mut timeline = self.timeline.lock();
        timeline.run(boottime());
        timeline.has_ended_after(moment)
    }

    /// Dates a look for pauses that the node `name`, which is this one, is about to take.
    pub(crate) fn begin_look(&self, name: NodeName) -> Look {
        Look { node: name, started: self.peer_clocks.started.0, nanos: boottime().0 }
    }

    /// Whether both this node, which is `name`, and the one that took the `look` have run ever since.
    pub(crate) fn is_unbroken_since(&self, name: NodeName, look: Look) -> bool {
        self.look();
        let since = if look.node == name {
            Some(Moment(look.nanos))
        } else {
            self.silences.lock().heard_since(look, boottime())
        };
        since.is_some_and(|it| !self.since(it)) && !self.reverted.is_cancelled()
    }

    /// Whether the last look has left open that this machine was reverted.
    pub(crate) fn is_suspect(&self) -> bool {
        self.is_suspect.load(Acquire)
    }

    /// Notes a `peer`'s answer to a [`Ping`].
    pub(crate) fn hear(&self, peer: NodeName, pong: Pong) {
        self.peer_clocks.hear(peer, pong, boottime(), |hidden| {
            self.note(hidden);
            // Otherwise one peer whose clock leaps could have all the others start again.
            if self.has_only_peers && hidden.length >= LONG_PAUSE {
                self.reverted.cancel();
            }
        });
        if self.silences.lock().hear(peer, pong, boottime()) {
            self.peer_clocks.ping_now();
        }
    }

    /// Reads the clocks of this machine. Returns whether they would show even a short pause.
    fn look(&self) -> bool {
        let called = boottime();
        self.timeline.lock().run(called);
        let mut outside = self.outside.lock();
        let mut suspect_since = self.suspect_since.lock();
        if let Some(finding) = outside.look(called) {
            *suspect_since = Some(boottime());
            self.note(finding.hidden);
            if finding.needs_restart {
                self.reverted.cancel();
            }
        }
        suspect_since.take_if(|since| self.peer_clocks.is_compared_after(*since));
        if suspect_since.is_some_and(|since| called > since + OLD_LINKS_TIMEOUT) {
            self.reverted.cancel();
        }
        self.is_suspect.store(suspect_since.is_some() || self.reverted.is_cancelled(), Release);
        outside.shows_short_pauses()
    }

    fn note(&self, Hidden { after, length }: Hidden) {
        tracing::warn!(at_least = ?length, "this machine has been paused");
        self.timeline.lock().note(after, length, boottime());
        self.wall_clock.forget_jumps();
    }
}

impl RevertDetector for Pauses {
    fn may_be_reverted(&self) -> bool {
        self.look();
        self.suspect_since.lock().is_some() || self.reverted.is_cancelled()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use inforce_protocol::Roster;

    use super::outside::tests::Host;
    use super::*;

    #[test]
    fn a_long_pause_that_a_peer_shows_restarts_only_a_node_with_no_device_of_its_own() {
        for has_only_peers in [true, false] {
            let node = Pauses {
                has_only_peers,
                ..Pauses::new(&MachineClock::Untrusted, WallClock::default())
            };
            let pong = node.peer_clocks.answer(node.peer_clocks.ping().unwrap());
            let mut later = pong;
            later.nanos += 600_000_000_000;
            [pong, later].into_iter().for_each(|it| node.hear(1.into(), it));
            assert_eq!(node.reverted.is_cancelled(), has_only_peers);
        }
    }

    #[test]
    fn a_short_pause_is_taken_for_a_revert_unless_a_peer_then_answers_on_an_old_link() {
        let host = Arc::<Host>::default();
        let node = Pauses::new(&MachineClock::Host(host.clone()), WallClock::default());
        node.peer_clocks.follow(&Roster((0..3).map(NodeName::from).collect()));
        let pong = || {
            std::thread::sleep(2 * TICK);
            node.peer_clocks.answer(node.peer_clocks.ping().unwrap())
        };
        assert!(!node.may_be_reverted());
        let from_before = pong();
        host.0.fetch_add(500, Relaxed);
        assert!(node.may_be_reverted());
        node.hear(1.into(), from_before);
        assert!(node.may_be_reverted());
        node.hear(1.into(), pong());
        assert!(!node.may_be_reverted());

        host.0.fetch_add(500, Relaxed);
        assert!(node.may_be_reverted() && !node.reverted.is_cancelled());
        std::thread::sleep(OLD_LINKS_TIMEOUT);
        assert!(node.may_be_reverted() && node.reverted.is_cancelled());
    }
}
