//! A store as the changes that would make it again.

use foldhash::HashSet;
use inforce_api::{Change, TypedId};
use inforce_index::{Edge, Id, Relation, Space};

use super::{HOMES, Model, Store, StoredTuple};
use crate::Pin;
use crate::reads::{name_of, prefetched};

impl Pin {
    /// [`export`](Self::export), with what denies from outside the store: the lock-outs, the
    /// memberships through which a block may reach somebody, and which names are one person's.
    ///
    /// A link or a contextual tuple grants without any of these changes. So a store that can have
    /// blocks is closed until the last.
    pub fn copy_of_store<'a>(&'a self, store: &'a Store) -> impl Iterator<Item = Change> + use<'a> {
        let view = self.index.view();
        let is_bound = move |membership: &Edge| {
            let group = name_of(view, Space::Subject, membership.to);
            TypedId::of_subject(&group).is_some_and(|it| it.kind == "group")
        };
        let can_deny =
            self.bound_labels(store).iter().any(|&it| self.stores.label_in(store, Id(it)).can_deny);
        let memberships = can_deny.then(|| view.all_edges(Relation::Groups)).into_iter().flatten();
        let joins = memberships.filter(is_bound).map(|it| self.join(it));
        let may_block = store.labels.iter().any(|id| self.stores.labels[id].can_deny);
        let id = || store.id.parse().expect("an id is a name");
        let close = may_block.then(|| Change::CloseStore { store: id() });
        let open = may_block.then(|| Change::OpenStore { store: id() });
        let outside = self.lockouts().chain(self.copy_of_people(may_block)).chain(joins);
        let mut export = self.export(store);
        // The store comes first, so that an import which finds it there already applies nothing.
        export.next().into_iter().chain(close).chain(outside).chain(export).chain(open)
    }

    /// Whether the changes have an order in which no block is ever lifted. They have none if a
    /// tombstone of the bound relation may overrule a membership: it can be written only after the
    /// binding, which brings the memberships. This may read the whole store.
    pub fn can_copy(&self, store: &Store) -> bool {
        let bound = self.bound_labels(store);
        let is_blockable = store.models().flat_map(blockable_labels).any(|it| bound.contains(&it));
        !is_blockable || !self.tuples_with(store, bound, false).any(|(_, tuple)| tuple.can_deny)
    }

    /// Creates `store`, writes the models that answer and any binding, and the tuples and
    /// tombstones that any of those models admits. Bound memberships are the directory's to give.
    ///
    /// A tuple that can deny is there even if no model admits it: an import must stop at it, since
    /// an old model may come back.
    pub fn export<'a>(&'a self, store: &'a Store) -> impl Iterator<Item = Change> + use<'a> {
        self.changes_of(store, false)
    }

    /// The same without the tombstones of the groups that the store hides, so it is no copy.
    pub fn report<'a>(&'a self, store: &'a Store) -> impl Iterator<Item = Change> + use<'a> {
        self.changes_of(store, true)
    }

    fn changes_of<'a>(
        &'a self,
        store: &'a Store,
        hides: bool,
    ) -> impl Iterator<Item = Change> + use<'a> {
        let info = store.info();
        let id = || info.id.parse().expect("an id is a name");
        let name = info.name.clone();
        let allow_same_name = !info.answers_to_name;
        let mut heading =
            vec![Change::CreateStore { name, id: Some(info.id.clone()), allow_same_name }];
        heading.extend(store.models.iter().rev().map(|model| {
            let definition = model.json.parse().expect("it has been compiled");
            Change::WriteModel { store: id(), definition, id: Some(model.id()) }
        }));
        heading.extend(self.stores.supplied(store).iter().map(|relation| Change::Supply {
            store: id(),
            relation: relation.parse().expect("it has been judged"),
        }));
        let binding = self.lasting_relation(store).map(|relation| Change::BindGroups {
            store: id(),
            relation: relation.parse().ok(),
            groups: store.narrow_prefix().and_then(|it| it.parse().ok()),
        });
        let bound = self.bound_labels(store);
        let blockable = HashSet::from_iter(store.models().flat_map(blockable_labels));
        let subtracted = HashSet::from_iter(store.models().flat_map(denying_labels));
        let can_deny = |label: &u32| self.stores.labels[label].can_deny;
        let labels = || store.labels.iter().map(|&it| store.stored_label(it));
        // The tuples that can deny come first, so that half an import lifts no block. Those that can
        // also be blocked must not grant until all of them are there, so they come twice: first as
        // tombstones, and later as they are. A binding brings tuples too, but needs an empty relation.
        let early = |is_bound: bool| {
            let early = labels().filter(|it| can_deny(it) && bound.contains(it) == is_bound);
            let early = HashSet::from_iter(early);
            let blockable = blockable.clone();
            let subtracted = subtracted.clone();
            let tuples = self.tuples_with(store, early, hides);
            tuples.filter_map(move |(label, mut tuple)| {
                if blockable.contains(&label.0) && !tuple.is_tombstone {
                    // Otherwise it blocks nothing in the copy, and a tombstone would say that it can.
                    subtracted.get(&label.0)?;
                    tuple.is_tombstone = true;
                }
                self.write(store, (label, tuple))
            })
        };
        let late = labels().filter(|it| !can_deny(it) || blockable.contains(it)).collect();
        let late = self.tuples_with(store, late, hides).filter(|(_, tuple)| !tuple.is_tombstone);
        let late = late.filter_map(|tuple| self.write(store, tuple));
        heading.into_iter().chain(early(false)).chain(binding).chain(early(true)).chain(late)
    }

    fn lasting_relation<'a>(&'a self, store: &'a Store) -> Option<&'a str> {
        self.stores.copy_of(store).filter(|it| !it.is_ending())?;
        self.stores.bound_relation(store)
    }

    /// The labels of the relation that is bound, if one is.
    fn bound_labels(&self, store: &Store) -> HashSet<u32> {
        let Some(relation) = self.lasting_relation(store) else { return HashSet::default() };
        let relation = format!("group#{relation}");
        self.stores.labels_of(store, &relation).map(|it| store.stored_label(it)).collect()
    }

    fn tuples_with<'a>(
        &'a self,
        store: &'a Store,
        labels: HashSet<u32>,
        hides: bool,
    ) -> impl Iterator<Item = (Id, StoredTuple)> + use<'a> {
        let view = self.index.view();
        let homes = HOMES.into_iter().take(HOMES.len() * labels.len());
        let edges = homes.flat_map(move |home| view.all_edges(home));
        let edges = edges.filter(move |edge| labels.contains(&edge.to.0));
        prefetched(view, edges, |edge| (Space::Subject, edge.action))
            .filter(move |&edge| !(hides && store.hides_tuple(view, edge)))
            .map(|edge| (edge.to, self.stored_in(store, edge)))
            .filter(|(_, tuple)| !tuple.is_bound)
    }

    /// A tuple names its model only if the newest does not admit it.
    fn write(&self, store: &Store, (label, tuple): (Id, StoredTuple)) -> Option<Change> {
        let view = self.index.view();
        let condition = tuple.condition.as_ref().map(|it| (&*it.name, &*it.context));
        match store.models.iter().position(|it| it.admits(view, label, condition) == Ok(true)) {
            Some(nth) => tuple.write((nth > 0).then(|| store.models[nth].id())),
            None => tuple.write(None).filter(|_| {
                tuple.can_deny
                    || (self.stores.is_bound(label) && self.stores.misses_former_names(store))
            }),
        }
    }
}

fn denying_labels(model: &Model) -> impl Iterator<Item = u32> {
    let labels = model.plan().labels.iter().zip(model.label_ids());
    labels.filter(|(label, _)| label.can_deny).map(|(_, &id)| id)
}

fn blockable_labels(model: &Model) -> impl Iterator<Item = u32> {
    let labels = model.plan().labels.iter().zip(model.label_ids());
    labels.filter(|(label, _)| label.can_be_blocked).map(|(_, &id)| id)
}
