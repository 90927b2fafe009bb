//! Judges a link that is removed once for its whole userset, and not for each person in it.
//!
//! When a chart leaves a ward, all that the receipt can say of one of the ward's staff is that they are
//! still allowed something on the chart, or on an object that links to it. That takes some chain of
//! tuples from them to one of those objects, under whichever model. So only the people who still have
//! such a chain need be asked about, and they are mostly a handful where the staff are thousands. Either
//! set can be the large one, so both are listed within a limit that grows until one of them is whole.

use std::collections::BTreeSet;

use foldhash::HashSet;
use inforce_api::TypedId;
use inforce_index::{Edge, Id, Space};
use inforce_model::{Object, User};

use super::inquiry::Inquiry;
use super::members::{labels_of, members, people_under};
use super::names::Named;
use super::pinned::distinct_models;
use super::{Judge, Unchecked, unchecked_if};
use crate::reads::from_user;
use crate::receipt::spellings::MAX_CASES;
use crate::stores::{Store, walk};

/// The tuples that each list may read at first.
const FIRST_LIMIT: usize = 64;
const GROWTH: usize = 4;

impl Judge<'_> {
    /// People who include everybody who had `target` on the user of the removed `link`, and who may
    /// still be allowed anything that it gave them. No relation of its object may subtract the link.
    pub(super) fn who_may_keep(
        &mut self,
        inquiry: Inquiry<'_>,
        target: usize,
        link: Edge,
    ) -> Result<BTreeSet<Named>, Unchecked> {
        let model = inquiry.model;
        let mut labels = None;
        let mut most = FIRST_LIMIT;
        loop {
            match self.keepers(inquiry, from_user(link).action, most) {
                Ok(Some(keepers)) => return Ok(keepers),
                Ok(None) => {}
                Err(Unchecked) => return members(self.before, model, target, link.from),
            }
            let labels = match &labels {
                Some(labels) => labels,
                None => labels.insert(labels_of(self.before, model, target)?),
            };
            if let Some(all) = people_under(self.before, model, labels, &[link.from], most)? {
                return Ok(all);
            }
            most *= GROWTH;
        }
    }

    /// Every spelling of each person from whom tuples lead to `object`, or to one beyond it, unless that
    /// takes more than the `most` tuples. It fails if a wildcard or the application's rows could add more.
    fn keepers(
        &mut self,
        inquiry: Inquiry<'_>,
        object: Id,
        most: usize,
    ) -> Result<Option<BTreeSet<Named>>, Unchecked> {
        let state = self.state;
        unchecked_if(self.leaves(inquiry.model).is_some())?;
        let Some(objects) = self.objects_from(inquiry, object, most) else { return Ok(None) };
        let mut kinds = BTreeSet::new();
        for &object in &objects {
            let name = state.name(Space::Subject, object);
            kinds.insert(TypedId::of_subject(&name).ok_or(Unchecked)?.kind.to_owned());
        }
        let mut labels = HashSet::default();
        for kind in kinds {
            labels.extend(self.labels_of_type(inquiry.store, kind)?);
        }
        state.glance(labels.len());
        let Some(mut people) = people_under(state, inquiry.model, &labels, &objects, most)? else {
            return Ok(None);
        };
        let users = people.iter().map(|it| it.user().object).filter(|it| it.kind == "user");
        let mut spellings = Vec::new();
        for user in users.filter_map(|it| state.known(Space::Subject, &it.subject())) {
            let others = Vec::from_iter(state.other_spellings(user).take(MAX_CASES + 1));
            unchecked_if(others.len() > MAX_CASES)?;
            spellings.extend(others.into_iter().map(|it| state.name(Space::Subject, it)));
        }
        // No check can name the subject `user:ana`.
        let named = |id| Named::of(User { object: Object { kind: "user", id }, relation: None });
        people.extend(spellings.iter().filter(|it| !it.contains(':')).map(|it| named(it)));
        unchecked_if(self.is_exhausted()).map(|()| Some(people))
    }

    /// `first`, and every object that tuples lead to from there, unless those tuples are over the `most`.
    fn objects_from(&self, inquiry: Inquiry<'_>, first: Id, mut most: usize) -> Option<Vec<Id>> {
        let mut objects = vec![first];
        let mut seen = HashSet::from_iter([first]);
        let mut visited = 0;
        while let Some(&object) = objects.get(visited) {
            visited += 1;
            let tuples = self.tuples_that_name(inquiry, object, most + 1);
            most = most.checked_sub(tuples.len())?;
            let next = tuples.into_iter().map(|it| from_user(it).action);
            objects.extend(next.filter(|&it| seen.insert(it)));
        }
        Some(objects)
    }

    fn labels_of_type(&mut self, store: &Store, kind: String) -> Result<&HashSet<Id>, Unchecked> {
        let key = (store.id.clone(), kind);
        if !self.labels_of_types.contains_key(&key) {
            let mut labels = HashSet::default();
            for model in distinct_models(self.state, store) {
                self.compile(model)?;
                self.state.glance(model.json().len());
                let places = walk::labels_below_type(model.plan(), &key.1);
                labels.extend(places.map(|it| Id(model.labels[it as usize])));
            }
            self.labels_of_types.insert(key.clone(), labels);
        }
        Ok(&self.labels_of_types[&key])
    }
}
