//! What a cache and a relay say to each other, on the one link between them.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    CertificateId, ClockTrust, Generation, HoldTally, Incarnation, Lease, Leftover, Mark, Origin,
    Range, RequestId, SignedRecord,
};

/// From a cache to a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToRelay {
    /// Reports, and may ask for something.
    Request(CacheRequest),
    /// This incarnation's deadline is zero and will stay so (C5).
    Left(Incarnation),
    /// Comes before the report of its position, and again whenever it has changed (L3).
    Holds(HoldTally),
    /// Comes before the next report (L7).
    Leftover(Leftover),
    /// The link's incarnation is leaving, and no session that it had a hold for can be open (L2).
    SessionsEnded,
}

/// All that a cache has to say. Each says it all again, so only the newest matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheRequest {
    /// Who asks.
    pub incarnation: Incarnation,
    /// Which of its requests this is.
    pub id: RequestId,
    /// Its history (H1).
    pub origin: Origin,
    /// What its workers can see (C4).
    pub applied: Mark,
    /// What the answer is to bring.
    pub want: Want,
    /// Present if this relay is to feed it. A new number asks for the log after
    /// `applied`, whatever has been sent already. There is no other way to subscribe (C1).
    pub follow: Option<u32>,
    /// How it is.
    pub health: Health,
}

/// What a cache asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Want {
    /// No answer: this is only a report.
    Nothing,
    /// An answer at once, without a lease.
    News,
    /// An empty lease at once, which confirms a round (C10).
    Confirmation,
    /// A lease.
    Lease {
        /// How long it should last from when it is granted, if that is fixed. Otherwise the relay decides.
        length: Duration,
        /// The cache is so far away that a shorter one would be over before the next arrived.
        least: Duration,
        /// Whether it cannot wait for the cache's next turn.
        at_once: bool,
    },
}

/// What a cache says of itself. It informs the policy and `status`, and can harm no other cache's answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// Whether its deadline has passed.
    pub refusing: bool,
    /// While it refuses, the term of the last entry that it has applied (D4). Otherwise 0.
    pub term: u64,
    /// While it refuses, the generation of its history (D8).
    pub generation: Option<Generation>,
    /// Whether it is its server's agent, and not one of a number of private caches.
    pub is_agent: bool,
    /// Whether an operator has fixed the length of its leases.
    pub has_fixed_lease: bool,
    /// Whether it depends on the relays inside the nodes (R3).
    pub uses_nodes: bool,
    /// Whether this is the one relay that is to [count](crate::Headcount) it.
    pub is_registered: bool,
    /// Whether it follows this relay only besides its home.
    pub is_spare: bool,
    /// The clock that its checks go by.
    pub clock: ClockTrust,
    /// Whether it has holds, or is about to (L1).
    pub has_holds: bool,
}

/// From a relay to a cache.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromRelay {
    /// Answers a request, or says that the relay's readiness has changed.
    Grant(Grant),
    /// The next stretch of the log. Its delta continues the parts sent since the last range.
    Range(Range),
    /// A piece of a long delta. Grants may come between the pieces.
    Part(Bytes),
    /// Neither the relay nor its nodes have the log after the cache's position any longer.
    Compacted,
    /// Founding records. They come before the first grant, and whenever they change (H1).
    Records(Vec<SignedRecord>),
    /// The revoked certificates, which a stolen relay would keep from the caches that it feeds.
    Revoked(Vec<CertificateId>),
    /// The server's scope has changed since the cache's position, so it must load afresh (O2).
    Rescoped,
    /// The relay's own scope has changed since the cache's position, so only others have that log (O2).
    Skipped,
}

/// A relay's answer to a [`CacheRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// Who asked.
    pub incarnation: Incarnation,
    /// The request from whose sending the lease counts (C2).
    pub id: RequestId,
    /// Its length need not be what was asked for, and includes the time `added`.
    pub lease: Option<Lease>,
    /// How much of the time `held` the relay has added to the length (T7).
    pub added: Duration,
    /// Whether the nodes that back the lease know that the cache has holds (L1).
    pub covers_holds: bool,
    /// In place of `lease`, one that only the relay's own node backs. It is of no use by itself (T12).
    pub partial: Option<Lease>,
    /// Whether the relay would make a good home.
    pub readiness: Readiness,
    /// How many servers it has lately heard.
    pub servers: u32,
    /// The relay's history, unless it is [starting](Readiness::Starting).
    pub origin: Origin,
    /// How much of that it has.
    pub latest: Mark,
    /// For how long the relay had the request.
    pub held: Duration,
    /// How long after this grant the next is due.
    pub next_turn: Duration,
    /// How long the relay may need for an answer that cannot wait.
    pub cycle: Duration,
    /// What the nodes' wall clocks showed when the request arrived, in Unix milliseconds (C8).
    pub unix_ms: u64,
}

/// How well a relay can serve, from the best to the worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Readiness {
    /// A majority of the nodes has lately given it leases that it can use.
    Ready,
    /// It serves, but is slow, short of leases or about to leave, so another would be better.
    Reluctant,
    /// It hears a majority, and lacks some of the log that their leases demand.
    CatchingUp,
    /// It hears no majority, but its own node grants it leases, and so it grants partial ones (T12).
    Alone,
    /// It hears no majority that grants leases.
    CutOff,
    /// It follows no history, or is leaving.
    #[default]
    Starting,
}

impl Readiness {
    /// Whether it can be expected to grant leases.
    pub fn grants(self) -> bool {
        self <= Self::Reluctant
    }

    /// The same, if partial leases will do.
    pub(crate) fn grants_anything(self) -> bool {
        self.grants() || self == Self::Alone
    }

    /// Whether every cache should hear at once of a change to `other`. Those whose home it is hear of
    /// the rest with their next grant.
    pub(crate) fn differs_much(self, other: Self) -> bool {
        self.max(Self::Reluctant) != other.max(Self::Reluctant)
    }
}
