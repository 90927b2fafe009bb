//! What is recorded: events by the administrator and the nemesis, rounds of checks by workers.

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use crate::time::{Moment, Span};
use crate::ward::{Op, Triple, Ward};

/// A place in the log, as replies name it.
pub type Position = u64;
/// A server's number, from zero.
pub type Server = usize;
/// A relay's number, from zero, whether it runs in a node or apart.
pub type Relay = usize;
/// A node's name.
pub type Node = String;

/// Anything recorded that is not a check.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// One clock timed every record, and every fault is recorded. Without this event, as when
    /// the recorders ran on separate machines, the rules about time are not judged.
    Staged(Stage),
    /// The administrator made up a request. It is recorded before it is first sent.
    Request(Request),
    /// The administrator sent a request, and this came of it.
    Attempt(Attempt),
    /// The administrator read all grants.
    Export(Export),
    /// The nemesis injected a fault and healed it.
    Fault(Fault),
    /// A stall monitor was kept waiting by the machine itself.
    Stall(StallMonitor, Span),
    /// A member died unexpectedly, or did not come back by itself.
    Failure(Moment, String),
    /// The administrator asked a node what is allowed.
    Inquiry(Inquiry),
    /// The administrator followed the audit trail from the first change to the last.
    Trail(Trail),
    /// The administrator stopped making up requests.
    Offer(Offer),
    /// The nemesis made agents load a snapshot from another.
    Sharing(Sharing),
    /// A node was asked for the leases that servers hold from relays.
    Leases(Leases),
    /// Throughout the span, these servers could reach no node but this one.
    OneNodeLeft(Vec<Server>, Node, Span),
    /// Throughout the span, this node's relay could get no leases from a majority, or reach no server.
    Isolated(Node, Span),
    /// Part of a run with several histories, which has rules of its own.
    Restores(crate::restores::Record),
    /// A node was asked for the leases that it has granted to relays.
    RelayLeases(Leases),
    /// The run's servers have holds.
    Holding,
    /// A session under a hold has ended.
    Session(crate::holds::Session),
    /// An attempt was acknowledged, with this word on holds.
    HoldsReceipt(crate::holds::HoldsReceipt),
    /// The nemesis changed a server's scope.
    Rescoping(Rescoping),
    /// The run upgrades the fleet, so no request may be given up.
    Upgrading,
}

/// A change of one server's scope.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rescoping {
    /// The server.
    pub server: Server,
    /// Where it is in the log.
    pub position: Position,
    /// A moment after the reply.
    pub acknowledged: Moment,
    /// Without one, the server holds everything.
    pub scope: Option<Held>,
}

/// What a scoped server holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held {
    /// The stores that had these numbers when it was given its scope.
    pub stores: Vec<u8>,
    /// Whether it holds the plain grants.
    pub grants: bool,
}

/// What is known of the leases that were granted between two looks at one node's status.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Leases {
    /// The node.
    pub node: Node,
    /// From before the previous look until after this one.
    pub span: Span,
    /// For each holder, the milliseconds within which all its leases end, from the end of the span.
    /// None if the node died without saying.
    pub left_ms: Option<Vec<u16>>,
}

/// What became of a wave of agents that were to load from another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sharing {
    /// Whether that other one was put out of action halfway.
    pub disturbed: bool,
    /// The agents that said that they had all of the snapshot from it.
    pub whole: u64,
    /// Those that said that they had some, and then turned to the node.
    pub part: u64,
}

/// A request that is first sent within this time of falling due is on time.
pub const PUNCTUAL: Duration = Duration::from_millis(100);

/// How well the administrator kept to the rate that was asked for.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Offer {
    /// The requests that fell due.
    pub due: u64,
    /// Those of them that it sent.
    pub sent: u64,
    /// Those of these that were not [`PUNCTUAL`].
    pub late: u64,
}

/// The setting of a run on one machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stage {
    /// The length of every cache's leases, unless it adapts.
    pub lease: Option<Duration>,
    /// How many nodes the roster has, except while one is being added.
    pub nodes: usize,
    /// How many servers there are.
    pub servers: usize,
    /// What the lines between the members add to a write, by their length alone.
    pub travel: Duration,
    /// Whether no member trusts its clock, so that every check travels those lines.
    pub trusts_no_clock: bool,
}

/// A batch of changes under one idempotency key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Its number in the run.
    pub id: u64,
    /// Its changes, in order.
    pub changes: Vec<(Ward, Op)>,
    /// What must hold for it to apply.
    pub precondition: Option<Precondition>,
}

impl Request {
    /// Whether its changes are to stores. No request has those and grants too.
    pub fn is_for_stores(&self) -> bool {
        self.changes.first().is_some_and(|(ward, _)| ward.scope().is_some())
    }
}

/// A grant that must exist, or must not.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Precondition {
    /// Where.
    pub ward: Ward,
    /// Which grant.
    pub grant: Triple,
    /// Whether it must exist.
    pub exists: bool,
}

/// One sending of a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    /// The request's id.
    pub request: u64,
    /// Whether it carried other changes than the id was first used for.
    pub altered: bool,
    /// The highest position acknowledged before it was sent.
    pub told: Position,
    /// From before sending until after the reply.
    pub span: Span,
    /// The reply.
    pub outcome: Outcome,
}

/// What the administrator learned from one attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Acknowledged.
    InForce(Position),
    /// This attempt changed nothing and never will.
    NotApplied,
    /// The request's precondition did not hold, or its store could not take it.
    PreconditionFailed,
    /// The id belongs to other changes.
    Conflict,
    /// It may apply, or have applied.
    Unknown,
    /// A reply that no well-formed request should get.
    Absurd(String),
}

/// Every grant at one position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Export {
    /// The highest position acknowledged before it was asked for.
    pub told: Position,
    /// The position it names.
    pub position: Position,
    /// Its rows.
    pub grants: Vec<(Ward, Triple)>,
    /// Its rows that belong to no ward.
    pub strangers: Vec<String>,
}

/// A node's word on which of some checks are allowed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inquiry {
    /// The highest position acknowledged before it was asked for.
    pub told: Position,
    /// The position that the reply names.
    pub position: Position,
    /// The ward that it was about.
    pub ward: Ward,
    /// The checks that it was about.
    pub asked: Vec<Triple>,
    /// Those that the reply allows. A row that is no check of this ward is none.
    pub allowed: Vec<Option<Triple>>,
}

/// The audit trail, as a client saw it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trail {
    /// What a watch gave, in its order: each position, and the request there if it names one.
    pub watched: Vec<(Position, Option<u64>)>,
    /// Each node's hash of its own copy in the end, or what it found wrong.
    pub hashes: Vec<Result<String, String>>,
}

/// One fault and its end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// Its kind, such as "kill the leader".
    pub kind: String,
    /// Whom it hit.
    pub reach: Reach,
    /// From before the fault was injected until its victims were back.
    pub span: Span,
    /// When it was certainly in full effect.
    pub held: Span,
    /// Whether the nemesis saw it take effect.
    pub fired: bool,
}

/// Whom a fault hits, and so what is still owed while it lasts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// Workers that hold no lease. Nobody else may notice.
    Workers,
    /// Servers that can get no lease. They must refuse.
    Silenced(Vec<Server>),
    /// Servers that can get leases only through one node. They must refuse while that node is
    /// [isolated](Event::Isolated), and may delay a write no more than silenced ones.
    Relayed(Vec<Server>),
    /// Servers that are slow or half connected. They may refuse.
    Hampered(Vec<Server>),
    /// A minority of the nodes, or the roster. Writes and checks must go on.
    Minority,
    /// The log's links between all nodes. No write may succeed, and checks must go on.
    Leaderless,
    /// A majority of the nodes. No write may succeed, and every server must refuse.
    Outage,
    /// Relays apart from the nodes. They may delay a write by one lease of their own.
    Relays(RelayFault),
    /// An agent that is stopped cleanly and started again. Its workers may wait, but must get answers.
    /// Only its HTTP port is closed meanwhile.
    Restarted(Server),
}

/// A fault on relays. A server that is listed in neither way must not notice it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayFault {
    /// The relays.
    pub relays: Vec<Relay>,
    /// Servers that are left only the nodes' relays. They must answer, but their checks may travel.
    pub detoured: Vec<Server>,
    /// Servers that are cut off with the relays. They must refuse once the relays' leases have ended.
    pub cut_off: Vec<Server>,
}

/// A thread that has nothing to do with the product, and measures the machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StallMonitor {
    /// Sleeps on this core, and notes when it wakes late.
    Core(usize),
    /// Syncs a small file beside the nodes' logs, and notes when that is slow.
    Disk,
}

/// One opened cache, in one run of one process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handle {
    /// The server it is on.
    pub server: Server,
    /// Its name in reports.
    pub name: String,
    /// If its own cache refuses, it asks the first so many servers.
    pub neighbours: usize,
}

/// A few checks in a row. It takes about 12 bytes, and two more for each check.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    /// A moment before the first check.
    pub began: Moment,
    /// Microseconds from then until after the last.
    pub took: u64,
    /// Its slowest check. Without one, the whole round counts as that.
    pub slowest: Option<Span>,
    /// The highest position that the asker knew to be acknowledged before the first check.
    pub told: Position,
    /// The ward it asked about.
    pub ward: Ward,
    /// The first question. The others follow by [`Triple::onwards`].
    pub first: Triple,
    /// How it asked.
    pub manner: Manner,
    /// What it got, one for each question.
    pub replies: Vec<Reply>,
}

impl Round {
    /// A moment after the last check.
    pub(crate) fn end(&self) -> Moment {
        Moment(self.began.0 + self.took)
    }
}

/// The ways to ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Manner {
    /// One plain check after another.
    Singly,
    /// Each with the token of the position this far past `told`.
    AtLeast(u64),
    /// All in one call.
    Together,
    /// Over the agent's HTTP API, behind which the handle may change.
    Http,
}

/// What one check got. Positions count from the round's `told`, which keeps them to a byte.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// Allowed, at this many positions past `told`.
    Allow(i64),
    /// Denied, at this many positions past `told`.
    Deny(i64),
    /// A retryable refusal. The reason is recorded only when it differs from the last.
    Refused(Option<String>),
    /// Any other error.
    Failed(String),
    /// There is no such store. The error names no position.
    NoStore,
    /// The store has no model, or not the one that the check was pinned to.
    NoModel,
    /// A retryable refusal that blames an overdue expiry.
    Overdue,
    /// The server does not hold what the question is about.
    OutOfScope,
}
