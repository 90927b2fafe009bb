//! How long positions have lately taken from being applied on this node to being in force.
//!
//! Every node applies every position, so this covers the whole cluster's writes, whichever node
//! took them. Only the longest wait of each second is kept.

use std::collections::VecDeque;
use std::time::Duration;

use inforce_protocol::{Moment, Position};

/// How many seconds are remembered.
const SECONDS: usize = 120;

/// Further positions are not timed. They would have waited less than those before them.
const MAX_PENDING: usize = 4_096;

#[derive(Default)]
pub(super) struct Waits {
    /// When each step of the log that is not yet in force was applied, and the step's first position.
    pending: VecDeque<(Moment, Position)>,
    /// The seconds in which a wait ended, by the node's clock, each with the longest.
    longest: VecDeque<(u64, Duration)>,
}

impl Waits {
    /// The node has applied `first`, and perhaps some positions after it.
    pub(super) fn begin(&mut self, now: Moment, first: Position) {
        if self.pending.len() < MAX_PENDING {
            self.pending.push_back((now, first));
        }
    }

    pub(super) fn end(&mut self, now: Moment, in_force: Position) {
        let ended = self.pending.partition_point(|&(_, first)| first <= in_force);
        let Some((began, _)) = self.pending.drain(..ended).next() else { return };
        match self.longest.back_mut() {
            Some((at, longest)) if *at == second(now) => *longest = now.since(began).max(*longest),
            _ => self.longest.push_back((second(now), now.since(began))),
        }
        if self.longest.len() > SECONDS {
            self.longest.pop_front();
        }
    }

    /// The longest wait that ended in each of the last seconds, oldest first.
    pub(super) fn recent(&self, now: Moment) -> Vec<Option<Duration>> {
        let mut recent = vec![None; SECONDS];
        for &(at, longest) in &self.longest {
            let age = second(now).saturating_sub(at) as usize;
            if age < SECONDS {
                recent[SECONDS - 1 - age] = Some(longest);
            }
        }
        recent
    }
}

fn second(moment: Moment) -> u64 {
    moment.since(Moment::default()).as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_keeps_its_longest_wait_until_it_is_too_old() {
        let at = |ms| Moment::default() + Duration::from_millis(ms);
        let mut waits = Waits::default();
        waits.begin(at(900), Position(1));
        waits.begin(at(1_200), Position(2));
        waits.begin(at(1_450), Position(3));
        waits.end(at(1_400), Position(2));
        waits.end(at(1_500), Position(3));
        waits.end(at(2_000), Position(3));
        assert_eq!(waits.recent(at(2_000))[118..], [Some(Duration::from_millis(500)), None]);
        assert_eq!(waits.recent(at(121_000)), [None; SECONDS]);
    }
}
