//! The rules for a cache: it applies the log, holds a relay's leases and publishes a deadline.

mod effect;
mod holder;
mod replica;

pub use effect::{Effect, Reload};
pub use replica::{Replica, Settings};
