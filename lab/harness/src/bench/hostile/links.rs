//! Attacks on a node's link port: by a stranger, and by three servers whose certificates are stolen.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::{join_all, try_join_all};
use inforce_link::{Authority, Credentials, Dialer, Identity, Link, LinkError, Purpose};
use inforce_local::Fleet;
use inforce_protocol::{
    FromGrantor, Health, Incarnation, LeaseLength, LeaseReply, LeaseRequest, Mark, NodeAddress,
    Origin, Position, RequestId, ToFeeder, ToGrantor,
};
use tokio::net::TcpStream;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{sleep, timeout};

/// For each node: connections that say nothing, and are opened again when the node drops them.
const SILENT: usize = 2_000;
const BEFORE_RECONNECTING: Duration = Duration::from_millis(100);

/// For each node and purpose: 100 attempts a second, and so thousands in a run.
const BETWEEN_LINKS: Duration = Duration::from_millis(10);

/// For each node: incarnations that are invented on each link, and the pause between two links.
const INVENTED_A_LINK: usize = 100;
const BETWEEN_INVENTIONS: Duration = Duration::from_millis(10);

/// The log has no end, so a download is given up after this long.
const ONE_DOWNLOAD: Duration = Duration::from_millis(100);

/// Attacks every node until `until`. It is an error if an attack never reached one.
pub(super) fn attack(fleet: &Fleet, until: Instant) -> Result<()> {
    let hoarder = &steal(fleet, "hoarder")?;
    let inventor = &steal(fleet, "inventor")?;
    let glutton = &steal(fleet, "glutton")?;
    let nodes = fleet.node_addresses();
    let attacks = nodes.iter().map(async |node| {
        let origin = history_of(inventor, node).await?;
        // Tasks of their own, or the first node's would use up the turns of all other attacks.
        let silence = join_all((0..SILENT).map(|_| spawn_local(keep_silent(node.clone(), until))));
        let (silent, feeds, leases, invented, downloads) = tokio::join!(
            silence,
            hoard(hoarder, node, origin, Purpose::Feed, until),
            hoard(hoarder, node, origin, Purpose::Lease, until),
            invent(inventor, node, until),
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

async fn history_of(dialer: &Dialer, node: &NodeAddress) -> Result<Origin, LinkError> {
    let mut link = dialer.dial(node, Purpose::Lease).await?;
    Ok(ask(&mut link, Incarnation([0; 16]), Mark::default()).await?.origin)
}

/// Keeps every link that it gets. On a feed link it follows from a position that the log never
/// reaches, so that each range wakes the link and none is ever sent.
async fn hoard(
    dialer: &Dialer,
    node: &NodeAddress,
    origin: Origin,
    purpose: Purpose,
    until: Instant,
) -> usize {
    let applied = Mark { position: Position(u64::MAX / 2), ..Mark::default() };
    let follow =
        ToFeeder::Follow { incarnation: Incarnation([0; 16]), origin, applied, relayed: true };
    let mut kept = Vec::new();
    let attempt = async || {
        let Ok(mut link) = dialer.dial(node, purpose).await else { return 0 };
        if purpose == Purpose::Feed {
            link.send(&follow).await.ok();
        }
        kept.push(link);
        1
    };
    repeat(until, BETWEEN_LINKS, attempt).await
}

/// Asks for a snapshot and for the whole log, again and again.
async fn download(dialer: &Dialer, node: &NodeAddress, origin: Origin, until: Instant) -> usize {
    let incarnation = Incarnation([0; 16]);
    let applied = Mark::default();
    let attempt = async || {
        let mut served = 0;
        for first in
            [ToFeeder::Load, ToFeeder::Follow { incarnation, origin, applied, relayed: false }]
        {
            let Ok(mut link) = dialer.dial(node, Purpose::Feed).await else { continue };
            link.send(&first).await.ok();
            if first == ToFeeder::Load {
                let _records = link.receive_frame().await;
            }
            served += usize::from(link.receive_frame().await.is_ok());
            let drain = async { while link.receive_frame().await.is_ok() {} };
            timeout(ONE_DOWNLOAD, drain).await.ok();
        }
        served
    };
    repeat(until, BETWEEN_LINKS, attempt).await
}

async fn invent(dialer: &Dialer, node: &NodeAddress, until: Instant) -> usize {
    let attempt = async || {
        let Ok(mut link) = dialer.dial(node, Purpose::Lease).await else { return 0 };
        let mut answered = 0;
        while answered < INVENTED_A_LINK && take_lease(&mut link).await.is_ok() {
            answered += 1;
        }
        answered
    };
    repeat(until, BETWEEN_INVENTIONS, attempt).await
}

/// A new incarnation claims to be up to date, takes what lease it can, and falls silent.
async fn take_lease(link: &mut Link) -> Result<(), LinkError> {
    let incarnation = Incarnation(rand::random());
    let latest = ask(link, incarnation, Mark::default()).await?.latest;
    ask(link, incarnation, latest).await.map(drop)
}

/// Claims an old process, and that the operator has fixed the longest lease.
pub(super) async fn ask(
    link: &mut Link,
    incarnation: Incarnation,
    applied: Mark,
) -> Result<LeaseReply, LinkError> {
    let id = RequestId::default();
    let length = LeaseLength::MAX;
    let health = Health { running_for: Duration::from_secs(3_600), ..Health::default() };
    let request = LeaseRequest { incarnation, id, length, applied, health };
    link.send(&ToGrantor::Request(request)).await?;
    loop {
        if let FromGrantor::Reply(reply) = link.receive().await? {
            return Ok(reply);
        }
    }
}
