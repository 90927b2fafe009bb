//! Feeding caches: each range is encoded once, and the same bytes go to all of them.

mod batcher;
mod pacing;
mod snapshots;
mod subscriber;

use std::io;
use std::sync::Arc;
use std::time::Instant;

use inforce_link::Frame;
use inforce_protocol::Position;
use inforce_protocol::node::Window;
use tokio::sync::watch;

pub(crate) use self::batcher::Batcher;
use self::pacing::Pacing;
pub(crate) use self::snapshots::Snapshots;
pub(crate) use self::subscriber::serve_subscriber;

/// How much of the log a cache can miss and still need no snapshot: hours, at 500 changes a second.
const WINDOW_BYTES: usize = 256 << 20;

/// Long deltas and snapshots go in parts of this size.
const PART_BYTES: usize = 64 << 10;

/// One range, ready to be sent.
struct EncodedRange {
    at: Instant,
    /// Its parts, if it is long, and then the range itself.
    frames: Box<[Frame]>,
}

/// The recent ranges. Every subscriber watches them.
pub(crate) struct Feed {
    window: watch::Sender<Window<EncodedRange>>,
    pacing: Pacing,
}

impl Feed {
    /// An empty feed, and the batcher that fills it.
    pub(crate) fn start(in_force: watch::Receiver<Position>) -> io::Result<(Arc<Self>, Batcher)> {
        let window = watch::Sender::new(Window::new(Position::ZERO, WINDOW_BYTES));
        let feed = Arc::new(Self { window, pacing: Pacing::default() });
        Ok((Arc::clone(&feed), Batcher::start(feed, in_force)?))
    }

    /// How many caches this node feeds.
    pub(crate) fn subscribers(&self) -> usize {
        self.window.receiver_count()
    }
}
