//! Every recent breaking of the glass, and who has reviewed it. This is replicated state.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use inforce_api::{EmergencyAccess, Name, Review, ReviewPage, ReviewQuery, unix_ms};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::{Done, Refusal};

/// Past this many, an old access is left to the audit trail.
const MAX_KEPT: usize = 10_000;

/// So that one person cannot take every chart in turn. A whole ward is one access.
const MAX_EACH: usize = 100;

/// The time within which accesses count towards [`MAX_EACH`], reviewed or not.
const WINDOW_MS: u64 = 3_600_000;

/// The recent emergency accesses, by position.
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
            // A request that names no store is listed with the one that it opened.
            let is_same_store = new.store.is_none() || it.store == new.store;
            is_same_store
                && it.action == new.action
                && it.via == new.via
                && it.resource == new.resource
                && length(it) == length(new)
        };
        match self.since(Position::ZERO).find(|it| it.subject == new.subject && it.id == new.id) {
            Some(first) if !is_same(first) => Err(Refusal::IdReused),
            first => Ok(first.map(|it| it.position)),
        }
    }

    /// Adds an access, unless its person has taken too many within the hour.
    pub fn add(&mut self, access: EmergencyAccess) -> Result<(), Refusal> {
        self.check_rate(&access)?;
        if let Some(spare) = (self.0.len() == MAX_KEPT).then(|| self.least_missed()).flatten() {
            self.0.remove(&spare);
        }
        self.0.insert(access.position, access.into());
        Ok(())
    }

    fn check_rate(&self, new: &EmergencyAccess) -> Result<(), Refusal> {
        // In either direction, so that a clock that was once ahead holds nobody back for long.
        let is_recent = |time| unix_ms(time).abs_diff(unix_ms(new.time)) < WINDOW_MS;
        let theirs = self.since(Position::ZERO).filter(|it| it.subject == new.subject);
        if theirs.filter(|it| is_recent(it.time)).count() < MAX_EACH {
            return Ok(());
        }
        Err(Refusal::Invalid(format!("you have broken the glass {MAX_EACH} times within 1 hour")))
    }

    /// The oldest access that has been reviewed, or else the oldest of whoever has the most. So a
    /// flood pushes out its sender's own accesses, and still shows.
    fn least_missed(&self) -> Option<Position> {
        let reviewed = self.since(Position::ZERO).find(|it| it.review.is_some());
        let oldest = reviewed.or_else(|| {
            let mut counts = HashMap::<&Name, usize>::new();
            self.unreviewed().for_each(|it| *counts.entry(&it.subject).or_default() += 1);
            self.unreviewed().min_by_key(|it| Reverse(counts[&it.subject]))
        });
        oldest.map(|it| it.position)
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
            Some(first)
                if *first
                    == Review { position: first.position, time: first.time, ..review.clone() } =>
            {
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
            store: None,
            via: None,
            expires_at: time(1),
            reason: "why".parse().unwrap(),
            review: None,
        }
    }

    #[test]
    fn slow_reviewers_never_refuse_an_emergency_but_a_flood_is_refused() {
        let mut list = ReviewList::default();
        let later = |at, person| EmergencyAccess { time: time(WINDOW_MS), ..access(at, person) };
        list.add(access(0, 1)).unwrap();
        (1..=MAX_EACH).for_each(|at| list.add(access(at, 0)).unwrap());
        assert!(list.add(access(MAX_KEPT, 0)).is_err());
        let others = (MAX_EACH + 1..MAX_KEPT).map(|at| access(at, at));
        list.0.extend(others.map(|it| (it.position, it.into())));

        list.add(later(MAX_KEPT, 0)).unwrap();
        list.add(later(MAX_KEPT + 1, 1)).unwrap();
        let kept = [0, 1, 2, 3].map(|at| list.get(Position(at)).is_some());
        assert_eq!((list.unreviewed().count(), kept), (MAX_KEPT, [true, false, false, true]));
    }
}
