//! What a cache knows of the log besides the grants, and the ranges that advance it.

mod narrowing;

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Audience, CertificateId, LogPrefix, Misfit, NodeAddress, NodeName, Origin, Position, Roster,
    Scopes, ServerScope, Span,
};

/// A history that is forgotten can only make a cache refuse, until it is replaced again.
const MAX_REPLACED: usize = 256;

/// The nodes, as the log describes them at some position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Every node to take leases from. Learners are here too, so that a relay already holds a
    /// node's leases when they begin to count (R3).
    pub nodes: Vec<NodeAddress>,
    /// Those whose leases count.
    pub roster: Roster,
    /// The certificates that nobody may hold a link with.
    pub revoked: Vec<CertificateId>,
    /// H2: no cache answers, because a restore may have brought back access that was revoked.
    pub held: bool,
    /// H1: the histories that this one has replaced, oldest first.
    pub replaced: Vec<Origin>,
    /// What this copy of the state holds, and what those may hold to whom it is passed on.
    pub scopes: Arc<Scopes>,
}

impl Membership {
    /// Notes that this history has replaced `origins` too.
    pub fn replace(&mut self, origins: impl IntoIterator<Item = Origin>) {
        for origin in origins {
            if !self.replaced.contains(&origin) {
                self.replaced.push(origin);
            }
        }
        self.replaced.drain(..self.replaced.len().saturating_sub(MAX_REPLACED));
    }

    /// Whether `node` is a member that has no vote.
    pub fn is_learner(&self, node: NodeName) -> bool {
        !self.roster.0.contains(&node) && self.nodes.iter().any(|it| it.name == node)
    }
}

/// Says what a copy of the state is a copy of. Snapshots and checkpoints start with one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The position, and the log that it is in.
    pub history: LogPrefix,
    /// The nodes at that position.
    pub membership: Arc<Membership>,
}

/// The net effect of a stretch of the log. It takes a copy at any position within the stretch to
/// its end, so one encoding serves every cache, whichever relay or snapshot it came from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    /// The stretch.
    pub span: Span,
    /// The nodes at its end, if an entry within it described them.
    pub membership: Option<Arc<Membership>>,
    /// The change to the grants, in the index's encoding, which can be put end to end.
    pub delta: Bytes,
    /// What the delta is made of, in order. A cache that applies all of it has no use for this.
    pub sections: Sections,
    /// What the sections' parts weigh. It is zero only if they have none.
    pub parts_bytes: usize,
    /// The digest of the scope that it has been narrowed to.
    pub scope: Option<u64>,
}

/// The parts of one delta, in order.
pub type Sections = SmallVec<[Section; 2]>;

/// A part of a range's delta that is a delta by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    /// The last entry that it comes from.
    pub upto: Position,
    /// Its length.
    pub bytes: u32,
    /// Without one, it is only for members that have no scope.
    pub part: Option<Arc<Part>>,
}

/// What a section is to members that have a scope.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Those that are sent it.
    pub audience: Audience,
    /// A delta that they apply after it, with what others have from other sections.
    pub supplement: Bytes,
}

impl Section {
    fn part_bytes(&self) -> usize {
        self.part.as_ref().map_or(0, |part| size_of::<Audience>() + part.supplement.len())
    }
}

impl Range {
    /// The bytes of its delta and of its parts.
    pub fn bytes(&self) -> usize {
        self.delta.len().saturating_add(self.parts_bytes)
    }

    /// Drops what a copy at `position`, which is within the stretch, has already.
    pub(crate) fn trim(&mut self, position: Position) {
        let known = self.sections.partition_point(|section| section.upto <= position);
        let parts_bytes = self.sections[..known].iter().map(Section::part_bytes).sum();
        self.parts_bytes = self.parts_bytes.saturating_sub(parts_bytes);
        let bytes: usize = self.sections.drain(..known).map(|it| it.bytes as usize).sum();
        self.delta = self.delta.slice(bytes.min(self.delta.len())..);
        self.span.trim(position);
    }

    /// Takes in `next`, if that is the very next range, so that a cache which has fallen behind
    /// catches up in fewer steps.
    pub fn join(&mut self, next: &Self) -> bool {
        let joined = self.span.join(&next.span);
        if joined {
            self.membership = next.membership.clone().or(self.membership.take());
            let mut delta = BytesMut::from(std::mem::take(&mut self.delta));
            delta.extend_from_slice(&next.delta);
            self.delta = delta.freeze();
            self.sections.extend(next.sections.iter().cloned());
            self.parts_bytes = self.parts_bytes.saturating_add(next.parts_bytes);
        }
        joined
    }
}

impl Head {
    /// The head of the history that is [founded](LogPrefix::restored) on this one, and replaces it.
    #[must_use]
    pub fn restored(&self, id: u64, unix_ms: u64) -> Self {
        let mut membership = Membership::clone(&self.membership);
        membership.replace([self.history.origin()]);
        Self { history: self.history.restored(id, unix_ms), membership: Arc::new(membership) }
    }

    /// The range that leads from `earlier`, a past state of this head, to this one.
    pub fn range_since(&self, earlier: &Self, delta: Bytes) -> Range {
        let bytes = u32::try_from(delta.len()).expect("a delta is far smaller than 4 GiB");
        let whole = Section { upto: self.history.position(), bytes, part: None };
        self.range_in_sections(earlier, delta, [whole])
    }

    /// The same, with a delta that is made of these `sections`.
    pub fn range_in_sections(
        &self,
        earlier: &Self,
        delta: Bytes,
        sections: impl IntoIterator<Item = Section>,
    ) -> Range {
        // Not by value: nodes that changed and changed back are news to a cache in between.
        let described = !Arc::ptr_eq(&self.membership, &earlier.membership);
        let sections = Sections::from_iter(sections);
        Range {
            parts_bytes: sections.iter().map(Section::part_bytes).sum(),
            sections,
            scope: None,
            span: self.history.span_after(earlier.history.position()),
            membership: described.then(|| Arc::clone(&self.membership)),
            delta,
        }
    }

    /// The head once `range` is applied.
    pub fn after(&self, range: &Range) -> Result<Self, Misfit> {
        let mut history = self.history.clone();
        history.extend(&range.span)?;
        if range.scope != self.membership.scopes.own().map(ServerScope::digest) {
            return Err(Misfit::Rescoped);
        }
        let membership = Arc::clone(range.membership.as_ref().unwrap_or(&self.membership));
        Ok(Self { history, membership })
    }
}
