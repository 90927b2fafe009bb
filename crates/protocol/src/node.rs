//! The rules for a node: it grants leases to relays, vouches, collects vouches and keeps ranges.

mod collector;
mod grantor;
mod own_history;
mod relays;
mod window;

pub use collector::{Collector, InForce};
pub use grantor::{Grantor, SURVEY_EVERY};
pub use own_history::OwnHistory;
pub use relays::LinkCount;
pub use window::Window;
