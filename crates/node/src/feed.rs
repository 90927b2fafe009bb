//! Feeding caches: each range is encoded once, and the same bytes go to all of them.

mod batcher;
mod pacing;
mod saved;
mod snapshots;
mod subscriber;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use inforce_link::Frame;
use inforce_protocol::node::Window;
use inforce_protocol::policy::{FeedLoad, FleetLag};
use inforce_protocol::{FromFeeder, Position, Range};
use tokio::sync::watch;

pub(crate) use self::batcher::Batcher;
use self::pacing::{LONGEST_INTERVAL, Pacing};
use self::saved::SavedRanges;
pub(crate) use self::snapshots::{Snapshot, Snapshots};
pub(crate) use self::subscriber::Subscriber;

/// How much of the log a cache can miss and still need no snapshot: hours, at 500 changes a second.
const WINDOW_BYTES: usize = 256 << 20;

/// Long deltas and snapshots go in parts of this size.
const PART_BYTES: usize = 64 << 10;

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
pub(crate) struct Feed {
    window: watch::Sender<Window<EncodedRange>>,
    pacing: Pacing,
    /// Each subscriber that has a seat holds a clone.
    seated: Arc<()>,
    in_force: watch::Receiver<Position>,
    fleet_lag: watch::Receiver<FleetLag>,
    /// The end of the last burst that was announced.
    burst_upto: AtomicU64,
}

impl Feed {
    /// An empty feed, and the batcher that fills it.
    pub(crate) fn start(
        data: &Path,
        in_force: watch::Receiver<Position>,
        fleet_lag: watch::Receiver<FleetLag>,
    ) -> io::Result<(Arc<Self>, Batcher)> {
        let window = watch::Sender::new(Window::new(Position::ZERO, WINDOW_BYTES));
        let feed = Arc::new(Self {
            window,
            pacing: Pacing::default(),
            seated: Arc::default(),
            in_force,
            fleet_lag,
            burst_upto: 0.into(),
        });
        Ok((Arc::clone(&feed), Batcher::start(feed, SavedRanges::open(data)?)?))
    }

    /// A large range up to `upto` is coming. Subscribers are woken, to get long leases ahead of it.
    fn announce_burst(&self, upto: Position) {
        let was_in_burst = self.is_in_burst();
        self.burst_upto.fetch_max(upto.0, Relaxed);
        self.window.send_if_modified(|_| !was_in_burst);
    }

    /// Whether a large range has yet to come into force.
    pub(crate) fn is_in_burst(&self) -> bool {
        !self.is_in_force(Position(self.burst_upto.load(Relaxed)))
    }

    fn is_in_force(&self, position: Position) -> bool {
        *self.in_force.borrow() >= position
    }

    fn fleet_lag(&self) -> FleetLag {
        *self.fleet_lag.borrow()
    }

    fn load(&self) -> FeedLoad {
        let held_back = self.fleet_lag().batch_interval().min(LONGEST_INTERVAL);
        FeedLoad {
            batch_interval: self.pacing.interval(self.subscribers()).max(held_back),
            burst: self.is_in_burst(),
        }
    }

    /// How many caches this node feeds, counting only a few for each server. One server with many
    /// links would otherwise space every other's ranges.
    pub(crate) fn subscribers(&self) -> usize {
        Arc::strong_count(&self.seated) - 1
    }
}
