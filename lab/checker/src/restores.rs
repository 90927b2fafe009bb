//! What is recorded of a run in which the cluster is restored, so that there are several histories.
//!
//! A position then no longer says which state is meant, and an answer over HTTP names no history. So
//! the answers themselves must show it. Each grant of such a run is changed only once, in one
//! history, and a check that sees the change was answered from that history or from its backup.

use serde::{Deserialize, Serialize};

use crate::history::{Moment, Position, Server, Span};

/// A history's name, as version tokens give it.
pub type Origin = u64;

/// A position in one history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// The history.
    pub origin: Origin,
    /// The position.
    pub position: Position,
}

/// Numbers the run's grants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Key(pub u32);

impl Key {
    /// Whether the grant exists at the start, so that its one change revokes it.
    pub fn is_granted_at_first(self) -> bool {
        self.0.is_multiple_of(2)
    }
}

/// Something that happened in such a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// The operator made a history, and put it to use.
    Founding(Founding),
    /// The change of this grant was sent once. If it was acknowledged, this is where.
    Change(Key, Span, Option<Point>),
    /// A server was asked about a grant.
    Check(Check),
    /// Throughout the span this server had heard from no node of the newest history, or had lost its
    /// disk since.
    Uninformed(Server, Span),
    /// The nodes of this history ran again from this moment, within reach of servers that knew it
    /// to be replaced.
    Return(Origin, Moment),
}

/// The beginning of a history.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Founding {
    /// The history.
    pub origin: Origin,
    /// A moment before it existed.
    pub began: Moment,
    /// The backup that it was restored from.
    pub backup: Option<Point>,
    /// Whether no server was meant to follow it.
    pub is_rehearsal: bool,
}

/// One question, and what came of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    /// Who was asked.
    pub server: Server,
    /// From before the question until after the reply.
    pub span: Span,
    /// The last acknowledgement of the newest real history that the asker knew of beforehand.
    pub told: Point,
    /// What it was about.
    pub key: Key,
    /// What the server said.
    pub reply: Reply,
}

/// Whether a grant is allowed and at which position, or why the server refused.
pub type Reply = Result<(bool, Position), String>;
