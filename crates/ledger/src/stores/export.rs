//! A store as the changes that would make it again.

use foldhash::HashSet;
use inforce_api::Change;
use inforce_index::{Id, Space};

use super::{HOMES, Model, Store, StoredTuple};
use crate::Pin;
use crate::reads::prefetched;

impl Pin {
    /// Creates `store`, writes the models that answer and any binding, and then the tuples and
    /// tombstones that any of those models admits. Bound memberships are the directory's to give.
    ///
    /// A tuple that can deny is there even if no model admits it: an import must stop at it, since
    /// an old model may come back.
    pub fn export<'a>(&'a self, store: &'a Store) -> impl Iterator<Item = Change> + use<'a> {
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
        let binding = self.stores.bindings.get(&store.id).filter(|it| !it.is_ending());
        heading.extend(
            binding
                .map(|it| Change::BindGroups { store: id(), relation: it.relation.parse().ok() }),
        );
        let tuples = self.blocks_first(store).filter_map(|tuple| self.write(store, tuple));
        heading.into_iter().chain(tuples)
    }

    /// The tuples that can deny come first, so that half an import lifts no block. Those that can
    /// also be blocked must not grant until all of them are there, so they come twice: first as
    /// tombstones, and later as they are.
    fn blocks_first(&self, store: &Store) -> impl Iterator<Item = (Id, StoredTuple)> + use<'_> {
        let blockable = HashSet::from_iter(store.models().flat_map(blockable_labels));
        let can_deny = |label: &u32| self.stores.labels[label].can_deny;
        let labels = || store.labels.iter().copied();
        let early = labels().filter(can_deny).collect();
        let late = labels().filter(|it| !can_deny(it) || blockable.contains(it)).collect();
        let blocks = self.tuples_with(early).map(move |(label, mut tuple)| {
            tuple.is_tombstone |= blockable.contains(&label.0);
            (label, tuple)
        });
        blocks.chain(self.tuples_with(late).filter(|(_, tuple)| !tuple.is_tombstone))
    }

    fn tuples_with(&self, labels: HashSet<u32>) -> impl Iterator<Item = (Id, StoredTuple)> {
        let view = self.index.view();
        let homes = HOMES.into_iter().take(HOMES.len() * labels.len());
        let edges = homes.flat_map(move |home| view.all_edges(home));
        let edges = edges.filter(move |edge| labels.contains(&edge.to.0));
        prefetched(view, edges, |edge| (Space::Subject, edge.action))
            .filter_map(|edge| Some((edge.to, self.stored(edge).filter(|it| !it.is_bound)?)))
    }

    /// A tuple names its model only if the newest does not admit it.
    fn write(&self, store: &Store, (label, tuple): (Id, StoredTuple)) -> Option<Change> {
        let view = self.index.view();
        let condition = tuple.condition.as_ref().map(|it| (&*it.name, &*it.context));
        match store.models.iter().position(|it| it.admits(view, label, condition) == Ok(true)) {
            Some(nth) => tuple.write((nth > 0).then(|| store.models[nth].id())),
            None => tuple.write(None).filter(|_| tuple.can_deny),
        }
    }
}

fn blockable_labels(model: &Model) -> impl Iterator<Item = u32> {
    let labels = model.plan().labels.iter().zip(model.label_ids());
    labels.filter(|(label, _)| label.can_be_blocked).map(|(_, &id)| id)
}
