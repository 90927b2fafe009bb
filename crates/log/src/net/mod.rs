//! Calls between nodes, many at once on one link.

mod line;
mod message;
mod serve;
mod transfer;
mod wire;

pub(crate) use self::line::{CallError, Line};
pub(crate) use self::message::{BATCH_BYTES, Reply, Request};
pub(crate) use self::serve::serve;
pub(crate) use self::transfer::fetch_snapshot;

/// The most calls that may wait on one link, in either direction.
pub(crate) const MAX_CALLS: usize = 32 << 10;
