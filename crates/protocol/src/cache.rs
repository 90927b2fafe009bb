//! The rules for a cache: it applies the log, holds a relay's leases and publishes a deadline.

mod effect;
mod holder;
mod holds;
mod partials;
mod replica;

pub use effect::{Effect, Reload};
pub use holds::Closing;
pub use replica::{Replica, Settings};

pub use crate::policy::home::{Motive, Move};
