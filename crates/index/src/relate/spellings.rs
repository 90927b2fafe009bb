//! The blocks that reach the user of a check through [other spellings](crate::people) of her name.
//!
//! A tuple of another spelling counts as a tombstone of her own would: it blocks, and grants nothing.

use super::{Source, Truth};
use crate::{Damaged, Edge, Id, Relation, Space};

/// Each label that can deny, with each other spelling that has a tuple of it. They are sorted, so
/// that a check pays only once for the spellings that other stores use.
#[derive(Default)]
pub(super) struct Spellings(Vec<(Id, Id)>);

impl Spellings {
    /// The most that such a tuple counts as.
    pub(super) const TRUTH: Truth = Truth::Undecided;

    #[inline]
    pub(super) fn of(source: &impl Source, others: &[Id]) -> Result<Self, Damaged> {
        if others.is_empty() { Ok(Self::default()) } else { Self::read(source, others) }
    }

    #[inline(never)]
    fn read(source: &impl Source, others: &[Id]) -> Result<Self, Damaged> {
        let mut found = Vec::new();
        for &other in others {
            let record = source.record(Space::Subject, other)?;
            let mut first = Edge::link(Relation::Objects, other, Id(0));
            while let Some(Edge { to: label, .. }) = source.seek(record, first)? {
                let denial = Edge::denial(label);
                if source.seek(source.record(Space::Action, label)?, denial)? == Some(denial) {
                    found.push((label, other));
                }
                first.to = Id(label.0 + 1);
            }
        }
        found.sort_unstable();
        Ok(Self(found))
    }

    /// Whether no block can reach the user in this way.
    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those that have a tuple of `label`.
    #[inline]
    pub(super) fn with(&self, label: Id) -> impl Iterator<Item = Id> + use<'_> {
        let onward = &self.0[self.0.partition_point(|it| it.0 < label)..];
        onward.iter().take_while(move |it| it.0 == label).map(|it| it.1)
    }
}
