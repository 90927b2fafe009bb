//! What breaking the glass does to the facts.

use super::changes::refuse_if;
use super::{Check, Context, Duty, Terms, Truth, Venue, World};
use crate::names::{Action, Grant, Relation, StoreName, Tuple, User};
use crate::step::{Emergency, Lifetime, WAIT_MINUTES};

impl World {
    pub(crate) fn may_break_glass(&self, emergency: Emergency) -> bool {
        self.truth(Check::Grant(emergency.right()), Context::Empty) == Truth::Yes
    }

    /// The store that the request names, or else each in which its check is defined.
    pub(crate) fn stores_for(
        &self,
        Emergency { resource, store, .. }: Emergency,
    ) -> Vec<StoreName> {
        let defining = self.stores.iter().filter(|it| resource.is_typed && !it.1.models.is_empty());
        store.map_or_else(|| defining.map(|it| *it.0).collect(), |store| vec![store])
    }

    /// The check that the person needs to have allowed.
    pub(crate) fn check_for(
        &self,
        emergency @ Emergency { person, resource, .. }: Emergency,
    ) -> Check {
        let tuple =
            Tuple { user: User::One(person), relation: Relation::Reader, object: resource.entity };
        match self.stores_for(emergency).pop() {
            Some(store) => Check::Tuple(Venue::newest(store), tuple),
            None => {
                Check::Grant(Grant { subject: person.plain(), action: Action::Reader, resource })
            }
        }
    }

    /// It has to be refused unless that check is then allowed, whatever its context.
    pub(crate) fn break_glass(&mut self, emergency: Emergency) -> Duty {
        let may = self.may_break_glass(emergency) && self.stores_for(emergency).len() <= 1;
        let check = self.check_for(emergency);
        let end = Lifetime::Minutes(WAIT_MINUTES).end(self.now_ms);
        let (expiry, fits) = match check {
            Check::Grant(grant) => {
                (self.grants.entry(grant).or_insert(end), emergency.via == Relation::Reader)
            }
            Check::Tuple(venue, tuple) => {
                let Some(store) = self.stores.get_mut(&venue.store) else { return Duty::Refuse };
                let tuple = Tuple { relation: emergency.via, ..tuple };
                let fits = store.models.last().is_some_and(|it| it.admits(tuple, false))
                    && !store.can_deny(tuple);
                let terms = store
                    .tuples
                    .entry(tuple)
                    .or_insert(Terms { expires_ms: end, ..Terms::default() });
                (&mut terms.expires_ms, fits && terms.condition.is_none())
            }
        };
        // What lasts longer stays as it is.
        *expiry = expiry.and(end.max(*expiry));
        refuse_if(!may || !fits || self.truth(check, Context::Empty) != Truth::Yes)
    }
}
