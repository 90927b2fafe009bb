//! A read-only view of the ledger at one position (MVCC), for slow work such as queries.

use std::io::{self, Write};

use inforce_index::{Edge, Expiry, Footprint, Id, Pinned, Relation, Space, View, WriteError};
use inforce_protocol::Position;

use crate::reads::{name_of, prefetched};
use crate::search_cache::SearchCache;
use crate::stores::Stores;

/// The state at one position. While it lives, the ledger cannot reuse the memory that it frees.
#[derive(Clone)]
pub struct Pin {
    pub(crate) position: Position,
    pub(crate) index: Pinned,
    pub(crate) reverse: Pinned,
    pub(crate) search_cache: SearchCache,
    pub(crate) stores: Stores,
}

impl Pin {
    /// The position.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The same, but without what expires by `unix_ms`. That is the state of no position, so it
    /// serves only to tell whether an answer depends on an overdue expiry (C8).
    #[must_use]
    pub fn expired_by(&self, unix_ms: u64) -> Self {
        let [index, reverse] =
            [&self.index, &self.reverse].map(|it| it.expired_by(Expiry::at(unix_ms)));
        Self { index, reverse, ..self.clone() }
    }

    /// What the pin costs, in each of the ledger's two regions.
    pub fn footprints(&self) -> [Footprint; 2] {
        [self.index.footprint(), self.reverse.footprint()]
    }

    pub(crate) fn edges(&self, relation: Relation, from: Id) -> impl Iterator<Item = Edge> {
        self.region(relation).edges(relation, from)
    }

    pub(crate) fn region(&self, relation: Relation) -> View<'_> {
        if relation.is_forward() { self.index.view() } else { self.reverse.view() }
    }

    /// Writes only what a cache needs, for [`Writer::load`](inforce_index::Writer::load).
    pub fn write_cache_snapshot(&self, to: impl Write) -> io::Result<()> {
        self.index.trimmed().and_then(|index| index.write_snapshot(to)).map_err(io_error)
    }

    /// Calls `visit` with the subject, action and resource of every grant, subject by subject.
    pub fn each_grant<E>(
        &self,
        mut visit: impl FnMut(&str, &str, &str) -> Result<(), E>,
    ) -> Result<(), E> {
        let view = self.index.view();
        let mut subject = (None, String::new());
        let grants = view.all_edges(Relation::Grants);
        prefetched(view, grants, |grant| (Space::Resource, grant.to)).try_for_each(|grant| {
            if subject.0 != Some(grant.from) {
                subject = (Some(grant.from), name_of(view, Space::Subject, grant.from));
            }
            let action = name_of(view, Space::Action, grant.action);
            visit(&subject.1, &action, &name_of(view, Space::Resource, grant.to))
        })
    }
}

pub(crate) fn io_error(error: WriteError) -> io::Error {
    if let WriteError::Io(error) = error { error } else { io::Error::other(error) }
}
