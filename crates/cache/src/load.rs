//! Downloading a snapshot. A cache that is loading holds no lease and delays nobody.

mod pace;
mod sharer;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use inforce_link::{Dialer, Link, LinkError, Purpose};
use inforce_protocol::{FromFeeder, Head, Origin, ToFeeder, Token};
use rand::seq::SliceRandom;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio_util::io::{StreamReader, SyncIoBridge};

use self::sharer::Sharer;
use self::stream::SnapshotStream;
use crate::backoff::{HedgedDials, pause_in_a_pass};
use crate::records::Records;
use crate::state::State;
use crate::{CacheError, Upstream};

/// Parts that may wait between the socket and the region.
const PARTS_AHEAD: usize = 16;

/// While the nodes are out of reach, 1 failure in this many is logged.
const LOG_ONE_IN: u32 = 32;

/// A cache turns to the nodes once none of its site's relays has taken a link for this long. One that
/// has no state and reaches no node does not count, nor one whose state is outdated. If all prove to be
/// revoked, it turns at once.
const SITE_GONE_AFTER: Duration = Duration::from_secs(2);

/// Or once they have sent no snapshot for this long. Before that they may be loading their own, over a
/// line that the site's servers would only fill with further copies.
const SITE_STUCK_AFTER: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error("it has not answered yet")]
    Silent,
    #[error("it stalled or sent something else")]
    NoSnapshot,
    #[error("it has no state, and reaches no node")]
    Stranded,
    #[error("its state is no newer than one that has proved too old")]
    Outdated,
    #[error(
        "it knows of no scope for this server that is within its own: see `inforce cert scope`"
    )]
    Uncovered,
    #[error("it holds the history {0}, which {1} has replaced")]
    Replaced(Origin, Origin),
    #[error(
        "this cache knows of two histories, {0} and {1}, and neither has replaced the other. Stop \
         the nodes of the wrong one for good, and then run `inforce amend` at the right one"
    )]
    Contested(Origin, Origin),
    #[error(transparent)]
    Cache(#[from] CacheError),
}

/// Where a snapshot comes from, and where it goes.
#[derive(Clone, Copy)]
pub struct Download<'a> {
    /// Holds the certificate of whoever asks.
    pub dialer: &'a Dialer,
    /// Those that may be asked. Nodes are spared for as long as a site's relay may yet answer.
    pub from: &'a [Upstream],
    /// Where the region is to be installed, unless it is private.
    pub path: Option<&'a Path>,
    /// Where to pass the snapshot on to caches that load at the same time, if at all.
    pub share: Option<SocketAddr>,
    /// The last snapshot, if the log could not be followed from it. A relay that is cut off has no later one.
    pub outdated: Option<Token>,
}

impl Download<'_> {
    /// Asks each in turn until a whole snapshot has come, of a history that may be followed (H1).
    pub async fn run(self, records: &mut Records) -> Result<State, CacheError> {
        let mut sharer = self.open_sharer();
        let mut dials = HedgedDials::default();
        let mut contested = BTreeSet::new();
        let mut from = self.from.to_vec();
        from.shuffle(&mut rand::rng());
        let began = Instant::now();
        let has_site = from.iter().any(|it| it.site.is_some());
        let mut nodes_spared_until = if has_site { began + SITE_GONE_AFTER } else { began };
        let mut unrevoked = BTreeSet::from_iter(from.iter().filter(|it| it.site.is_some()));
        let mut failures = 0u32;
        for upstream in from.iter().cycle() {
            let spares_nodes = Instant::now() < nodes_spared_until;
            let is_asked = |it: &&Upstream| it.site.is_some() || !spares_nodes;
            if !is_asked(&upstream) {
                continue;
            }
            records.post();
            pause_in_a_pass(failures, from.iter().filter(is_asked).count()).await;
            let spared_before = nodes_spared_until;
            let attempt = async {
                let purpose = if sharer.is_some() { Purpose::Share } else { Purpose::Feed };
                let link = dials.dial(self.dialer, upstream, purpose).await;
                let link = link.ok_or(Failure::Silent)??;
                if link.peer_certificate().holder.site().is_some() {
                    nodes_spared_until =
                        (Instant::now() + SITE_GONE_AFTER).min(began + SITE_STUCK_AFTER);
                }
                let frames = self.ask(link, sharer.as_ref(), records).await?;
                dials = HedgedDials::default();
                let outdated = self.outdated.filter(|_| upstream.site.is_some());
                let loaded = load(frames, Self { outdated, ..self }, records).await;
                // A peer may have caused a failure, so any retry downloads without one.
                sharer = None;
                loaded
            };
            let error = match attempt.await {
                Ok(state) => return Ok(state),
                Err(Failure::Cache(error)) => return Err(error),
                Err(error) => error,
            };
            if matches!(error, Failure::Contested(..) | Failure::Replaced(..) | Failure::Uncovered)
            {
                nodes_spared_until = began;
            } else if matches!(error, Failure::Stranded | Failure::Outdated) {
                nodes_spared_until = spared_before;
            } else if matches!(error, Failure::Link(LinkError::Revoked))
                && unrevoked.remove(upstream)
                && unrevoked.is_empty()
            {
                nodes_spared_until = began;
            }
            if matches!(error, Failure::Contested(..)) && contested.insert(upstream) {
                tracing::error!(%upstream, %error, "refusing checks");
            } else if failures.is_multiple_of(LOG_ONE_IN) {
                tracing::warn!(%upstream, %error, "no snapshot yet");
            }
            failures = failures.saturating_add(1);
        }
        Err(io::Error::new(io::ErrorKind::InvalidInput, "no node's address was given").into())
    }

    /// If the port is taken, the cache loads without sharing rather than go on refusing checks.
    fn open_sharer(self) -> Option<Sharer> {
        let address = self.share?;
        Sharer::open(address, self.dialer.credentials().clone())
            .inspect_err(|error| tracing::warn!(%address, %error, "cannot share the snapshot"))
            .ok()
    }

    async fn ask(
        self,
        mut link: Link,
        sharer: Option<&Sharer>,
        records: &mut Records,
    ) -> Result<SnapshotStream, Failure> {
        let Some(sharer) = sharer else {
            link.send(&ToFeeder::Load).await?;
            self.hear_records(&mut link, records).await?;
            return Ok(SnapshotStream::direct(link));
        };
        let (offer, spooler) = sharer.begin();
        link.send(&offer).await?;
        self.hear_records(&mut link, records).await?;
        SnapshotStream::shared(link, self.dialer, spooler).await
    }

    /// H1: even one that sends no snapshot shows its records.
    async fn hear_records(self, link: &mut Link, records: &mut Records) -> Result<(), Failure> {
        let (shown, outcome) = match stream::receive_frame(link).await?.decode()? {
            FromFeeder::Records(shown) => (shown, Ok(())),
            FromFeeder::Uncovered(shown) => (shown, Err(Failure::Uncovered)),
            FromFeeder::Stranded(shown) => (shown, Err(Failure::Stranded)),
            _ => return Err(Failure::NoSnapshot),
        };
        let holder = &link.peer_certificate().holder;
        records.hear(self.from.iter().find(|it| it.identity() == *holder), shown);
        outcome
    }
}

async fn load(
    mut frames: SnapshotStream,
    download: Download<'_>,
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
    // The sharer's port is already open, so revoked certificates must be refused from now on.
    download.dialer.credentials().revoke(&head.membership.revoked);
    let is_as_old =
        |it: Token| it.origin == head.history.origin() && it.position >= head.history.position();
    if download.outdated.is_some_and(is_as_old) {
        return Err(Failure::Outdated);
    }
    let (parts, arriving) = mpsc::channel(PARTS_AHEAD);
    let (received, loaded) =
        tokio::join!(receive_parts(frames, parts), load_parts(download.path, head, arriving));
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
