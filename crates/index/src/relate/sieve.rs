//! Skips the usersets and links that cannot lead to the user.
//!
//! Some relations hold only where a tuple names the user, such as `member: staff or locum`. The
//! user's own record lists those objects in order, and so does the object that is shared with
//! them. Each list can therefore skip ahead in the other, and the shorter sets the cost.

use arrayvec::ArrayVec;
use inforce_model::Step;

use super::records::Records;
use super::{Asker, Source, plan};
use crate::{Damaged, Edge, Id, Relation};

/// A relation that reads more labels or takes more steps has no sieve.
const MAX_LABELS: usize = 16;
const MAX_STEPS: usize = 64;

/// The labels by which a tuple must name the user, for the user to have some relation.
pub(super) struct Sieve(ArrayVec<Id, MAX_LABELS>);

impl Sieve {
    /// That of `definition` for a user of this `kind`, unless other tuples can give it too.
    #[inline(never)]
    pub(super) fn of<S: Source>(
        records: &mut Records<'_, S>,
        definition: Id,
        kind: Id,
    ) -> Result<Option<Self>, Damaged> {
        let mut labels = ArrayVec::new();
        // A definition, one of its steps, and the end of the steps that are alternatives to that one.
        let mut unread = ArrayVec::<_, { MAX_STEPS + 1 }>::from_iter([(definition, 0, 0)]);
        for _ in 0..MAX_STEPS {
            let Some((definition, nth, end)) = unread.pop() else { return Ok(Some(Self(labels))) };
            let step = records.step(definition, nth)?;
            let next = step.end().unwrap_or(nth + 1);
            unread.extend((next < end).then_some((definition, next, end)));
            match step {
                Step::Any { end } | Step::Group { end } => {
                    unread.extend((nth + 1 < end).then_some((definition, nth + 1, end)));
                }
                // Neither holds without its first operand.
                Step::All { .. } | Step::But { .. } => unread.push((definition, nth + 1, 0)),
                Step::Computed { target } => unread.push((Id(target), 0, 0)),
                Step::Direct { kind: other, .. } | Step::Wildcard { kind: other, .. }
                    if Id(other) != kind => {}
                Step::Direct { label, .. } if labels.try_push(Id(label)).is_ok() => {}
                _ => break,
            }
        }
        Ok(None)
    }

    /// Whether the user's own record may not tell, since one of the labels is supplied.
    pub(super) fn may_miss(&self, source: &impl Source) -> Result<bool, Damaged> {
        self.0.iter().try_fold(false, |any, &label| Ok(any || plan::is_supplied(source, label)?))
    }

    /// The seeks that [`first_from`](Self::first_from) takes.
    pub(super) fn cost<Record>(&self, user: &Asker<Record>) -> usize {
        self.0.iter().map(|&label| 1 + user.spellings.with(label).count()).sum()
    }

    /// The first object from `lowest` on, on which `user` may have the relation.
    pub(super) fn first_from<S: Source>(
        &self,
        records: &mut Records<'_, S>,
        user: Asker<S::Record>,
        lowest: Id,
    ) -> Result<Option<Id>, Damaged> {
        // A userset has its relation on its own object without any tuple.
        let mut first = Some(user.id).filter(|&it| it >= lowest);
        for &label in &self.0 {
            for id in user.record.map(|_| user.id).into_iter().chain(user.spellings.with(label)) {
                let own = records.tuple_from(Edge::tuple(Relation::Objects, id, label, lowest))?;
                first = first.into_iter().chain(own.map(|it| it.action)).min();
            }
        }
        Ok(first)
    }
}
