//! How fast one job hands its pieces to the scheduler. It does no I/O and reads no clock.
//!
//! Pieces that set out together arrive together, and a lock-out then waits for them all. No window
//! prevents that, since it must hold a whole round trip. So pieces leave one by one, at a pace that the
//! log and the caches usually keep, and with no more on their way than the shortest round trip needs.

use std::time::Duration;

use tokio::time::Instant;

use crate::write::scheduler::PIECE;

/// From one piece to the next: about twice what applying it takes.
const INTERVAL: Duration = Duration::from_millis(3);

/// How late a timer may be without slowing the pace.
const SLACK: Duration = Duration::from_millis(1);

pub(super) struct Pace {
    /// When the next piece may go, if it [has room](Self::has_room).
    pub(super) due: Instant,
    /// The work that this node has yet to apply.
    unapplied: usize,
    shortest_trip: Option<Duration>,
}

impl Pace {
    pub(super) fn new(now: Instant) -> Self {
        Self { due: now, unapplied: 0, shortest_trip: None }
    }

    pub(super) fn has_room(&self) -> bool {
        time_for(self.unapplied) <= self.shortest_trip.unwrap_or_default() + INTERVAL
    }

    pub(super) fn sent(&mut self, now: Instant, work: usize) {
        self.due = self.due.max(now - SLACK) + time_for(work);
        self.unapplied += work;
    }

    pub(super) fn applied(&mut self, work: usize, trip: Duration) {
        self.unapplied -= work;
        self.shortest_trip = Some(self.shortest_trip.map_or(trip, |it| it.min(trip)));
    }
}

fn time_for(work: usize) -> Duration {
    INTERVAL * work as u32 / PIECE as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_leave_one_by_one_until_they_fill_the_shortest_round_trip() {
        for (trip_ms, most) in [(1, 2), (150, 52)] {
            let began = Instant::now();
            let mut pace = Pace::new(began);
            for trip_ms in [trip_ms, 900] {
                pace.applied(0, Duration::from_millis(trip_ms));
            }
            while pace.has_room() {
                pace.sent(pace.due, PIECE);
            }
            assert_eq!(pace.due - began, INTERVAL * most);
            pace.applied(PIECE, Duration::from_secs(1));
            assert!(pace.has_room());
        }
    }
}
