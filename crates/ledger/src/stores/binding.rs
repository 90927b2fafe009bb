//! A store's relation that is a view of the directory's groups.
//!
//! All such stores read one [copy of the memberships](super::memberships), whose two labels belong to
//! no store. The steps of their models name those labels, so neither a check nor a `join` does any
//! more work for them. Each store keeps its own two labels, without tuples, as *stand-ins*: they have
//! the store's name for the relation, and say what its models make of a membership. Whatever asks
//! about a tuple in one store goes by the stand-in. The shared labels say what holds in any store.
//!
//! A prefix hides the names of the groups outside it, and never their effect, since one of those may
//! be inside a group that the store blocks.

use inforce_api::BoundGroups;
use inforce_index::relate::plan::{self, DIRECTORY};
use inforce_index::relate::{Unanswerable, text};
use inforce_index::{Edge, Id, Relation, Space, View};
use inforce_model::{ALL_GROUPS, Object, is_hidden_group};

use super::{Label, MembershipCopy, Store, Stores, home_of};
use crate::reads::name_of;
use crate::{Ledger, Op, TupleKey};

/// How a store reads the shared copy. A snapshot has this in its index.
#[derive(Clone, PartialEq)]
pub(crate) struct Binding {
    pub(crate) relation: String,
    /// How the names of the groups that the store may know start.
    pub(crate) prefix: String,
    /// Of each pair, the first is for a member that is a user, and the second for one that is a group.
    pub(crate) stand_ins: [u32; 2],
    pub(crate) shared: [u32; 2],
}

impl Store {
    /// The label under which the tuples of one of its own are stored.
    pub(crate) fn stored_label(&self, own: u32) -> u32 {
        self.binding.as_ref().map_or(own, |it| exchanged(own, it.stand_ins, it.shared))
    }

    /// The reverse of that.
    pub(crate) fn own_label(&self, stored: u32) -> u32 {
        self.binding.as_ref().map_or(stored, |it| exchanged(stored, it.shared, it.stand_ins))
    }

    /// A stored tuple under the label by which this store spells it.
    pub(crate) fn as_own(&self, tuple: Edge) -> Edge {
        Edge { to: Id(self.own_label(tuple.to.0)), ..tuple }
    }

    /// Its binding's prefix, if that hides any group.
    pub(crate) fn narrow_prefix(&self) -> Option<&str> {
        self.binding.as_ref().map(|it| it.prefix.as_str()).filter(|&it| it != ALL_GROUPS)
    }

    /// Whether `subject` is a group outside its binding's prefix.
    pub fn hides(&self, subject: &str) -> bool {
        self.narrow_prefix().is_some_and(|prefix| is_hidden_group(prefix, subject))
    }

    /// Fails as a check does that names such a group.
    pub fn may_name(&self, object: Object<'_>) -> Result<(), Unanswerable> {
        if self.hides(&object.subject()) { Err(Unanswerable::HiddenGroup) } else { Ok(()) }
    }

    /// Whether a tuple is a membership that has such a group at either end.
    pub(crate) fn hides_tuple(&self, view: View<'_>, tuple: Edge) -> bool {
        let is_hidden = |id| self.hides(&name_of(view, Space::Subject, id));
        self.narrow_prefix().is_some()
            && self.as_own(tuple) != tuple
            && (is_hidden(tuple.from) || is_hidden(tuple.action))
    }
}

impl Label {
    pub(crate) fn is_shared(&self) -> bool {
        self.store == DIRECTORY
    }
}

impl Stores {
    /// The stores that have the tuples of `label`.
    pub(crate) fn readers(&self, label: Id) -> impl Iterator<Item = &Store> {
        let label = &self.labels[&label.0];
        let sharers = label.is_shared().then_some(&self.sharers).into_iter().flatten();
        sharers.chain([&label.store]).filter_map(|id| self.by_id.get(id))
    }

    /// Whether an owner may know of the subject `name`, whose tuples have these `labels`.
    pub(crate) fn shows_subject<L: Iterator<Item = Id>>(
        &self,
        name: &str,
        labels: impl FnMut(Relation) -> L,
    ) -> bool {
        use Relation::{Objects, Shares, Users, Usersets};
        let is_shown = |label| {
            let is_shared = self.is_bound(label);
            self.readers(label).any(|store| !(is_shared && store.hides(name)))
        };
        !self.is_confined
            || [Objects, Shares, Users, Usersets].into_iter().flat_map(labels).any(is_shown)
    }

    /// What the store that has this id makes of a label.
    pub(crate) fn marks<'a>(&'a self, store: &str, label: &'a Label) -> &'a Label {
        let binding = || self.by_id.get(store)?.binding.as_ref();
        label.is_shared().then(binding).flatten().map_or(label, |it| {
            &self.labels[&it.stand_ins[usize::from(home_of(&label.name) == Relation::Usersets)]]
        })
    }

    /// The same, by the label's id.
    pub(crate) fn label_in(&self, store: &Store, label: Id) -> &Label {
        &self.labels[&store.own_label(label.0)]
    }

    /// The copy of the memberships that `store` reads.
    pub(crate) fn copy_of(&self, store: &Store) -> Option<&MembershipCopy> {
        self.copies.get(if store.binding.is_some() { DIRECTORY } else { &store.id })
    }

    /// What the API says of the relation of `store` that follows the directory.
    pub(crate) fn bound_groups(&self, store: &Store) -> Option<BoundGroups> {
        let copy = self.copy_of(store)?;
        Some(BoundGroups {
            relation: self.bound_relation(store)?.to_owned(),
            prefix: store.binding.as_ref().map(|it| it.prefix.clone()),
            is_copying: copy.is_copying(),
            is_ending: copy.is_ending(),
        })
    }

    /// That relation, even if a copy of the store's own is still being emptied.
    pub(crate) fn bound_relation<'a>(&'a self, store: &'a Store) -> Option<&'a str> {
        let of_own_copy = || self.copies.get(&store.id).map(|it| it.relation.as_str());
        store.binding.as_ref().map(|it| it.relation.as_str()).or_else(of_own_copy)
    }

    /// Whether a tuple is of a bound relation, whatever its kind of user.
    pub(super) fn is_in_view(&self, tuple: TupleKey<'_>) -> bool {
        let relation = || self.bound_relation(self.find(tuple.store)?);
        tuple.object.starts_with("group:") && relation() == Some(tuple.relation)
    }

    /// Has the shared labels say whether a membership can be a block in any store.
    pub(crate) fn merge_stand_ins(&mut self) {
        let Some(shared) = self.copies.get(DIRECTORY).map(|it| it.labels) else { return };
        for id in shared {
            let stand_ins = || self.readers(Id(id)).map(|store| self.label_in(store, Id(id)));
            let merged = Label {
                denies_at_home: stand_ins().any(|it| it.denies_at_home),
                may_block_rows: stand_ins().any(|it| it.may_block_rows),
                can_grant: stand_ins().all(|it| it.can_grant || !it.can_deny),
                ..self.labels[&id].clone()
            };
            self.labels.insert(id, merged);
        }
    }

    /// Learns from a snapshot's index which stores read the shared copy.
    pub(crate) fn recall_bindings(&mut self, view: View<'_>) {
        let Some(shared) = self.copies.get(DIRECTORY).map(|it| it.labels) else { return };
        for mut store in self.by_id.clone().values().cloned() {
            let stands_for = |shared| {
                let is_it = |own: &u32| plan::stored_label(&view, Id(*own)) == Ok(Id(shared));
                store.labels.iter().copied().find(is_it)
            };
            let [Some(users), Some(groups)] = shared.map(stands_for) else { continue };
            let relation = self.labels[&users].name.split(['#', '@']).nth(1);
            let prefix = text::read(&view, &plan::prefix_name(&store.id));
            store.binding = Some(Binding {
                relation: relation.expect("it is a label").to_owned(),
                prefix: prefix.ok().flatten().expect("a binding has a prefix"),
                stand_ins: [users, groups],
                shared,
            });
            self.sharers.insert(store.id.clone());
            self.by_id.insert(store.id.clone(), store);
        }
        self.merge_stand_ins();
    }
}

impl Ledger {
    /// How the names of the groups that a store may know start, if it reads the shared copy.
    pub fn bound_prefix(&self, store_id: &str) -> Option<&str> {
        Some(&self.stores.by_id.get(store_id)?.binding.as_ref()?.prefix)
    }

    /// Whether a change to a tuple goes beyond its own store: it clears a tombstone that all bound
    /// stores share, or brings a group from outside the binding's prefix into the store.
    pub fn reaches_into_directory(&self, op: &Op<'_>) -> bool {
        let is_of_group =
            |it: &TupleKey<'_>| [it.user, it.object].iter().any(|it| it.starts_with("group:"));
        let Some(tuple) = op.tuple().filter(is_of_group) else { return false };
        self.stores.find(tuple.store).filter(|it| it.binding.is_some()).is_some_and(|store| {
            let names_hidden = || op.ends().is_some_and(|it| it.iter().any(|end| store.hides(end)));
            self.stores.is_in_view(tuple) || (matches!(op, Op::WriteTuple { .. }) && names_hidden())
        })
    }
}

/// `label`, or if it is one of `old`, the one of `new` that has the same place.
pub(crate) fn exchanged(label: u32, old: [u32; 2], new: [u32; 2]) -> u32 {
    old.iter().position(|&it| it == label).map_or(label, |place| new[place])
}
