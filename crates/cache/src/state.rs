//! A loaded copy of the state, with which an incarnation begins.

use std::io::Read;
use std::path::Path;

use inforce_index::{WriteError, Writer};
use inforce_protocol::{Head, Incarnation};

/// A new region that holds a snapshot. Workers cannot find it yet, and it has no deadline.
pub(crate) struct State {
    pub(crate) incarnation: Incarnation,
    pub(crate) head: Head,
    pub(crate) writer: Writer,
}

impl State {
    /// Loads the snapshot that `head` describes. It always goes into a new region under a new
    /// name, because it may be older than what the last region showed (C6).
    pub(crate) fn load(
        place: Option<&Path>,
        head: Head,
        snapshot: impl Read,
    ) -> Result<Self, WriteError> {
        let incarnation = Incarnation(rand::random());
        let mut writer = match Writer::create(place, head.history.origin(), incarnation) {
            Err(WriteError::NoRoom { .. }) => return Err(inforce_index::no_room_for(snapshot)),
            created => created?,
        };
        writer.load(snapshot, head.history.position())?;
        Ok(Self { incarnation, head, writer })
    }
}
