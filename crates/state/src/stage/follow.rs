//! Tells the directory and the table of repeats of a staged request's changes, a few in each sweep.
//!
//! Neither decides a check. A provider's operation first has the directory hear the rest, since even
//! a deletion must know which names are groups.

use std::io;

use bytes::Bytes;
use inforce_ledger::{Objection, Op, Request};
use inforce_protocol::Position;
use inforce_rights::Credential;
use serde::{Deserialize, Serialize};

use super::Conclusion;
use crate::State;
use crate::execute::unreadable;

/// The changes that one entry follows.
pub(super) const FOLLOWED: usize = 2_000;

/// A name is vacated by three changes in a row, so this many more are looked at.
const LOOKED_AHEAD: usize = 2;

/// The changes that are still to be followed.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Following {
    committed: Position,
    actor: String,
    is_root: bool,
    has_memberships: bool,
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

    /// Whether the directory has yet to hear of memberships that are in force.
    pub(crate) fn is_directory_behind(&self) -> bool {
        self.staging.iter().flat_map(|it| &it.following).any(|it| it.has_memberships)
    }

    /// The request, which is `encoded`, has just been committed.
    pub(super) fn begin_following(
        &mut self,
        credential: Credential,
        encoded: &Bytes,
        &Conclusion { has_memberships, has_tuples, .. }: &Conclusion,
        position: Position,
    ) -> io::Result<()> {
        let is_root = credential == Credential::Root;
        if let Some(request) = if_short(encoded) {
            self.follow(is_root, &request, &request.changes, position);
            return Ok(());
        }
        let (request, left, changes) =
            Request::without_changes(encoded).map_err(|it| unreadable(position, it))?;
        if has_memberships || (has_tuples && self.repeats.follows(request.actor)) {
            let actor = request.actor.to_owned();
            let encoded = encoded.slice_ref(changes);
            let staging = self.staging.as_mut().expect("it has been committed");
            staging.following = Some(Following {
                committed: position,
                actor,
                is_root,
                has_memberships,
                left,
                encoded,
            });
        }
        Ok(())
    }

    pub(super) fn follow_some(&mut self, position: Position) -> io::Result<()> {
        let Some(following) = self.staging.as_mut().and_then(|it| it.following.take()) else {
            return Ok(());
        };
        let count = following.left.min(FOLLOWED);
        let mut changes = Vec::new();
        let mut unread = &following.encoded[..];
        let mut unfollowed = &[][..];
        while changes.len() < following.left.min(FOLLOWED + LOOKED_AHEAD) {
            let change: Op<'_>;
            (change, unread) =
                postcard::take_from_bytes(unread).map_err(|it| unreadable(position, it))?;
            changes.push(change);
            if changes.len() == count {
                unfollowed = unread;
            }
        }
        let request = Request {
            id: "",
            actor: &following.actor,
            reason: None,
            preconditions: Vec::new(),
            changes: changes[..count].to_vec(),
        };
        self.follow(following.is_root, &request, &changes, following.committed);
        let left = following.left - count;
        let encoded = following.encoded.slice_ref(unfollowed);
        let staging = self.staging.as_mut().expect("it was being followed");
        staging.following = (left > 0).then(|| Following { left, encoded, ..following.clone() });
        Ok(())
    }

    /// Takes note of the changes of `request`, which the ledger has applied at `applied`. `ahead` starts with them.
    pub(crate) fn follow(
        &mut self,
        is_root: bool,
        request: &Request<'_>,
        ahead: &[Op<'_>],
        applied: Position,
    ) {
        self.directory.note_groups(&request.changes);
        if is_root {
            self.directory.forget_vacated(ahead);
        }
        self.directory.follow(&request.changes, &self.ledger);
        self.repeats.note(request, applied, &self.ledger);
    }
}
