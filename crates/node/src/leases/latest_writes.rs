//! The requests whose sessions may still be closing, for the later ones that answer for those too (L6, L7).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use inforce_audit::{EventKind, TrailInput};
use inforce_ledger::Request;
use inforce_protocol::{MAX_LEASE, Position};
use inforce_scim::{Id, Operation};

use super::HOLDS_TIMEOUT;

/// By then, the holds that an entry took away are no longer closing, however long it took to be in force.
const KEPT_FOR: Duration = MAX_LEASE.saturating_add(HOLDS_TIMEOUT);
const MOST: usize = 1 << 16;

/// A longer request would take each later one too long to read.
const MOST_BYTES: usize = 4 << 10;

/// What has taken some holds away.
#[derive(Clone)]
pub(crate) enum Cause {
    /// Its sessions are leftovers at once.
    Expiry,
    /// This encoded request.
    Request(Bytes),
    /// They may be anybody's.
    Unknown,
}

struct Write {
    position: Position,
    applied_at: Instant,
    cause: Cause,
    /// A provider's resource, for which it has changed some fact.
    resource: Option<Id>,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct LatestWrites(VecDeque<Write>);

impl LatestWrites {
    pub(super) fn note(&mut self, applied_at: Instant, events: &[TrailInput]) {
        let write = |event: &TrailInput| {
            let TrailInput::Event(event) = event else { return None };
            let (cause, resource) = match &event.kind {
                EventKind::Expiry(_) => (Cause::Expiry, None),
                // A copy, since the bytes share a whole batch's buffer.
                EventKind::Write(it, _) if it.len() <= MOST_BYTES => {
                    (Cause::Request(Bytes::copy_from_slice(it)), resource_of(it))
                }
                EventKind::Write(it, _) => (Cause::Unknown, resource_of(it)),
                _ => return None,
            };
            Some(Write { position: event.position, applied_at, cause, resource })
        };
        self.0.extend(events.iter().filter_map(write));
        let old = self.0.partition_point(|it| it.applied_at + KEPT_FOR < applied_at);
        self.0.drain(..old.max(self.0.len().saturating_sub(MOST)));
    }

    pub(super) fn cause_at(&self, position: Position) -> Cause {
        let found = self.0.binary_search_by_key(&position, |it| it.position);
        found.map_or(Cause::Unknown, |nth| self.0[nth].cause.clone())
    }

    pub(super) fn provisions_upto(
        &self,
        now: Instant,
        resource: Id,
        upto: Position,
    ) -> Vec<Position> {
        let recent = self.0.iter().rev().take_while(|it| now < it.applied_at + KEPT_FOR);
        let own = recent.filter(|it| it.resource == Some(resource) && it.position <= upto);
        own.map(|it| it.position).collect()
    }
}

fn resource_of(request: &[u8]) -> Option<Id> {
    let (request, changes, _) = Request::without_changes(request).ok()?;
    Operation::id_in_reason(request.reason.filter(|_| changes > 0)?)
}
