//! Feeding caches: each range is encoded once, and the same bytes go to all of them.

mod batcher;
mod pieces;
mod saved;
mod snapshots;
mod subscriber;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_link::Frame;
use inforce_protocol::node::Window;
use inforce_protocol::policy::{FeedLoad, Pacer};
use inforce_protocol::{FromFeeder, Position, Range};
use parking_lot::Mutex;
use tokio::sync::watch;

pub use self::batcher::Batcher;
use self::saved::SavedRanges;
pub(crate) use self::snapshots::Snapshot;
pub use self::snapshots::{PinnedState, Snapshots};
pub(crate) use self::subscriber::Subscriber;

/// How much of the log a cache can miss and still need no snapshot. At 500 changes a second, each
/// in a range of its own, that is about half an hour.
const WINDOW_BYTES: usize = 256 << 20;

/// Long deltas and snapshots go in parts of this size.
const PART_BYTES: usize = 64 << 10;

/// Ranges of this size are a burst. They hold about 8,000 changes.
const BURST_BYTES: usize = 32 << 10;

/// What keeping a range costs besides its frames.
const RANGE_OVERHEAD: usize = 192;

/// One range, ready to be sent.
struct EncodedRange {
    at: Instant,
    /// Its parts, if it is long, and then the range itself.
    frames: Box<[Frame]>,
}

impl EncodedRange {
    fn new(mut range: Range) -> Self {
        let mut frames = Vec::new();
        while range.delta.len() > PART_BYTES {
            frames.push(Frame::encode(&FromFeeder::Part(range.delta.split_to(PART_BYTES))));
        }
        frames.push(Frame::encode(&FromFeeder::Range(range)));
        Self { at: Instant::now(), frames: frames.into() }
    }

    fn bytes(&self) -> usize {
        RANGE_OVERHEAD + self.frames.iter().map(Frame::size).sum::<usize>()
    }

    fn push_to(self, window: &mut Window<Self>, upto: Position) {
        let bytes = self.bytes();
        window.push(upto, self, bytes);
    }
}

/// The recent ranges. Every subscriber watches them.
pub struct Feed {
    window: watch::Sender<Window<EncodedRange>>,
    pacer: Mutex<Pacer>,
    in_force: watch::Receiver<Position>,
    /// The end of the last burst that was announced.
    burst_upto: watch::Sender<Position>,
}

impl Feed {
    /// An empty feed, and the batcher that fills it.
    pub fn start(
        data: &Path,
        in_force: watch::Receiver<Position>,
    ) -> io::Result<(Arc<Self>, Batcher)> {
        let window = watch::Sender::new(Window::new(Position::ZERO, WINDOW_BYTES));
        let feed = Arc::new(Self {
            window,
            pacer: Mutex::default(),
            in_force,
            burst_upto: watch::Sender::default(),
        });
        Ok((Arc::clone(&feed), Batcher::start(feed, SavedRanges::open(data)?)?))
    }

    /// A large range up to `upto` is coming. Subscribers are woken, to get long leases ahead of it.
    fn announce_burst(&self, upto: Position) {
        let was_in_burst = self.is_in_burst();
        self.burst_upto.send_if_modified(|announced| {
            *announced = upto.max(*announced);
            !was_in_burst
        });
    }

    /// Whether a large range has yet to come into force.
    fn is_in_burst(&self) -> bool {
        let burst_upto = *self.burst_upto.borrow();
        !self.is_in_force(burst_upto)
    }

    fn is_in_force(&self, position: Position) -> bool {
        *self.in_force.borrow() >= position
    }

    fn round(&self) -> Duration {
        self.pacer.lock().round()
    }

    /// The end and the bytes of each range so far, unless the first are no longer kept.
    pub fn ranges(&self) -> Vec<(Position, usize)> {
        let window = self.window.borrow();
        let ranges = window.after(Position::ZERO).into_iter().flatten();
        ranges.map(|(upto, range)| (upto, range.bytes())).collect()
    }

    pub(crate) fn load(&self) -> FeedLoad {
        FeedLoad { round: self.round(), burst: self.is_in_burst() }
    }
}
