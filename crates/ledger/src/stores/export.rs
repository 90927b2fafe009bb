//! A store as the changes that would make it again.

use foldhash::HashSet;
use inforce_api::Change;
use inforce_index::{Edge, Space};

use super::{HOMES, Store};
use crate::Pin;
use crate::pin::prefetched;

impl Pin {
    /// Creates `store`, writes the models that answer and any binding, and then the tuples and
    /// tombstones that any of those models admits. Bound memberships are the directory's to give.
    ///
    /// The tuples that can deny come first, so that half an import lifts no block. One that
    /// no model admits is there too: an import must stop at it, since an old model may come back.
    pub fn export<'a>(&'a self, store: &'a Store) -> impl Iterator<Item = Change> + use<'a> {
        let info = store.info();
        let id = || info.id.parse().expect("an id is a name");
        let (name, allow_same_name) = (info.name.clone(), !info.answers_to_name);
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
        let tuples = [true, false].into_iter().flat_map(|denying| self.writes(store, denying));
        heading.into_iter().chain(tuples)
    }

    fn writes<'a>(
        &'a self,
        store: &'a Store,
        denying: bool,
    ) -> impl Iterator<Item = Change> + use<'a> {
        let is_wanted = |label: &u32| self.stores.labels[label].can_deny == denying;
        let labels = HashSet::from_iter(store.labels.iter().copied().filter(is_wanted));
        let view = self.index.view();
        let homes = HOMES.into_iter().take(HOMES.len() * labels.len());
        let edges = homes.flat_map(move |home| view.all_edges(home));
        let edges = edges.filter(move |edge| labels.contains(&edge.to.0));
        prefetched(view, edges, |edge| (Space::Subject, edge.action))
            .filter_map(|edge| self.write(store, edge))
    }

    /// A tuple names its model only if the newest does not admit it.
    fn write(&self, store: &Store, edge: Edge) -> Option<Change> {
        let view = self.index.view();
        let tuple = self.stored(edge).filter(|it| !it.is_bound)?;
        let condition = tuple.condition.as_ref().map(|it| (&*it.name, &*it.context));
        match store.models.iter().position(|it| it.admits(view, edge.to, condition) == Ok(true)) {
            Some(nth) => tuple.write((nth > 0).then(|| store.models[nth].id())),
            None => tuple.write(None).filter(|_| tuple.can_deny),
        }
    }
}
