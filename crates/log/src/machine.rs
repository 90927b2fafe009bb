//! The trait of the replicated state machine, and the committed entries that it is given.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::path::Path;

use bytes::Bytes;
use inforce_link::NodeAddress;
use inforce_protocol::{NodeName, Position};
use serde::{Deserialize, Serialize};

use crate::{Attachment, Excusal, Skipped};

/// Writes out a state that [`Machine::snapshot`] has pinned.
pub type WriteSnapshot = Box<dyn FnOnce(&mut dyn Write) -> io::Result<()> + Send>;

/// Gives the attachments of such a state, and [creates](Attachment::create) the new ones in a directory.
pub type WriteAttachments = Box<dyn FnOnce(&Path) -> io::Result<Vec<Attachment>> + Send>;

/// Writes a snapshot: its attachments first, and then its own file.
pub struct Saving {
    /// Those of earlier snapshots may be among them.
    pub attachments: WriteAttachments,
    /// What [`Machine::restore`] will read.
    pub state: WriteSnapshot,
}

impl Saving {
    /// One without attachments.
    pub fn of(state: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send + 'static) -> Self {
        Self { attachments: Box::new(|_| Ok(Vec::new())), state: Box::new(state) }
    }
}

/// What a machine is told when it is asked for a snapshot.
pub struct Occasion {
    /// The state must be written from memory, since the last snapshot is damaged or is to be left behind.
    pub is_anew: bool,
    /// Has another snapshot taken soon, even if no entry comes. Any thread may call it, at any time.
    pub ask_again: Box<dyn FnOnce() + Send>,
}

impl Occasion {
    /// That of a snapshot on which no other will build.
    pub fn anew() -> Self {
        Self { is_anew: true, ask_again: Box::new(|| ()) }
    }
}

/// A deterministic state, which starts empty. It runs on a thread of its own and may block.
pub trait Machine: Send + 'static {
    /// Applies entries at consecutive positions, and returns one reply for each. An error stops the
    /// log.
    ///
    /// A machine that lets anybody use the entries before it returns must call `before_use` first,
    /// so that none of them is skipped as unused if it then dies (S1).
    fn apply(&mut self, entries: &[Committed], before_use: &dyn Fn()) -> io::Result<Vec<Bytes>>;

    /// Says that the next entry, which had this `command`, is skipped, and that the `later` ones will be
    /// applied all the same (S1). Returns what other entries hold of a request that is lost with it.
    fn prepare_skip(&mut self, _command: &Bytes, _later: &[Committed]) -> Bytes {
        Bytes::new()
    }

    /// Waits for the work that applying has left to other threads, so that a crash in it is put
    /// down to the right entry.
    fn flush(&mut self) {}

    /// Whether that work is done for the entries up to `through`. Writes go on meanwhile, so it must not wait.
    fn try_flush(&mut self, _through: Position) -> bool {
        self.flush();
        true
    }

    /// Pins the current state, cheaply. Another thread writes it out while applying goes on.
    fn snapshot(&mut self, occasion: Occasion) -> Saving;

    /// Replaces the state with a later one, which a snapshot wrote. Its checksums have been verified.
    fn restore(&mut self, from: &mut dyn Read, extras: Extras) -> io::Result<()>;
}

/// What a snapshot has besides the bytes that the machine wrote.
#[derive(Clone, Debug, Default)]
pub struct Extras {
    /// Set if it is the first snapshot of its history.
    pub founding: Option<Founding>,
    /// In the order in which the machine gave them.
    pub attachments: Vec<Attachment>,
}

/// Says that a snapshot is another cluster's backup, from which this cluster was founded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Founding {
    /// Random, and the same on every node.
    pub id: u64,
    /// Greater for a later founding. It is the time in Unix milliseconds, unless that went back.
    pub generation: u64,
    /// The members, all voters, that take the place of those in the backup.
    pub nodes: Vec<NodeAddress>,
}

/// An entry that a majority holds on disk. Archives store this type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// The entry's position. The first entry names the first members, at position 1.
    pub position: Position,
    /// The term of the leader that appended it.
    pub term: u64,
    /// The entry's contents.
    pub body: Body,
}

impl Committed {
    /// The size of its command, which hints at how long it takes to apply.
    pub fn command_bytes(&self) -> usize {
        match &self.body {
            Body::Proposed { command: Some(command), .. } => command.len(),
            _ => 0,
        }
    }
}

impl Committed {
    /// When the leader appended it, unless it is one of Raft's own.
    pub fn unix_ms(&self) -> Option<u64> {
        Some(self.stamp()?.unix_ms)
    }

    /// Raft's own entries have none.
    pub fn stamp(&self) -> Option<Stamp> {
        match self.body {
            Body::Proposed { stamp, .. }
            | Body::Skipped { stamp, .. }
            | Body::Excused { stamp, .. } => Some(stamp),
            Body::Blank | Body::Members { .. } => None,
        }
    }
}

/// What an entry says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// Nothing: a leader has begun its term.
    Blank,
    /// The members have changed.
    Members {
        /// Voters and learners.
        nodes: Vec<NodeAddress>,
        /// The roster from here on, or none while Raft passes from one set of voters to the next.
        voters: Option<BTreeSet<NodeName>>,
    },
    /// A proposed command or barrier.
    Proposed {
        /// Who appended it, and when.
        stamp: Stamp,
        /// The command, or none for a barrier.
        command: Option<Bytes>,
    },
    /// A command that an operator had left out (S1). No log holds this: one node applies it, and
    /// the cluster is founded anew from that node's state.
    Skipped {
        /// The command's own stamp.
        stamp: Stamp,
        /// What was skipped and by whom, for the audit trail.
        skipped: Skipped,
    },
    /// An operator's excuse (D4). No log holds this either: the founder applies it after its last entry.
    Excused {
        /// The founder's.
        stamp: Stamp,
        /// Who was excused and by whom, for the audit trail.
        excusal: Excusal,
    },
}

/// Put on a proposal by the leader that appends it.
///
/// One run of a leader never writes two entries at one position in one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Random for each start of the leader.
    pub run_id: u64,
    /// The leader's [`WallClock`](crate::WallClock), which may go back.
    pub unix_ms: u64,
    /// How far that is past the time that a majority's clocks had reached, by which grants end.
    pub lead_ms: u64,
    /// The leader's monotonic clock. It compares only with other stamps of the same run.
    pub steady_ms: u64,
}

impl Stamp {
    /// A time that had surely come, whatever a minority's clocks read, if enough clocks were heard.
    pub fn witnessed_ms(self) -> Option<u64> {
        self.unix_ms.checked_sub(self.lead_ms).filter(|&it| it > 0)
    }
}
