//! Serves caches: grants their leases, takes their reports, and sends them ranges and snapshots.
//!
//! The owner hands each link that a cache opens to a [`CacheServer`]. It gives the log's deltas to
//! the [`Batcher`], tells [`Granting`] how far the log has come, and supplies the state for
//! [`Snapshots`]. Vouches and reports come back to it through its [`Upstream`]. Where the log comes
//! from, and what is in the state, this crate does not know.

pub mod clock;
mod feed;
mod granting;
mod incarnations;
mod lease_link;
mod relayed;
mod server;

pub use feed::{Batcher, Feed, PinnedState, Snapshots};
pub use granting::{Granting, Upstream};
pub use incarnations::Incarnations;
pub use server::{CacheServer, hand_over};
