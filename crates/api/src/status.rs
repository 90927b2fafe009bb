//! `GET /v1/status`: the cluster and its caches, as one node sees them.

use inforce_protocol::{CacheName, ClockTrust, NodeName, Position, SiteName, Version};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Name, ScopeStatus, SlowWrite, Timestamp};

/// The cluster and its caches, as one node sees them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The node that answered.
    pub node: NodeName,
    /// What that node is doing.
    pub state: NodeState,
    /// The nodes that it must hear from before its disk counts as repaired (D4).
    pub waiting_for: Vec<NodeName>,
    /// Whether it hears from a majority of the roster. If not, the positions here may be long out
    /// of date.
    pub reaches_majority: bool,
    /// What is wrong, if no server seems able to answer checks.
    pub outage: Option<Outage>,
    /// What to do, if some servers refuse checks because they know of another history. They are
    /// loading, and so are not among the `caches`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub two_histories: Option<String>,
    /// Whether the cluster is the rehearsal of a restore, which no server follows.
    #[serde(default)]
    pub rehearsal: bool,
    /// Whether the cluster is sealed, and so takes no change ever again.
    #[serde(default)]
    pub sealed: bool,
    /// The leader, if it knows one.
    pub leader: Option<NodeName>,
    /// The leader's term.
    pub term: u64,
    /// The last position that is durable on a majority.
    pub committed: Position,
    /// The last position that every check reflects.
    pub in_force: Position,
    /// Every node, the answering one included.
    pub nodes: Vec<NodeStatus>,
    /// Every relay that it has heard from lately, the nodes' own included.
    #[serde(default)]
    pub relays: Vec<RelayStatus>,
    /// Every cache that those have heard from lately. One that is still loading has not spoken yet.
    pub caches: Vec<CacheStatus>,
    /// The servers and relays that hold only some of the stores. Needs `operate`.
    #[serde(default)]
    pub scopes: Vec<ScopeStatus>,
    /// The servers that have fallen silent while they may have sessions open. No removal is `verified`
    /// until each has reported, or has been struck off. A name is listed once for each such agent.
    #[serde(default)]
    pub missing_servers: Vec<CacheName>,
    /// The databases that feed stores.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sources: Vec<crate::SourceStatus>,
    /// The caches that a write is waiting for right now. So it is for a relay that is `lagging`.
    pub delaying: Vec<Delay>,
    /// Up to 5 of the writes that the answering node took in the last 10 minutes, the slowest first.
    /// Each took 25 ms or more, and was the slowest of its second.
    #[serde(default)]
    pub slowest_writes: Vec<SlowWrite>,
    /// The lengths of the caches' leases. Null if none of them is still running.
    pub leases: Option<LeaseLengths>,
    /// The cluster version, which the log is written in.
    #[schema(value_type = u32)]
    pub version: Version,
    /// If the answering node's release has a newer version: up to 12 members that lack it, or are
    /// nodes that it cannot reach. The version rises once there are none, and servers hold it back
    /// only for the nodes' `--upgrade-trial`.
    pub upgrade_waits_for: Vec<String>,
    /// The servers whose agent or private cache is of an older release than the answering node, and
    /// so lacks its fixes. Those that have no link to this node are listed as "a server of RELAY".
    #[serde(default)]
    pub older_servers: Vec<String>,
    /// The API tokens that need replacing, soonest first. Without `operate`, only your own.
    pub token_warnings: Vec<TokenWarning>,
    /// The identity providers that are turned away, and so deactivate nobody. Needs `operate`.
    pub stopped_providers: Vec<StoppedProvider>,
    /// The administrators who could be any of the directory's users, and so have no rights from its
    /// first deactivation on. Needs `operate`.
    pub unidentified_administrators: Vec<Name>,
    /// The size of the state, and its ceiling.
    pub size: Option<crate::StateSize>,
}

/// The lengths of the caches' latest leases, which grow with load and with late renewals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LeaseLengths {
    /// The shortest.
    pub shortest_ms: u64,
    /// The median: about what a silent server costs a write.
    pub median_ms: u64,
    /// The longest.
    pub longest_ms: u64,
}

impl LeaseLengths {
    /// Of these lengths in milliseconds, if there are any.
    pub fn of(lengths: impl IntoIterator<Item = u64>) -> Option<Self> {
        let mut all = Vec::from_iter(lengths);
        all.sort_unstable();
        let &shortest_ms = all.first()?;
        let &longest_ms = all.last()?;
        Some(Self { shortest_ms, median_ms: all[all.len() / 2], longest_ms })
    }
}

/// An API token that expires within 21 days, or that has expired and is still needed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenWarning {
    /// The administrator that it stands for.
    pub name: Name,
    /// What to revoke it by.
    pub id: Position,
    /// When it stops working.
    pub expires_at: Timestamp,
    /// Whether that has passed. It is then listed only if its holder has the right `provision`, or
    /// if it has been refused lately.
    pub expired: bool,
    /// When the answering node last refused it for having expired, if within 1 hour.
    pub refused_at: Option<Timestamp>,
}

/// An administrator with the right `provision` who is locked out, whose last token was revoked, or who
/// still sends one that is gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoppedProvider {
    /// The administrator.
    pub name: Name,
    /// What stops it, for people.
    pub why: String,
}

/// No server seems able to answer checks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outage {
    /// What the answering node sees.
    pub summary: String,
    /// What to do next.
    pub advice: String,
}

/// One node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// Its name.
    pub name: NodeName,
    /// Where other members reach it.
    pub address: String,
    /// Whether it is on the roster, rather than joining or leaving.
    pub voter: bool,
    /// What it is doing.
    pub state: NodeState,
    /// The last position that it has vouched for.
    pub vouched: Position,
}

/// What a node is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It is making sure that its disk has forgotten nothing (D1, D2), or waiting for `init`.
    Repairing,
    /// It takes part in the log, but does not yet both grant leases and vouch (N4).
    Starting,
    /// It grants leases and vouches.
    Serving,
    /// The answering node does not hear from it.
    Unreachable,
    /// Its disk hangs, so it leaves writes to the other nodes.
    Stalled,
    /// Its vouches are over 3 s behind another node's, so it helps no write.
    CatchingUp,
}

/// A relay, which holds leases from the nodes and grants shorter ones to caches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RelayStatus {
    /// Its name, or that of the node that it runs in.
    pub name: String,
    /// Its site. Null if it runs in a node.
    pub site: Option<SiteName>,
    /// Whether it holds the answering node's lease, and keeps up.
    pub state: RelayState,
    /// The last position that it has reported for all its caches.
    pub applied: Position,
    /// How long the answering node's leases last from its latest renewal: about what its death costs a write.
    pub lease_ms: u64,
    /// The time left on its longest lease from the answering node.
    pub lease_left_ms: u64,
    /// The caches that hold its leases.
    pub caches: u32,
    /// Its round trip to a majority of the nodes.
    pub round_trip_ms: u64,
    /// If so, it can prove the checks of a cache that trusts no clock.
    pub trusts_clock: bool,
    /// Whether its certificate says that it has a host to itself. Two such relays can prove them too.
    #[serde(default)]
    pub is_witness: bool,
}

/// Where a relay stands with the answering node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RelayState {
    /// It holds a lease and keeps up.
    Current,
    /// It holds a lease, but has itself fallen behind, so writes wait for it.
    Lagging,
    /// It holds no lease: it is down, starting or cut off.
    Lapsed,
}

/// One incarnation of a cache.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CacheStatus {
    /// The server that it runs on. Private caches on one server share the name.
    pub name: CacheName,
    /// Whether it answers checks.
    pub state: CacheState,
    /// The last position that it has reported.
    pub applied: Position,
    /// The relay that it follows.
    #[serde(default)]
    pub relay: String,
    /// That relay's site. Null if it runs in a node.
    pub site: Option<SiteName>,
    /// How long its leases last from its latest renewal.
    pub lease_ms: u64,
    /// The time left on its longest lease.
    pub lease_left_ms: u64,
    /// The clock that its checks go by: `steady` for its own, `host` for its hypervisor's too, or
    /// `none`, with which each check waits for a round trip to its relay.
    #[serde(default)]
    #[schema(value_type = String)]
    pub clock: ClockTrust,
}

/// Whether a cache answers checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CacheState {
    /// It answers checks, and keeps up.
    Current,
    /// It holds a lease but has fallen behind, so writes wait for it.
    Lagging,
    /// It has no lease, or says that it cannot answer in spite of one.
    Refusing,
}

/// A cache that keeps a committed change from being in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Delay {
    /// The server that it runs on.
    pub name: CacheName,
    /// The last position that it has reported.
    pub applied: Position,
    /// The relay whose report it holds back.
    #[serde(default)]
    pub relay: String,
    /// That relay's site. Null if it runs in a node.
    pub site: Option<SiteName>,
    /// The longest that it can still delay the change: after that, it is fenced out.
    pub lease_left_ms: u64,
}

/// `GET /v1/waits`: how long changes have lately waited for the caches, whichever node took them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Waits {
    /// For each of the last 120 seconds, oldest first: of the positions that came into force in
    /// it, the longest time since the answering node applied one. Null if there were none.
    pub longest_ms: Vec<Option<u64>>,
}
