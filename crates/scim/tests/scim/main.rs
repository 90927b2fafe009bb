//! The directory and a real ledger, without a cluster.

mod delayed;
mod dialects;
mod harness;
mod locks;
mod names;
mod removals;
mod searches;
mod stores;
mod views;
