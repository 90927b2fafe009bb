//! The expiry times of grants, indexed by grant and by time.

use std::collections::BTreeSet;

use inforce_index::Edge;

/// A Unix time in milliseconds for each expiring grant. A clone shares them.
pub(crate) type ExpiryByGrant = imbl::OrdMap<Edge, u64>;

#[derive(Default)]
pub(crate) struct Expiries {
    by_grant: ExpiryByGrant,
    by_time: BTreeSet<(u64, Edge)>,
}

impl Expiries {
    pub(crate) fn by_grant(&self) -> &ExpiryByGrant {
        &self.by_grant
    }

    /// Replaces the grant's expiry, so that a renewed grant is not removed by its old one.
    pub(crate) fn set(&mut self, grant: Edge, unix_ms: Option<u64>) {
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

    pub(crate) fn next(&self) -> Option<u64> {
        self.by_time.first().map(|&(unix_ms, _)| unix_ms)
    }

    /// The grants whose time has come, the most overdue first.
    pub(crate) fn due(&self, unix_ms: u64) -> impl Iterator<Item = Edge> {
        self.by_time.iter().take_while(move |&&(time, _)| time <= unix_ms).map(|&(_, grant)| grant)
    }
}
