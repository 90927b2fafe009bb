//! Whole clusters of logs, through the crate's public interface.

mod harness;
mod members;
mod poison;
mod proposals;
mod repairs;
