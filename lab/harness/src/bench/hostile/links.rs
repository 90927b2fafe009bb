//! Attacks on a node's link port: by a stranger, and by three servers whose certificates are stolen.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::{join_all, try_join_all};
use inforce_link::{Authority, Credentials, Dialer, Frame, Identity, Link, LinkError, Purpose};
use inforce_local::Fleet;
use inforce_protocol::{
    CacheRequest, FromRelay, Grant, Health, Incarnation, MAX_LEASE, Mark, NodeAddress, Origin,
    Position, RequestId, ToFeeder, ToRelay, Want,
};
use tokio::net::TcpStream;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{sleep, timeout};

use crate::bench::clock;

/// For each node: connections that say nothing, and are opened again when the node drops them.
const SILENT: usize = 2_000;
const BEFORE_RECONNECTING: Duration = Duration::from_millis(100);

/// For each node and purpose: 100 attempts a second, and so thousands in a run.
const BETWEEN_LINKS: Duration = Duration::from_millis(10);

/// For each node. A link speaks for one incarnation, so each has a new link.
const BETWEEN_INVENTIONS: Duration = Duration::from_millis(10);

/// The log has no end, so a download is given up after this long.
const ONE_DOWNLOAD: Duration = Duration::from_millis(100);

/// A relay may drop a request that is over a limit.
const UNANSWERED: Duration = Duration::from_secs(1);

/// Attacks every node until `until`. It is an error if an attack never reached one.
pub(super) fn attack(fleet: &Fleet, until: Instant) -> Result<()> {
    let hoarder = &steal(fleet, "hoarder")?;
    let inventor = &steal(fleet, "inventor")?;
    let glutton = &steal(fleet, "glutton")?;
    let nodes = fleet.node_addresses();
    let attacks = nodes.iter().map(async |node| {
        let origin = news(inventor, node).await?.origin;
        // Tasks of their own, or the first node's would use up the turns of all other attacks.
        let silence = join_all((0..SILENT).map(|_| spawn_local(keep_silent(node.clone(), until))));
        let (silent, feeds, leases, invented, downloads) = tokio::join!(
            silence,
            hoard(hoarder, node, origin, Purpose::Feed, until),
            hoard(hoarder, node, origin, Purpose::Lease, until),
            invent(inventor, node, origin, until),
            download(glutton, node, origin, until),
        );
        let silent: usize = silent.into_iter().flatten().sum();
        eprintln!(
            "{} took {silent} silent connections, {feeds} feed links, {leases} lease links, \
             {invented} invented incarnations and {downloads} downloads",
            node.name
        );
        ensure!(
            ![silent, feeds, leases, invented, downloads].contains(&0),
            "an attack missed {}",
            node.name
        );
        Ok(())
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    LocalSet::new().block_on(&runtime, try_join_all(attacks)).map(drop)
}

pub(super) fn steal(fleet: &Fleet, name: &str) -> Result<Dialer> {
    let authority = Authority::open(&fleet.dir().join("ca"))?;
    let tls = fleet.dir().join(name);
    authority.issue(&Identity::Cache(name.parse()?), Authority::DEFAULT_LIFETIME, &tls)?;
    Ok(Dialer::new(Credentials::load(tls)?, Vec::new()))
}

/// Repeats `attempt` after each `pause`, and adds up what it returns.
pub(super) async fn repeat(
    until: Instant,
    pause: Duration,
    mut attempt: impl AsyncFnMut() -> usize,
) -> usize {
    let mut sum = 0;
    let attempts = async {
        loop {
            sum += attempt().await;
            sleep(pause).await;
        }
    };
    timeout(until.saturating_duration_since(Instant::now()), attempts).await.unwrap_or(());
    sum
}

async fn keep_silent(node: NodeAddress, until: Instant) -> usize {
    let attempt = async || {
        let Ok(stream) = TcpStream::connect(&node.address).await else { return 0 };
        stream.peek(&mut [0]).await.ok();
        1
    };
    repeat(until, BEFORE_RECONNECTING, attempt).await
}

/// What the relay inside `node` says of its history.
pub(super) async fn news(dialer: &Dialer, node: &NodeAddress) -> Result<Grant, LinkError> {
    ask(&mut dialer.dial(node, Purpose::Lease).await?, probe(greedy(Origin::default()))).await
}

fn probe(request: CacheRequest) -> CacheRequest {
    CacheRequest { want: Want::News, follow: None, ..request }
}

/// Keeps every link that it gets. On a lease link it follows from a position that the log never
/// reaches, so that the link has its turns and no range is ever sent.
async fn hoard(
    dialer: &Dialer,
    node: &NodeAddress,
    origin: Origin,
    purpose: Purpose,
    until: Instant,
) -> usize {
    let applied = Mark { position: Position(u64::MAX / 2), ..Mark::default() };
    let mut kept = Vec::new();
    let attempt = async || {
        let Ok(mut link) = dialer.dial(node, purpose).await else { return 0 };
        if purpose == Purpose::Lease {
            let follow = CacheRequest { applied, ..greedy(origin) };
            link.send(&ToRelay::Request(follow)).await.ok();
        }
        kept.push(link);
        1
    };
    repeat(until, BETWEEN_LINKS, attempt).await
}

/// Asks for a snapshot and for the whole log, again and again.
async fn download(dialer: &Dialer, node: &NodeAddress, origin: Origin, until: Instant) -> usize {
    let follow = CacheRequest { want: Want::Nothing, ..greedy(origin) };
    let requests = [
        (Purpose::Feed, Frame::encode(&ToFeeder::Load)),
        (Purpose::Lease, Frame::encode(&ToRelay::Request(follow))),
    ];
    let attempt = async || {
        let mut served = 0;
        for (purpose, request) in &requests {
            let Ok(mut link) = dialer.dial(node, *purpose).await else { continue };
            link.send_frame(request).await.ok();
            let mut frames = 0;
            let drain = async {
                while link.receive_frame().await.is_ok() {
                    frames += 1;
                }
            };
            timeout(ONE_DOWNLOAD, drain).await.ok();
            // The first has the founding records.
            served += usize::from(frames > 1);
        }
        served
    };
    repeat(until, BETWEEN_LINKS, attempt).await
}

async fn invent(dialer: &Dialer, node: &NodeAddress, origin: Origin, until: Instant) -> usize {
    let attempt = async || {
        let Ok(mut link) = dialer.dial(node, Purpose::Lease).await else { return 0 };
        usize::from(take_lease(&mut link, origin).await.is_ok())
    };
    repeat(until, BETWEEN_INVENTIONS, attempt).await
}

/// A new incarnation claims to be up to date, takes what lease it can, and falls silent.
async fn take_lease(link: &mut Link, origin: Origin) -> Result<(), LinkError> {
    let request = greedy(origin);
    let applied = ask(link, probe(request)).await?.latest;
    ask(link, CacheRequest { applied, ..request }).await.map(drop)
}

/// The request of a new incarnation, which claims that the operator has fixed the longest lease.
pub(super) fn greedy(origin: Origin) -> CacheRequest {
    CacheRequest {
        incarnation: Incarnation(rand::random()),
        id: RequestId::default(),
        origin,
        applied: Mark::default(),
        want: Want::Lease { length: MAX_LEASE, least: Duration::ZERO, at_once: true },
        follow: Some(0),
        health: Health { has_fixed_lease: true, ..Health::default() },
    }
}

/// Sends `request` as its incarnation's newest, and passes over all but the answer.
pub(super) async fn ask(link: &mut Link, request: CacheRequest) -> Result<Grant, LinkError> {
    let id = RequestId { number: clock::now().0, ..request.id };
    link.send(&ToRelay::Request(CacheRequest { id, ..request })).await?;
    loop {
        match link.receive_within(UNANSWERED).await? {
            FromRelay::Grant(grant) if grant.id == id => return Ok(grant),
            _ => {}
        }
    }
}
