//! What a relay and a node say to each other about leases. Ranges have a link of their own, so that
//! none of this queues behind them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    CacheView, Generation, Incarnation, Lease, Mark, Origin, Position, RelayHolds, RequestId,
    SignedRecord, Version,
};

/// From a relay to a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToNode {
    /// Asks for a lease, which may be empty.
    Request(RelayRequest),
    /// Only reports.
    Report(Report),
    /// This incarnation has outwaited all that it granted (T6). The number is as in [`Report::nonce`].
    Left(Incarnation, u64),
    /// Describes its caches in a few numbers.
    Summary(Summary),
    /// Answers the [`FromNode::Survey`] of this number.
    Survey(u64, Vec<CacheView>),
    /// Comes before the requests and reports that rest on it (L4).
    Holds(RelayHolds),
}

/// A relay's word that no lease of its own lets a cache answer from before `applied` (T3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Who reports.
    pub incarnation: Incarnation,
    /// That of its last request to this node. The report holds only for the leases that were granted
    /// to that request, and to those that it followed (T11).
    pub nonce: u64,
    /// The position reported.
    pub applied: Mark,
    /// The tally of its caches at that position.
    pub census: Headcount,
    /// How far half of its servers have got. No answer depends on it.
    pub half_have: Position,
    /// How far it has got itself. Nor does any depend on this.
    pub head: Position,
}

/// A relay's part of a [`Census`](crate::Census).
///
/// A cache changes its home just when a write is held up, so both homes may report for it, or neither.
/// It is therefore counted where it is *registered*, which seldom changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headcount {
    /// The caches that are registered with the relay, wherever their home is.
    pub registered: u32,
    /// Those whose home it is, wherever they are registered.
    pub at_home: u32,
    /// Those of the last that lack the position.
    pub fenced: u32,
}

impl std::iter::Sum for Headcount {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            registered: sum.registered.saturating_add(part.registered),
            at_home: sum.at_home.saturating_add(part.at_home),
            fenced: sum.fenced.saturating_add(part.fenced),
        })
    }
}

/// A relay's request for a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayRequest {
    /// It names this request's own nonce.
    pub report: Report,
    /// Which of the relay's requests this is.
    pub id: RequestId,
    /// The nonce of its previous request to this node (T11).
    pub follows: u64,
    /// The history that it follows, if any.
    pub origin: Option<Origin>,
    /// How long the lease should last.
    pub length: Duration,
}

/// From a node to a relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromNode {
    /// Answers a request.
    Grant(NodeGrant),
    /// Founding records. They come before the first grant, and whenever they change (H1).
    Records(Vec<SignedRecord>),
    /// Asks for a list of the relay's caches, for `status`.
    Survey(u64),
    /// Answers a request, and names the [cadence](Fleet::cadence).
    PacedGrant(NodeGrant, Duration),
}

impl FromNode {
    /// The form in which a link carries it.
    pub fn for_link(self) -> Self {
        match self {
            Self::Grant(grant) => Self::PacedGrant(grant, grant.fleet.cadence),
            other => other,
        }
    }
}

impl NodeGrant {
    /// The same, with the `cadence` that has travelled beside it.
    pub fn with_cadence(self, cadence: Duration) -> Self {
        Self { fleet: Fleet { cadence, ..self.fleet }, ..self }
    }
}

/// A node's answer to a [`RelayRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeGrant {
    /// Who asked.
    pub incarnation: Incarnation,
    /// The request from whose sending the lease counts (C2).
    pub id: RequestId,
    /// There is none if the node is starting (N4), or serves no cache (H5, H6).
    pub lease: Option<Lease>,
    /// The node's history (H1).
    pub origin: Origin,
    /// How much of it the node has applied.
    pub latest: Mark,
    /// How much of that it has cut into ranges.
    pub fed: Position,
    /// The node's wall clock, in Unix milliseconds (C8).
    pub unix_ms: u64,
    /// What the relays have told it, taken together.
    pub fleet: Fleet,
}

/// All the caches, as far as a relay's policy needs to know them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fleet {
    /// How many there are.
    pub caches: u32,
    /// The lease that the median server needs.
    pub usual_lease: Duration,
    /// Their rounds begin whenever the wall clock shows a multiple of this.
    pub beat: Duration,
    /// A relay sends each node one message in this time. It travels [beside](FromNode::PacedGrant) the rest.
    #[serde(skip)]
    pub cadence: Duration,
}

/// A relay's caches in a few numbers, however many they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Who says so.
    pub incarnation: Incarnation,
    /// The servers that have lately used it as their home.
    pub servers: u32,
    /// Their caches.
    pub caches: u32,
    /// The caches that have a link to it and depend on the relays inside the nodes (R3).
    pub linked: u32,
    /// The lease that its median server needs.
    pub usual_lease: Duration,
    /// The time in which each of its caches has one turn.
    pub round: Duration,
    /// The [beat](Fleet::beat) that would suit it.
    pub needed_beat: Duration,
    /// To a majority of the nodes.
    pub round_trip: Duration,
    /// Whether it grants by its own clock, or asks the nodes each time (T9).
    pub trusts_clock: bool,
    /// The oldest version that any of its links speaks (V1).
    pub oldest_version: Option<Version>,
    /// What its caches know of the log.
    pub seen: Seen,
}

/// What caches know of the log, for nodes that may have lost it (D3, D4, D8).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    /// The servers that have spoken.
    pub servers: u32,
    /// Rises whenever a cache says that it still has a lease.
    pub answering: u64,
    /// The least that one has applied.
    pub lowest: Position,
    /// The most that one has applied.
    pub highest: Position,
    /// The highest term that one has named.
    pub term: u64,
    /// The latest generation that one has named.
    pub generation: Generation,
}

impl Seen {
    /// What these servers and some `others` have seen.
    pub(crate) fn and(self, others: Self) -> Self {
        let lowest = [self, others].into_iter().filter(|it| it.servers > 0).map(|it| it.lowest);
        Self {
            servers: self.servers.saturating_add(others.servers),
            answering: self.answering.saturating_add(others.answering),
            lowest: lowest.min().unwrap_or_default(),
            highest: self.highest.max(others.highest),
            term: self.term.max(others.term),
            generation: self.generation.max(others.generation),
        }
    }
}
