//! A cache's side of the protocol: it follows the log, holds leases and publishes a deadline.

mod attendance;
mod effect;
mod feeders;
mod follower;
mod leases;
mod turns;

pub use attendance::Attendance;
pub use effect::{Effect, Reload};
pub use follower::Follower;
