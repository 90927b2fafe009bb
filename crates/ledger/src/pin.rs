//! A read-only view of the ledger at one position (MVCC), for slow work such as queries.

mod losers;

use std::io::{self, Write};

use inforce_index::{Edge, Expiry, Footprint, Halt, Id, Pinned, Relation, Space, View, WriteError};
use inforce_protocol::Position;

use crate::Ledger;
use crate::former::FormerNames;
use crate::queries::LongLists;
use crate::reads::{name_of, prefetched};
use crate::reverse::LaterPin;
use crate::search_cache::SearchCache;
use crate::stores::Stores;

/// The state at one position. While it lives, the ledger cannot reuse the memory that it frees.
#[derive(Clone)]
pub struct Pin {
    pub(crate) position: Position,
    pub(crate) index: Pinned,
    pub(crate) reverse: Pinned,
    pub(crate) search_cache: SearchCache,
    pub(crate) long_lists: LongLists,
    pub(crate) stores: Stores,
    pub(crate) former: FormerNames,
}

/// A [`Pin`] whose reverse index another thread may still be bringing up to date.
pub struct PendingPin {
    /// Its reverse index is only a stand-in.
    pin: Pin,
    reverse: LaterPin,
}

impl Ledger {
    /// Like [`pin`](Self::pin), but whoever waits for the reverse index need not hold the ledger.
    pub fn pin_later(&self) -> PendingPin {
        PendingPin { pin: self.pin_with(self.index.pin()), reverse: self.reverse.pin_later() }
    }
}

impl PendingPin {
    /// Whether [`wait`](Self::wait) is sure to return at once.
    pub fn is_ready(&self) -> bool {
        self.reverse.is_ready()
    }

    /// Blocks until the pin is whole.
    pub fn wait(self) -> Pin {
        Pin { reverse: self.reverse.wait(), ..self.pin }
    }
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
        Self { index, reverse, long_lists: LongLists::default(), ..self.clone() }
    }

    /// The same, to be read only within [`Halt::run`].
    #[must_use]
    pub fn halted_by(self, halt: &Halt) -> Self {
        Self { index: self.index.halted_by(halt), reverse: self.reverse.halted_by(halt), ..self }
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
        self.write_snapshot_for(None, to)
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
