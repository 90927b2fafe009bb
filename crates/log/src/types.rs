//! The types that openraft is instantiated with, and their translation into the crate's words.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use bytes::Bytes;
use inforce_link::NodeAddress;
use inforce_protocol::{NodeName, Position};
use openraft::type_config::alias;
use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};

use crate::{Body, Committed, Stamp};

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Proposal,
        R = Bytes,
        NodeId = NodeName,
        Node = String,
        // One vote a term, which D2 relies on. The default would grant a second, to a higher name.
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, NodeName>,
);

pub(crate) type Entry = alias::EntryOf<Types>;
/// Compares by term, then index.
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = openraft::Membership<NodeName, String>;
pub(crate) type Addresses = BTreeMap<NodeName, String>;

/// What an entry costs beside its command, roughly.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// The payload of an ordinary entry.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub(crate) stamp: Stamp,
    pub(crate) command: Option<Bytes>,
}

// openraft prints entries in its diagnostics, where a command's contents do not belong.
impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.command.as_ref().map_or(0, Bytes::len))
    }
}

impl fmt::Debug for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Raft counts entries from zero, and positions from one.
pub(crate) fn position(id: Option<LogId>) -> Position {
    Position(id.next_index())
}

pub(crate) fn log_id(term: u64, index: u64) -> LogId {
    LogId::new(term.into(), index)
}

/// About how many bytes an entry takes, on the wire and on disk.
pub(crate) fn weight(entry: &Entry) -> usize {
    let command = match &entry.payload {
        EntryPayload::Normal(proposal) => proposal.command.as_ref(),
        EntryPayload::Blank | EntryPayload::Membership(_) => None,
    };
    ENTRY_OVERHEAD_BYTES + command.map_or(0, Bytes::len)
}

pub(crate) fn node_address((name, address): (&NodeName, &String)) -> NodeAddress {
    NodeAddress { name: *name, address: address.clone() }
}

pub(crate) fn addresses(nodes: &[NodeAddress]) -> Addresses {
    nodes.iter().map(|node| (node.name, node.address.clone())).collect()
}

/// The voters, unless Raft is passing from one set of them to the next.
pub(crate) fn settled_voters(members: &Membership) -> Option<BTreeSet<NodeName>> {
    match members.get_joint_config().as_slice() {
        [voters] => Some(voters.clone()),
        _ => None,
    }
}

/// Whether those who `count` are a majority of each of the `sets` of voters.
pub(crate) fn is_majority(sets: &[BTreeSet<NodeName>], count: impl Fn(&NodeName) -> bool) -> bool {
    sets.iter().all(|set| set.iter().filter(|name| count(name)).count() > set.len() / 2)
}

pub(crate) fn committed(entry: Entry) -> Committed {
    let body = match entry.payload {
        EntryPayload::Blank => Body::Blank,
        EntryPayload::Normal(Proposal { stamp, command }) => Body::Proposed { stamp, command },
        EntryPayload::Membership(members) => Body::Members {
            nodes: members.nodes().map(node_address).collect(),
            voters: settled_voters(&members),
        },
    };
    Committed { position: position(Some(entry.log_id)), term: entry.log_id.leader_id.term, body }
}
