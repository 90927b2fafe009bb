//! Tells the table of repeats of a staged request's changes, a few in each sweep. No request waits
//! for that.

use std::io;

use bytes::Bytes;
use inforce_ledger::{Objection, Op, Request};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::State;
use crate::execute::unreadable;

/// The changes that one entry follows.
const FOLLOWED: usize = 2_000;

/// The changes that are still to be followed.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Following {
    committed: Position,
    actor: String,
    left: usize,
    encoded: Bytes,
}

impl Following {
    pub(super) fn sweeps(&self) -> usize {
        self.left.div_ceil(FOLLOWED)
    }
}

/// The request, if it is short enough for one entry to read.
fn if_short(encoded: &[u8]) -> Option<Request<'_>> {
    let (_, changes, _) = Request::without_changes(encoded).ok()?;
    (changes <= FOLLOWED).then(|| Request::decode(encoded).ok())?
}

impl State {
    /// OpenFGA's writes, which alone come without a key, are far shorter than this reads.
    pub(super) fn objection_to_repeat(&self, encoded: &[u8]) -> Option<Objection> {
        self.repeats.objection(&if_short(encoded)?, &self.ledger)
    }

    /// The request, which is `encoded`, has just been `committed`.
    pub(super) fn begin_following(
        &mut self,
        encoded: &Bytes,
        has_tuples: bool,
        committed: Position,
    ) -> io::Result<()> {
        if let Some(request) = if_short(encoded) {
            self.repeats.note(&request, committed, &self.ledger);
            return Ok(());
        }
        let (request, left, changes) =
            Request::without_changes(encoded).map_err(|it| unreadable(committed, it))?;
        if has_tuples && self.repeats.follows(request.actor) {
            let actor = request.actor.to_owned();
            let encoded = encoded.slice_ref(changes);
            let staging = self.staging.as_mut().expect("it has been committed");
            staging.following = Some(Following { committed, actor, left, encoded });
        }
        Ok(())
    }

    pub(super) fn follow_some(&mut self, position: Position) -> io::Result<()> {
        let Some(staging) = &mut self.staging else { return Ok(()) };
        let Some(following) = staging.following.take() else { return Ok(()) };
        let mut changes = Vec::new();
        let mut unread = &following.encoded[..];
        while changes.len() < following.left.min(FOLLOWED) {
            let change: Op<'_>;
            (change, unread) =
                postcard::take_from_bytes(unread).map_err(|it| unreadable(position, it))?;
            changes.push(change);
        }
        let left = following.left - changes.len();
        let actor = &following.actor;
        let request = Request { id: "", actor, reason: None, preconditions: Vec::new(), changes };
        self.repeats.note(&request, following.committed, &self.ledger);
        let encoded = following.encoded.slice_ref(unread);
        staging.following = (left > 0).then(|| Following { left, encoded, ..following.clone() });
        Ok(())
    }
}
