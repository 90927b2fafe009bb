//! Where the time of a write went, and whom it waited for.

use std::fmt::{self, Display, Formatter};

use inforce_protocol::{CacheName, Position, SiteName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Timestamp;

const SLOW_US: u64 = 100_000;

/// Where the time of a write went. A retry describes its own wait, and not the first attempt's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Timing {
    /// How long each phase took.
    #[serde(flatten)]
    pub phases: Phases,
    /// Up to 4 servers or relays that it waited for, the longest first. A short wait may have
    /// no name. Whoever may see only their own stores is told none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub waited_for: Vec<WaitedFor>,
}

/// The phases of a write, in microseconds. They follow one another, from the request's arrival to its reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Phases {
    /// Reading the request, and waiting for a leader and for its turn.
    pub queue_us: u64,
    /// Getting it to the leader and onto a majority's disks, and applying it. For a large request,
    /// that covers all its pieces and their turns.
    pub commit_us: u64,
    /// Waiting until every server had it, or had run out of its lease.
    pub servers_us: u64,
    /// Waiting for the held sessions that it took away to close.
    pub sessions_us: u64,
    /// What was left of judging its receipt, which begins at the commit.
    pub receipt_us: u64,
}

/// A server or a relay that held a write up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WaitedFor {
    /// The server. It is absent if the relay was late itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub server: Option<CacheName>,
    /// The relay, or the node that it runs in.
    pub relay: String,
    /// That relay's site. It is absent if the relay runs in a node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<SiteName>,
    /// About how long after its commit the write was still waiting for it.
    pub waited_ms: u64,
}

/// One of the slowest writes that a node has lately taken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SlowWrite {
    /// When it was answered.
    pub at: Timestamp,
    /// Its place in the log.
    pub position: Position,
    /// The time from its arrival until then.
    pub waited_ms: u64,
    /// Where that went.
    pub timing: Timing,
}

impl Phases {
    /// Each phase's name and its microseconds, in order.
    pub fn named(&self) -> [(&'static str, u64); 5] {
        [
            ("queue", self.queue_us),
            ("commit", self.commit_us),
            ("servers", self.servers_us),
            ("sessions", self.sessions_us),
            ("receipt", self.receipt_us),
        ]
    }

    /// The microseconds of all of them.
    pub fn total_us(&self) -> u64 {
        self.named().iter().fold(0, |sum, (_, us)| sum.saturating_add(*us))
    }
}

impl Timing {
    /// Whether it is worth a person's attention: it took 100 ms, or somebody held it up.
    pub fn is_slow(&self) -> bool {
        self.phases.total_us() >= SLOW_US || !self.waited_for.is_empty()
    }

    /// Those that it waited for, in words, if there were any.
    pub fn causes(&self) -> Option<String> {
        let causes = Vec::from_iter(self.waited_for.iter().map(ToString::to_string));
        (!causes.is_empty()).then(|| causes.join(", "))
    }
}

impl Display for Phases {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let phases = self.named().map(|(name, us)| format!("{name} {:.1}", us as f64 / 1e3));
        write!(f, "{} ms", phases.join(", "))
    }
}

impl Display for WaitedFor {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { server, relay, site, waited_ms } = self;
        if let Some(server) = server {
            write!(f, "{server} behind ")?;
        }
        match site {
            Some(site) => write!(f, "relay {relay} of {site} ({waited_ms} ms)"),
            None => write!(f, "the relay in {relay} ({waited_ms} ms)"),
        }
    }
}
