//! A log node: it orders changes, grants leases, vouches, and feeds caches.
//!
//! A write goes into the log; every node's [`machine`] applies it to the ledger; the resulting
//! delta goes out through the [`feed`]; caches report back to the [`leases`], which vouch; and the
//! write returns once a majority of the nodes has.

mod audit;
mod certificates;
mod clock;
mod command;
mod execute;
mod expiry;
mod feed;
#[cfg(test)]
mod fuzz;
pub mod http;
mod incarnations;
mod lanes;
mod leases;
mod listen;
mod machine;
mod node;
mod objection;
mod provision;
mod read;
mod room;
mod roster;
mod skip;
mod status;
mod vigil;
mod write;

pub use audit::restock;
pub use node::{Config, Node, StartError};
pub use write::{Proposal, WriteError, Written};
