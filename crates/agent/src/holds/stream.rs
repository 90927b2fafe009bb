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
use inforce_cache::holds::Revocation;
use inforce_http::Tenure;
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, timeout_at};

use crate::api::Api;

/// A heartbeat that finds no lease is tried again this soon.
const RETRY: Duration = Duration::from_millis(20);

const LINES_AT_ONCE: usize = 256;

/// The streams that new holds may join.
#[derive(Default)]
pub(crate) struct Streams(Mutex<HashMap<u64, UnboundedSender<Revocation>>>);

impl Streams {
    pub(super) fn find(
        &self,
        id: Option<HoldId>,
    ) -> Result<(u64, UnboundedSender<Revocation>), Problem> {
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
    pub(super) fn open(api: &Arc<Api>) -> Result<Self, Problem> {
        let tenure = Tenure::take()?;
        let (sender, revocations) = unbounded_channel();
        let id = rand::random();
        api.streams.0.lock().insert(id, sender);
        let beat_at = Instant::now() + HOLD_HEARTBEAT;
        Ok(Self { api: Arc::clone(api), id, revocations, beat_at, _tenure: tenure })
    }

    pub(super) fn id(&self) -> HoldId {
        HoldId(self.id)
    }

    /// The reply that lasts for as long as its client listens.
    pub(super) fn shared(self) -> Response {
        let first = HoldEvent::Opened { stream: self.id() };
        self.respond(first)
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
