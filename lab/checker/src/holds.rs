//! What is recorded of holds: each session of an application, and what receipts say of them.

use serde::{Deserialize, Serialize};

use crate::history::{Moment, Position, Server, Span};
use crate::ward::{Triple, Ward};

/// One session under a hold, once it has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Session {
    /// Where it was.
    pub server: Server,
    /// The ward of grants that it was about.
    pub ward: Ward,
    /// What it held.
    pub question: Triple,
    /// The position at which the hold was taken.
    pub held: Position,
    /// The last at which it was said to stand.
    pub current: Position,
    /// From after the hold was taken, until before any confirmation was sent.
    pub open: Span,
    /// When it was last said to stand.
    pub heard: Moment,
    /// When the application knew that it had to end.
    pub told: Moment,
    /// Why.
    pub ending: Ending,
    /// Whether the application then confirmed that.
    pub confirmed: bool,
}

/// Why a session ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// The agent said that the entry at this position had taken the hold away.
    Denied(Position),
    /// The agent gave another reason, hung up or fell silent.
    NotCurrent,
    /// The application hung up.
    Abandoned,
}

/// What one acknowledgement said of holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HoldsReceipt {
    /// The write's position.
    pub position: Position,
    /// A moment after the reply.
    pub at: Moment,
    /// The holds that were confirmed.
    pub closed: u32,
    /// Those that were not.
    pub unconfirmed: u32,
    /// If servers were unheard, the milliseconds in which their holds were to end.
    pub unheard_end_within_ms: Option<u32>,
}
