//! D1(b): without a leader, a node asks every other voter, round after round.
//!
//! One round is not enough. A leader may commit an entry just after one voter has answered, and
//! lose its own unsynced copy in a restart just before it answers itself. Two rounds that reach
//! the same runs rule that out.
//!
//! If a voter is absent, the node falls back on its watermark (D5), or on a majority of others (D6).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use inforce_link::NodeAddress;
use inforce_protocol::NodeName;

use super::Report;
use super::report::Electorate;
use crate::Phase;
use crate::disk::Integrity::{Intact, KnownBad};
use crate::types::{Addresses, LogId, node_address};

/// D6: longer than D7's timeout, even if one clock runs 10% fast and the other 10% slow.
const QUIET_TIME: Duration = Duration::from_secs(3);

/// How high the node's term and log could have been before it started: T and M of D1.
#[derive(Debug, PartialEq)]
pub(super) struct Target {
    pub(super) term: u64,
    pub(super) last: Option<LogId>,
    /// The peers whose logs reached `last`.
    pub(super) holders: Vec<NodeAddress>,
}

/// What follows from a round.
#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Found(Target),
    AskAgain,
    Wait(Phase),
}

/// The rounds so far. Each must begin after the last has ended.
pub(super) struct Survey {
    name: NodeName,
    /// Every node that anybody has named. Asking one too many does no harm.
    known: Addresses,
    /// Who answered in the last round.
    run_ids: BTreeMap<NodeName, u64>,
    /// Each peer's run and count of answers to leaders, and since when those have not changed.
    quiet: BTreeMap<NodeName, ((u64, u64), Duration)>,
}

impl Survey {
    pub(super) fn new(name: NodeName, seeds: Addresses) -> Self {
        Self { name, known: seeds, run_ids: BTreeMap::new(), quiet: BTreeMap::new() }
    }

    pub(super) fn meet(&mut self, peers: Addresses) {
        self.known.extend(peers);
    }

    /// Whom to ask in the next round. The node's own disk may be old, so its addresses come last.
    pub(super) fn peers(&mut self, own: &Report) -> Addresses {
        for (name, address) in &own.electorate.voters {
            self.known.entry(*name).or_insert_with(|| address.clone());
        }
        self.known.remove(&self.name);
        self.known.clone()
    }

    /// Takes in a round, all of whose reports were made within `round`.
    pub(super) fn judge(
        &mut self,
        own: Report,
        heard: BTreeMap<NodeName, Report>,
        round: Range<Duration>,
        excused: &BTreeSet<NodeName>,
    ) -> Verdict {
        let run_ids = heard.iter().map(|(name, report)| (*name, report.run_id)).collect();
        let before = std::mem::replace(&mut self.run_ids, run_ids);
        self.note_activity(&heard, round.end);
        let highest = [&own].into_iter().chain(heard.values()).max_by_key(|report| report.last);
        let electorate = &highest.unwrap_or(&own).electorate;
        if electorate.voters.is_empty() {
            return Verdict::Wait(Phase::AwaitingInit);
        }

        let others = electorate.voters.iter().filter(|(name, _)| **name != self.name);
        let (present, absent): (Addresses, Addresses) = others
            .map(|(name, address)| (*name, address.clone()))
            .partition(|(name, _)| heard.contains_key(name));
        let absent_names: BTreeSet<_> = absent.keys().copied().collect();
        self.known.extend(absent);

        let awaited = if electorate.has_majority_without(&absent_names) {
            &absent_names - excused
        } else {
            absent_names
        };
        if !awaited.is_empty() {
            self.fall_back(&own, &heard, electorate, round.start, awaited)
        } else if present.keys().all(|name| before.get(name) == self.run_ids.get(name)) {
            Verdict::Found(self.target(&heard))
        } else {
            Verdict::AskAgain
        }
    }

    fn note_activity(&mut self, heard: &BTreeMap<NodeName, Report>, now: Duration) {
        for (name, report) in heard {
            let activity = (report.run_id, report.answered);
            if self.quiet.get(name).is_none_or(|(before, _)| *before != activity) {
                self.quiet.insert(*name, (activity, now));
            }
        }
    }

    /// D5 and D6. A node never hears itself, so D6 does not count it.
    fn fall_back(
        &self,
        own: &Report,
        heard: &BTreeMap<NodeName, Report>,
        electorate: &Electorate,
        asked: Duration,
        absent: BTreeSet<NodeName>,
    ) -> Verdict {
        let sound = |name: &NodeName| heard.get(name).filter(|it| it.integrity != KnownBad);
        // An intact disk may have missed a skip (S1), which no such majority can have. Waiting for
        // one costs nothing, since Raft needs it too.
        let shares_history = |name: &NodeName| {
            *name == self.name || sound(name).is_some_and(|it| it.history == own.history)
        };
        let witness = |name: &NodeName| sound(name).is_some();
        let is_quiet = |name: &NodeName| self.quiet[name].1 + QUIET_TIME <= asked;
        if own.integrity == Intact && electorate.has_majority(shares_history) {
            Verdict::Found(Target { term: own.term, last: own.last, holders: Vec::new() })
        } else if own.integrity == KnownBad || !electorate.has_majority(witness) {
            Verdict::Wait(Phase::WaitingFor(absent))
        } else if electorate.has_majority(|name| witness(name) && is_quiet(name)) {
            Verdict::Found(self.target(heard))
        } else {
            Verdict::Wait(Phase::RulingOutLeader(absent))
        }
    }

    fn target(&self, heard: &BTreeMap<NodeName, Report>) -> Target {
        let term = heard.values().map(|report| report.term).max().unwrap_or(0);
        let last = heard.values().filter_map(|report| report.last).max();
        let holds = |name| heard.get(name).is_some_and(|report| report.last == last);
        let holders = self.known.iter().filter(|(name, _)| holds(*name));
        Target { term, last, holders: holders.map(node_address).collect() }
    }
}
