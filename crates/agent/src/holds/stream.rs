//! The replies that carry holds' revocations, and the heartbeats between them.
//!
//! A heartbeat costs a system call, so a worker with thousands of holds gives them all one stream.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use inforce_api::{HOLD_HEARTBEAT, HoldEvent, HoldId, Problem, ProblemKind};
use inforce_cache::holds::{Owner, Process, Revocation};
use inforce_http::{Peer, Tenure};
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, timeout_at};

use crate::api::Api;

/// A heartbeat that finds no lease is tried again this soon.
const RETRY: Duration = Duration::from_millis(20);

const LINES_AT_ONCE: usize = 256;

/// The streams that new holds may join.
#[derive(Default)]
pub(crate) struct Streams(Mutex<HashMap<u64, Listener>>);

/// The other end of a stream.
#[derive(Clone)]
pub(super) struct Listener {
    pub(super) events: UnboundedSender<Revocation>,
    pub(super) owner: Owner,
}

impl Streams {
    pub(super) fn find(&self, id: Option<HoldId>) -> Result<(u64, Listener), Problem> {
        let found = id.and_then(|HoldId(id)| Some((id, self.0.lock().get(&id)?.clone())));
        found.ok_or_else(|| Problem::new(ProblemKind::Gone, "that stream has ended: open another"))
    }
}

/// One stream. Its holds end with it.
pub(super) struct Stream {
    api: Arc<Api>,
    id: u64,
    revocations: UnboundedReceiver<Revocation>,
    beat_at: Instant,
    _tenure: Option<Tenure>,
}

impl Stream {
    /// The stream of one hold that is yet to be taken.
    pub(super) fn single(api: &Arc<Api>, peer: &Peer) -> Result<Self, Problem> {
        Self::open(api, peer, false)
    }

    fn open(api: &Arc<Api>, peer: &Peer, is_shared: bool) -> Result<Self, Problem> {
        let tenure = Tenure::take()?;
        let (events, revocations) = unbounded_channel();
        let id = rand::random();
        // L9: over TCP, a proxy or a timeout may end a stream whose application runs on.
        let stream = (is_shared && peer.tcp.is_none()).then(|| events.clone());
        let owner = Owner { process: peer.process.and_then(Process::with_id), stream };
        api.streams.0.lock().insert(id, Listener { events, owner });
        let beat_at = Instant::now() + HOLD_HEARTBEAT;
        Ok(Self { api: Arc::clone(api), id, revocations, beat_at, _tenure: tenure })
    }

    pub(super) fn id(&self) -> HoldId {
        HoldId(self.id)
    }

    /// The reply that lasts for as long as its client listens.
    pub(super) fn shared(api: &Arc<Api>, peer: &Peer) -> Result<Response, Problem> {
        let stream = Self::open(api, peer, true)?;
        let first = HoldEvent::Opened { stream: stream.id() };
        Ok(stream.respond(first))
    }

    /// The reply that ends with the one hold that it has.
    pub(super) fn of_one_hold(self, first: HoldEvent) -> Response {
        self.api.streams.0.lock().remove(&self.id);
        self.respond(first)
    }

    fn respond(self, first: HoldEvent) -> Response {
        let rest = stream::unfold(self, async |mut it: Self| Some((it.next_lines().await?, it)));
        let all = stream::iter([lines([first])]).chain(rest);
        respond(Body::from_stream(all.map(Ok::<_, Infallible>)))
    }

    async fn next_lines(&mut self) -> Option<Vec<u8>> {
        let mut revoked = Vec::new();
        loop {
            let received = self.revocations.recv_many(&mut revoked, LINES_AT_ONCE);
            if let Ok(count) = timeout_at(self.beat_at, received).await {
                return (count > 0).then(|| lines(revoked.into_iter().map(event)));
            }
            // L2: silence is how an application learns that its agent has no lease, or is frozen.
            let current = self.api.holds.current().filter(|_| self.revocations.is_empty());
            self.beat_at = Instant::now() + current.map_or(RETRY, |_| HOLD_HEARTBEAT);
            if let Some(position) = current {
                return Some(lines([HoldEvent::Current { position }]));
            }
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.api.streams.0.lock().remove(&self.id);
        // First, so that no hold which is on its way is taken after the others were abandoned.
        self.revocations.close();
        self.api.holds.abandon(self.id);
    }
}

/// The reply that has only this line.
pub(super) fn single(event: HoldEvent) -> Response {
    respond(lines([event]).into())
}

fn respond(body: Body) -> Response {
    ([(CONTENT_TYPE, "application/x-ndjson"), (CACHE_CONTROL, "no-store")], body).into_response()
}

fn event(Revocation { hold, tag, position, reason }: Revocation) -> HoldEvent {
    HoldEvent::Revoked { hold: HoldId(hold), tag, position, reason: super::reason(reason) }
}

fn lines(events: impl IntoIterator<Item = HoldEvent>) -> Vec<u8> {
    let mut text = Vec::new();
    for event in events {
        serde_json::to_writer(&mut text, &event).expect("an event holds only what JSON can say");
        text.push(b'\n');
    }
    text
}
