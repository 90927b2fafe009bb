//! The log that a relay can send: its window, and what lies before that.
//!
//! A relay starts at the nodes' present head, so that it can grant at once. A cache may be further
//! back. The relay in a node then reads that node's window. One that is apart fetches the earlier
//! ranges once, for all its caches, and puts them in front of its own.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use inforce_feed::{Gone, Stretch, WINDOW_BYTES, Window};
use inforce_link::{LinkError, Purpose};
use inforce_protocol::{
    FromFeeder, Head, Mark, NodeAddress, Origin, Position, Range, Scopes, ToFeeder,
};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::node_links::Parts;
use crate::{OwnNode, Relay};

/// The window of a relay in a node only has to cover the times when that node lags.
const OWN_WINDOW_BYTES: usize = 32 << 20;

/// A node that is silent for this long is passed over for the next.
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Each fetch costs the nodes handshakes, and a cache may name any position.
const FETCH_AGAIN_AFTER: Duration = Duration::from_millis(100);

pub(crate) struct Past {
    own_node: Option<OwnNode>,
    kept: Mutex<Option<Kept>>,
    /// Counts the restarts. The same positions may mean other entries after one.
    epoch: AtomicU64,
    /// Counts the changes to the scopes that are kept.
    scopes_edition: AtomicU64,
    is_wanted: Notify,
}

struct Kept {
    origin: Origin,
    window: Window,
    /// As of the window's end.
    scopes: Arc<Scopes>,
    /// The lowest position that a follower waits at, before the window.
    wanted: Option<Position>,
    /// The highest position from which the nodes have said that they cannot go on.
    compacted: Option<Position>,
}

/// What a follower is to be sent.
#[expect(
    clippy::large_enum_variant,
    reason = "it is only returned, and is nearly always a stretch"
)]
pub(crate) enum Next {
    Stretch(Stretch),
    /// Nothing, for now.
    Later,
    /// It must load a snapshot.
    Compacted,
}

impl Past {
    pub(crate) fn new(own_node: Option<&OwnNode>) -> Self {
        Self {
            own_node: own_node.cloned(),
            kept: Mutex::default(),
            epoch: AtomicU64::new(0),
            scopes_edition: AtomicU64::new(0),
            is_wanted: Notify::new(),
        }
    }

    pub(crate) fn epoch(&self) -> u64 {
        self.epoch.load(Ordering::Acquire)
    }

    #[inline]
    pub(crate) fn scopes_edition(&self) -> u64 {
        self.scopes_edition.load(Ordering::Acquire)
    }

    /// That number, and the scopes, unless the relay has no head.
    pub(crate) fn scopes(&self) -> (u64, Option<Arc<Scopes>>) {
        let kept = self.kept.lock();
        (self.scopes_edition(), kept.as_ref().map(|it| Arc::clone(&it.scopes)))
    }

    /// Empties the window, which then begins at `start` in the history of `head`.
    pub(crate) fn restart(&self, start: Option<Position>, head: Option<&Head>) {
        let bytes = if self.own_node.is_some() { OWN_WINDOW_BYTES } else { WINDOW_BYTES };
        let mut kept = self.kept.lock();
        self.epoch.fetch_add(1, Ordering::Release);
        self.scopes_edition.fetch_add(1, Ordering::Release);
        *kept = start.zip(head).map(|(start, head)| Kept {
            origin: head.history.origin(),
            window: Window::new(start, bytes),
            scopes: Arc::clone(&head.membership.scopes),
            wanted: None,
            compacted: None,
        });
    }

    pub(crate) fn keep(&self, range: Range) {
        if let Some(kept) = &mut *self.kept.lock() {
            if let Some(membership) = &range.membership {
                kept.scopes = Arc::clone(&membership.scopes);
                self.scopes_edition.fetch_add(1, Ordering::Release);
            }
            kept.window.push(range);
        }
    }

    /// The history of the window, and its weight.
    pub(crate) fn extent(&self) -> Option<(Origin, usize)> {
        self.kept.lock().as_ref().map(|it| (it.origin, it.window.bytes()))
    }

    /// See [`Window::next_after`].
    pub(crate) fn next_after(&self, position: Position, upto: Position, max_bytes: usize) -> Next {
        let mut guard = self.kept.lock();
        let Some(kept) = &mut *guard else { return Next::Later };
        if let Ok(next) = kept.window.next_after(position, upto, max_bytes) {
            return next.map_or(Next::Later, Next::Stretch);
        }
        if let Some(node) = &self.own_node {
            let origin = kept.origin;
            let end = kept.window.end();
            drop(guard);
            return match node.feed.next_after(position, max_bytes) {
                _ if node.granting.fed_history() != Some(origin) => Next::Later,
                Ok(Some(next)) if next.range.span.upto > end && changes_scopes(&next) => {
                    Next::Later
                }
                Ok(next) => next.map_or(Next::Later, Next::Stretch),
                Err(Gone) => Next::Compacted,
            };
        }
        if kept.window.has_overflowed() || Some(position) <= kept.compacted {
            return Next::Compacted;
        }
        kept.wanted = Some(kept.wanted.map_or(position, |wanted| wanted.min(position)));
        self.is_wanted.notify_one();
        Next::Later
    }
}

/// O2: such a range is sent only once the relay has taken it in itself.
fn changes_scopes(stretch: &Stretch) -> bool {
    stretch.range.membership.as_ref().is_some_and(|it| !it.scopes.is_empty())
}

/// Fetches the ranges before the window that followers wait for. They ask again until they have them.
pub(crate) async fn keep_fetching(relay: Arc<Relay>) -> Infallible {
    let past = &relay.past;
    loop {
        past.is_wanted.notified().await;
        let epoch = past.epoch();
        let gap = past.kept.lock().as_mut().and_then(|kept| {
            let from = kept.wanted.take().filter(|&from| Some(from) > kept.compacted)?;
            Some((kept.origin, from..kept.window.start())).filter(|(_, gap)| !gap.is_empty())
        });
        let Some((origin, gap)) = gap else { continue };
        if let Some(fetched) = fetch_from_any(&relay, origin, &gap).await
            && let Some(kept) = past.kept.lock().as_mut().filter(|_| past.epoch() == epoch)
        {
            match fetched {
                Ok(earlier) if earlier.start() == gap.start => kept.window.prepend(earlier),
                _ => kept.compacted = Some(gap.start),
            }
        }
        sleep(FETCH_AGAIN_AFTER).await;
    }
}

/// It is `Gone` if every node that answers says so, and none if no node answers.
async fn fetch_from_any(
    relay: &Relay,
    origin: Origin,
    gap: &std::ops::Range<Position>,
) -> Option<Result<Window, Gone>> {
    let mut nodes = relay.nodes();
    nodes.retain(|node| relay.hub.lock().feeds.contains_key(&node.name));
    nodes.shuffle(&mut rand::rng());
    let mut outcome = None;
    for node in nodes {
        match fetch(relay, &node, origin, gap).await {
            Ok(Ok(earlier)) => return Some(Ok(earlier)),
            Ok(Err(Gone)) => outcome = Some(Err(Gone)),
            Err(error) => tracing::debug!(%node, %error, "no earlier ranges from this node"),
        }
    }
    outcome
}

async fn fetch(
    relay: &Relay,
    node: &NodeAddress,
    origin: Origin,
    gap: &std::ops::Range<Position>,
) -> Result<Result<Window, Gone>, LinkError> {
    let mut link = relay.dialer.dial(node, Purpose::Follow).await?;
    let mut earlier = Window::new(gap.start, WINDOW_BYTES);
    let mut parts = Parts::default();
    let mut has_asked = false;
    while earlier.end() < gap.end {
        let message = timeout(FETCH_TIMEOUT, link.receiver.receive_or_progress()).await;
        let message = message.map_err(|_| LinkError::Silent(FETCH_TIMEOUT))??;
        match message.map(|it| parts.assemble(it)).transpose()?.flatten() {
            None => {}
            Some(FromFeeder::Version(version)) => {
                relay.dialer.credentials().upgrade(version);
                if !std::mem::replace(&mut has_asked, true) {
                    // Each cache checks the hashes for itself (H1).
                    let applied = Mark { position: gap.start, hash: 0 };
                    link.send(&ToFeeder::Follow { origin, applied, all: true }).await?;
                }
            }
            Some(FromFeeder::Range(range))
                if (range.span.after..range.span.upto).contains(&earlier.end()) =>
            {
                // The last may reach beyond the relay's own head.
                range
                    .membership
                    .as_ref()
                    .inspect(|it| relay.dialer.credentials().revoke(&it.revoked));
                earlier.push(range);
            }
            Some(FromFeeder::Compacted) => return Ok(Err(Gone)),
            Some(_) => return Err(LinkError::Closed),
        }
    }
    Ok(Ok(earlier))
}
