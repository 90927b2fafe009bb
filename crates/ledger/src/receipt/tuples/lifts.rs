//! Proves that no `join` or new tuple leads anybody past a block.
//!
//! That takes two exclusions in a row, as when the group is banned from a blocked team. Few models have
//! those, and the proof follows only the kinds of tuple that can lead through both. It fails wherever
//! they do, whoever is in the team. A search then only seeks an example of who got in.

use foldhash::{HashMap, HashSet};
use inforce_api::Finding;
use inforce_index::relate::Scope;
use inforce_index::{Edge, Id};
use inforce_model::{Tuple, User};

use super::members::members;
use super::names::Named;
use super::{Checked, Judge, Unchecked, check, relation_of, unchecked_if};
use crate::reads::from_user;
use crate::receipt::barriers::NAMING;
use crate::receipt::claims::{Claim, Intent};
use crate::stores::proof::spelling;
use crate::stores::{Model, Store};

/// A model that lets some tuples lift a block. Any check may pin it, although it is not its store's newest.
#[derive(Clone, Copy)]
struct Venue<'a> {
    store: &'a Store,
    model: &'a Model,
}

/// A relation on the object of a tuple.
#[derive(Clone, Copy)]
struct Site {
    tuple: Edge,
    definition: usize,
}

/// What a new tuple may lift for its own user, or for those who have the definition `via` on that.
struct Lifted {
    via: Option<usize>,
    sites: Vec<Site>,
}

/// The changes of one request for which an example is sought.
const EXAMPLES: usize = 100;

impl<'a> Judge<'a> {
    /// Reports each new tuple that may lift a block.
    pub(super) fn lifts(&mut self, claims: &[Claim]) {
        let mut venues = HashMap::default();
        let mut unproved = Vec::new();
        for &Claim { change, intent, .. } in claims {
            let Intent::Tuple { tuple, is_written: true } = intent else { continue };
            let venues = venues.entry(tuple.to).or_insert_with(|| self.venues(tuple.to));
            if venues.as_ref().is_ok_and(Vec::is_empty)
                || !self.state.contains(tuple)
                || self.receipt.unchanged.binary_search(&change).is_ok()
            {
                continue;
            }
            let mut is_proved =
                |it: &Venue<'_>| self.lifted(it, tuple).is_ok_and(|it| it.is_empty());
            if !venues.as_ref().is_ok_and(|all| all.iter().all(&mut is_proved)) {
                self.receipt.now_allowed.push(Finding::bare(change));
                unproved.extend((unproved.len() < EXAMPLES).then_some((change, tuple)));
            }
        }
        for (change, tuple) in unproved {
            // A finding's check names no model.
            let is_newest =
                |it: &&Venue<'_>| it.store.model(None).is_some_and(|new| new.nth == it.model.nth);
            let mut venues = venues[&tuple.to].iter().flatten().filter(is_newest);
            let example = venues.find_map(|it| self.example(change, it, tuple).ok().flatten());
            self.receipt.now_allowed.extend(example);
        }
    }

    /// The models under which a tuple of `label` can lift a block, with each store's newest first.
    fn venues(&self, label: Id) -> Result<Vec<Venue<'a>>, Unchecked> {
        let stores = self.state.stores;
        let mut venues = Vec::new();
        for store in stores.readers(label) {
            // An exemption cannot deny, but its store has something that can.
            self.state.glance(store.labels.len() / 8);
            if !self.state.is_exhausted() && !stores.has_blocks(store) {
                continue;
            }
            for model in store.models() {
                self.state.glance(model.lifting.get().map_or(model.json().len(), |_| 1));
                unchecked_if(self.state.is_exhausted())?;
                let is_new =
                    |it: &Venue<'_>| it.store.id != store.id || it.model.json() != model.json();
                if model.lifting().contains(&label) && venues.last().is_none_or(is_new) {
                    venues.push(Venue { store, model });
                }
            }
        }
        Ok(venues)
    }

    /// The relations that subtract one which subtracts `tuple`, by the definition that it is followed to.
    fn lifted(&mut self, venue: &Venue<'_>, tuple: Edge) -> Result<Vec<Lifted>, Unchecked> {
        let Venue { store, model } = *venue;
        let spelling = spelling(self.state, store.as_own(tuple));
        let user = spelling.tuple().user;
        let userset =
            |relation| model.plan().definition(&format!("{}#{relation}", user.object.kind));
        let readers = self.readers(model, tuple.to, None)?.ok_or(Unchecked)?;
        let links = readers.link_targets.iter().copied().map(Some);
        let mut lifted = Vec::new();
        for via in [user.relation.and_then(userset)].into_iter().chain(links) {
            let sites = self.sites(venue, tuple, via)?;
            lifted.extend((!sites.is_empty()).then_some(Lifted { via, sites }));
        }
        Ok(lifted)
    }

    fn example(
        &mut self,
        change: u32,
        venue: &Venue<'_>,
        tuple: Edge,
    ) -> Result<Option<Finding>, Unchecked> {
        let Venue { store, model } = *venue;
        let stores = self.state.stores;
        let spelling = spelling(self.state, store.as_own(tuple));
        for Lifted { via, sites } in self.lifted(venue, tuple)? {
            let people = match via {
                Some(via) => members(self.state, model, via, from_user(tuple).from)?,
                None => [Named::of(spelling.tuple().user)].into(),
            };
            for person in &people {
                if let Some(finding) = self.gain(change, venue, &sites, person.user())? {
                    let are_several = stores.readers(tuple.to).nth(1).is_some();
                    let names_store = are_several && finding.check.is_some();
                    let store = names_store.then(|| stores.name_for(store));
                    return Ok(Some(Finding { store, ..finding }));
                }
            }
        }
        Ok(None)
    }

    /// It fails if the application's rows may have further ones.
    fn sites(
        &mut self,
        Venue { store, model }: &Venue<'_>,
        tuple: Edge,
        via: Option<usize>,
    ) -> Result<Vec<Site>, Unchecked> {
        let state = self.state;
        let lifting = model.lifting();
        let leaves = self.leaves(model);
        let mut sites = Vec::new();
        let mut seen = HashSet::default();
        let mut unvisited = vec![(tuple, via, false)];
        while let Some((tuple, via, was_subtracted)) = unvisited.pop() {
            unchecked_if(!state.step())?;
            let Some(readers) = self.readers(model, tuple.to, via)? else { continue };
            let object = from_user(tuple).action;
            for reader in &readers.relations {
                let definition = reader.definition;
                let subtracts = was_subtracted != reader.subtracts;
                if !subtracts && (was_subtracted || readers.lifted.contains(&definition)) {
                    sites.push(Site { tuple, definition });
                }
                if !reader.is_followed || !seen.insert((object, definition, subtracts)) {
                    continue;
                }
                let leads_on = |label: &Id| match subtracts {
                    true => {
                        let marks = state.stores.label_in(store, *label);
                        lifting.contains(label) || (marks.can_deny && marks.store == store.id)
                    }
                    false => lifting.contains(label),
                };
                let onward = leaves.iter().flat_map(|it| it.via(Some(definition)));
                let mut onward = onward.map(|it| Id(model.labels[it.label])).filter(leads_on);
                unchecked_if(onward.any(|it| state.stores.labels[&it.0].is_supplied))?;
                let tuples =
                    NAMING.into_iter().flat_map(|it| state.tuples_if(it, object, leads_on));
                unvisited.extend(tuples.map(|it| (it.at_home(), Some(definition), subtracts)));
            }
        }
        unchecked_if(state.is_exhausted()).map(|()| sites)
    }

    /// One of the `sites` that `user` has gained, and from which a block had kept her.
    fn gain(
        &mut self,
        change: u32,
        &Venue { store, model }: &Venue<'_>,
        sites: &[Site],
        user: User<'_>,
    ) -> Result<Option<Finding>, Unchecked> {
        let Self { state, before, .. } = *self;
        let scope = Scope::new(&store.id);
        for Site { tuple, definition } in sites {
            unchecked_if(self.is_exhausted())?;
            let spelling = spelling(state, store.as_own(*tuple));
            let relation = relation_of(model, *definition);
            let question = Tuple { user, relation, ..spelling.tuple() };
            let now = check(state, scope, question)?;
            let was_blocked = |then: Checked<'_>| !then.allowed && then.prover.is_excluded();
            if now.allowed && was_blocked(check(before, scope, question)?) {
                return Ok(Some(self.finding(change, model, now)));
            }
        }
        Ok(None)
    }
}
