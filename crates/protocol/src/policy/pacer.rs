//! How fast a feeder sends to its subscribers.
//!
//! A message costs a packet and a wake-up, whatever it holds. Sent to all subscribers at once, a
//! range would queue in the node, and the log's and the gossip's packets would queue behind it. So
//! subscribers take turns, one `gap` apart, and each is sent all that there is when its turn comes.
//! As in delay-based congestion control, the gap widens while there is a standing queue.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Moment;

/// The gap in a healthy fleet. It trades a write's wait against the fleet's CPU time.
const NARROWEST_GAP: Duration = Duration::from_micros(52);

/// Jitter looks just like queueing. This bound keeps it from costing a handful of caches much.
const WIDEST_GAP: Duration = Duration::from_millis(1);

/// A cache takes a feed that is quiet for much longer than this to be broken.
pub const LONGEST_ROUND: Duration = Duration::from_millis(250);

/// Turns that went unused within this time may be taken at once, so a small fleet never waits.
const CREDIT: Duration = Duration::from_millis(4);

/// A report is late if it has queued for one part in this many of a round, beyond the [`JITTER`].
const QUEUE_ONE_IN: u32 = 32;
const JITTER: Duration = Duration::from_millis(2);

/// This many late reports in a row mean a queue at the node, and not at some crowded servers.
const STANDING_QUEUE: u32 = 16;

/// How much the reports of one round can change the gap. A node that is kept full loses packets.
const WIDENING: f64 = 1.0 / 4.0;
const NARROWING: f64 = 1.0 / 8.0;

/// Reports that keep coming late for this long mean overload. After a stall they come all at once.
const OVERLOAD: Duration = Duration::from_millis(40);
const OVERLOAD_FACTOR: u32 = 4;

/// A round takes seconds to narrow again, so each such spell may widen it only this many times.
const WIDEST_STEP: u32 = 3;

/// The bulk transfers that may be under way. One that takes long gives up its place.
const MOST_TRANSFERS: usize = 128;
const LONGEST_TRANSFER: Duration = Duration::from_millis(50);

/// The timetable of one feeder's messages.
#[derive(Debug, Default)]
pub struct Pacer {
    /// In seconds, since one step in a fleet of thousands is less than a nanosecond.
    gap: f64,
    /// How many reports in a row have been late, and since when.
    late: u32,
    late_since: Moment,
    next_turn: Moment,
    /// When each bulk transfer began that is under way, in order.
    transfers: VecDeque<Moment>,
    pub(super) subscribers: u32,
}

impl Pacer {
    /// The time in which every subscriber has one turn.
    pub fn round(&self) -> Duration {
        Duration::from_secs_f64(self.gap() * f64::from(self.subscribers)).min(LONGEST_ROUND)
    }

    fn gap(&self) -> f64 {
        self.gap.clamp(NARROWEST_GAP.as_secs_f64(), WIDEST_GAP.as_secs_f64())
    }

    /// The earliest turn that is free.
    pub(super) fn next_turn(&self, now: Moment) -> Moment {
        self.next_turn.max(now)
    }

    /// Takes the earliest turn that is free.
    pub(super) fn book(&mut self, now: Moment) -> Moment {
        let turn = self.next_turn.max(now - CREDIT);
        self.next_turn = turn + self.round() / self.subscribers.max(1);
        turn.max(now)
    }

    /// Takes room for a bulk transfer, if there is any. Those that wait go on renewing, which they
    /// could not do behind a burst that had been queued for every subscriber at once.
    pub(super) fn begin_transfer(&mut self, now: Moment) -> Option<Moment> {
        while self.transfers.pop_front_if(|began| now.since(*began) > LONGEST_TRANSFER).is_some() {}
        let has_room = self.transfers.len() < MOST_TRANSFERS;
        has_room.then(|| *self.transfers.push_back_mut(now))
    }

    /// The transfer that `began` then has been reported.
    pub(super) fn end_transfer(&mut self, began: Moment) {
        if let Ok(index) = self.transfers.binary_search(&began) {
            self.transfers.remove(index);
        }
    }

    /// Notes that a subscriber's report has `queued` for this long.
    pub(super) fn observe(&mut self, now: Moment, queued: Duration) {
        let subscribers = f64::from(self.subscribers.max(1));
        let is_late = queued > JITTER + self.round() / QUEUE_ONE_IN;
        self.late = if is_late { self.late.saturating_add(1) } else { 0 };
        let step = if self.late >= STANDING_QUEUE { WIDENING } else { -NARROWING };
        let mut round = self.round().mul_f64(1.0 + step / subscribers);
        if self.late <= 1 {
            self.late_since = now;
        } else if now.since(self.late_since) > OVERLOAD {
            self.late_since = now;
            round = (queued.min(LONGEST_ROUND) * OVERLOAD_FACTOR).clamp(round, round * WIDEST_STEP);
        }
        self.gap = round.min(LONGEST_ROUND).as_secs_f64() / subscribers;
    }
}
