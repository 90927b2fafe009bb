//! The continuous archive: the log's committed entries, in hash-chained files off the nodes' disks.
//!
//! A [`Writer`] appends each [`Batch`] that a node sends, and a [`Reader`] gives back the entries
//! that follow a backup. Neither knows what an entry means. Every call blocks.

mod batch;
mod file;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

pub use batch::{Batch, Point};
pub use reader::{End, Reader};
pub use writer::Writer;
