//! What a node tells a peer that is repairing. It does so at any time, in its own repair too.

use std::collections::BTreeSet;

use inforce_protocol::NodeName;
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use crate::disk::{Contents, Integrity};
use crate::types::{Addresses, Entry, LogId, is_majority};

/// A node's state at one moment, unsynced entries included (D1).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) run_id: u64,
    pub(crate) term: u64,
    pub(crate) last: Option<LogId>,
    pub(crate) electorate: Electorate,
    /// Whether the node believes that it leads. Only a hint of whom to ask.
    pub(crate) leads: bool,
    pub(crate) integrity: Integrity,
    /// How many appends and snapshots this run has answered (D6).
    pub(crate) answered: u64,
    /// Differs between the logs from before and after a restore or a skip.
    pub(crate) history: Option<u64>,
}

impl Report {
    pub(crate) fn new(run_id: u64, log: &Contents) -> Self {
        Self {
            run_id,
            term: log.term(),
            last: log.last().max(log.snapshot().last),
            electorate: Electorate::new(log),
            leads: false,
            integrity: Integrity::of(log, None),
            answered: 0,
            history: log.snapshot().founding,
        }
    }
}

/// Who may have voted, or acknowledged an entry, by one node's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Electorate {
    /// The voters, and those that were until lately. A removed voter is kept until a later change
    /// of members has committed, since that one was written after the removal had (D1).
    pub(crate) voters: Addresses,
    /// The current voters: one set, or two during a change.
    sets: Vec<BTreeSet<NodeName>>,
}

impl Electorate {
    fn new(log: &Contents) -> Self {
        let memberships = log.recent_memberships();
        let voters = memberships.iter().flat_map(|members| {
            members.voter_ids().filter_map(|name| Some((name, members.get_node(&name)?.clone())))
        });
        let sets = memberships.last().map(|members| members.get_joint_config().clone());
        Self { voters: voters.collect(), sets: sets.unwrap_or_default() }
    }

    /// Whether `name` votes once any change that is under way has ended.
    pub(crate) fn will_include(&self, name: &NodeName) -> bool {
        self.sets.last().is_some_and(|voters| voters.contains(name))
    }

    pub(super) fn has_majority(&self, counts: impl Fn(&NodeName) -> bool) -> bool {
        is_majority(&self.sets, counts)
    }

    /// D4.
    pub(crate) fn has_majority_without(&self, absent: &BTreeSet<NodeName>) -> bool {
        self.has_majority(|name| !absent.contains(name))
    }
}

/// Some entries of a node's log, read at one moment with its term (D2).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    after: Option<LogId>,
    /// Empty if the log does not go on from `after`.
    pub(crate) entries: Vec<Entry>,
    pub(crate) term: u64,
    /// How many of the log's entries, from its very first, are known to be committed.
    pub(crate) committed: u64,
}

impl Piece {
    /// About `bytes` of the entries that follow `after`.
    pub(crate) fn cut(log: &Contents, after: Option<LogId>, bytes: usize) -> Self {
        let end = if log.holds(after) { u64::MAX } else { 0 };
        let entries = log.batch(after.next_index()..end, bytes);
        Self { after, entries, term: log.term(), committed: log.committed().next_index() }
    }

    /// Whether the piece makes a log that ends in `last` longer.
    pub(super) fn continues(&self, last: Option<LogId>) -> bool {
        self.after == last && !self.entries.is_empty()
    }
}
