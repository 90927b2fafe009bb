//! Who takes part in a run.

use std::collections::BTreeSet;
use std::fmt;

use inforce_protocol::{CacheName, NodeName, Roster};

const NODE_NAMES: [&str; 7] = ["n0", "n1", "n2", "n3", "n4", "n5", "n6"];
const SERVER_NAMES: [&str; 5] = ["s0", "s1", "s2", "s3", "s4"];

/// One of the machines that may run a node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NodeId(pub(crate) usize);

/// One of the servers, each of which runs a cache and a worker.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ServerId(pub(crate) usize);

/// Either end of a link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Party {
    Node(NodeId),
    Server(ServerId),
}

pub(crate) type Nodes = BTreeSet<NodeId>;

impl NodeId {
    /// Enough for two rosters of three that share no node.
    pub(crate) const COUNT: usize = NODE_NAMES.len();

    pub(crate) fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT).map(Self)
    }

    pub(crate) fn name(self) -> NodeName {
        NODE_NAMES[self.0].parse().expect("a well-formed name")
    }

    pub(crate) fn of(name: NodeName) -> Self {
        Self(NODE_NAMES.iter().position(|known| *known == name.as_str()).expect("a known node"))
    }
}

impl ServerId {
    pub(crate) const MAX_COUNT: usize = SERVER_NAMES.len();

    pub(crate) fn name(self) -> CacheName {
        SERVER_NAMES[self.0].parse().expect("a well-formed name")
    }

    pub(crate) fn of(name: CacheName) -> Self {
        Self(SERVER_NAMES.iter().position(|known| *known == name.as_str()).expect("a known server"))
    }
}

pub(crate) fn roster_of(nodes: &Nodes) -> Roster {
    Roster(nodes.iter().map(|node| node.name()).collect())
}

impl Party {
    pub(crate) const COUNT: usize = NodeId::COUNT + ServerId::MAX_COUNT;

    pub(crate) fn index(self) -> usize {
        match self {
            Self::Node(node) => node.0,
            Self::Server(server) => NodeId::COUNT + server.0,
        }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(NODE_NAMES[self.0])
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self}")
    }
}

impl fmt::Display for ServerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(SERVER_NAMES[self.0])
    }
}

impl fmt::Debug for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => write!(f, "{node}"),
            Self::Server(server) => write!(f, "{server}"),
        }
    }
}
