//! A store as the changes that would make it again.

use foldhash::HashMap;
use inforce_api::{Change, Ulid};
use inforce_index::{Relation, Space};

use super::Store;
use crate::Pin;
use crate::pin::prefetched;

impl Pin {
    /// Creates `store`, writes the models that answer, and then the tuples that any of those admits.
    ///
    /// The tuples that can deny come first, so that half an import lifts no block.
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
        let relation = self.stores.bindings.get(&store.id).map(|it| it.info().relation);
        let binding =
            relation.map(|it| Change::BindGroups { store: id(), relation: it.parse().ok() });
        let tuples = [true, false].into_iter().flat_map(|denying| self.writes(store, denying));
        heading.into_iter().chain(tuples).chain(binding)
    }

    /// A tuple names its model only if the newest does not admit it.
    fn writes<'a>(
        &'a self,
        store: &'a Store,
        denying: bool,
    ) -> impl Iterator<Item = Change> + use<'a> {
        let mut models = HashMap::<u32, Option<Ulid>>::default();
        for (nth, model) in store.models.iter().enumerate().rev() {
            let labels =
                model.labels.iter().filter(|&it| self.stores.labels[it].can_deny == denying);
            models.extend(labels.map(|&label| (label, (nth > 0).then(|| model.id()))));
        }
        let view = self.index.view();
        let homes = [Relation::Objects, Relation::Usersets].into_iter().take(2 * models.len());
        let edges = homes.flat_map(move |home| view.all_edges(home));
        let edges = edges.filter_map(move |edge| Some((edge, models.get(&edge.to.0)?.clone())));
        prefetched(view, edges, |(edge, _)| (Space::Subject, edge.action))
            .filter_map(|(edge, model)| self.tuple(edge)?.write(model))
    }
}
