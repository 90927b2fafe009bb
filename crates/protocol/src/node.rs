//! The rules for a node: it grants leases to relays, vouches and collects vouches.

mod collector;
mod grantor;
mod own_history;
mod relays;

pub use collector::{Collector, InForce};
pub use grantor::{Grantor, SURVEY_EVERY};
pub use own_history::OwnHistory;
pub use relays::LinkCount;
