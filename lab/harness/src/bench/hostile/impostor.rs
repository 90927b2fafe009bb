//! The best attack that we know on a relay's policy: a server that fails as an honest one might.
//!
//! Each incarnation keeps up until it has leases from every node's relay. It then renews without
//! reporting, and vanishes with the longest leases on offer.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use inforce_link::{Dialer, Link, LinkError, Purpose};
use inforce_local::Fleet;
use inforce_protocol::{CacheRequest, NodeAddress};
use tokio::time::sleep;

use super::links::{ask, greedy, news, repeat, steal};

const BETWEEN_REQUESTS: Duration = Duration::from_millis(2);
const STALL: Duration = Duration::from_millis(700);

/// Long enough for the last incarnation's leases to end.
const BETWEEN_LIVES: Duration = Duration::from_secs(2);

/// Attacks until `until`. It is an error if no incarnation got its leases.
pub(super) fn attack(fleet: &Fleet, until: Instant) -> Result<()> {
    let dialer = steal(fleet, "impostor")?;
    let nodes = fleet.node_addresses();
    let life = async || usize::from(live(&dialer, &nodes).await.is_ok());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let lives = runtime.block_on(repeat(until, BETWEEN_LIVES, life));
    eprintln!("the impostor abandoned its leases {lives} times");
    ensure!(lives > 0, "the impostor never got a lease");
    Ok(())
}

async fn live(dialer: &Dialer, nodes: &[NodeAddress]) -> Result<(), LinkError> {
    let news = news(dialer, &nodes[0]).await?;
    let mut request = CacheRequest { applied: news.latest, ..greedy(news.origin) };
    let mut links = try_join_all(nodes.iter().map(|it| dialer.dial(it, Purpose::Lease))).await?;
    let mut leased = false;
    while !leased {
        (request, leased) = ask_all(&mut links, request).await?;
    }
    let stalled = Instant::now();
    while stalled.elapsed() < STALL {
        ask_all(&mut links, request).await?;
    }
    Ok(())
}

/// Returns a request that reports the furthest that any relay has got, and whether all have
/// granted a lease that lasts.
async fn ask_all(
    links: &mut [Link],
    request: CacheRequest,
) -> Result<(CacheRequest, bool), LinkError> {
    sleep(BETWEEN_REQUESTS).await;
    let grants = try_join_all(links.iter_mut().map(|link| ask(link, request))).await?;
    let latest = grants.iter().map(|it| it.latest).max_by_key(|it| it.position);
    let leased = grants.iter().all(|it| it.lease.is_some_and(|lease| lease.length > it.held));
    Ok((CacheRequest { applied: latest.unwrap_or(request.applied), ..request }, leased))
}
