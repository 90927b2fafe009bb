//! Proves that no tuple which a request ends, now or later, has carried a block.
//!
//! The proof reads only edges and the marks of labels, which hold for every model that the store has had.
//! So it names nobody, and no spelling, relation's name or pinned model can escape it. A tuple carries a
//! block if tuples that can deny lead from it to one that is subtracted. It ends by its removal, by a new
//! condition, or by an expiry: its own, or that of a tuple which puts somebody into its userset. Each
//! change that the proof fails for, or has no steps left for, goes into `now_allowed`.

use foldhash::{HashMap, HashSet};
use inforce_api::Finding;
use inforce_index::relate::Terms;
use inforce_index::{Edge, Id, Relation};

use super::Judge;
use super::pinned::distinct_models;
use crate::Op;
use crate::reads::from_user;
use crate::receipt::claims::{Claim, Intent};
use crate::receipt::overlay::Overlay;
use crate::stores::Store;

/// What the walks in one store and one state have found, since the tuples of a burst share their ends.
#[derive(Default)]
struct Walks {
    /// By label and object, whether a tuple leads to a block.
    upward: HashMap<(Id, Id), bool>,
    /// By user, whether a wanted tuple is below.
    downward: HashMap<Id, bool>,
    /// By label, whether its tuples deny nobody but those whom they lead to.
    mere_links: HashMap<Id, bool>,
}

impl Judge<'_> {
    /// Reports each tuple whose end may lift a block.
    pub(super) fn endings(&mut self, ops: &[Op<'_>], claims: &[Claim]) {
        let Self { state, before, .. } = *self;
        let stores = state.stores;
        let mut walks = HashMap::<_, Walks>::default();
        for &Claim { change, intent, .. } in claims {
            let Intent::Tuple { tuple, .. } = intent else { continue };
            if !stores.can_deny(tuple) {
                continue;
            }
            let stays = state.contains(tuple);
            let is_narrowed = match ops[change as usize] {
                Op::WriteTuple { condition, .. } if stays => self.replaces_terms(tuple, condition),
                _ if !stays && before.contains(tuple) => false,
                _ => continue,
            };
            let may_lift = stores.readers(tuple.to).any(|store| {
                if !state.step() || before.is_exhausted() {
                    return true;
                }
                let walks = walks.entry((&store.id, stays)).or_default();
                stores.label_in(store, tuple.to).can_deny
                    && match stays {
                        true => may_lapse(state, store, tuple, is_narrowed, walks),
                        false => self.has_blocked(store, tuple, walks),
                    }
            });
            self.receipt.now_allowed.extend(may_lift.then(|| Finding::bare(change)));
        }
    }

    fn replaces_terms(&self, tuple: Edge, condition: Option<(&str, &str)>) -> bool {
        let old = || Terms::read(&self.before.before, tuple).expect("the index is intact");
        condition.is_some_and(|(name, context)| {
            self.before.contains(tuple) && old() != Some(Terms::new(name, context))
        })
    }

    /// Whether a `tuple` that is removed led to a block. A chart's link to a ward that bans nobody did not.
    fn has_blocked(&mut self, store: &Store, tuple: Edge, walks: &mut Walks) -> bool {
        let Self { before, .. } = *self;
        let Walks { upward, downward, mere_links } = walks;
        let mut names_somebody = |it: Edge| {
            it.relation == Relation::Usersets
                || !*mere_links.entry(it.to).or_insert_with(|| self.is_mere_link(store, it.to))
        };
        leads_to_block(before, store, tuple, upward)
            && (names_somebody(tuple) || is_below(before, store, tuple, downward, names_somebody))
    }

    /// Whether models follow the tuples of `label` to what is stored of their users, and subtract nothing else.
    fn is_mere_link(&mut self, store: &Store, label: Id) -> bool {
        let state = self.state;
        let stores = state.stores;
        let rows_can_deny = || {
            state.glance(store.labels.len() / 8);
            store.labels.iter().map(|id| &stores.labels[id]).any(|it| it.is_supplied && it.can_deny)
        };
        stores.label_in(store, label).visits > 0
            && !rows_can_deny()
            && distinct_models(state, store).all(|model| {
                self.readers(model, label, None).is_ok_and(|readers| {
                    let mut relations = readers.iter().flat_map(|it| &it.relations);
                    relations.all(|it| !it.subtracts && !it.is_followed)
                })
            })
    }
}

/// Whether a `tuple` that is written blocks somebody only for a time, or only under a new condition.
fn may_lapse(
    state: &Overlay<'_>,
    store: &Store,
    tuple: Edge,
    is_narrowed: bool,
    Walks { upward, downward, .. }: &mut Walks,
) -> bool {
    let marks = |it: Edge| state.stores.label_in(store, it.to);
    if is_narrowed || state.expiry(tuple).is_some() {
        return marks(tuple).is_block() || leads_to_block(state, store, tuple, upward);
    }
    // A block's own expiry was reported when it was written.
    let expires = |it: Edge| !marks(it).is_block() && state.expiry(it).is_some();
    leads_on(state, store, tuple)
        && leads_to_block(state, store, tuple, upward)
        && is_below(state, store, tuple, downward, expires)
}

fn leads_to_block(
    state: &Overlay<'_>,
    store: &Store,
    tuple: Edge,
    known: &mut HashMap<(Id, Id), bool>,
) -> bool {
    let key = (tuple.to, from_user(tuple).action);
    *known.entry(key).or_insert_with(|| state.leads_to_block(store, tuple))
}

/// Whether checks go on from `tuple` to the tuples on its user.
fn leads_on(state: &Overlay<'_>, store: &Store, tuple: Edge) -> bool {
    tuple.relation == Relation::Usersets || state.stores.label_in(store, tuple.to).visits > 0
}

/// Whether tuples that can deny lead up to the user of `top` from one that `is_wanted`, or the steps run
/// out. The people in the directory's groups are passed over, unless the first of them is wanted.
fn is_below(
    state: &Overlay<'_>,
    store: &Store,
    top: Edge,
    known: &mut HashMap<Id, bool>,
    mut is_wanted: impl FnMut(Edge) -> bool,
) -> bool {
    let start = from_user(top).from;
    let can_deny = |label: &Id| {
        let marks = state.stores.label_in(store, *label);
        marks.can_deny && marks.store == store.id
    };
    let mut seen = HashSet::from_iter([start]);
    let mut unvisited = vec![start];
    while let Some(object) = unvisited.pop() {
        let tuples = [Relation::Users, Relation::Usersets].into_iter().flat_map(|relation| {
            state.labels(relation, object).filter(can_deny).flat_map(move |label| {
                // Memberships have no expiry, so those of people are all alike.
                let are_alike = relation == Relation::Users && state.stores.is_bound(label);
                state.tuples(relation, object, label).take(if are_alike { 1 } else { usize::MAX })
            })
        });
        let search = || {
            tuples.map(Edge::at_home).any(|tuple| {
                let user = from_user(tuple).from;
                unvisited
                    .extend((leads_on(state, store, tuple) && seen.insert(user)).then_some(user));
                is_wanted(tuple)
            })
        };
        if known.get(&object).copied().unwrap_or_else(search) || state.is_exhausted() {
            known.insert(start, true);
            return true;
        }
    }
    known.extend(seen.into_iter().map(|it| (it, false)));
    false
}
