//! Each store at every position. Its answers are worked out on demand, since each pin has its own.

use super::Step;
use crate::{history::Position, store::Store};

/// A store from one position until its next version.
pub(crate) struct StoreVersion {
    pub(crate) since: Position,
    /// None once a request of unknown fate may have touched it.
    pub(crate) store: Option<Store>,
}

/// The versions of one store, beginning with the empty one at position zero.
pub(crate) struct StoreVersions(Vec<StoreVersion>);

impl StoreVersions {
    pub(super) fn replay(mut steps: Vec<Step>) -> Self {
        // The sort is stable, so the ops of a batch keep their order.
        steps.sort_by_key(|&(position, ..)| position);
        let mut store = Store::default();
        let mut versions = vec![StoreVersion { since: 0, store: Some(store.clone()) }];
        for batch in steps.chunk_by(|one, next| one.0 == next.0) {
            batch.iter().for_each(|&(.., op)| store.apply(op));
            versions.push(StoreVersion { since: batch[0].0, store: Some(store.clone()) });
        }
        Self(versions)
    }

    pub(super) fn doubt(&mut self, since: Position) {
        self.0.retain(|version| version.since < since);
        self.0.push(StoreVersion { since, store: None });
    }

    pub(crate) fn at(&self, position: Position) -> &StoreVersion {
        &self.0[self.index(position)]
    }

    pub(crate) fn between(&self, first: Position, last: Position) -> &[StoreVersion] {
        &self.0[self.index(first)..=self.index(last.max(first))]
    }

    fn index(&self, position: Position) -> usize {
        self.0.partition_point(|version| version.since <= position) - 1
    }
}
