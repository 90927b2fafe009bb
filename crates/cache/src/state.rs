//! A loaded copy of the state, with which an incarnation begins.

use std::io::Read;
use std::path::Path;
use std::time::Duration;

use inforce_index::{WriteError, Writer};
use inforce_protocol::{Head, Incarnation};

/// The heaviest calls, of 1,000 checks each, take a fraction of this.
const TIME_FOR_A_CALL: Duration = Duration::from_secs(1);

/// A new region that holds a snapshot, with no deadline and no path for workers yet.
pub(crate) struct State {
    pub(crate) incarnation: Incarnation,
    pub(crate) head: Head,
    pub(crate) writer: Writer,
    /// Whether it was reached from other seeds than the present ones, and so may be another cluster's.
    pub(crate) is_doubtful: bool,
}

impl State {
    /// Loads the snapshot that `head` describes. A snapshot always gets a new region and a new
    /// incarnation, because it may be older than what the last region showed (C6).
    pub(crate) fn load(
        path: Option<&Path>,
        head: Head,
        snapshot: impl Read,
    ) -> Result<Self, WriteError> {
        let incarnation = Incarnation(rand::random());
        let mut writer = match Writer::create(path, head.history.origin(), incarnation) {
            Err(WriteError::NoRoom { .. }) => return Err(inforce_index::no_room_for(snapshot)),
            created => created?,
        };
        writer.load(snapshot, head.history.position())?;
        writer.give_readers_time(TIME_FOR_A_CALL);
        Ok(Self { incarnation, head, writer, is_doubtful: false })
    }
}
