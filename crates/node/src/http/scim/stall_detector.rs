//! Detects stalls of this process, to tell how early a SCIM request can have arrived.
//!
//! A paused node reads nothing, so a request can lie in a socket for any length of time, and the
//! node may catch up with the log before it reads the request. So the node notes the time and its
//! position every 50 ms, and a request read just after a gap counts as having arrived before the gap.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_log::ProposeError;
use inforce_protocol::Position;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::shared_state::SharedRights;

const TICK: Duration = Duration::from_millis(50);

/// Nobody gives up on a request this soon. Two requests that are closer are simply concurrent.
const PROMPT: Duration = Duration::from_millis(250);

/// A node that has run for this many ticks since a short pause has read what was waiting for it.
const TICKS_KEPT: usize = 10;

/// A time, and what this node had applied by then.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Tick {
    at: Instant,
    pub(super) applied: Position,
}

/// The last ticks, oldest first.
#[derive(Default)]
pub(crate) struct StallDetector(Mutex<VecDeque<Tick>>);

impl StallDetector {
    fn note(&self, now: Tick) {
        let mut ticks = self.0.lock();
        if ticks.len() == TICKS_KEPT {
            ticks.pop_front();
        }
        ticks.push_back(now);
    }

    fn earliest_arrival(&self, now: Tick) -> Tick {
        let ticks = self.0.lock();
        let mut pairs = ticks.iter().zip(ticks.iter().skip(1).chain([&now]));
        pairs.find(|(tick, next)| next.at - tick.at > PROMPT).map_or(now, |(tick, _)| *tick)
    }

    /// Must run on the runtime that reads requests, so that it stalls when that does.
    pub(crate) async fn run(self: Arc<Self>, rights: SharedRights) {
        loop {
            self.note(Tick::now(&rights));
            sleep(TICK).await;
        }
    }

    /// A tick from before the request that has just been read arrived.
    pub(super) fn arrival(&self, rights: &SharedRights) -> Tick {
        self.earliest_arrival(Tick::now(rights))
    }
}

impl Tick {
    fn now(rights: &SharedRights) -> Self {
        // The position first, so that a pause in between makes it too old, and never too new.
        let applied = rights.get().applied;
        Self { applied, at: Instant::now() }
    }

    /// The last position that no later request can have, for a request that arrived at this tick.
    ///
    /// What this node had applied is always safe. But it may lack what another node has just
    /// acknowledged, so a barrier takes its place if one comes promptly. It does not if the request
    /// may also have arrived before a long pause, when the node had applied `before_pause`.
    pub(super) async fn position(
        self,
        before_pause: Option<Position>,
        barrier: impl Future<Output = Result<Position, ProposeError>>,
    ) -> Position {
        if let Some(applied) = before_pause {
            // A short pause just before the long one is known only to the ticks.
            return self.applied.min(applied);
        }
        match timeout(PROMPT, barrier).await {
            Ok(Ok(barrier)) if self.at.elapsed() <= PROMPT => barrier,
            _ => self.applied,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_long_pause_does_not_hide_a_short_one_just_before_it() {
        let start = Instant::now();
        let tick = |ms, at| Tick { at: start + Duration::from_millis(ms), applied: Position(at) };
        let detector = StallDetector::default();
        [tick(0, 1), tick(1_900, 1), tick(1_950, 5)].into_iter().for_each(|it| detector.note(it));
        let after_pause = |it: Tick| it.position(Some(Position(5)), async { Ok(Position(10)) });
        assert_eq!(after_pause(detector.earliest_arrival(tick(20_000, 5))).await, Position(1));
        assert_eq!(after_pause(tick(22_000, 9)).await, Position(5));
    }

    #[test]
    fn a_request_that_is_read_soon_after_a_pause_may_have_arrived_before_it() {
        let detector = StallDetector::default();
        let start = Instant::now();
        let tick = |nth: u32| Tick { at: start + TICK * nth, applied: Position(nth.into()) };
        (0..20).for_each(|nth| detector.note(tick(nth)));
        assert_eq!(detector.earliest_arrival(tick(20)), tick(20));

        for nth in 100..100 + TICKS_KEPT as u32 {
            assert_eq!(detector.earliest_arrival(tick(nth)), tick(19));
            detector.note(tick(nth));
        }
        assert_eq!(detector.earliest_arrival(tick(110)), tick(110));
    }
}
