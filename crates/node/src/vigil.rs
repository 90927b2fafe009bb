//! Tells how early a request can have arrived.
//!
//! A node that is paused reads nothing, so a request can lie in a socket for any length of time,
//! and the node may well catch up with the log before it reads it. The only sign of that is the
//! pause itself. So the node notes the time and its position at a steady beat, and a request that
//! it reads just after a gap in the beat counts as having arrived before the gap.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use inforce_protocol::Position;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::Node;

const BEAT: Duration = Duration::from_millis(50);

/// Nobody gives up on a request this soon. Two requests that are closer are simply concurrent.
const PROMPT: Duration = Duration::from_millis(250);

/// A node that has run for this many beats since a pause has read what was waiting for it.
const BEATS_KEPT: usize = 10;

/// A time, and what this node had applied by then.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Beat {
    at: Instant,
    pub(crate) applied: Position,
}

/// The last beats, oldest first.
#[derive(Default)]
pub(crate) struct Vigil(Mutex<VecDeque<Beat>>);

impl Vigil {
    fn note(&self, now: Beat) {
        let mut beats = self.0.lock();
        if beats.len() == BEATS_KEPT {
            beats.pop_front();
        }
        beats.push_back(now);
    }

    fn earliest_arrival(&self, now: Beat) -> Beat {
        let beats = self.0.lock();
        let mut pairs = beats.iter().zip(beats.iter().skip(1).chain([&now]));
        pairs.find(|(beat, next)| next.at - beat.at > PROMPT).map_or(now, |(beat, _)| *beat)
    }
}

impl Node {
    /// Must run on the runtime that reads requests, so that it stalls when that does.
    pub(crate) async fn keep_vigil(self) {
        loop {
            self.vigil.note(self.beat());
            sleep(BEAT).await;
        }
    }

    /// A beat from before the request that has just been read arrived.
    pub(crate) fn arrival(&self) -> Beat {
        self.vigil.earliest_arrival(self.beat())
    }

    /// The last position that no later request can have, for a request of this `arrival`.
    ///
    /// What this node had applied is always safe. But it may lack what another node has just
    /// acknowledged, so a barrier takes its place if one comes promptly.
    pub(crate) async fn position_at(&self, arrival: Beat) -> Position {
        match timeout(PROMPT, self.log.barrier()).await {
            Ok(Ok(barrier)) if arrival.at.elapsed() <= PROMPT => barrier,
            _ => arrival.applied,
        }
    }

    fn beat(&self) -> Beat {
        // The position first, so that a pause in between makes it too old, and never too new.
        let (applied, _) = self.register();
        Beat { applied, at: Instant::now() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_is_read_soon_after_a_pause_may_have_arrived_before_it() {
        let (vigil, start) = (Vigil::default(), Instant::now());
        let beat = |nth: u32| Beat { at: start + BEAT * nth, applied: Position(nth.into()) };
        (0..20).for_each(|nth| vigil.note(beat(nth)));
        assert_eq!(vigil.earliest_arrival(beat(20)), beat(20));

        for nth in 100..100 + BEATS_KEPT as u32 {
            assert_eq!(vigil.earliest_arrival(beat(nth)), beat(19));
            vigil.note(beat(nth));
        }
        assert_eq!(vigil.earliest_arrival(beat(110)), beat(110));
    }
}
