//! When a source has been slow for long enough to be compared with the node.
//!
//! No fixed speed tells a slow source from a wave that the node's own link holds up, and that would
//! only be slower if all went to the node. So a cache measures what the node can give at that moment.

use std::collections::VecDeque;
use std::time::Duration;

use inforce_protocol::sharing::MOST_SAMPLES;

/// A source that takes no longer than this over a frame sends 80 MB/s, or the full state in 4.5 s.
const QUICK_FRAME: Duration = Duration::from_micros(800);

/// How much time a source may lose against that speed. Caches further from the node allow a little
/// more, so that those before them have found a quicker source by then.
const PATIENCE: Duration = Duration::from_millis(1_850);
const PATIENCE_PER_HOP: Duration = Duration::from_millis(150);

/// A source's speed is that of its last 4 MiB, since frames come in bursts.
const RECENT_FRAMES: u32 = 64;

/// The node has to be this many times as quick, since its link carries the log too.
const ADVANTAGE: u32 = 2;

/// How long a cache has waited for its source.
pub(super) struct Pace {
    /// None once the node gives no more samples.
    patience: Option<Duration>,
    samples: u32,
    lost: Duration,
    /// The waits for the last frames, oldest first.
    waits: VecDeque<Duration>,
}

impl Pace {
    pub(super) fn new(hops: u32) -> Self {
        let patience = Some(PATIENCE + PATIENCE_PER_HOP * hops);
        Self { patience, samples: 0, lost: Duration::ZERO, waits: VecDeque::new() }
    }

    /// A frame has come, after this `wait`.
    pub(super) fn note_frame(&mut self, wait: Duration) {
        self.lost = (self.lost + wait).saturating_sub(QUICK_FRAME);
        if self.waits.len() == RECENT_FRAMES as usize {
            self.waits.pop_front();
        }
        self.waits.push_back(wait);
    }

    /// How long to wait for the next frame before a sample is taken.
    pub(super) fn patience_left(&self) -> Option<Duration> {
        self.patience.map(|patience| patience.saturating_sub(self.lost))
    }

    /// Begins a sample, while the next frame has been `awaited` this long. Returns the time that the
    /// node may take over each frame. Each sample loads the node, so the next waits for twice the loss.
    pub(super) fn begin_sample(&mut self, awaited: Duration) -> Duration {
        self.samples += 1;
        self.patience = self.patience.filter(|_| self.samples < MOST_SAMPLES).map(|it| it * 2);
        (self.waits.iter().sum::<Duration>() + awaited) / RECENT_FRAMES / ADVANTAGE
    }

    /// No further sample is to be taken.
    pub(super) fn end_samples(&mut self) {
        self.patience = None;
    }
}
