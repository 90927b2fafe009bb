//! The audit trail: a hash chain of every request, in segments (`volumes` in the API and on disk).
//!
//! The trail is a function of the log, so every node writes the same one by itself. Records gather
//! in an open segment, which is sealed into a file when it is full or a day has ended. The open
//! segment and the list of sealed ones are part of the log's snapshots. That leaves nothing to
//! recover after a crash, and one way to repair: fetch whichever listed file is missing or fails
//! its hash. A [`TrailWriter`] does all the writing on a thread of its own, so no write waits for it.

mod bloom;
mod entry;
#[cfg(test)]
mod golden;
mod owned;
mod past;
mod provenance;
mod reader;
mod record;
mod search;
mod segment;
mod store;
mod stored;
#[cfg(test)]
mod tests;
mod trail;
mod writer;

pub use reader::{ReadError, Reader};
pub use record::{Event, EventKind, InForceStamp, TrailInput};
pub use segment::SegmentMeta;
pub use store::SegmentStore;
pub use trail::Trail;
pub use writer::{SharedTrail, TrailWriter};
