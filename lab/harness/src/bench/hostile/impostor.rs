//! The best attack that we know on the nodes' policy: a server that fails as an honest one might.
//!
//! Each incarnation outlasts its probation and keeps up until it has leases. It then renews without
//! reporting, for just too short a time to be suppressed, and vanishes with the longest lease on offer.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use inforce_link::{Dialer, Link, LinkError, Purpose};
use inforce_local::Fleet;
use inforce_protocol::{Incarnation, Mark, NodeAddress};
use tokio::time::sleep;

use super::links::{ask, repeat, steal};

const BETWEEN_REQUESTS: Duration = Duration::from_millis(2);
const STALL: Duration = Duration::from_millis(700);

/// Long enough for a node to forgive an incarnation's lateness.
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
    let incarnation = Incarnation(rand::random());
    let mut links = try_join_all(nodes.iter().map(|it| dialer.dial(it, Purpose::Lease))).await?;
    let mut applied = Mark::default();
    let mut leased = false;
    while !leased {
        (applied, leased) = ask_all(&mut links, incarnation, applied).await?;
    }
    let stalled = Instant::now();
    while stalled.elapsed() < STALL {
        ask_all(&mut links, incarnation, applied).await?;
    }
    Ok(())
}

/// Returns the furthest that any node has applied, and whether all have granted a lease.
async fn ask_all(
    links: &mut [Link],
    incarnation: Incarnation,
    applied: Mark,
) -> Result<(Mark, bool), LinkError> {
    sleep(BETWEEN_REQUESTS).await;
    let replies = try_join_all(links.iter_mut().map(|it| ask(it, incarnation, applied))).await?;
    let latest = replies.iter().map(|it| it.latest).max_by_key(|it| it.position);
    Ok((latest.unwrap_or(applied), replies.iter().all(|it| it.floor.is_ok())))
}
