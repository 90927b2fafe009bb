//! What a log says about itself. None of it is fit to decide anything that must be right.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use inforce_link::NodeAddress;
use inforce_protocol::{NodeName, Position};

/// One node's view of the log.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// How far its start has come. The other fields are empty until it is running.
    pub phase: Phase,
    /// The leader, if this node has heard from one in the last second.
    pub leader: Option<NodeName>,
    /// The highest term that it has seen.
    pub term: u64,
    /// The last position that it knows to be committed.
    pub committed: Position,
    /// The last position that its machine has applied.
    pub applied: Position,
    /// The position of its snapshot.
    pub snapshot: Position,
    /// The last position that it has dropped from its log.
    pub compacted: Position,
    /// The last membership in its log, committed or not.
    pub members: Members,
    /// On the leader, how far each member's log is known to match.
    pub replicated: BTreeMap<NodeName, Position>,
}

/// Who takes part in the log.
#[derive(Clone, Debug, Default)]
pub struct Members {
    /// Voters and learners.
    pub nodes: Vec<NodeAddress>,
    /// The voters, or none while Raft passes from one set of them to the next.
    pub voters: Option<BTreeSet<NodeName>>,
    /// The position of the entry that says so.
    pub since: Position,
}

/// The steps of a start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// It reads its disk.
    #[default]
    Opening,
    /// S1: it waits for an operator, having crashed on these entries or been told to.
    OnHold(Vec<Position>),
    /// D1: no node that it reaches knows of a cluster.
    AwaitingInit,
    /// D1: there is no leader, and these members do not answer.
    WaitingFor(BTreeSet<NodeName>),
    /// D2: it copies what it lacks from this member.
    Copying(NodeName),
    /// Its machine loads the snapshot and the log.
    Loading,
    /// It takes part in Raft.
    Running,
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Opening => f.write_str("reading its disk"),
            Self::OnHold(crashes) if crashes.is_empty() => {
                f.write_str("on hold for `inforce skip`")
            }
            Self::OnHold(crashes) => {
                let positions: Vec<_> = crashes.iter().map(|it| it.0.to_string()).collect();
                let positions = positions.join(" ");
                write!(f, "on hold after crashes: see the runbook on `inforce skip {positions}`")
            }
            Self::AwaitingInit => f.write_str("waiting for `inforce init`, or for its cluster"),
            Self::WaitingFor(members) => {
                let names: Vec<_> = members.iter().map(NodeName::as_str).collect();
                write!(f, "waiting for a leader, or for {}", names.join(" and "))
            }
            Self::Copying(source) => write!(f, "copying the log from {source}"),
            Self::Loading => f.write_str("loading its state"),
            Self::Running => f.write_str("running"),
        }
    }
}
