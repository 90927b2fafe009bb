//! Every recent breaking of the glass, and who has reviewed it. This is replicated state.

use std::collections::BTreeMap;
use std::sync::Arc;

use inforce_api::{EmergencyAccess, Name, Review, ReviewPage, ReviewQuery};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::{Done, Refusal};

/// Past this many, the oldest access that has been reviewed is left to the audit trail.
const MAX_KEPT: usize = 10_000;

/// So that one person can neither take every chart in turn, nor fill the list for everybody else.
const MAX_UNREVIEWED_EACH: usize = 100;

/// It ends a snapshot, and older snapshots lack it. No access leaves it unreviewed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReviewList(BTreeMap<Position, Arc<EmergencyAccess>>);

impl ReviewList {
    /// The accesses from `position` on, oldest first.
    pub fn since(&self, position: Position) -> impl DoubleEndedIterator<Item = &EmergencyAccess> {
        self.0.range(position..).map(|(_, access)| &**access)
    }

    /// Those that wait for a review, oldest first.
    pub fn unreviewed(&self) -> impl Iterator<Item = &EmergencyAccess> {
        self.since(Position::ZERO).filter(|access| access.review.is_none())
    }

    /// The access that was taken at `position`.
    pub fn get(&self, position: Position) -> Option<&EmergencyAccess> {
        self.0.get(&position).map(Arc::as_ref)
    }

    /// One page, newest first.
    pub fn page(&self, query: &ReviewQuery) -> ReviewPage {
        let mut matching = self.since(Position::ZERO).rev().filter(|it| {
            it.review.is_some() == query.reviewed && query.after.is_none_or(|end| it.position < end)
        });
        let accesses: Vec<_> = matching.by_ref().take(query.limit.get()).cloned().collect();
        let next = matching.next().and(accesses.last()).map(|last| last.position);
        ReviewPage { accesses, next }
    }

    /// Where the same request was applied before, if it was. Each person has their own keys.
    pub fn first_attempt(&self, new: &EmergencyAccess) -> Result<Option<Position>, Refusal> {
        let length = |it: &EmergencyAccess| it.expires_at.duration_since(it.time);
        let is_same = |it: &EmergencyAccess| {
            it.action == new.action && it.resource == new.resource && length(it) == length(new)
        };
        match self.since(Position::ZERO).find(|it| it.subject == new.subject && it.id == new.id) {
            Some(first) if !is_same(first) => Err(Refusal::IdReused),
            first => Ok(first.map(|it| it.position)),
        }
    }

    /// Adds an access, if there is room for it.
    pub fn add(&mut self, access: EmergencyAccess) -> Result<(), Refusal> {
        let full = |whose| Refusal::Invalid(format!("too many {whose} wait for a review"));
        let theirs = self.unreviewed().filter(|it| it.subject == access.subject);
        if theirs.count() == MAX_UNREVIEWED_EACH {
            return Err(full("of your emergency accesses"));
        }
        if self.0.len() == MAX_KEPT {
            let reviewed = self.since(Position::ZERO).find(|it| it.review.is_some());
            let oldest = reviewed.ok_or_else(|| full("emergency accesses"))?.position;
            self.0.remove(&oldest);
        }
        self.0.insert(access.position, access.into());
        Ok(())
    }

    /// Records the one review of the access at `position`. `issuers` issued the reviewer's token.
    pub fn review(
        &mut self,
        position: Position,
        review: Review,
        issuers: &[Name],
    ) -> Result<Done, Refusal> {
        let access = self.0.get_mut(&position);
        let access = access.ok_or_else(|| Refusal::NoSuch("emergency access".to_owned()))?;
        if review.by == access.subject || issuers.contains(&access.subject) {
            return Err(Refusal::OwnAccess);
        }
        match &access.review {
            None => Arc::make_mut(access).review = Some(review),
            Some(first) if first.by == review.by && first.note == review.note => {
                return Ok(Done::Before(first.position));
            }
            Some(first) => {
                return Err(Refusal::Invalid(format!("{:?} has reviewed it already", first.by)));
            }
        }
        Ok(Done::Now)
    }
}

#[cfg(test)]
mod tests {
    use inforce_api::{RequestId, time};

    use super::*;

    fn access(position: usize, person: usize) -> EmergencyAccess {
        let name: Name = person.to_string().parse().unwrap();
        EmergencyAccess {
            position: Position(position as u64),
            id: RequestId::random(),
            time: time(0),
            subject: name.clone(),
            action: name.clone(),
            resource: name,
            expires_at: time(1),
            reason: "why".parse().unwrap(),
            review: None,
        }
    }

    #[test]
    fn the_list_is_bounded_and_forgets_only_what_was_reviewed() {
        let mut list = ReviewList::default();
        (0..MAX_UNREVIEWED_EACH).for_each(|at| list.add(access(at, 0)).unwrap());
        assert!(list.add(access(MAX_KEPT, 0)).is_err());
        let others = (MAX_UNREVIEWED_EACH..MAX_KEPT).map(|at| access(at, at));
        list.0.extend(others.map(|it| (it.position, it.into())));
        assert!(list.add(access(MAX_KEPT, 1)).is_err());

        let by = "auditor".parse().unwrap();
        let review = Review { position: Position::ZERO, time: time(0), by, note: None };
        list.review(Position(7), review, &[]).unwrap();
        list.add(access(MAX_KEPT, 0)).unwrap();
        assert_eq!((list.unreviewed().count(), list.get(Position(7))), (MAX_KEPT, None));
    }
}
