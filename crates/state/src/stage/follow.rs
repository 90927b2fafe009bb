//! Tells the table of repeats of a staged request's changes, a few in each sweep. No request waits
//! for that. If release 0.2 staged the request, the directory hears of its memberships in the same way,
//! and a provider's operation does wait.

use std::io;

use bytes::Bytes;
use inforce_ledger::{Edition, Objection, Op, Outcome, Request};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::State;
use crate::execute::unreadable;
use crate::repeats::{KEYLESS, Keyless};

/// The changes that one entry follows.
const FOLLOWED: usize = 2_000;

/// A name is vacated by three changes in a row, so this many more are looked at.
const LOOKED_AHEAD: usize = 2;

/// What the directory has yet to hear.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Late {
    pub(super) is_root: bool,
    pub(super) has_memberships: bool,
}

/// The changes that are still to be followed.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Following {
    committed: Position,
    actor: String,
    late: Late,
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
    /// Why the staged request, which is `encoded`, must be refused as a repeat.
    pub(super) fn objection_to_repeat(
        &self,
        encoded: &[u8],
        fingerprint: u64,
    ) -> Option<Objection> {
        if let Some(request) = if_short(encoded) {
            return self.repeats.objection(&request, &self.ledger);
        }
        let write = self.if_keyless(encoded, fingerprint)?;
        let is_judged = self.ledger.edition() >= Edition::Third;
        self.repeats.objection_unread(write, &self.ledger).filter(|_| is_judged)
    }

    /// Remembers what has become of that request, before its changes are followed.
    pub(super) fn note_for_repeats(
        &mut self,
        encoded: &[u8],
        fingerprint: u64,
        outcome: Outcome,
        position: Position,
    ) {
        if let Some(unread) = self.if_keyless(encoded, fingerprint) {
            let request = if_short(encoded);
            let write = request.as_ref().and_then(|it| Keyless::of(it, &self.ledger));
            let write = write.unwrap_or(unread);
            self.repeats.note_outcome(write, outcome, position, &self.ledger);
        }
    }

    fn if_keyless<'a>(&self, encoded: &'a [u8], fingerprint: u64) -> Option<Keyless<'a>> {
        let (request, _, changes) = Request::without_changes(encoded).ok()?;
        let first = request.id.starts_with(KEYLESS).then(|| postcard::from_bytes(changes))?;
        Keyless::by(&request, &first.ok()?, || fingerprint, &self.ledger)
    }

    /// Whether the directory has yet to hear of memberships that are in force.
    pub(crate) fn is_directory_behind(&self) -> bool {
        self.staging.iter().flat_map(|it| &it.following).any(|it| it.late.has_memberships)
    }

    /// The request, which is `encoded`, has just been `committed`.
    pub(super) fn begin_following(
        &mut self,
        encoded: &Bytes,
        late: Late,
        has_tuples: bool,
        committed: Position,
    ) -> io::Result<()> {
        if let Some(request) = if_short(encoded) {
            self.follow(&request, &request.changes, late, committed);
            return Ok(());
        }
        let (request, left, changes) =
            Request::without_changes(encoded).map_err(|it| unreadable(committed, it))?;
        let follows_tuples =
            self.repeats.follows(request.actor) || self.ledger.has_taken_from_sources();
        if late.has_memberships || (has_tuples && follows_tuples) {
            let actor = request.actor.to_owned();
            let encoded = encoded.slice_ref(changes);
            let staging = self.staging.as_mut().expect("it has been committed");
            staging.following = Some(Following { committed, actor, late, left, encoded });
        }
        Ok(())
    }

    pub(super) fn follow_some(&mut self, position: Position) -> io::Result<()> {
        let Some(staging) = &mut self.staging else { return Ok(()) };
        let Some(following) = staging.following.take() else { return Ok(()) };
        let count = following.left.min(FOLLOWED);
        let mut ahead = Vec::new();
        let mut unread = &following.encoded[..];
        let mut unfollowed = &[][..];
        while ahead.len() < following.left.min(FOLLOWED + LOOKED_AHEAD) {
            let change: Op<'_>;
            (change, unread) =
                postcard::take_from_bytes(unread).map_err(|it| unreadable(position, it))?;
            ahead.push(change);
            if ahead.len() == count {
                unfollowed = unread;
            }
        }
        let left = following.left - count;
        let encoded = following.encoded.slice_ref(unfollowed);
        staging.following = (left > 0).then(|| Following { left, encoded, ..following.clone() });
        let actor = &following.actor;
        let changes = ahead[..count].to_vec();
        let request = Request { id: "", actor, reason: None, preconditions: Vec::new(), changes };
        self.follow(&request, &ahead, following.late, following.committed);
        Ok(())
    }

    /// Takes note of the changes of `request`, with which `ahead` starts.
    fn follow(&mut self, request: &Request<'_>, ahead: &[Op<'_>], late: Late, committed: Position) {
        if late.has_memberships {
            let of_root = if late.is_root { ahead } else { &[] };
            self.directory.follow_late(&request.changes, of_root, &self.ledger);
        }
        self.repeats.note(request, committed, &self.ledger);
        if !self.mode.held {
            self.ledger.forget_taken(&request.changes, committed);
        }
    }
}
