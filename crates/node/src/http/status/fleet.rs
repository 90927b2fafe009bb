//! Relays and caches, from the protocol's views of them to the API's.

use std::collections::BTreeSet;

use inforce_api::{CacheState, CacheStatus, Delay, RelayState, RelayStatus};
use inforce_link::Identity;
use inforce_protocol::{CacheName, CacheView, Position, RelayId, RelayView, SiteName, Standing};

use crate::upgrade::Laggards;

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

/// A relay that has older servers is named only if none of its servers is. A server also has idle links
/// to the other nodes, so a node's relay is not named if this node knows the version of all that it lists.
pub(super) fn older_servers(laggards: &Laggards, caches: &[Listed]) -> Vec<String> {
    let named = caches.iter().filter(|it| laggards.servers.contains(&it.view.name));
    let explained = BTreeSet::from_iter(named.map(|it| it.relay));
    let strangers = caches.iter().filter(|it| !laggards.known.contains(&it.view.name));
    let with_strangers = BTreeSet::from_iter(strangers.map(|it| it.relay));
    let may_hide_one = |relay: &&RelayId| {
        laggards.servers.is_empty()
            || !matches!(relay, RelayId::Node(_))
            || with_strangers.contains(relay)
    };
    let relays = laggards.relays.difference(&explained).filter(may_hide_one);
    let relays = relays.map(|it| format!("a server of {it}"));
    laggards.servers.iter().map(CacheName::to_string).chain(relays).collect()
}

pub(super) fn relay_status(relay: &RelayView, witnesses: &[Identity]) -> RelayStatus {
    // One that asks for no lease may only be idle, but then it has reported some of this history.
    let has_no_state =
        relay.site.is_some() && relay.applied == Position::ZERO && relay.lease_left.is_zero();
    RelayStatus {
        name: relay.id.to_string(),
        site: relay.site,
        state: match relay.standing {
            _ if has_no_state => RelayState::Lapsed,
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
        is_witness: witnesses.iter().any(
            |it| matches!(it, Identity::Relay { name, .. } if RelayId::Apart(*name) == relay.id),
        ),
    }
}

#[cfg(test)]
#[test]
fn a_sites_relay_that_has_none_of_this_history_is_not_current() {
    use std::time::Duration;
    for (applied, state) in [(0, RelayState::Lapsed), (7, RelayState::Current)] {
        let idle = RelayView {
            id: RelayId::Apart("east-1".parse().unwrap()),
            site: Some("east".parse().unwrap()),
            applied: Position(applied),
            standing: Standing::Current,
            lease: Duration::ZERO,
            lease_left: Duration::ZERO,
            silent_for: Duration::ZERO,
            is_linked: true,
            summary: None,
        };
        assert_eq!(relay_status(&idle, &[]).state, state);
    }
}
