//! A window: how much work may be on one stretch of its way at once.
//!
//! Whatever is on the way is ahead of the next lock-out. But work that only travels holds nobody up,
//! and a window too small for a long round trip would crawl. So, as in delay-based congestion
//! control, the window is the stretch's rate times its delay when empty, plus a little for queues.
//! Work that went nearly alone measures that delay, and all work measures the rate.

use std::time::{Duration, Instant};

/// What a stretch is taken to carry in a second, until it has been measured.
const FIRST_RATE: f64 = 400_000.0;

/// The queues may hold this share of the delay, and the window can grow by it in each round trip.
const QUEUE_SHARE: f64 = 0.2;

/// The bounds of a window's size.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub(super) least: usize,
    /// The most that is sent onto an empty stretch, which may have changed since it was measured.
    /// It can double in each round trip.
    pub(super) blind: usize,
    pub(super) most: usize,
    /// What the queues may hold however short the delay is.
    pub(super) queue: Duration,
}

pub(super) struct Window {
    bounds: Bounds,
    /// What has arrived without queueing since the stretch was last empty.
    proven: usize,
    taken: usize,
    /// In work a second.
    rate: f64,
    /// In seconds.
    delay: f64,
    /// How far a lone delay is from that, on average. Being late by so little shows no queue.
    jitter: f64,
    /// When work set out on the empty stretch, if none has arrived since.
    first_sent: Option<Instant>,
}

/// A part of a window, which must be given back.
#[derive(Clone, Copy)]
pub(super) struct Share {
    pub(super) work: usize,
    /// All that was on the way once this was.
    depth: usize,
    sent: Instant,
}

impl Window {
    pub(super) fn new(bounds: Bounds) -> Self {
        assert!(0 < bounds.least && bounds.least <= bounds.blind && bounds.blind <= bounds.most);
        Self {
            bounds,
            proven: 0,
            taken: 0,
            rate: FIRST_RATE,
            delay: 0.0,
            jitter: 0.0,
            first_sent: None,
        }
    }

    /// Whether more may be sent, however much.
    pub(super) fn has_room(&self, now: Instant) -> bool {
        if self.taken < self.bounds.least {
            return true;
        }
        // No queue of ours explains why the first is late. So a server that has turned slow delays
        // a burst once, and not once for each window.
        let waited = self.first_sent.map_or(0.0, |sent| (now - sent).as_secs_f64());
        let most = self.bounds.most.min(self.bounds.blind + self.proven);
        self.taken < most.min((self.rate * self.with_queue(self.delay.max(waited))) as usize)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.taken == 0
    }

    pub(super) fn take(&mut self, now: Instant, work: usize) -> Share {
        if self.taken == 0 {
            self.first_sent = Some(now);
            self.proven = 0;
        }
        self.taken += work;
        Share { work, depth: self.taken, sent: now }
    }

    /// The work has arrived.
    pub(super) fn arrive(&mut self, now: Instant, share: Share) {
        let Share { work, depth, sent } = share;
        let took = (now - sent).as_secs_f64().max(1e-6);
        let went_alone = depth - work < self.bounds.least;
        if self.delay == 0.0 {
            self.delay = took;
        } else if went_alone || took < self.delay {
            let gain = (work as f64 / self.bounds.least as f64).min(1.0) / 2.0;
            self.jitter += ((took - self.delay).abs() - self.jitter) * gain / 2.0;
            self.delay += (took - self.delay) * gain;
        }
        let at_least = depth as f64 / took;
        let at_most = depth.max(self.taken) as f64 / took;
        let has_queued = !went_alone && took > self.with_queue(self.delay);
        self.proven += if has_queued { 0 } else { work };
        let measured = if has_queued { self.rate.min(at_most) } else { self.rate.max(at_least) };
        self.rate += (measured - self.rate) * (4.0 * work as f64 / depth.max(1) as f64).min(1.0);
        self.lose(share);
    }

    /// The work will not arrive, or nobody will hear of it.
    pub(super) fn lose(&mut self, share: Share) {
        self.taken = self.taken.checked_sub(share.work).expect("a share is given back once");
        self.first_sent = None;
    }

    fn with_queue(&self, delay: f64) -> f64 {
        delay + self.bounds.queue.as_secs_f64().max(delay * QUEUE_SHARE).max(2.0 * self.jitter)
    }
}
