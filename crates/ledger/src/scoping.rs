//! What servers' scopes need of the ledger.

use std::io::{self, Write};

use inforce_index::relate::Unanswerable;
use inforce_index::{Delta, Parts, Pinned, Transition};
use inforce_protocol::ServerScope;

use crate::pin::io_error;
use crate::{Ledger, Pin};

impl Ledger {
    /// The id of the store that answers to this id or name.
    pub fn resolve_store(&self, store: &str) -> Result<&str, Unanswerable> {
        self.stores.resolve(store).map(|it| it.id.as_str())
    }

    /// What to call the store that has, or had, this `id`.
    pub fn store_called(&self, id: &str) -> String {
        self.stores
            .find(id)
            .map_or_else(|| id.to_owned(), |it| self.stores.name_for(it).to_string())
    }

    /// What caches hold at this position.
    pub fn pin_index(&self) -> Pinned {
        self.index.pin()
    }

    /// Adds to `parts` the `delta` of the last entry, which has led here from `before`.
    pub fn split(&self, before: &Pinned, delta: &Delta, wanted: &ServerScope, parts: &mut Parts) {
        let transition = Transition {
            position: self.position(),
            delta,
            before: before.view(),
            after: self.index.bare_view(),
            staged: &mut self.stage.iter().flat_map(|stage| stage.steps.iter()).map(|it| it.0),
        };
        parts.push_split(transition, wanted);
    }
}

impl Pin {
    /// Writes what a cache needs that has this `scope`, or none.
    pub fn write_snapshot_for(
        &self,
        scope: Option<&ServerScope>,
        to: impl Write,
    ) -> io::Result<()> {
        self.index.write_snapshot_for(scope, to).map_err(io_error)
    }
}
