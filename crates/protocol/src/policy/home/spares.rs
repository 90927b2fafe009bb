//! The relays that a cache follows besides its home. Each sends it ranges and leases as the home does.
//!
//! A cache has spares in four cases:
//! - It has moved, and the new home has yet to grant a lease that it can use. So a wrong move costs nothing.
//! - Its site's next lease is overdue, so a node [stands in](super::lifeline).
//! - Several nodes' relays are alone and none is better, so it needs a partial lease from each (T12).
//! - It is so far away, with so short a lease, that a move would outlast the grace period.

use std::time::Duration;

use smallvec::SmallVec;

use super::{Call, FLOWING, Homes, Situation};
use crate::cache::Move;
use crate::{Moment, Readiness};

/// A cache that is too far behind for any lease gives up its old home after this long all the same.
const LONGEST_MOVE: Duration = Duration::from_secs(1);

/// A move takes up to three round trips, which from here on is most of the grace period.
const TOO_FAR_TO_MOVE: Duration = Duration::from_millis(250);

impl Homes {
    /// Lets the old home go as soon as the new one has served.
    pub(super) fn finish_move(
        &mut self,
        now: Moment,
        cache: Situation,
        call: &mut impl FnMut(Call),
    ) {
        let Some((from, motive, at)) = self.left.filter(|_| self.is_served(cache)) else { return };
        self.left = None;
        self.review_spares(now, cache);
        if self.home().is_some_and(|home| home.id != from) {
            call(Call::Moved(Move { from, motive, took: now.since(at) }));
        }
    }

    pub(super) fn review_spares(&mut self, now: Moment, cache: Situation) {
        let is_served = self.is_served(cache);
        let is_moving = !is_served && self.left.is_some_and(|(.., at)| now < at + LONGEST_MOVE);
        let alone = self.contacts.iter().filter(|it| it.readiness == Readiness::Alone).count();
        let is_split = !is_served && alone > 1;
        let mut followed = self.always_followed(now);
        followed.extend(self.stand_ins(now).into_iter().flatten());
        for (index, contact) in self.contacts.iter_mut().enumerate() {
            let is_wanted =
                followed.contains(&index) || is_split && contact.readiness == Readiness::Alone;
            // A cache that is slow itself tries one relay after another, and must not load them all.
            let was_home = [self.left.map(|it| it.0), self.last_tried].contains(&Some(contact.id));
            let is_kept = is_moving && was_home && contact.readiness.grants_anything();
            if is_wanted && contact.talk.is_none() {
                contact.follow(now);
            } else if !is_wanted && !is_kept {
                contact.stop_following(now + 2 * self.lease + FLOWING);
            }
        }
    }

    /// Only one relay gives the cache a vote (P1, P3). That is the old home, for as long as it is followed.
    pub(super) fn is_spare(&self, index: usize) -> bool {
        let followed =
            |from| self.contacts.iter().position(|it| it.id == from && it.talk.is_some());
        let old = self.left.and_then(|(from, ..)| followed(from));
        old.or(self.stay.as_ref().map(|stay| stay.contact)) != Some(index)
    }

    /// Whether the home has granted a whole lease, and sent the log that it demands.
    fn is_served(&self, cache: Situation) -> bool {
        self.stay.as_ref().zip(self.home()).is_some_and(|(stay, home)| {
            home.readiness.grants() && stay.first_floor.is_some_and(|floor| floor <= cache.received)
        })
    }

    /// The home, and for a cache that is too far to move, so many more that no minority has them all.
    fn always_followed(&self, now: Moment) -> SmallVec<[usize; 4]> {
        let mut followed = SmallVec::from_iter(self.stay.as_ref().map(|stay| stay.contact));
        let granting = || self.contacts.iter().filter(|it| it.readiness.grants());
        let nearest = granting().map(|it| it.distance.get()).min().unwrap_or_default();
        if nearest > TOO_FAR_TO_MOVE.max(self.lease) {
            for _ in 0..granting().count() / 2 {
                followed.extend(self.best(now, false, |index| !followed.contains(&index)));
            }
        }
        followed
    }
}
