//! The part of `inforce status` about how servers that trust no clock prove their checks.
//!
//! The nodes do not see a worker's datagrams, so this goes by what each place offers.

use std::collections::BTreeMap;

use inforce_api::{RelayState, Status};
use inforce_protocol::{ClockTrust, SiteName};

use crate::commands::doctor::{NEARER_PROOF, QUICKER_CLOCK};
use crate::output::count;

/// Nothing, while every cache trusts a clock.
pub(super) fn account(status: &Status) -> Option<String> {
    let mut ways = BTreeMap::<_, (usize, u64)>::new();
    for cache in status.caches.iter().filter(|it| it.clock == ClockTrust::None) {
        let (way, round_trip_ms) = way_at(status, cache.site);
        let (caches, longest_ms) = ways.entry(way).or_default();
        *caches += 1;
        *longest_ms = round_trip_ms.max(*longest_ms);
    }
    let all: usize = ways.values().map(|(caches, _)| caches).sum();
    let lines = String::from_iter(ways.iter().map(|(way, (caches, longest_ms))| {
        let whom = match way {
            Way::Witnesses => "two witnesses within the site".to_owned(),
            Way::SteadyRelay => "a nearby relay with a steady clock".to_owned(),
            Way::Nodes => "a majority of the nodes".to_owned(),
            Way::LongLine => {
                format!("the nodes, up to {longest_ms} ms from the site. {NEARER_PROOF}")
            }
        };
        format!("\n  on {caches}, to {whom}")
    }));
    (all > 0).then(|| {
        format!(
            "On {}, no clock is trusted, so each check makes a round trip:{lines}\nIf datagrams are \
             blocked or an agent is older, checks take longer, and `inforce doctor` there says so. \
             {QUICKER_CLOCK}",
            count(all, "cache")
        )
    })
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Way {
    Witnesses,
    SteadyRelay,
    Nodes,
    LongLine,
}

/// The cheapest proof for the servers of `site`, and how far that site is from the nodes.
fn way_at(status: &Status, site: Option<SiteName>) -> (Way, u64) {
    let relays =
        || status.relays.iter().filter(|it| it.site == site && it.state != RelayState::Lapsed);
    let way = if relays().any(|it| it.trusts_clock) {
        Way::SteadyRelay
    } else if relays().filter(|it| it.is_witness).count() >= 2 {
        Way::Witnesses
    } else if site.is_some() {
        Way::LongLine
    } else {
        Way::Nodes
    };
    (way, relays().map(|it| it.round_trip_ms).max().unwrap_or_default())
}
