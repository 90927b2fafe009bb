//! The rules for a cache: it applies the log, holds leases and publishes a deadline.

mod effect;
mod holder;
mod leases;
mod relayed;
mod renewer;
mod replica;

pub use effect::{Effect, Reload};
pub(crate) use leases::Leases;
pub use replica::Replica;
