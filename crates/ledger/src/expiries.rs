//! Finds the grants and tuples that are due. Whoever has one in hand asks the index when it expires.

use std::ops::RangeInclusive;

use inforce_index::{Deadline, Edge, Id, Relation};

/// The sets that are the homes of edges which expire. A mirror or a tombstone goes with its tuple.
pub(crate) const EXPIRING: [Relation; 3] =
    [Relation::Grants, Relation::Objects, Relation::Usersets];

/// A Unix time in milliseconds for each expiring grant. A clone shares them.
pub(crate) type ExpiryByGrant = imbl::OrdMap<Edge, u64>;

/// A grant stays here until it is removed, which for one that has ended is the sweep's work.
/// A clone shares its memory.
#[derive(Clone, Default)]
pub(crate) struct Expiries {
    by_grant: ExpiryByGrant,
    by_time: imbl::OrdSet<(u64, Edge)>,
}

impl Expiries {
    pub(crate) fn by_grant(&self) -> &ExpiryByGrant {
        &self.by_grant
    }

    /// Replaces the grant's expiry, so that a renewed grant is not removed by its old one.
    pub(crate) fn set(&mut self, grant: Edge, unix_ms: Option<u64>) {
        if !EXPIRING.contains(&grant.relation) {
            return;
        }
        // Removing even an absent key would copy the nodes that a pin shares.
        if let Some(&old) = self.by_grant.get(&grant) {
            self.by_grant.remove(&grant);
            self.by_time.remove(&(old, grant));
        }
        if let Some(new) = unix_ms {
            self.by_grant.insert(grant, new);
            self.by_time.insert((new, grant));
        }
    }

    /// The first time that `clock` has not reached.
    pub(crate) fn next(&self, clock: Deadline) -> Option<u64> {
        self.from(clock.unix_ms() + 1).next().map(|&(unix_ms, _)| unix_ms)
    }

    /// The grants that expire within these Unix times, the earliest first.
    pub(crate) fn within(&self, times: RangeInclusive<u64>) -> impl Iterator<Item = Edge> {
        let onward = self.from(*times.start());
        onward.take_while(move |(time, _)| times.contains(time)).map(|&(_, grant)| grant)
    }

    fn from(&self, unix_ms: u64) -> impl Iterator<Item = &(u64, Edge)> {
        self.by_time.range((unix_ms, Edge::grant(Id(0), Id(0), Id(0)))..)
    }
}
