//! Runs one cache on a thread of its own: in an agent for a whole server, or privately in a worker.
//!
//! The protocol's [`Replica`](inforce_protocol::cache::Replica) makes every decision. This crate
//! supplies sockets, a clock, a region and a checkpoint, and starts a new incarnation when the
//! state has to be loaded again.

mod backoff;
mod checkpoint;
mod config;
mod driver;
mod feed;
mod feed_link;
mod handover;
mod lapses;
mod lease_links;
mod load;
mod records;
mod region_dir;
mod rounds;
mod running;
mod seeds;
mod spare;
mod state;
mod supervisor;
#[cfg(test)]
mod test_authority;
mod timer;

pub use config::{Config, Layout};
pub use inforce_index::machine::MachineClock;
pub use records::board::Board;
pub use running::{CacheError, Progress, RunningCache};
