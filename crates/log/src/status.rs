//! The log's status, for monitoring. It may be stale, so safety must never depend on it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use inforce_link::NodeAddress;
use inforce_protocol::{NodeName, Position};
use serde::{Deserialize, Serialize};

/// One node's view of the log.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// The start-up phase. The next two fields are set until the log is running, the others after.
    pub phase: Phase,
    /// The end of the node's log.
    pub last: Position,
    /// What the caches have told the node since it started.
    pub caches_seen: CachesSeen,
    /// The leader, if this node has heard from one in the last second.
    pub leader: Option<NodeName>,
    /// The highest term that the node has seen.
    pub term: u64,
    /// The last position that the node knows to be committed.
    pub committed: Position,
    /// The last position that the state machine has applied.
    pub applied: Position,
    /// The position of its snapshot.
    pub snapshot: Position,
    /// The last position that compaction has dropped from the log.
    pub compacted: Position,
    /// The last membership in its log, committed or not.
    pub members: Members,
    /// On the leader, how far each member's log is known to match.
    pub replicated: BTreeMap<NodeName, Position>,
    /// What the last round of the repair has found. It is set in every phase.
    pub standing: Standing,
}

/// D8: what has become of the history on a starting node's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// Its voters have shown neither of the other two.
    #[default]
    Unknown,
    /// Most of its voters hold it.
    Upheld,
    /// Most of its voters hold one later history, in which this node votes too.
    Outvoted,
}

impl Status {
    /// Whether this node acts as the leader, even if it is answered too late to count as one.
    pub fn holds_term(&self) -> bool {
        !self.replicated.is_empty()
    }
}

/// Caches can warn of a loss, but not rule one out: those that saw a change may be down too.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CachesSeen {
    /// How many caches have been heard.
    pub count: usize,
    /// The highest position that any of them has applied.
    pub highest: Position,
    /// The highest term of an entry that any of them has applied.
    pub term: u64,
    /// The latest generation that any of them follows (H1).
    pub generation: u64,
    /// How many requests have come from caches that other nodes were letting answer.
    pub answering: u64,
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
    /// The node reads its disk.
    #[default]
    Opening,
    /// S1: the node waits for an operator, having crashed on these entries or been told to.
    Parked(Vec<Position>),
    /// D1: no reachable node knows of a cluster.
    AwaitingInit,
    /// D4: there is no leader, and the node cannot go on without these members, which do not answer.
    WaitingFor(BTreeSet<NodeName>),
    /// D4: these voters, which are a majority, cannot tell what they have promised.
    TooFewWitnesses(BTreeSet<NodeName>),
    /// D8: this peer holds another history, in which the node votes or which most of its voters
    /// hold, and the node keeps to its own.
    OtherHistory(NodeName),
    /// D6: the node will go on without these members, once the others have heard no leader for 3 s.
    RulingOutLeader(BTreeSet<NodeName>),
    /// D2: the node copies what it lacks from this member.
    Copying(NodeName),
    /// The state machine loads the snapshot and the log. The node votes, but does not campaign.
    Loading,
    /// The node takes its full part in Raft.
    Running,
}

impl Phase {
    /// The command that ends this phase, and its risk, if the node cannot end it by itself.
    pub fn advice(&self) -> Option<String> {
        match self {
            Self::WaitingFor(absent) => Some(advice_on_absent(absent)),
            Self::TooFewWitnesses(lacking) => lacking.first().map(|first| {
                format!(
                    "Put back a good disk of {}, if there is one: that loses nothing. Failing that, \
                     restore a backup, or run `inforce excuse {first} --force` with an operator's \
                     --tls and a --peer for each node, to go on from the best log that is left. The \
                     risk: acknowledged changes that it lacks are lost, revocations included.",
                    names(lacking),
                )
            }),
            Self::OtherHistory(rival) => Some(format!(
                "If {rival} has the real cluster's log, stop this node, move its data directory \
                 away, and start it again: it then copies that log. If this node has, stop {rival}."
            )),
            _ => None,
        }
    }
}

fn advice_on_absent(absent: &BTreeSet<NodeName>) -> String {
    let commands: Vec<_> = absent.iter().map(|it| format!("`inforce excuse {it}`")).collect();
    format!(
        "Start {}: that loses nothing. If one already runs, `inforce doctor` on this node says \
         why it cannot be reached, as when it has another release. \
         Failing that, and if a majority remains, run {} with an \
         operator's --tls and a --peer for each other node. The risk: if a remaining disk is \
         old or was emptied, acknowledged changes are lost, revocations included. If no majority \
         remains, the nodes need `inforce restore`.",
        names(absent),
        commands.join(" and "),
    )
}

pub(crate) fn names(members: &BTreeSet<NodeName>) -> String {
    members.iter().map(NodeName::as_str).collect::<Vec<_>>().join(" and ")
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Opening => f.write_str("reading its disk"),
            Self::Parked(crashes) if crashes.is_empty() => f.write_str("parked for `inforce skip`"),
            Self::Parked(crashes) => {
                let positions: Vec<_> = crashes.iter().map(|it| it.0.to_string()).collect();
                let positions = positions.join(" ");
                write!(f, "parked after crashes: see the runbook on `inforce skip {positions}`")
            }
            Self::AwaitingInit => f.write_str(
                "empty, and waiting for its cluster, for `inforce restore`, or for `inforce init` \
                 if the cluster is new",
            ),
            Self::WaitingFor(absent) => write!(f, "waiting for a leader, or for {}", names(absent)),
            Self::TooFewWitnesses(lacking) => {
                write!(f, "waiting for an operator, for lack of a good disk at {}", names(lacking))
            }
            Self::OtherHistory(rival) => write!(f, "holding another history than {rival}"),
            Self::RulingOutLeader(absent) => {
                write!(f, "making sure that nobody leads, to go on without {}", names(absent))
            }
            Self::Copying(source) => write!(f, "copying the log from {source}"),
            Self::Loading => f.write_str("loading its state"),
            Self::Running => f.write_str("running"),
        }
    }
}
