//! New histories: the restore of a backup, and the skip of an entry.

use std::io;

use inforce_audit::{SegmentStore, Trail};
use inforce_log::{Body, Committed, Founding, Skipped};
use inforce_protocol::Position;
use inforce_state::command::Command;
use inforce_state::stage::{StageCommand, Step};
use inforce_state::{Consequences, State};

use crate::Standalone;

/// What a node's disk holds: a snapshot, and every entry since.
pub(crate) struct Disk {
    snapshot: Vec<u8>,
    pub(crate) entries: Vec<Committed>,
}

impl Standalone {
    /// Keeps each entry from now on, so that one can be [skipped](Self::without).
    pub fn keep_log(&mut self, trail: &Trail) -> io::Result<()> {
        self.disk = Some(Disk { snapshot: self.snapshot(trail)?, entries: Vec::new() });
        Ok(())
    }

    /// The history that a backup of this state and its `trail` founds.
    pub fn refounded(&self, trail: &Trail) -> io::Result<(Self, Trail)> {
        // Like a random one, it must not lead back to an earlier history's name.
        let id = (self.ledger().position().0 ^ self.head().history.origin().0).rotate_left(17);
        let id: u64 = (!id).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let founding: Founding = Founding { id, generation: self.now_ms, nodes: Vec::new() };
        let (state, trail) = State::restore(&self.snapshot(trail)?[..], Some(founding))?;
        Ok((Self { now_ms: self.now_ms, state, disk: None }, trail))
    }

    /// What the kept log comes to without its entry at `position`, ready to be [`Self::refounded`].
    pub fn without(&self, position: Position, store: &SegmentStore) -> io::Result<(Self, Trail)> {
        let Disk { snapshot, entries } = self.disk.as_ref().expect("the log is kept");
        let (mut state, mut trail) = State::restore(&snapshot[..], None)?;
        for (nth, mut entry) in entries.iter().cloned().enumerate() {
            if let Body::Proposed { stamp, command: Some(command) } = &entry.body
                && entry.position == position
            {
                state.prepare_skip(command, &entries[nth + 1..]);
                entry.body = Body::Skipped { stamp: *stamp, skipped: skipped(position) };
            }
            let mut consequences: Consequences = Consequences::default();
            state.apply(&entry, &mut consequences)?;
            trail.advance(consequences.news, entry.position, store)?;
        }
        Ok((Self { now_ms: self.now_ms, state, disk: None }, trail))
    }
}

/// Whether `entry` is the one kind of piece without which a staged request is lost (S1).
pub fn is_amendment(entry: &[u8]) -> bool {
    matches!(
        Command::decode(entry),
        Ok((Command::Stage(StageCommand::Step { step: Step::Amend(_), .. }), _))
    )
}

fn skipped(position: Position) -> Skipped {
    Skipped {
        position,
        operator: "operator".into(),
        maybe_acknowledged: true,
        node: "node-1".parse().expect("it is a name"),
        file: "skipped".into(),
    }
}
