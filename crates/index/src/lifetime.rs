//! How any number of edges change at one position, although each delta is small.
//!
//! A stored edge has two deadlines. One counts until the state has [`Edge::COMMITTED`], and the
//! other while it does. They are equal except in a *stage*: deltas that assign only second deadlines
//! change no answer, and then one that adds that edge makes them all count. Later deltas store what
//! counts as both, and the last of them removes the edge again.

use crate::{Edge, Expiry, Id, Relation};

/// Until when an edge is stored, if it is, on each side of a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lifetime {
    /// Without [`Edge::COMMITTED`].
    pub before: Option<Expiry>,
    /// With it.
    pub after: Option<Expiry>,
}

impl Edge {
    /// While it is there, each edge's second deadline counts. It is its own reverse.
    pub const COMMITTED: Self = Self::link(Relation::Committed, Id(0), Id(0));
}

impl From<Option<Expiry>> for Lifetime {
    fn from(expiry: Option<Expiry>) -> Self {
        Self::plain(expiry)
    }
}

impl Lifetime {
    /// That of an edge that is not stored.
    pub const ABSENT: Self = Self::plain(None);

    pub(crate) const LASTING: Self = Self::plain(Some(Expiry::NEVER));

    /// The same on both sides.
    pub const fn plain(expiry: Option<Expiry>) -> Self {
        Self { before: expiry, after: expiry }
    }

    /// Whether a commit changes it.
    #[inline]
    pub fn is_staged(self) -> bool {
        self.before != self.after
    }

    /// The deadline that counts.
    #[inline]
    pub fn side(self, is_committed: bool) -> Option<Expiry> {
        if is_committed { self.after } else { self.before }
    }

    /// The same, ending no later than `limit`.
    #[inline]
    pub(crate) fn until(self, limit: Expiry) -> Self {
        Self { before: self.before.min(Some(limit)), after: self.after.min(Some(limit)) }
    }

    /// The later of its deadlines.
    #[inline]
    pub(crate) fn latest(self) -> Expiry {
        self.before.max(self.after).unwrap_or(Expiry::ENDED)
    }

    /// On each side, the later of the two.
    pub(crate) fn max(self, other: Self) -> Self {
        Self { before: self.before.max(other.before), after: self.after.max(other.after) }
    }
}
