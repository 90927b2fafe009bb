//! The rules for a node: it grants leases to relays, vouches and collects vouches.

mod closings;
mod collector;
mod doubt;
mod grantor;
mod holders;
mod lateness;
mod missing;
mod own_history;
mod relays;

pub use closings::{CLOSING_FOR, Closed, Closings};
pub use collector::{Collector, InForce};
pub use grantor::{Grantor, SURVEY_EVERY};
pub use lateness::{Cause, Lateness, Place};
pub use own_history::OwnHistory;
pub use relays::LinkCount;
