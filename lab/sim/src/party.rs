//! Who takes part in a run.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::LazyLock;

use inforce_protocol::{CacheName, NodeName, RelayId, Roster, SiteName};

const NODE_NAMES: [&str; 7] = ["n0", "n1", "n2", "n3", "n4", "n5", "n6"];
const STATION_NAMES: [&str; 6] = ["r0", "r1", "r2", "r3", "r4", "r5"];
const SITE_NAMES: [&str; 2] = ["east", "west"];

/// One of the machines that may run a node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NodeId(pub(crate) usize);

/// One of the servers, each of which runs a cache and a worker.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ServerId(pub(crate) usize);

/// One of the machines that run a relay apart from the nodes. Each site has up to three.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StationId(pub(crate) usize);

/// Where a relay runs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RelayAt {
    Node(NodeId),
    Station(StationId),
}

/// Either end of a link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Party {
    Node(NodeId),
    Station(StationId),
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
        static NAMES: LazyLock<[NodeName; NodeId::COUNT]> =
            LazyLock::new(|| NODE_NAMES.map(|it| it.parse().expect("a well-formed name")));
        NAMES[self.0]
    }

    pub(crate) fn of(name: NodeName) -> Self {
        Self(NODE_NAMES.iter().position(|known| *known == name.as_str()).expect("a known node"))
    }
}

impl ServerId {
    /// The most in a run that has no crowd.
    pub(crate) const FEW: usize = 5;

    /// A number has to fit the first byte of an incarnation.
    pub(crate) const MAX_COUNT: usize = 250;

    pub(crate) fn name(self) -> CacheName {
        self.to_string().parse().expect("a well-formed name")
    }
}

impl StationId {
    pub(crate) const COUNT: usize = STATION_NAMES.len();
    pub(crate) const PER_SITE: usize = Self::COUNT / SITE_NAMES.len();

    pub(crate) fn site(self) -> usize {
        self.0 / Self::PER_SITE
    }
}

impl RelayAt {
    pub(crate) const COUNT: usize = NodeId::COUNT + StationId::COUNT;

    pub(crate) fn party(self) -> Party {
        match self {
            Self::Node(node) => Party::Node(node),
            Self::Station(station) => Party::Station(station),
        }
    }

    pub(crate) fn index(self) -> usize {
        self.party().index()
    }

    pub(crate) fn id(self) -> RelayId {
        match self {
            Self::Node(node) => RelayId::Node(node.name()),
            Self::Station(it) => {
                RelayId::Apart(STATION_NAMES[it.0].parse().expect("a well-formed name"))
            }
        }
    }

    pub(crate) fn site_name(self) -> Option<SiteName> {
        let Self::Station(station) = self else { return None };
        SITE_NAMES[station.site()].parse().ok()
    }

    pub(crate) fn of(id: RelayId) -> Self {
        let station = STATION_NAMES.iter().position(|known| *known == id.as_str());
        match id {
            RelayId::Node(name) => Self::Node(NodeId::of(name)),
            RelayId::Apart(_) => Self::Station(StationId(station.expect("a known relay"))),
        }
    }
}

impl fmt::Debug for RelayAt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self}")
    }
}

impl fmt::Display for RelayAt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => write!(f, "{node}'s relay"),
            Self::Station(station) => f.write_str(STATION_NAMES[station.0]),
        }
    }
}

pub(crate) fn roster_of(nodes: &Nodes) -> Roster {
    Roster(nodes.iter().map(|node| node.name()).collect())
}

impl Party {
    pub(crate) fn index(self) -> usize {
        match self {
            Self::Node(node) => node.0,
            Self::Station(station) => NodeId::COUNT + station.0,
            Self::Server(server) => RelayAt::COUNT + server.0,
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
        write!(f, "s{}", self.0)
    }
}

impl fmt::Debug for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => write!(f, "{node}"),
            Self::Station(station) => f.write_str(STATION_NAMES[station.0]),
            Self::Server(server) => write!(f, "{server}"),
        }
    }
}
