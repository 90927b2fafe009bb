//! Whole clusters of logs, through the crate's public interface.

mod foundings;
mod harness;
mod histories;
mod loading;
mod members;
mod poison;
mod proposals;
mod repairs;
mod returns;
mod roster_foundings;
mod snapshots;
