//! Cutting the applied log into ranges.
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
use inforce_protocol::policy::LONGEST_ROUND;
use inforce_protocol::{Head, LogPrefix, Position};

use super::{BURST_BYTES, EncodedRange, Feed, SavedRanges};

/// A change waits for the next range before any subscriber's turn can take it. More ranges would
/// shorten that wait, and cost every cache their headers.
const RANGES_A_ROUND: u32 = 8;

/// About 2,000 changes, as the log holds them.
const BURST_COMMAND_BYTES: usize = 64 << 10;

/// How often the batcher looks whether a burst is in force.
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
pub struct Batcher {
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
        };
        thread::Builder::new().name("batcher".into()).spawn(move || pending.run(&queue))?;
        Ok(Self { steps, feed, saved })
    }

    /// Commands of this many `bytes` are about to be applied, up to `upto`. Applying a burst takes
    /// long enough for its leases to be granted meanwhile.
    pub fn expect(&self, upto: Position, bytes: usize) {
        if bytes > BURST_COMMAND_BYTES {
            self.feed.announce_burst(upto);
        }
    }

    /// The log has been applied up to `head`, which took this `delta`.
    pub fn add(&self, head: Head, delta: Delta) {
        self.send(Step::Applied(head, delta));
    }

    /// The state has been replaced by a snapshot at `head`.
    pub fn restart(&self, head: Head) {
        let window = self.saved.load(&head.history);
        self.send(Step::Restored(head, window));
    }

    /// A snapshot is being taken at the end of `history`. The function saves the ranges before it.
    pub fn pin(&self, history: LogPrefix) -> impl FnOnce() + Send + use<> {
        let (done, cut) = sync_channel(0);
        self.send(Step::Pinned(done));
        let feed = Arc::clone(&self.feed);
        let saved = self.saved.clone();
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
}

impl Pending {
    fn run(mut self, steps: &Receiver<Step>) {
        while let Ok(first) = steps.recv() {
            self.take(first);
            loop {
                let paced = self.feed.round() / RANGES_A_ROUND;
                let wait = match self.cut_at.elapsed() {
                    waited if waited < paced => paced - waited,
                    waited if waited < LONGEST_ROUND && self.is_in_burst() => LOOK_AGAIN,
                    _ => break,
                };
                steps.recv_timeout(wait).into_iter().for_each(|step| self.take(step));
            }
            self.cut();
        }
    }

    /// No later write can be in force before a burst is. Until then, more ranges would only take
    /// time and bandwidth from the caches that are still busy with it.
    fn is_in_burst(&self) -> bool {
        !self.feed.is_in_force(self.burst_upto)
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
                self.from = head.clone();
                self.upto = head;
                self.delta = Delta::default();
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
            self.feed.window.send_modify(|window| range.push_to(window, upto));
            self.from = self.upto.clone();
        }
    }
}
