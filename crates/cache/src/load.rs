//! Downloading a snapshot. A cache that is loading holds no lease and delays nobody.

mod pace;
mod relay;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use bytes::Bytes;
use inforce_link::{Dialer, Identity, Link, LinkError, Purpose};
use inforce_protocol::{FromFeeder, Head, Origin, ToFeeder};
use rand::seq::SliceRandom;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio_util::io::{StreamReader, SyncIoBridge};

use self::relay::Relay;
use self::stream::SnapshotStream;
use crate::backoff::HedgedDials;
use crate::handover::Handover;
use crate::records::Records;
use crate::state::State;
use crate::{CacheError, Config};

/// Parts that may wait between the socket and the region.
const PARTS_AHEAD: usize = 16;

/// While the nodes are out of reach, 1 failure in this many is logged.
const LOG_ONE_IN: u32 = 32;

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error("the node has not answered yet")]
    Silent,
    #[error("the node stalled or sent something else")]
    NoSnapshot,
    #[error("the node holds the history {0}, which {1} has replaced")]
    Replaced(Origin, Origin),
    #[error(
        "this cache knows of two histories, {0} and {1}, and neither has replaced the other. Stop \
         the nodes of the wrong one for good, and then run `inforce amend` at the right one"
    )]
    Contested(Origin, Origin),
    #[error(transparent)]
    Cache(#[from] CacheError),
}

/// Tries the nodes in turn until a whole snapshot has come, of a history that may be followed (H1).
pub(crate) async fn download(
    config: &Config,
    handover: &mut Handover,
) -> Result<State, CacheError> {
    let mut relay = open_relay(config);
    let mut dials = HedgedDials::default();
    let mut contested = BTreeSet::new();
    let mut nodes = handover.nodes.clone();
    nodes.shuffle(&mut rand::rng());
    for (failures, node) in (0..).zip(nodes.iter().cycle()) {
        handover.records.post();
        let attempt = async {
            let purpose = if relay.is_some() { Purpose::Share } else { Purpose::Feed };
            let link = dials.dial(&config.dialer, node, purpose, failures).await;
            let link = link.ok_or(Failure::Silent)??;
            let frames = ask(link, &config.dialer, relay.as_ref(), handover).await?;
            dials = HedgedDials::default();
            let loaded = load(frames, config, &mut handover.records).await;
            // A peer may have caused a failure, so any retry downloads straight from a node.
            relay = None;
            loaded
        };
        match attempt.await {
            Ok(state) => return Ok(state),
            Err(Failure::Cache(error)) => return Err(error),
            Err(error @ Failure::Contested(..)) if contested.insert(node.name) => {
                tracing::error!(%node, %error, "refusing checks")
            }
            Err(error) if failures % LOG_ONE_IN == 0 => {
                tracing::warn!(%node, %error, "no snapshot yet")
            }
            Err(_) => {}
        }
    }
    Err(io::Error::new(io::ErrorKind::InvalidInput, "no node's address was given").into())
}

/// If the port is taken, the cache loads without sharing rather than go on refusing checks.
fn open_relay(config: &Config) -> Option<Relay> {
    let address = config.share?;
    Relay::open(address, config.dialer.credentials().clone())
        .inspect_err(|error| tracing::warn!(%address, %error, "cannot share the snapshot"))
        .ok()
}

async fn ask(
    mut link: Link,
    dialer: &Dialer,
    relay: Option<&Relay>,
    handover: &mut Handover,
) -> Result<SnapshotStream, Failure> {
    let Some(relay) = relay else {
        link.send(&ToFeeder::Load).await?;
        hear_records(&mut link, handover).await?;
        return Ok(SnapshotStream::direct(link));
    };
    let (offer, spooler) = relay.begin();
    link.send(&offer).await?;
    hear_records(&mut link, handover).await?;
    SnapshotStream::shared(link, dialer, spooler).await
}

/// H1: even a node that sends no snapshot shows its records.
async fn hear_records(link: &mut Link, handover: &mut Handover) -> Result<(), Failure> {
    let FromFeeder::Records(shown) = stream::receive_frame(link).await?.decode()? else {
        return Err(Failure::NoSnapshot);
    };
    let holder = &link.peer_certificate().holder;
    handover
        .records
        .hear(handover.nodes.iter().find(|it| Identity::Node(it.name) == *holder), shown);
    Ok(())
}

async fn load(
    mut frames: SnapshotStream,
    config: &Config,
    records: &mut Records,
) -> Result<State, Failure> {
    let FromFeeder::Snapshot(head) = frames.next().await? else {
        return Err(Failure::NoSnapshot);
    };
    if !records.admit(&head) {
        let own = head.history.origin();
        let rival = records.foundings().unreplaced().find(|it| *it != own).unwrap_or(own);
        let replacer = records.foundings().replacer_of(own);
        return Err(
            replacer.map_or(Failure::Contested(own, rival), |it| Failure::Replaced(own, it))
        );
    }
    // The relay's port is already open, so revoked certificates must be refused from now on.
    config.dialer.credentials().revoke(&head.membership.revoked);
    let (parts, arriving) = mpsc::channel(PARTS_AHEAD);
    let (received, loaded) = tokio::join!(
        receive_parts(frames, parts),
        load_parts(config.layout.path(), head, arriving)
    );
    // A load that was cut short fails too, but the link's error says why.
    received?;
    Ok(loaded?)
}

async fn receive_parts(
    mut frames: SnapshotStream,
    parts: mpsc::Sender<Bytes>,
) -> Result<(), Failure> {
    loop {
        let FromFeeder::Part(part) = frames.next().await? else {
            return Err(Failure::NoSnapshot);
        };
        if part.is_empty() || parts.send(part).await.is_err() {
            return Ok(());
        }
    }
}

async fn load_parts(
    path: Option<&Path>,
    head: Head,
    mut parts: mpsc::Receiver<Bytes>,
) -> Result<State, CacheError> {
    let parts = futures_util::stream::poll_fn(move |context| {
        parts.poll_recv(context).map(|part| part.map(io::Result::Ok))
    });
    let path = path.map(Path::to_owned);
    let snapshot = SyncIoBridge::new(StreamReader::new(parts));
    let loading = spawn_blocking(move || State::load(path.as_deref(), head, snapshot));
    Ok(loading.await.map_err(|_| CacheError::Panicked)??)
}
