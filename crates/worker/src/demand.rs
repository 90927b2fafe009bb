//! What a check may ask for, and what it gets back.

use std::time::Duration;

use inforce_model::filter::Filter;
use inforce_protocol::{Position, Token};

/// What a check may ask for beyond being current.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// Refuse unless the answer reflects the write that returned this token.
    pub at_least: Option<Token>,
    /// How long the check may block the thread rather than refuse.
    pub wait: Wait,
}

/// What a check does when the cache refuses, and no neighbour answers. It never answers without a
/// lease.
///
/// Where no clock is trusted, a round trip is part of every check and does not count as waiting. It
/// ends with the lease at the latest. Only [`Cache::attempt`](crate::Cache::attempt) can avoid
/// blocking for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Wait {
    /// If the lease has only just lapsed, waits for the renewal until the grace period ends.
    #[default]
    Grace,
    /// Keeps trying for this long, whatever the refusal. Zero does not wait.
    For(Duration),
    /// Does not wait, and asks no neighbour either: for an event loop's own thread.
    NonBlocking,
}

/// The answer to a check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use = "a check that succeeds may still have denied"]
pub struct Decision {
    /// Whether the subject may go ahead.
    pub allowed: bool,
    /// The position of the state that gave the answer.
    pub position: Position,
    /// How the answer was obtained.
    pub via: Via,
}

/// The answer to a [`FilterQuestion`](crate::FilterQuestion).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// Which rows the subject may act on.
    pub filter: Filter,
    /// The state that gave it.
    pub token: Token,
    /// How it was obtained.
    pub via: Via,
}

/// Where the answers to many checks came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answered {
    /// The state that gave them all.
    pub token: Token,
    /// How they were obtained.
    pub via: Via,
}

/// How an answer was obtained.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Via {
    /// From the local cache, at once.
    Cache,
    /// From the local cache, after waiting.
    Waiting,
    /// From a neighbour, because the local cache refused.
    Neighbour,
}
