//! Whether a connection deserves its place. Bytes that trickle in do not count; only requests do,
//! and those of a client that has proved nothing count for little.

use std::sync::Arc;
use std::time::Duration;

use axum::http::Version;
use axum::http::request::Parts;
use inforce_link::Pool;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// The time that a new connection has to finish its handshake and its first request's headers.
const FIRST_REQUEST: Duration = Duration::from_secs(15);

/// Longer than most clients keep an idle connection, so that they are the ones to close it.
const IDLE: Duration = Duration::from_secs(120);

/// While every place is taken, strangers and those who hold one without using it make way.
const STAY_WHEN_CROWDED: Duration = Duration::from_secs(1);

/// Over HTTP/2 a client can ask for thousands of replies and read none, and they wait in memory.
/// So a stranger is asked to reconnect after this many, and cut off after as many more.
const REPLIES_TO_A_STRANGER: usize = 64;

#[derive(Clone)]
pub(crate) struct Activity(Arc<(Mutex<Seen>, Notify)>);

struct Seen {
    handling: usize,
    last: Instant,
    allowance: Duration,
    stranger: Option<Stranger>,
}

struct Stranger {
    since: Instant,
    replies: usize,
}

/// A request that is being handled.
pub(crate) struct Handling(Activity, Version);

/// Notes that the client who sent `request` has proved who they are, which lifts the limits that
/// a stranger's connection has.
pub fn recognize(request: &Parts) {
    if let Some(activity) = request.extensions.get::<Activity>() {
        activity.seen().stranger = None;
    }
}

impl Activity {
    pub(crate) fn new() -> Self {
        let now = Instant::now();
        let stranger = Some(Stranger { since: now, replies: 0 });
        let seen = Seen { handling: 0, last: now, allowance: FIRST_REQUEST, stranger };
        Self(Arc::new((Mutex::new(seen), Notify::new())))
    }

    pub(crate) fn handle(&self, version: Version) -> Handling {
        self.seen().handling += 1;
        Handling(self.clone(), version)
    }

    /// Notes that the client has been given part of a reply.
    pub(crate) fn touch(&self) {
        self.seen().last = Instant::now();
    }

    /// Returns once the connection should go.
    pub(crate) async fn unwelcome(&self, places: &Pool) {
        while timeout(STAY_WHEN_CROWDED, self.overstayed().notified()).await.is_err() {
            if self.seen().should_go(places.is_full()) {
                return;
            }
        }
    }

    fn seen(&self) -> parking_lot::MutexGuard<'_, Seen> {
        self.0.0.lock()
    }

    fn overstayed(&self) -> &Notify {
        &self.0.1
    }
}

impl Seen {
    fn should_go(&self, crowded: bool) -> bool {
        let idle = if self.handling == 0 { self.last.elapsed() } else { Duration::ZERO };
        let unearned = self.stranger.as_ref().map_or(idle, |stranger| stranger.since.elapsed());
        idle >= self.allowance || (crowded && unearned >= STAY_WHEN_CROWDED)
    }
}

impl Drop for Handling {
    fn drop(&mut self) {
        let Self(activity, version) = self;
        let mut seen = activity.seen();
        (seen.handling, seen.last, seen.allowance) = (seen.handling - 1, Instant::now(), IDLE);
        if let (Some(stranger), Version::HTTP_2) = (&mut seen.stranger, *version) {
            stranger.replies += 1;
            if stranger.replies.is_multiple_of(REPLIES_TO_A_STRANGER) {
                activity.overstayed().notify_one();
            }
        }
    }
}
