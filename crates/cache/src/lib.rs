//! Runs one cache on a thread of its own: in an agent for a whole server, or privately in a worker.
//!
//! The protocol's [`Replica`](inforce_protocol::cache::Replica) makes every decision. This crate
//! supplies sockets, a clock, a region and a checkpoint, and starts a new incarnation when the
//! state has to be loaded again.

mod backoff;
mod checkpoint;
mod config;
mod driver;
mod handover;
pub mod holds;
mod inbox;
mod lapses;
mod links;
mod load;
mod passes;
mod records;
mod region_dir;
mod rounds;
mod running;
mod seeds;
mod state;
mod supervisor;
mod suppliers;
#[cfg(test)]
mod test_authority;
mod upstream;
mod witnesses;

/// What a relay does just as a cache does.
pub mod parts {
    pub use crate::backoff::{dial, pause};
    pub use crate::load::Download;
    pub use crate::records::Records;
    pub use crate::state::{State, new_incarnation};
}

pub use config::{Config, Layout, Site};
pub use inforce_index::machine::MachineClock;
pub use passes::Reach;
pub use records::board::Board;
pub use running::{CacheError, Progress, RunningCache};
pub use upstream::Upstream;
