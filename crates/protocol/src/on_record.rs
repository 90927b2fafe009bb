//! The record of the servers that may have sessions open (L8).
//!
//! Rolls are in memory, and forget a silent cache once its holds must have been revoked. That its sessions
//! have also ended, only its server can say. So an agent has the log put it on record before its first
//! hold, and take it off after its last session. An agent that is on record and on no roll is *missing*,
//! and no removal is verified meanwhile. Nothing waits for it. The record outlasts every restart, so a
//! server that never returns stays missing until an operator strikes it off.
//!
//! A restore or a forced excuse may lose entries, so its record may lack an agent or keep one that has gone.
//! The new history therefore begins with a stand-in for all of them. Running agents go on record anew, and
//! the stand-in is missing until an operator, who alone can know of a silent server, strikes it off. No
//! cluster is spared that, since its first server with holds may have come after the backup.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Incarnation, Origin, Position};

/// The server under whose name the [stand-in](AgentId::STAND_IN) is missing.
pub const UNKNOWN_SERVERS: &str = "unknown-servers";

/// A random name of an agent's process. Each of its incarnations ends with it, so rolls name it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AgentId(pub u64);

impl AgentId {
    /// Stands for the agents of which a new history has lost track. No roll can speak for it.
    pub const STAND_IN: Self = Self(u64::MAX);

    /// The process whose incarnation `cache` is.
    pub fn of(cache: Incarnation) -> Self {
        Self((u128::from_le_bytes(cache.0) >> 64) as u64)
    }

    /// The name of one of its incarnations, given a `random` number.
    pub fn incarnation(self, random: u64) -> Incarnation {
        Incarnation((u128::from(self.0) << 64 | u128::from(random)).to_le_bytes())
    }
}

impl fmt::Display for AgentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl std::str::FromStr for AgentId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// Counts how often an agent has asked to go on record and off it. The log keeps the highest, so a
/// request that is repeated or overtaken undoes no later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stint(u64);

impl Stint {
    /// What an agent of release 0.4 says of the one before it. None can follow it.
    pub const LAST: Self = Self(u64::MAX - 1);

    /// More than any agent goes through while a request of its own is on its way.
    const LEAP: u64 = 1 << 32;

    /// One that undoes this, and every request that is as old. There is none after the last.
    pub fn far_beyond(self, has_sessions: bool) -> Option<Self> {
        let beyond = self.0.checked_add(Self::LEAP).filter(|&it| it < u64::MAX - Self::LEAP)?;
        Some(Self(beyond).saying(has_sessions))
    }

    /// Whether the agent may have sessions.
    pub fn is_on_record(self) -> bool {
        self.0 % 2 == 1
    }

    /// This one, if it says whether the agent `has_sessions`, and otherwise the next.
    #[must_use]
    pub fn saying(self, has_sessions: bool) -> Self {
        Self(self.0 + u64::from(self.is_on_record() != has_sessions))
    }
}

/// What an agent asks a node to have the log say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldsStatement {
    /// The history that the agent follows.
    pub origin: Origin,
    /// Itself, or the one that its server had before.
    pub agent: AgentId,
    /// Whether that may have sessions.
    pub stint: Stint,
}

/// A node's reply to a [`HoldsStatement`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recorded {
    /// The log says so from this position on.
    At(Position),
    /// The cluster's version has no such record yet.
    NotKept,
    /// This node cannot say, for this reason.
    Failed(String),
    /// From version 14 on: the log has this later stint. The agent's machine has been reverted, or
    /// another agent has spoken for it.
    Passed(Stint),
    /// From version 14 on: the agent that is said to have gone is on a roll.
    Heard,
}
