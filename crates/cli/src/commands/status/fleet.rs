//! The part of `inforce status` about relays and caches, and who among them delays writes.

use inforce_api::{CacheState, CacheStatus, LeaseLengths, RelayState, RelayStatus, Status};
use inforce_protocol::SiteName;

use crate::output::{count, table, word};
use crate::wording;

/// More caches or relays than this are listed only when something is wrong with them.
const SCREENFUL: usize = 20;

const NAMES_A_LINE: usize = 6;

/// Nothing, while the servers use only the nodes' own relays and those are well.
pub(super) fn relays(status: &Status, all: bool) -> Option<String> {
    let is_current = |relay: &&RelayStatus| relay.state == RelayState::Current;
    let mut sites = Vec::from_iter(status.relays.iter().filter_map(|relay| relay.site));
    sites.sort();
    sites.dedup();
    let current = status.relays.iter().filter(is_current).count();
    if sites.is_empty() && current == status.relays.len() && !all {
        return None;
    }
    let mut tally = format!("{current} of {} current", count(status.relays.len(), "relay"));
    tally += &match sites.len() {
        0 => ".".to_owned(),
        sites => format!(", in the nodes and {}.", count(sites, "site")),
    };
    for site in sites {
        let mut own = status.relays.iter().filter(|relay| relay.site == Some(site));
        if own.all(|relay| relay.state == RelayState::Lapsed) {
            tally += &format!(
                "\nNo relay of {site} is current. See \"A lost relay or site\" in docs/runbook.md."
            );
        }
    }
    let all = all || status.relays.len() <= SCREENFUL;
    let mut listed = Vec::from_iter(status.relays.iter().filter(|it| all || !is_current(it)));
    listed.sort_by_key(|it| (it.site.map(by_number), it.name.len(), &it.name));
    let rows = listed.iter().map(|relay| {
        let [lease, round_trip] =
            [relay.lease_ms, relay.round_trip_ms].map(|ms| format!("{ms} ms"));
        let [applied, caches] = [relay.applied.to_string(), relay.caches.to_string()];
        [
            relay.name.clone(),
            place(relay.site),
            word(relay.state),
            applied,
            caches,
            lease,
            round_trip,
        ]
    });
    let heads = ["RELAY", "SITE", "STATE", "APPLIED", "CACHES", "LEASE", "ROUND TRIP"];
    Some(if listed.is_empty() { tally } else { format!("{}\n\n{tally}", table(heads, rows)) })
}

pub(super) fn caches(status: &Status, all: bool) -> String {
    let is_current = |cache: &&CacheStatus| cache.state == CacheState::Current;
    let all = all || status.caches.len() <= SCREENFUL;
    let mut listed: Vec<_> = status.caches.iter().filter(|c| all || !is_current(c)).collect();
    listed.sort_by_key(|cache| (cache.name.as_str().len(), cache.name));
    let current = status.caches.iter().filter(is_current).count();
    let mut tally = format!("{current} of {} current.", count(status.caches.len(), "cache"));
    if let Some(LeaseLengths { shortest_ms, median_ms, longest_ms }) = status.leases {
        tally += &format!("\nLeases last {shortest_ms} to {longest_ms} ms, median {median_ms}.");
    }
    tally.extend(super::proofs::account(status).map(|it| format!("\n{it}")));
    if listed.is_empty() {
        return tally;
    }
    let rows = listed.iter().map(|cache| {
        let [lease, left] = [cache.lease_ms, cache.lease_left_ms].map(|ms| format!("{ms} ms"));
        let [name, applied] = [cache.name.to_string(), cache.applied.to_string()];
        [name, word(cache.state), applied, lease, left, word(cache.clock), cache.relay.clone()]
    });
    let heads = ["CACHE", "STATE", "APPLIED", "LEASE", "LEFT", "CLOCK", "RELAY"];
    format!("{}\n\n{tally}", table(heads, rows))
}

/// Nothing, unless somebody has a scope.
pub(super) fn scopes(status: &Status, all: bool) -> Option<String> {
    let rows = status.scopes.iter().map(|scope| {
        let relays = scope.relays.iter().map(|it| format!("relay {it}"));
        let mut names = Vec::from_iter(relays.chain(scope.servers.iter().map(ToString::to_string)));
        if !all && names.len() > NAMES_A_LINE {
            let others = names.split_off(NAMES_A_LINE - 1).len();
            names.push(format!("and {others} more"));
        }
        [wording::scope(&scope.stores, scope.grants), names.join(", ")]
    });
    (!status.scopes.is_empty()).then(|| table(["SCOPE", "HELD BY"], rows))
}

/// A lagging relay is named only if none of its caches is.
pub(super) fn delays(status: &Status) -> String {
    if !status.reaches_majority || status.leader.is_none() {
        return format!("No write can succeed through {} now.", status.node);
    }
    let caches = status
        .delaying
        .iter()
        .map(|it| (it.name.to_string(), it.applied, it.lease_left_ms, it.relay.clone(), it.site));
    let is_to_blame = |relay: &&RelayStatus| {
        relay.state == RelayState::Lagging
            && status.delaying.iter().all(|it| it.relay != relay.name)
    };
    let relays =
        status.relays.iter().filter(is_to_blame).map(|it| {
            (it.name.clone(), it.applied, it.lease_left_ms, "itself".to_owned(), it.site)
        });
    let rows = Vec::from_iter(relays.chain(caches).map(|(name, applied, left_ms, relay, site)| {
        [name, applied.to_string(), format!("{left_ms} ms"), relay, place(site)]
    }));
    if rows.is_empty() {
        return "Nobody is delaying writes.".to_owned();
    }
    table(["DELAYING WRITES", "APPLIED", "FOR AT MOST", "RELAY", "SITE"], rows)
}

fn place(site: Option<SiteName>) -> String {
    site.map_or("-".to_owned(), |site| site.to_string())
}

/// Puts site-2 before site-10.
fn by_number(site: SiteName) -> (usize, SiteName) {
    (site.as_str().len(), site)
}
