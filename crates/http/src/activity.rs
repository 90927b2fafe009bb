//! Idle timeouts of HTTP connections, against slowloris attacks. Only whole requests count as
//! activity, and an anonymous client has tighter limits.

use std::sync::Arc;
use std::time::Duration;

use axum::http::Version;
use axum::http::request::Parts;
use inforce_link::Pool;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// The time that a new connection has to finish its handshake and its first request's headers.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

/// Longer than most clients keep an idle connection, so that they are the ones to close it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// While the pool is full, anonymous and idle connections are closed after this long.
const TIMEOUT_WHEN_FULL: Duration = Duration::from_secs(1);

/// Over HTTP/2 a client can ask for thousands of replies and read none, and they wait in memory. So
/// an anonymous client is asked to reconnect after this many, and cut off after as many more.
const MAX_ANONYMOUS_REPLIES: usize = 64;

#[derive(Clone)]
pub(crate) struct Activity(Arc<(Mutex<Seen>, Notify)>);

struct Seen {
    in_flight: usize,
    last: Instant,
    allowance: Duration,
    anonymous: Option<Anonymous>,
}

struct Anonymous {
    since: Instant,
    replies: usize,
}

/// A request that is being handled.
pub(crate) struct InFlight(Activity, Version);

/// Notes that the client who sent `request` has authenticated, which lifts the limits of an
/// anonymous connection.
pub fn mark_authenticated(request: &Parts) {
    if let Some(activity) = request.extensions.get::<Activity>() {
        activity.seen().anonymous = None;
    }
}

impl Activity {
    pub(crate) fn new() -> Self {
        let now = Instant::now();
        let anonymous = Some(Anonymous { since: now, replies: 0 });
        let seen = Seen { in_flight: 0, last: now, allowance: FIRST_REQUEST_TIMEOUT, anonymous };
        Self(Arc::new((Mutex::new(seen), Notify::new())))
    }

    pub(crate) fn handle(&self, version: Version) -> InFlight {
        self.seen().in_flight += 1;
        InFlight(self.clone(), version)
    }

    /// Notes that the client has been given part of a reply.
    pub(crate) fn touch(&self) {
        self.seen().last = Instant::now();
    }

    /// Returns once the connection should be closed.
    pub(crate) async fn expired(&self, pool: &Pool) {
        while timeout(TIMEOUT_WHEN_FULL, self.over_limit().notified()).await.is_err() {
            if self.seen().should_close(pool.is_full()) {
                return;
            }
        }
    }

    fn seen(&self) -> parking_lot::MutexGuard<'_, Seen> {
        self.0.0.lock()
    }

    fn over_limit(&self) -> &Notify {
        &self.0.1
    }
}

impl Seen {
    fn should_close(&self, is_full: bool) -> bool {
        let idle = if self.in_flight == 0 { self.last.elapsed() } else { Duration::ZERO };
        let unearned = self.anonymous.as_ref().map_or(idle, |anonymous| anonymous.since.elapsed());
        idle >= self.allowance || (is_full && unearned >= TIMEOUT_WHEN_FULL)
    }
}

impl Drop for InFlight {
    fn drop(&mut self) {
        let Self(activity, version) = self;
        let mut seen = activity.seen();
        (seen.in_flight, seen.last, seen.allowance) =
            (seen.in_flight - 1, Instant::now(), IDLE_TIMEOUT);
        if let (Some(anonymous), Version::HTTP_2) = (&mut seen.anonymous, *version) {
            anonymous.replies += 1;
            if anonymous.replies.is_multiple_of(MAX_ANONYMOUS_REPLIES) {
                activity.over_limit().notify_one();
            }
        }
    }
}
