//! What a removal or a block leaves on the application's rows, which no node can see.
//!
//! Any row may have any links. So the access counts as gone only if the model's rules deny it on every
//! such row, given all that the user's remaining tuples lead to.

use std::collections::BTreeSet;
use std::rc::Rc;

use foldhash::{HashMap, HashSet};
use inforce_api::{TypedId, Unseen};
use inforce_index::relate;
use inforce_index::{Edge, Id, Space};
use inforce_model::{Leaf, Object, Readers, Tuple, WILDCARD};

use super::inquiry::{Inquiry, Progress};
use super::{Judge, Unchecked, relation_of, unchecked_if};
use crate::receipt::barriers::NAMING;
use crate::stores::proof::spelling;
use crate::stores::{Label, Model, Store, supply, walk};
use crate::{Op, also_covered};

/// The leaves of a model that has a supplied relation.
pub(super) struct Leaves {
    /// By the definition that they are followed to.
    by_via: HashMap<Option<usize>, BTreeSet<Leaf>>,
    /// The place of each label, by its id.
    places: HashMap<Id, usize>,
}

impl Leaves {
    pub(super) fn via(&self, definition: Option<usize>) -> impl Iterator<Item = Leaf> {
        self.by_via.get(&definition).into_iter().flatten().copied()
    }
}

/// The kinds of tuple that a definition depends on.
#[derive(Clone, Copy)]
pub(super) struct Below {
    pub(super) has_rows: bool,
    has_blocks: bool,
}

/// A relation that a change has moved on some objects.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Effect {
    definition: usize,
    subtracts: bool,
    /// The place of the first supplied label on the way there.
    behind: Option<usize>,
}

impl<'a> Judge<'a> {
    /// Reports each `revoke_all` of a subject that rows can give something to.
    pub(super) fn offboardings(&mut self, ops: &[Op<'_>]) {
        let state = self.state;
        let mut by_kind = None;
        for (change, op) in (0..).zip(ops) {
            let Op::RevokeAll { subject } = *op else { continue };
            let name = also_covered(subject).unwrap_or(subject.into());
            let Some(TypedId { kind, .. }) = TypedId::of_subject(&name) else { continue };
            let by_kind = by_kind.get_or_insert_with(|| {
                let labels = state.stores.labels.values();
                let labels = labels.filter(|it| it.is_supplied && it.can_grant);
                let entry = |it: &'a Label| {
                    Some((supply::user_type(it), (state.stores.by_id.get(&it.store)?, it)))
                };
                HashMap::from_iter(labels.filter_map(entry))
            });
            let Some(&(store, label)) = by_kind.get(kind) else { continue };
            let user = state.known(Space::Subject, &name).filter(|_| kind == "user");
            if user.and_then(|it| self.paths.locking_out(it)).is_none() {
                self.note_rows(change, store, label);
            }
        }
    }

    /// Goes on from what an inquiry has found to the rows that may link there.
    pub(super) fn follow_to_rows(
        &mut self,
        inquiry: Inquiry<'_>,
        progress: &Progress,
    ) -> Result<(), Unchecked> {
        let Inquiry { change, store, model, user, .. } = inquiry;
        let Some(leaves) = self.leaves(model) else { return Ok(()) };
        let person = self.state.known(Space::Subject, &user.object.subject());
        if user.relation.is_none() && person.and_then(|it| self.paths.locking_out(it)).is_some() {
            return Ok(());
        }
        let mut seen = BTreeSet::from_iter(progress.seen.iter().map(|it| Effect {
            definition: it.definition,
            subtracts: it.subtracts,
            behind: None,
        }));
        let mut unvisited = Vec::from_iter(seen.iter().copied());
        let mut open = None;
        while let Some(cause) = unvisited.pop() {
            for leaf in leaves.via(Some(cause.definition)) {
                let is_supplied = self.label_at(model, leaf.label).is_supplied;
                let behind = cause.behind.or(is_supplied.then_some(leaf.label));
                // Otherwise the inquiry has followed every stored tuple.
                if behind.is_none() && !progress.is_narrowed {
                    continue;
                }
                for reader in &self.readers_of(model, leaf)?.relations {
                    let subtracts = reader.subtracts != cause.subtracts;
                    let effect = Effect { definition: reader.definition, subtracts, behind };
                    unvisited.extend((reader.is_followed && seen.insert(effect)).then_some(effect));
                    let Some(supplied) = behind.filter(|_| inquiry.takes(subtracts)) else {
                        continue;
                    };
                    let open = match &open {
                        Some(open) => open,
                        None => open.insert(self.open_leaves(inquiry, &leaves)?),
                    };
                    self.state.glance(model.json().len() / 16);
                    let decided = model.plan().decides(reader.definition, |it| match it {
                        _ if it == leaf && reader.subtracts => Some(true),
                        _ => (!open.contains(&it)).then_some(false),
                    });
                    if decided != Some(false) {
                        self.note_rows(change, store, self.label_at(model, supplied));
                        return Ok(());
                    }
                }
            }
        }
        Ok(())
    }

    /// The leaves that may hold for `user` on some object.
    fn open_leaves(
        &mut self,
        inquiry: Inquiry<'_>,
        leaves: &Leaves,
    ) -> Result<HashSet<Leaf>, Unchecked> {
        let Inquiry { model, user, .. } = inquiry;
        let mut open = HashSet::default();
        let held = self.follow_stored(inquiry, leaves, &mut open)?;
        let names_user =
            |it: &Leaf| supply::user_type(self.label_at(model, it.label)) == user.object.kind;
        let first = held.into_iter().flat_map(|it| leaves.via(Some(it)));
        let first = first.chain(leaves.via(None).filter(names_user));
        let mut unvisited =
            Vec::from_iter(first.filter(|it| self.label_at(model, it.label).is_supplied));
        let mut on_rows = HashSet::default();
        while let Some(leaf) = unvisited.pop() {
            open.insert(leaf);
            for reader in &self.readers_of(model, leaf)?.relations {
                if !reader.subtracts && on_rows.insert(reader.definition) {
                    unvisited.extend(leaves.via(Some(reader.definition)));
                }
            }
        }
        Ok(open)
    }

    /// Adds to `open` the leaves that stored tuples lead `user` to, and returns the definitions that
    /// she may have by those, and that count on other objects.
    fn follow_stored(
        &mut self,
        inquiry: Inquiry<'_>,
        leaves: &Leaves,
        open: &mut HashSet<Leaf>,
    ) -> Result<BTreeSet<usize>, Unchecked> {
        let Inquiry { model, user, .. } = inquiry;
        let state = self.state;
        let id = |it: Object<'_>| state.known(Space::Subject, &it.subject());
        let own = id(user.object);
        let mut unvisited = match user.relation {
            Some(relation) => {
                let via = model.plan().definition(&format!("{}#{relation}", user.object.kind));
                Vec::from_iter(own.map(|it| (it, via)))
            }
            None => {
                let others = own.into_iter().flat_map(|it| state.other_spellings(it));
                let names = others.chain(own).chain(id(Object { id: WILDCARD, ..user.object }));
                Vec::from_iter(names.map(|it| (it, None)))
            }
        };
        let mut seen = HashSet::from_iter(unvisited.iter().copied());
        let mut held = BTreeSet::from_iter(unvisited.iter().filter_map(|it| it.1));
        while let Some((from, via)) = unvisited.pop() {
            for relation in NAMING {
                for label in state.labels(relation, from) {
                    let Some(&place) = leaves.places.get(&label) else { continue };
                    let leaf = Leaf { label: place, via };
                    let readers = self.readers_of(model, leaf)?;
                    let onward =
                        readers.relations.iter().filter(|it| it.is_followed && !it.subtracts);
                    let onward = Vec::from_iter(onward.map(|it| it.definition));
                    let is_live = |it: &Edge| !state.contains(it.at_home().tombstone());
                    let most = if onward.is_empty() { 1 } else { usize::MAX };
                    for tuple in state.tuples(relation, from, label).filter(is_live).take(most) {
                        open.insert(leaf);
                        state.glance(onward.len());
                        for &via in &onward {
                            let reached = (tuple.action, Some(via));
                            if seen.insert(reached)
                                && (held.contains(&via)
                                    || !self.is_kept_out(inquiry, via, tuple)?)
                            {
                                held.insert(via);
                                unvisited.push(reached);
                            }
                        }
                    }
                }
            }
        }
        unchecked_if(state.is_exhausted())?;
        Ok(held)
    }

    /// Whether a stored block denies the user `definition` on the object of `tuple`, whatever the rows say.
    fn is_kept_out(
        &mut self,
        inquiry: Inquiry<'_>,
        definition: usize,
        tuple: Edge,
    ) -> Result<bool, Unchecked> {
        let Inquiry { store, scope, model, user, .. } = inquiry;
        let below = self.below(model, definition)?;
        if !below.has_blocks || below.has_rows || user.relation.is_some() || user.is_wildcard() {
            return Ok(false);
        }
        let spelling = spelling(self.state, store.as_own(tuple.at_home()));
        let question = Tuple { user, relation: relation_of(model, definition), ..spelling.tuple() };
        Ok(relate::check(self.state, scope, question, &mut ()) == Ok(false))
    }

    pub(super) fn below(&mut self, model: &Model, definition: usize) -> Result<Below, Unchecked> {
        let key = (model.nth, definition);
        if !self.below.contains_key(&key) {
            self.state.glance(model.json().len());
            unchecked_if(self.state.is_exhausted())?;
            let places = walk::labels_below(model.plan(), definition as u32);
            let labels = Vec::from_iter(places.map(|it| self.label_at(model, it as usize)));
            let has_rows = labels.iter().any(|it| it.is_supplied);
            self.below
                .insert(key, Below { has_rows, has_blocks: labels.iter().any(|it| it.can_deny) });
        }
        Ok(self.below[&key])
    }

    /// Those of `model`, if it has a supplied relation.
    pub(super) fn leaves(&mut self, model: &Model) -> Option<Rc<Leaves>> {
        let stores = self.state.stores;
        let of_model = || {
            model.labels.iter().any(|id| stores.labels[id].is_supplied).then(|| {
                let mut by_via = HashMap::<_, BTreeSet<_>>::default();
                model
                    .plan()
                    .leaves()
                    .for_each(|it| _ = by_via.entry(it.via).or_default().insert(it));
                let places = model.labels.iter().copied().map(Id).zip(0..).collect();
                Rc::new(Leaves { by_via, places })
            })
        };
        self.leaves.entry(model.nth).or_insert_with(of_model).clone()
    }

    fn readers_of(&mut self, model: &Model, leaf: Leaf) -> Result<Rc<Readers>, Unchecked> {
        unchecked_if(!self.state.step())?;
        self.readers(model, Id(model.labels[leaf.label]), leaf.via)?.ok_or(Unchecked)
    }

    fn label_at(&self, model: &Model, place: usize) -> &'a Label {
        &self.state.stores.labels[&model.labels[place]]
    }

    pub(super) fn note_rows(&mut self, change: u32, store: &Store, label: &Label) {
        self.receipt.note_unseen(Unseen {
            change,
            store: self.state.stores.name_for(store),
            supplied: Some(supply::relation_of(&label.name).to_owned()),
            model: None,
        });
    }
}
