//! RPCs between nodes, multiplexed on one link.

mod client;
pub(crate) mod message;
mod server;
mod spares;
#[cfg(test)]
pub(crate) mod tests;
mod transfer;
mod wire;

pub(crate) use self::client::{CallError, RpcClient};
pub(crate) use self::message::{BATCH_BYTES, Reply, Request};
pub(crate) use self::server::serve;
pub(crate) use self::spares::Spares;
pub(crate) use self::transfer::fetch_snapshot;

/// The most calls that may wait on one link, in either direction.
pub(crate) const MAX_CALLS: usize = 32 << 10;
