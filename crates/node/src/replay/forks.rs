//! Where two histories of one cluster part. From there on, they use the same positions for other entries.

use std::io;

use inforce_api::{AuditEntry, AuditQuery, PageSize};
use inforce_audit::Reader;
use inforce_protocol::Position;

use super::Replay;

impl Replay {
    /// The last position up to which `other` has the entries of this audit trail, or this cannot be read.
    pub fn fork_from(&self, other: &Self) -> io::Result<Position> {
        self.flush()?;
        other.flush()?;
        let [ours, theirs] = [self, other].map(|it| it.trail.latest().unhurried());
        let mark = |it: AuditEntry| (it.position, it.time, it.actor, it.id);
        let is_shared = |position: Position| {
            let [ours, theirs] = [&ours, &theirs].map(|it| last_by(it, position).map(mark));
            ours.is_none() || ours == theirs
        };
        let mut shared = 0;
        let mut most = ours.position().min(theirs.position()).0;
        while shared < most {
            let middle = shared + (most - shared).div_ceil(2);
            if is_shared(Position(middle)) {
                shared = middle;
            } else {
                most = middle - 1;
            }
        }
        Ok(Position(shared))
    }
}

/// The last entry up to `position`, unless it has been trimmed or its segment is missing.
fn last_by(trail: &Reader, position: Position) -> Option<AuditEntry> {
    let mut query = AuditQuery {
        after: Some(position.next()),
        limit: PageSize::try_from(1).expect("a page may have one entry"),
        changes_each: Some(1),
        ..AuditQuery::default()
    };
    loop {
        let mut page = trail.search(&query).ok()?;
        if !page.entries.is_empty() || page.next.is_none() {
            return page.entries.pop();
        }
        query.after = page.next;
    }
}
