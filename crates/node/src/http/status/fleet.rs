//! Relays and caches, from the protocol's views of them to the API's.

use inforce_api::{CacheState, CacheStatus, Delay, RelayState, RelayStatus};
use inforce_protocol::{CacheView, RelayId, RelayView, SiteName, Standing};

/// A cache, and the relay that it follows.
pub(in crate::http) struct Listed {
    pub(super) view: CacheView,
    relay: RelayId,
    site: Option<SiteName>,
}

impl Listed {
    /// Each cache once and by name, from the lists of all relays.
    pub(in crate::http) fn merge(lists: Vec<(RelayId, Option<SiteName>, CacheView)>) -> Vec<Self> {
        let views = lists.into_iter().map(|(relay, site, view)| (view, (relay, site))).collect();
        let listed = |(view, (relay, site))| Self { view, relay, site };
        CacheView::merge(views).into_iter().map(listed).collect()
    }

    pub(super) fn state(&self) -> CacheState {
        match self.view.standing {
            _ if self.view.refusing => CacheState::Refusing,
            Standing::Current => CacheState::Current,
            Standing::Delaying => CacheState::Lagging,
            Standing::Lapsed => CacheState::Refusing,
        }
    }

    pub(super) fn status(&self) -> CacheStatus {
        let Delay { name, applied, relay, site, lease_left_ms } = self.delay();
        let lease_ms = self.view.lease.as_millis() as u64;
        let clock = self.view.clock;
        let state = self.state();
        CacheStatus { name, state, applied, relay, site, lease_ms, lease_left_ms, clock }
    }

    pub(super) fn delay(&self) -> Delay {
        Delay {
            name: self.view.name,
            applied: self.view.applied,
            relay: self.relay.to_string(),
            site: self.site,
            lease_left_ms: self.view.lease_left.as_millis() as u64,
        }
    }
}

pub(super) fn relay_status(relay: &RelayView) -> RelayStatus {
    RelayStatus {
        name: relay.id.to_string(),
        site: relay.site,
        state: match relay.standing {
            Standing::Current => RelayState::Current,
            Standing::Delaying => RelayState::Lagging,
            Standing::Lapsed => RelayState::Lapsed,
        },
        applied: relay.applied,
        lease_ms: relay.lease.as_millis() as u64,
        lease_left_ms: relay.lease_left.as_millis() as u64,
        caches: relay
            .summary
            .filter(|_| relay.standing != Standing::Lapsed)
            .map_or(0, |it| it.caches),
        round_trip_ms: relay.summary.map_or(0, |it| it.round_trip.as_millis() as u64),
        trusts_clock: relay.summary.is_some_and(|it| it.trusts_clock),
    }
}
