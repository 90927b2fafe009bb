//! The fault injector of the benchmark, `verify` and the cluster tests. It is never shipped.
//!
//! This crate knows how to inject a fault. Each caller decides when, and into which victim.

mod datagrams;
pub mod disk;
mod guest;
mod hoarder;
mod line;
mod network;
mod process;
mod proxy;
mod throttle;

pub use datagrams::Datagrams;
pub use disk::{DiskFault, Wipe};
pub use guest::{Guest, GuestConfig};
pub use hoarder::{Hoarder, Unread};
pub use line::Line;
pub use network::Network;
pub use process::ProcessFault;
pub use proxy::{Flow, Proxy};
pub use throttle::{CpuCap, Shaper};
