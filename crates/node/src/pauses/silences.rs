//! N7: tells whether a peer has been heard without a break since it last looked for its own pauses.
//!
//! A node can be frozen just after that look, so no look of its own can be the last word. But a frozen
//! node answers no pings, and neither does one whose messages are stuck on their way. So the leader
//! takes an attempt only if the look lies within the present unbroken run of its sender's answers.

use std::collections::BTreeMap;

use inforce_protocol::{Moment, NodeName};
use serde::{Deserialize, Serialize};

use super::{FREEZE, Pong};

/// When a node began to look for the pauses that an attempt may have waited through, by its own clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Look {
    pub(super) node: NodeName,
    /// When its process started.
    pub(super) started: u64,
    pub(super) nanos: u64,
}

#[derive(Debug, Default)]
pub(super) struct Silences(BTreeMap<NodeName, Answers>);

/// A peer's answers since its last silence.
#[derive(Debug)]
struct Answers {
    started: u64,
    /// When the first came. It may have been written before the silence, and so proves nothing.
    resumed: Moment,
    /// The peer's clock in the first answer to a ping from after that.
    first: Option<Moment>,
    /// The peer's clock in the last, and when that came.
    last: Moment,
    heard: Moment,
}

impl Answers {
    /// Whether what the peer did `at` its moment follows on these answers, if it is heard of `now`.
    /// The peer's clock counts too, since this node's may have been stopped.
    fn go_on_to(&self, started: u64, at: Moment, now: Moment) -> bool {
        started == self.started && at <= self.last + FREEZE && now <= self.heard + FREEZE
    }
}

impl Silences {
    /// Returns whether this answer ends a silence, so that another ping is worth sending at once.
    pub(super) fn hear(&mut self, peer: NodeName, pong: Pong, now: Moment) -> bool {
        let Pong { ping, started, nanos } = pong;
        let at = Moment(nanos);
        let Some(answers) = self.0.get_mut(&peer).filter(|it| it.go_on_to(started, at, now)) else {
            self.0
                .insert(peer, Answers { started, resumed: now, first: None, last: at, heard: now });
            return true;
        };
        if Moment(ping.0) >= answers.resumed {
            answers.first.get_or_insert(at);
        }
        answers.last = answers.last.max(at);
        answers.heard = now;
        false
    }

    /// When the node that took `look` was last heard, unless it has been silent since the look.
    pub(super) fn heard_since(&self, look: Look, now: Moment) -> Option<Moment> {
        let at = Moment(look.nanos);
        let answers = self.0.get(&look.node).filter(|it| it.go_on_to(look.started, at, now))?;
        (answers.first? <= at).then_some(answers.heard)
    }
}

#[cfg(test)]
mod tests {
    use super::super::Ping;
    use super::*;

    const MS: u64 = 1_000_000;

    /// A peer's clock is 9 s ahead, unless one of the two has been stopped.
    const AHEAD: u64 = 9_000;

    impl Silences {
        fn answer(&mut self, asked_ms: u64, peer_ms: u64, heard_ms: u64) {
            let pong = Pong { ping: Ping(asked_ms * MS), started: 0, nanos: peer_ms * MS };
            self.hear(1.into(), pong, Moment(heard_ms * MS));
        }

        fn answer_promptly(&mut self, ms: std::ops::RangeInclusive<u64>) {
            ms.step_by(100).for_each(|ms| self.answer(ms, ms + AHEAD, ms));
        }

        fn takes(&self, peer_ms: u64, now_ms: u64) -> bool {
            let look = Look { node: 1.into(), started: 0, nanos: peer_ms * MS };
            self.heard_since(look, Moment(now_ms * MS)).is_some()
        }
    }

    #[test]
    fn a_look_holds_for_as_long_as_its_node_is_heard_however_far_away() {
        for way_ms in [0, 400] {
            let mut leader = Silences::default();
            assert!(!leader.takes(AHEAD, 0));
            for ms in (0..60_000).step_by(100) {
                leader.answer(ms, ms + way_ms + AHEAD, ms + 2 * way_ms);
                assert!(ms < 2_000 || leader.takes(2_000 + AHEAD, ms + 2 * way_ms + 99), "{ms}");
            }
        }
    }

    #[test]
    fn a_look_from_before_a_silence_is_late_in_whichever_order_the_answers_then_come() {
        let mut leader = Silences::default();
        leader.answer_promptly(0..=1_000);
        let look = 1_150 + AHEAD;
        assert!(leader.takes(look, 1_150));
        assert!(!leader.takes(look, 1_700));
        // These were written before the look, and have been stuck like the attempt.
        for ms in [1_100, 1_140] {
            leader.answer(ms, ms + AHEAD, 1_700);
            assert!(!leader.takes(look, 1_700));
        }
        leader.answer_promptly(1_700..=5_000);
        assert!(!leader.takes(look, 5_000));
        assert!(leader.takes(1_800 + AHEAD, 5_000));
    }

    #[test]
    fn a_silence_that_only_the_peers_clock_has_counted_is_one_too() {
        let mut leader = Silences::default();
        leader.answer_promptly(0..=1_000);
        assert!(!leader.takes(2_000 + AHEAD, 1_001));
        for ms in [1_001, 1_002] {
            leader.answer(ms, ms + 2_000 + AHEAD, ms);
        }
        assert!(!leader.takes(1_050 + AHEAD, 1_002));
        assert!(leader.takes(3_002 + AHEAD, 1_002));
    }

    #[test]
    fn the_look_of_an_earlier_process_is_late() {
        let mut leader = Silences::default();
        leader.answer_promptly(0..=1_000);
        let look = Look { node: 1.into(), started: 7, nanos: (1_000 + AHEAD) * MS };
        assert_eq!(leader.heard_since(look, Moment(1_000 * MS)), None);
    }
}
