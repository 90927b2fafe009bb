//! The rules for a relay: it holds leases from the nodes, and grants shorter ones to caches.
//!
//! A relay has two halves. Its one [`Upstream`] follows the log, holds the nodes' leases and reports to
//! them. Each of its threads has a [`Table`] of caches, which grants from a copy of what the upstream
//! half holds, and vouches as a node does. The relay reports the lowest of its tables' vouches, so no
//! thread can undercut a report. The halves meet only in [`Table::sync`].

mod backing;
mod caches;
mod effect;
mod histories;
mod holds;
mod link;
mod replaced_agents;
mod table;
mod turns;
mod uplink;
mod upstream;

use std::time::Duration;

pub use effect::{Effect, Step};
pub use table::Table;
pub use upstream::Upstream;

use crate::{Moment, NodeName};

/// How a relay is set up.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The node that it runs inside, if any. It follows only that node's history.
    pub own_node: Option<NodeName>,
    /// Whether its machine is never paused. If not, every grant needs the nodes' word (T9).
    pub trusts_clock: bool,
    /// The longest lease that one cache can get, whatever the others ask for.
    pub longest_lease: Duration,
    /// How many tables it has.
    pub tables: usize,
}

/// A relay's two clocks. Read `raw` first, so that a pause between them shortens a lease, and both after
/// the requests that they are to time have been received.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    /// By which it waits out the leases that it grants. It is never slewed.
    pub raw: Moment,
    /// By which it counts the leases that it holds. It runs while the machine is suspended (C2).
    pub boot: Moment,
}
