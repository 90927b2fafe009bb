//! A node whose clock is provably behind goes by a peer's.
//!
//! Of two clocks that disagree, no vote can tell which is wrong. But time does not go back, so a clock
//! that shows less than a majority's clocks have already shown is the wrong one. Each node judges only
//! its own, since a peer's reading may merely have been delayed. It then borrows the earliest clock that
//! is not so proved wrong, for its own use and in what it reports. The vote is safe whatever a wrong
//! clock shows, so it is safe with a borrowed one too.

use std::collections::BTreeMap;
use std::time::Instant;

use inforce_protocol::NodeName;
use serde::{Deserialize, Serialize};

use super::{DELAY_MS, Reading, Readings};

/// What a node says of the time, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReport {
    pub(super) local_ms: u64,
    /// The time that it goes by instead, if its clock is behind.
    pub(super) borrowed_ms: Option<u64>,
}

impl ClockReport {
    pub(super) fn unix_ms(self) -> u64 {
        self.borrowed_ms.unwrap_or(self.local_ms)
    }
}

impl From<u64> for ClockReport {
    fn from(local_ms: u64) -> Self {
        Self { local_ms, borrowed_ms: None }
    }
}

/// Times that a majority's clocks have reached, and the peers that are behind them.
#[derive(Debug, Default)]
pub(super) struct Past {
    /// By the last entry that the log held at this start.
    pub(super) logged_ms: u64,
    /// By what this node has heard under its present roster.
    pub(super) witnessed_ms: u64,
    /// The own clocks of the peers that borrow another.
    borrowers: BTreeMap<NodeName, Reading>,
}

impl Readings {
    pub(super) fn report(&self, local_ms: u64, now: Instant) -> ClockReport {
        let past_ms = self.past.logged_ms.max(self.past.witnessed_ms);
        let is_behind = |unix_ms: u64| past_ms.saturating_sub(unix_ms) > DELAY_MS;
        if !is_behind(local_ms) {
            return local_ms.into();
        }
        let lenders = self.peers.iter().filter(|(peer, _)| !self.past.borrowers.contains_key(peer));
        let borrowed_ms = lenders.map(|(_, it)| it.by(now)).filter(|&it| !is_behind(it)).min();
        ClockReport { local_ms, borrowed_ms }
    }

    pub(super) fn hear_report(
        &mut self,
        peer: NodeName,
        report: ClockReport,
        local_ms: u64,
        at: Instant,
    ) {
        match report.borrowed_ms {
            Some(_) => self.past.borrowers.insert(peer, Reading { unix_ms: report.local_ms, at }),
            None => self.past.borrowers.remove(&peer),
        };
        let reading = Reading { unix_ms: report.unix_ms(), at };
        // First, so that a node borrows the very first clock that it hears.
        if !self.departed.contains(&peer) {
            self.peers.insert(peer, reading);
        }
        self.hear(peer, reading, self.report(local_ms, at).unix_ms());
        let witnessed_ms = self.witnessed(self.report(local_ms, at).unix_ms(), at);
        self.past.witnessed_ms = self.past.witnessed_ms.max(witnessed_ms.unwrap_or(0));
        // If most clocks were ahead and have been set right, it is the past that was wrong.
        if !self.members.is_empty() && self.is_with_majority(local_ms, at) {
            self.past.logged_ms = self.past.logged_ms.min(local_ms);
            self.past.witnessed_ms = self.past.witnessed_ms.min(local_ms);
        }
    }

    /// Whether so many peers' own clocks agree with `local_ms` that not all of them can be wrong.
    fn is_with_majority(&self, local_ms: u64, now: Instant) -> bool {
        let clocks =
            self.peers.iter().map(|(peer, it)| self.past.borrowers.get(peer).unwrap_or(it));
        clocks.filter(|it| it.by(now).abs_diff(local_ms) <= DELAY_MS).count() >= self.may_be_wrong()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const START_MS: u64 = 1 << 40;

    /// The running nodes of a cluster, which all hear each other ten times a second.
    struct Nodes {
        all: Vec<Readings>,
        now: Instant,
        true_ms: u64,
    }

    impl Nodes {
        fn start(running: usize, voters: u64, logged_ms: u64) -> Self {
            let node = |_| Readings {
                minority: voters as usize / 2,
                members: (0..voters).map(NodeName::from).collect(),
                past: Past { logged_ms, ..Past::default() },
                ..Readings::default()
            };
            Self { all: (0..running).map(node).collect(), now: Instant::now(), true_ms: START_MS }
        }

        /// Runs with clocks that have these errors. Returns how late each node then ends grants.
        fn run(&mut self, tenths: u32, errors_ms: &[i64]) -> Vec<i64> {
            let local = |true_ms: u64, node: usize| true_ms.saturating_add_signed(errors_ms[node]);
            let nodes = 0..self.all.len();
            for _ in 0..tenths {
                self.now += Duration::from_millis(100);
                self.true_ms += 100;
                for from in nodes.clone() {
                    let report = self.all[from].report(local(self.true_ms, from), self.now);
                    for to in nodes.clone().filter(|&to| to != from) {
                        self.all[to].hear_report(
                            (from as u64).into(),
                            report,
                            local(self.true_ms, to),
                            self.now,
                        );
                    }
                }
            }
            let lag = |(node, it): (usize, &mut Readings)| {
                let own = it.report(local(self.true_ms, node), self.now).unix_ms();
                self.true_ms as i64 - it.witnessed(own, self.now).unwrap() as i64
            };
            self.all.iter_mut().enumerate().map(lag).collect()
        }
    }

    #[test]
    fn a_clock_that_starts_before_the_log_delays_no_expiry_even_once_it_has_passed_the_log() {
        for error_ms in [-2_000, -60_000, -200 * 86_400_000] {
            assert_eq!(Nodes::start(2, 3, START_MS).run(1_000, &[error_ms, 0]), [0; 2]);
            assert_eq!(Nodes::start(3, 5, START_MS).run(1_000, &[error_ms, error_ms, 0]), [0; 3]);
        }
    }

    #[test]
    fn nor_does_one_that_is_set_back_a_little_or_in_steps() {
        for (steps, step_ms) in [(1, -4_000), (40, -200)] {
            let mut nodes = Nodes::start(2, 3, 0);
            (0..=steps).for_each(|step| drop(nodes.run(1, &[step * step_ms, 0])));
            assert_eq!(nodes.run(200, &[steps * step_ms, 0]), [0; 2]);
        }
    }

    #[test]
    fn a_clock_that_is_behind_lends_no_weight_to_one_that_is_ahead() {
        assert_eq!(Nodes::start(3, 5, START_MS).run(10, &[-60_000, 60_000, 0]), [0; 3]);
    }

    #[test]
    fn it_borrows_the_earliest_clock_that_is_not_behind() {
        let mut nodes = Nodes::start(3, 5, START_MS);
        nodes.run(10, &[-60_000, 60_000, 0]);
        let report = nodes.all[0].report(nodes.true_ms - 60_000, nodes.now);
        assert_eq!(report.borrowed_ms, Some(nodes.true_ms));
    }

    #[test]
    fn clocks_that_were_all_ahead_can_be_set_right_one_at_a_time() {
        let mut nodes = Nodes::start(3, 3, START_MS + 60_000);
        nodes.run(10, &[60_000; 3]);
        nodes.run(10, &[0, 60_000, 60_000]);
        assert_eq!(nodes.run(10, &[0, 0, 60_000]), [0; 3]);
    }
}
