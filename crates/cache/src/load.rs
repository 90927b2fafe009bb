//! Downloading a snapshot. A cache that is loading holds no lease and delays nobody.

use std::io;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use inforce_link::{Dialer, Link, LinkError, Purpose};
use inforce_protocol::{FromFeeder, Head, NodeAddress, ToFeeder};
use rand::seq::SliceRandom;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::state::State;
use crate::{CacheError, backoff};

/// A node sends parts as it writes them, so one that is silent for this long has stalled.
const STALLED: Duration = Duration::from_secs(5);

/// Parts that may wait between the socket and the region.
const PARTS_AHEAD: usize = 16;

/// While the nodes are out of reach, one failure in this many is logged.
const LOG_ONE_IN: u32 = 32;

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error("the node stalled or sent something else")]
    NoSnapshot,
    #[error(transparent)]
    Cache(#[from] CacheError),
}

/// Tries the nodes in turn until one has sent a whole snapshot.
pub(crate) async fn download(
    dialer: &Dialer,
    nodes: &[NodeAddress],
    place: Option<&Path>,
) -> Result<State, CacheError> {
    let mut nodes = nodes.to_vec();
    nodes.shuffle(&mut rand::rng());
    for (failures, node) in (0..).zip(nodes.iter().cycle()) {
        match download_from(dialer, node, place, failures).await {
            Ok(state) => return Ok(state),
            Err(Failure::Cache(error)) => return Err(error),
            Err(error) if failures % LOG_ONE_IN == 0 => {
                tracing::warn!(%node, %error, "no snapshot yet")
            }
            Err(_) => {}
        }
    }
    Err(io::Error::new(io::ErrorKind::InvalidInput, "no node's address was given").into())
}

async fn download_from(
    dialer: &Dialer,
    node: &NodeAddress,
    place: Option<&Path>,
    failures: u32,
) -> Result<State, Failure> {
    let mut link = backoff::dial(dialer, node, Purpose::Feed, failures).await?;
    link.send(&ToFeeder::Load).await?;
    let FromFeeder::Snapshot(head) = next(&mut link).await? else {
        return Err(Failure::NoSnapshot);
    };
    let (parts, arriving) = mpsc::channel(PARTS_AHEAD);
    let (received, loaded) =
        tokio::join!(receive_parts(link, parts), load_parts(place, head, arriving));
    // A load that was cut short fails too, but the link's error says why.
    received?;
    Ok(loaded?)
}

async fn receive_parts(mut link: Link, parts: mpsc::Sender<Bytes>) -> Result<(), Failure> {
    loop {
        let FromFeeder::Part(part) = next(&mut link).await? else {
            return Err(Failure::NoSnapshot);
        };
        if part.is_empty() || parts.send(part).await.is_err() {
            return Ok(());
        }
    }
}

async fn load_parts(
    place: Option<&Path>,
    head: Head,
    mut parts: mpsc::Receiver<Bytes>,
) -> Result<State, CacheError> {
    let parts = futures_util::stream::poll_fn(move |context| {
        parts.poll_recv(context).map(|part| part.map(io::Result::Ok))
    });
    let (place, snapshot) =
        (place.map(Path::to_owned), SyncIoBridge::new(StreamReader::new(parts)));
    let loading = spawn_blocking(move || State::load(place.as_deref(), head, snapshot));
    Ok(loading.await.map_err(|_| CacheError::Panicked)??)
}

async fn next(link: &mut Link) -> Result<FromFeeder, Failure> {
    Ok(timeout(STALLED, link.receive()).await.map_err(|_| Failure::NoSnapshot)??)
}
