//! Finds the grants and tuples that are due. Whoever has one in hand asks the index when it expires.

use std::ops::RangeInclusive;

use inforce_index::{Edge, Expiry, Id, Relation};

use crate::sorted_map::SortedMap;

/// The sets that are the homes of edges which expire. A mirror or a tombstone goes with its tuple.
pub(crate) const EXPIRING: [Relation; 3] =
    [Relation::Grants, Relation::Objects, Relation::Usersets];

/// A Unix time in milliseconds for each expiring grant. A clone shares them.
pub(crate) type ExpiryByGrant = SortedMap<Edge, u64>;

/// A grant stays here until it is removed, which for one that has ended is the sweep's work.
/// A clone shares its memory.
#[derive(Clone, Default)]
pub(crate) struct Expiries {
    by_grant: ExpiryByGrant,
    by_time: SortedMap<(u64, Edge), ()>,
}

impl Expiries {
    pub(crate) fn by_grant(&self) -> &ExpiryByGrant {
        &self.by_grant
    }

    /// Replaces each grant's expiry, so that a renewed grant is not removed by its old one. No grant
    /// may come twice.
    pub(crate) fn assign(&mut self, edges: impl Iterator<Item = (Edge, Option<u64>)>) {
        let mut grants = Vec::with_capacity(edges.size_hint().0);
        grants.extend(edges.filter(|it| EXPIRING.contains(&it.0.relation)));
        grants.sort_by_key(|&(grant, _)| grant);
        let mut times = Vec::new();
        self.by_grant.assign(&grants, |grant, before, after| {
            times.reserve(if times.is_empty() { grants.len() } else { 0 });
            times.extend(before.map(|unix_ms| ((unix_ms, grant), None)));
            times.extend(after.map(|unix_ms| ((unix_ms, grant), Some(()))));
        });
        // The sort is stable, so the grants of one time stay in order.
        times.sort_by_key(|&((unix_ms, _), _)| unix_ms);
        self.by_time.assign(&times, |_, _, _| ());
    }

    /// The first time that `clock` has not reached.
    pub(crate) fn next(&self, clock: Expiry) -> Option<u64> {
        self.from(clock.unix_ms() + 1).next().map(|(unix_ms, _)| unix_ms)
    }

    /// The grants that expire within these Unix times, the earliest first.
    pub(crate) fn within(&self, times: RangeInclusive<u64>) -> impl Iterator<Item = Edge> {
        let onward = self.from(*times.start());
        onward.take_while(move |(time, _)| times.contains(time)).map(|(_, grant)| grant)
    }

    fn from(&self, unix_ms: u64) -> impl Iterator<Item = (u64, Edge)> {
        self.by_time.onward((unix_ms, Edge::grant(Id(0), Id(0), Id(0)))).map(|(due, ())| due)
    }
}
