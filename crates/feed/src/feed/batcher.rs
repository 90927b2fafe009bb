//! Cutting the applied log into ranges.
//!
//! A lone write becomes a range at once, on the thread that applied it. If another follows sooner
//! than the relays should be disturbed again, or is long to encode, it is left to a thread of the
//! batcher's own. That joins the small ones, and gives each large one a range to itself, so that all
//! nodes cut a burst alike.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::Instant;

use inforce_index::Parts;
use inforce_protocol::{Head, LogPrefix, Position, Range, SMALL_RANGE_BYTES};
use parking_lot::Mutex;

use super::saved::SavedRanges;
use super::{Feed, Recent};
use crate::{Granting, Window};

/// A delta of this many assignments is encoded in less time than a thread takes to wake.
const QUICK_ASSIGNMENTS: usize = 64;

/// Applied batches that may wait while a long range is encoded. Beyond these, the log waits.
const QUEUE: usize = 1024;

enum Step {
    /// The state has advanced to this head, by these deltas.
    Applied(Head, Parts),
    /// The state has jumped to this head, by a snapshot, and these ranges lead up to it.
    Restored(Head, Window),
    /// A snapshot is taken here, and is to be saved with so many bytes of the last ranges.
    Pinned(usize, SyncSender<(Position, Vec<Range>)>),
}

/// The way into the feed.
pub struct Batcher {
    steps: SyncSender<Step>,
    shared: Arc<Shared>,
    saved: SavedRanges,
}

struct Shared {
    cutter: Mutex<Cutter>,
    /// The steps that were left to the thread, and that it has not finished with.
    queued: AtomicUsize,
}

impl Batcher {
    pub(super) fn start(
        feed: Arc<Feed>,
        granting: Arc<Granting>,
        saved: SavedRanges,
    ) -> io::Result<Self> {
        let (steps, queue) = sync_channel(QUEUE);
        let cutter =
            Cutter { feed, granting, head: Head::default(), uncut: None, next_cut: Instant::now() };
        let shared = Arc::new(Shared { cutter: Mutex::new(cutter), queued: AtomicUsize::new(0) });
        let theirs = Arc::clone(&shared);
        thread::Builder::new().name("batcher".into()).spawn(move || theirs.run(&queue))?;
        Ok(Self { steps, shared, saved })
    }

    /// The log has been applied up to `head`, which took this `delta`.
    pub fn add(&self, head: Head, delta: Parts) {
        if delta.assignments() <= QUICK_ASSIGNMENTS
            && self.shared.queued.load(SeqCst) == 0
            && let Some(mut cutter) = self.shared.cutter.try_lock()
            && cutter.next_cut <= Instant::now()
        {
            cutter.take(Step::Applied(head, delta));
            return cutter.cut();
        }
        self.send(Step::Applied(head, delta));
    }

    /// The state has been replaced by a snapshot at `head`.
    pub fn restart(&self, head: Head) {
        let window = self.saved.load(&head.history);
        self.send(Step::Restored(head, window));
    }

    /// A snapshot is being taken at the end of `history`. The function saves the ranges before it.
    pub fn pin(&self, history: LogPrefix) -> impl FnOnce() + Send + use<> {
        let (found, last) = sync_channel(1);
        self.send(Step::Pinned(self.saved.wanted_bytes(), found));
        let saved = self.saved.clone();
        move || {
            let save = |(start, ranges)| saved.save(&history, start, ranges);
            if let Err(error) = last.recv().map_err(io::Error::other).and_then(save) {
                tracing::warn!(%error, "could not save the last ranges: a restart may take longer");
            }
        }
    }

    fn send(&self, step: Step) {
        self.shared.queued.fetch_add(1, SeqCst);
        self.steps.send(step).expect("the batcher outlives its queue");
    }
}

impl Shared {
    fn run(&self, steps: &Receiver<Step>) {
        while let Ok(first) = steps.recv() {
            let mut cutter = self.cutter.lock();
            let mut next = Some(first);
            while let Some(step) = next {
                cutter.take(step);
                self.queued.fetch_sub(1, SeqCst);
                let wait = cutter.next_cut.checked_duration_since(Instant::now());
                next = wait.and_then(|wait| steps.recv_timeout(wait).ok());
            }
            cutter.cut();
        }
    }
}

struct Cutter {
    feed: Arc<Feed>,
    granting: Arc<Granting>,
    head: Head,
    /// What has been applied since the last range.
    uncut: Option<Range>,
    next_cut: Instant,
}

impl Cutter {
    fn take(&mut self, step: Step) {
        match step {
            Step::Applied(head, _) if head.history.position() <= self.head.history.position() => {}
            // Freeing a large delta takes longer than encoding it, so it lives until it is sent.
            Step::Applied(head, delta) => {
                let range = delta.encode(&self.head, &head);
                let is_large = range.bytes() > SMALL_RANGE_BYTES;
                let join = |uncut: &mut Range| {
                    uncut.bytes() + range.bytes() <= SMALL_RANGE_BYTES && uncut.join(&range)
                };
                if !self.uncut.as_mut().is_some_and(join) {
                    self.cut();
                    self.uncut = Some(range);
                }
                self.head = head;
                if is_large {
                    self.cut();
                }
            }
            Step::Pinned(bytes, found) => {
                self.cut();
                _ = found.send(self.feed.recent.borrow().window.last(bytes));
            }
            Step::Restored(head, window) => {
                self.uncut = None;
                self.head = head.clone();
                self.feed.change(|recent| *recent = Recent { window, head });
            }
        }
    }

    fn cut(&mut self) {
        let Some(range) = self.uncut.take() else { return };
        let spacing = self.granting.update(|grantor, now| {
            grantor.fed(now, range.span.upto, range.delta.len());
            grantor.range_spacing()
        });
        self.next_cut = Instant::now() + spacing;
        self.feed.change(|recent| {
            recent.window.push(range);
            recent.head = self.head.clone();
        });
    }
}
