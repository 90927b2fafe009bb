//! The audit trail: a hash chain of every request, in volumes that outlive the log.
//!
//! The trail is a function of the log, so every node writes the same one by itself. Records gather
//! in an open volume, which is sealed into a file when it is full or a day has ended. The open
//! volume and the list of sealed ones are part of the log's snapshots. That leaves nothing to
//! recover after a crash, and one way to repair: fetch whichever listed file is missing or fails
//! its hash. A [`Scribe`] does all the writing on a thread of its own, so no write waits for it.

mod entry;
mod filter;
mod past;
mod reader;
mod record;
mod scribe;
mod search;
mod shelf;
mod stored;
mod trail;
mod volume;

pub use reader::{ReadError, Reader};
pub use record::{Deed, Event, News, Sighting};
pub use scribe::{Archive, Scribe};
pub use shelf::Shelf;
pub use trail::Trail;
pub use volume::Spine;
