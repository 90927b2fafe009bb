//! Finds whom a `join`, or another tuple that is no block itself, lets in past a block.
//!
//! That takes two exclusions in a row, as when the group is banned from a blocked team. Few models have
//! those, and the search follows only the kinds of tuple that can lead through both.

use std::rc::Rc;

use foldhash::{HashMap, HashSet};
use inforce_api::Finding;
use inforce_index::relate::Scope;
use inforce_index::{Edge, Id, Space};
use inforce_model::{Object, Tuple, User};

use super::members::members;
use super::{Judge, Unchecked, check, relation_of, subjects_of, unchecked_if};
use crate::reads::from_user;
use crate::receipt::barriers::NAMING;
use crate::receipt::claims::{Claim, Intent};
use crate::stores::proof::spelling;
use crate::stores::{Model, Store};

/// A store whose newest model lets some tuples lift a block.
struct Venue<'a> {
    store: &'a Store,
    model: &'a Model,
    /// The labels of those tuples.
    lifting: HashSet<Id>,
}

/// A relation on the object of a tuple.
#[derive(Clone, Copy)]
struct Site {
    tuple: Edge,
    definition: usize,
}

/// What a new tuple bears on.
#[derive(Default)]
struct Sites {
    /// The relations that subtract it.
    blocks: Vec<Site>,
    /// Those that subtract one of these.
    lifted: Vec<Site>,
}

impl<'a> Judge<'a> {
    /// Reports each new tuple that lifts a block, or may. One that is itself a block has its own inquiry.
    pub(super) fn lifts(&mut self, claims: &[Claim]) {
        let mut venues = HashMap::default();
        let mut known = HashMap::default();
        for &Claim { change, intent, .. } in claims.iter().filter(|it| !it.restricts) {
            let Intent::Tuple { tuple, .. } = intent else { continue };
            if !self.state.stores.can_deny(tuple)
                || self.receipt.unchanged.binary_search(&change).is_ok()
            {
                continue;
            }
            let venues =
                venues.entry(tuple.to).or_insert_with(|| self.venues(tuple.to, &mut known));
            let mut is_judged = |it: &Rc<Venue<'_>>| self.lift(change, it, tuple).is_ok();
            if !venues.as_ref().is_ok_and(|all| all.iter().all(&mut is_judged)) {
                self.receipt.now_allowed.push(Finding::bare(change));
                self.receipt.unchecked.push(change);
                self.receipt.unverified.push(change);
            }
        }
    }

    /// The stores in which a tuple of `label` can lift a block. Those `known` go by their models' numbers.
    fn venues(
        &self,
        label: Id,
        known: &mut HashMap<u64, Rc<Venue<'a>>>,
    ) -> Result<Vec<Rc<Venue<'a>>>, Unchecked> {
        let stores = self.state.stores;
        let mut venues = Vec::new();
        for store in stores.readers(label).filter(|it| stores.label_in(it, label).can_deny) {
            let Some(model) = store.model(None) else { continue };
            if !known.contains_key(&model.nth) {
                self.state.glance(model.json().len());
                unchecked_if(self.state.is_exhausted())?;
            }
            let venue = known.entry(model.nth).or_insert_with(|| {
                let lifting = model.plan().lifting().into_iter().map(|it| Id(model.labels[it]));
                Rc::new(Venue { store, model, lifting: lifting.collect() })
            });
            venues.extend(venue.lifting.contains(&label).then(|| venue.clone()));
        }
        Ok(venues)
    }

    fn lift(&mut self, change: u32, venue: &Venue<'_>, tuple: Edge) -> Result<(), Unchecked> {
        let Venue { store, model, .. } = *venue;
        let spelling = spelling(self.state, store.as_own(tuple));
        let user = spelling.tuple().user;
        let userset =
            |relation| model.plan().definition(&format!("{}#{relation}", user.object.kind));
        let readers = self.readers(model, tuple.to, None)?.ok_or(Unchecked)?;
        let links = readers.link_targets.iter().copied().map(Some);
        for via in [user.relation.and_then(userset)].into_iter().chain(links) {
            let sites = self.sites(venue, tuple, via)?;
            if sites.lifted.is_empty() {
                continue;
            }
            unchecked_if(user.is_wildcard())?;
            let people = match via {
                Some(via) => members(self.state, model, via, from_user(tuple).from)?,
                None if !model.can_name(user.object) => continue,
                None => [user.to_string()].into(),
            };
            for person in &people {
                let user =
                    User::parse_known(person, &subjects_of(self.state)).map_err(|_| Unchecked)?;
                if let Some(finding) = self.gain(change, venue, &sites, user)? {
                    let are_several = self.state.stores.readers(tuple.to).nth(1).is_some();
                    let names_store = are_several && finding.check.is_some();
                    let store = names_store.then(|| self.state.stores.name_for(store));
                    self.receipt.now_allowed.push(Finding { store, ..finding });
                    self.receipt.unverified.push(change);
                    return Ok(());
                }
            }
        }
        unchecked_if(self.is_exhausted())
    }

    /// It fails if the application's rows may have further ones.
    fn sites(
        &mut self,
        Venue { store, model, lifting }: &Venue<'_>,
        tuple: Edge,
        via: Option<usize>,
    ) -> Result<Sites, Unchecked> {
        let state = self.state;
        let leaves = self.leaves(model);
        let mut sites = Sites::default();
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
                    sites.lifted.push(Site { tuple, definition });
                }
                if !seen.insert((object, definition, subtracts)) {
                    continue;
                }
                sites.blocks.extend(subtracts.then_some(Site { tuple, definition }));
                if !reader.is_followed {
                    continue;
                }
                let leads_on = |label: &Id| match subtracts {
                    true => {
                        let marks = state.stores.label_in(store, *label);
                        marks.can_deny && marks.store == store.id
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

    /// A lifted relation that some spelling of `person` has gained, if a block had reached her.
    fn gain(
        &mut self,
        change: u32,
        &Venue { store, model, .. }: &Venue<'_>,
        sites: &Sites,
        person: User<'_>,
    ) -> Result<Option<Finding>, Unchecked> {
        let Self { state, before, .. } = *self;
        let scope = Scope::new(&store.id);
        let own = state.known(Space::Subject, &person.object.subject());
        let others = own.into_iter().flat_map(|it| state.other_spellings(it));
        let others = others.map(|it| state.name(Space::Subject, it));
        // No check can name the subject `user:ana`.
        let others = Vec::from_iter(others.filter(|it| !it.contains(':')));
        let ids = [person.object.id].into_iter().chain(others.iter().map(String::as_str));
        let users = ids.map(|id| User { object: Object { id, ..person.object }, relation: None });
        let users = Vec::from_iter(users);
        let has_lost_block = || {
            for Site { tuple, definition } in &sites.blocks {
                let spelling = spelling(state, store.as_own(*tuple));
                let relation = relation_of(model, *definition);
                for &user in &users {
                    let question = Tuple { user, relation, ..spelling.tuple() };
                    if check(before, scope, question)?.allowed
                        && !check(state, scope, question)?.allowed
                    {
                        return Ok(true);
                    }
                }
            }
            Ok(false)
        };
        let mut has_lost = None;
        for Site { tuple, definition } in &sites.lifted {
            let spelling = spelling(state, store.as_own(*tuple));
            let relation = relation_of(model, *definition);
            for &user in &users {
                unchecked_if(self.is_exhausted())?;
                let question = Tuple { user, relation, ..spelling.tuple() };
                let now = check(state, scope, question)?;
                if !now.allowed {
                    continue;
                }
                let then = check(before, scope, question)?;
                if !then.allowed
                    && (then.prover.is_excluded()
                        || *has_lost.insert(has_lost.map_or_else(has_lost_block, Ok)?))
                {
                    return Ok(Some(self.finding(change, model, now)));
                }
            }
        }
        Ok(None)
    }
}
