//! Whole clusters of logs, through the crate's public interface.

mod harness;
mod members;
mod proposals;
mod repairs;
