//! Whether a connection is being used. Bytes that trickle in do not count; only requests do.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

/// The time that a new connection has to finish its handshake and its first request's headers.
const FIRST_REQUEST: Duration = Duration::from_secs(15);

/// Longer than most clients keep an idle connection, so that they are the ones to close it.
const IDLE: Duration = Duration::from_secs(120);

/// While every place is taken, those who hold one without using it make way.
const IDLE_WHEN_CROWDED: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Activity(Arc<Mutex<Seen>>);

struct Seen {
    handling: usize,
    last: Instant,
    allowance: Duration,
}

/// A request that is being handled.
pub(crate) struct Handling(Activity);

impl Activity {
    pub(crate) fn new() -> Self {
        let seen = Seen { handling: 0, last: Instant::now(), allowance: FIRST_REQUEST };
        Self(Arc::new(Mutex::new(seen)))
    }

    pub(crate) fn handle(&self) -> Handling {
        self.0.lock().handling += 1;
        Handling(self.clone())
    }

    /// Notes that the client has been given part of a reply.
    pub(crate) fn touch(&self) {
        self.0.lock().last = Instant::now();
    }

    /// Returns once the connection has been unused for longer than it may be.
    pub(crate) async fn idle(&self, places: &Semaphore) {
        loop {
            sleep(IDLE_WHEN_CROWDED).await;
            let seen = self.0.lock();
            let crowded = places.available_permits() == 0;
            let allowance = if crowded { IDLE_WHEN_CROWDED } else { seen.allowance };
            if seen.handling == 0 && seen.last.elapsed() >= allowance {
                return;
            }
        }
    }
}

impl Drop for Handling {
    fn drop(&mut self) {
        let mut seen = self.0.0.lock();
        *seen = Seen { handling: seen.handling - 1, last: Instant::now(), allowance: IDLE };
    }
}
