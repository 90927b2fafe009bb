//! Cutting the applied log into ranges, at a pace that the fleet can take.
//!
//! After one range the next waits a while, so batches grow under load and a lone write goes at once.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use inforce_index::Delta;
use inforce_protocol::node::Window;
use inforce_protocol::{Head, History, Position};

use super::pacing::LONGEST_INTERVAL;
use super::{EncodedRange, Feed, SavedRanges};

/// No write after a range of this size can be in force before that range is. Until then, more
/// ranges would only take time and bandwidth from the caches that are still busy with it.
const BURST_BYTES: usize = 32 << 10;

/// About 2,000 changes, as the log holds them.
const BURST_COMMAND_BYTES: usize = 64 << 10;

/// How often the batcher looks whether the fleet has caught up.
const LOOK_AGAIN: Duration = Duration::from_millis(2);

/// Applied batches that may wait while a long range is encoded. Beyond these, the log waits.
const QUEUE: usize = 1024;

enum Step {
    /// The state has advanced to this head, by this delta.
    Applied(Head, Delta),
    /// The state has jumped to this head, by a snapshot, and these ranges lead up to it.
    Restored(Head, Window<EncodedRange>),
    /// A snapshot is taken here, so a range must end here. The sender is dropped once one does.
    Pinned(SyncSender<()>),
}

/// The way into the feed, whose ranges are cut and encoded on a thread of its own.
pub(crate) struct Batcher {
    steps: SyncSender<Step>,
    feed: Arc<Feed>,
    saved: SavedRanges,
}

impl Batcher {
    pub(super) fn start(feed: Arc<Feed>, saved: SavedRanges) -> io::Result<Self> {
        let (steps, queue) = sync_channel(QUEUE);
        let pending = Pending {
            feed: Arc::clone(&feed),
            from: Head::default(),
            upto: Head::default(),
            delta: Delta::default(),
            cut_at: Instant::now(),
            burst_upto: Position::ZERO,
            timed: (Position::ZERO, Instant::now()),
        };
        thread::Builder::new().name("batcher".into()).spawn(move || pending.run(&queue))?;
        Ok(Self { steps, feed, saved })
    }

    /// Commands of this many `bytes` are about to be applied, up to `upto`. Applying a burst takes
    /// long enough for its leases to be granted meanwhile.
    pub(crate) fn expect(&self, upto: Position, bytes: usize) {
        if bytes > BURST_COMMAND_BYTES {
            self.feed.announce_burst(upto);
        }
    }

    pub(crate) fn add(&self, head: Head, delta: Delta) {
        self.send(Step::Applied(head, delta));
    }

    pub(crate) fn restart(&self, head: Head) {
        let window = self.saved.load(&head.history);
        self.send(Step::Restored(head, window));
    }

    /// A snapshot is being taken at the end of `history`. The function saves the ranges before it.
    pub(crate) fn pin(&self, history: History) -> impl FnOnce() + Send + use<> {
        let (done, cut) = sync_channel(0);
        self.send(Step::Pinned(done));
        let (feed, saved) = (Arc::clone(&self.feed), self.saved.clone());
        move || {
            _ = cut.recv();
            if let Err(error) = saved.save(&feed.window, &history) {
                tracing::warn!(%error, "could not save the last ranges: a restart may take longer");
            }
        }
    }

    fn send(&self, step: Step) {
        self.steps.send(step).expect("the batcher outlives its queue");
    }
}

/// What has been applied since the last range.
struct Pending {
    feed: Arc<Feed>,
    from: Head,
    upto: Head,
    delta: Delta,
    cut_at: Instant,
    /// The end of the last range that held a burst.
    burst_upto: Position,
    /// The end of a range that the fleet is being timed on, and when that was cut.
    timed: (Position, Instant),
}

impl Pending {
    fn run(mut self, steps: &Receiver<Step>) {
        while let Ok(first) = steps.recv() {
            self.take(first);
            loop {
                let paced = self.feed.pacing.interval(self.feed.subscribers());
                let wait = match self.cut_at.elapsed() {
                    waited if waited < paced => paced - waited,
                    waited if waited < LONGEST_INTERVAL && self.is_fleet_busy() => LOOK_AGAIN,
                    _ => break,
                };
                steps.recv_timeout(wait).into_iter().for_each(|step| self.take(step));
            }
            self.cut();
        }
    }

    fn is_fleet_busy(&self) -> bool {
        let (upto, cut_at) = self.timed;
        !self.feed.is_in_force(self.burst_upto)
            || self.feed.fleet_lag().holds_back(upto, cut_at.elapsed())
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Applied(head, delta) => {
                self.upto = head;
                self.delta.merge(delta);
            }
            Step::Pinned(_done) => self.cut(),
            Step::Restored(head, window) => {
                self.feed.window.send_replace(window);
                (self.from, self.upto, self.delta) = (head.clone(), head, Delta::default());
            }
        }
    }

    fn cut(&mut self) {
        let upto = self.upto.history.position();
        if upto > self.from.history.position() {
            // Freeing a large delta takes longer than encoding it, so it lives until it is sent.
            let taken = std::mem::take(&mut self.delta);
            let delta = Bytes::from(taken.encode());
            let range = EncodedRange::new(self.upto.range_since(&self.from, delta));
            if range.bytes() > BURST_BYTES {
                self.burst_upto = upto;
                self.feed.announce_burst(upto);
            }
            self.cut_at = range.at;
            if self.feed.fleet_lag().has_reached(self.timed.0) {
                self.timed = (upto, self.cut_at);
            }
            self.feed.window.send_modify(|window| range.push_to(window, upto));
            self.from = self.upto.clone();
        }
    }
}
