//! What keeps a client from adding to an overload: a window of writes, and a budget of retries.

use std::sync::{Mutex, MutexGuard, PoisonError};

use tokio::time::Instant;

/// The writes that a client has in flight: 500 a second, each of which may wait 2 s. More would
/// only queue at the node, where they grow too old and hold up the client's own pings.
pub(super) const WINDOW: usize = 1_024;

/// A full window can pass over two nodes without waiting.
const MAX_TOKENS: f64 = 2.0 * WINDOW as f64;
const TOKENS_PER_SECOND: f64 = 100.0;
const TOKENS_PER_SUCCESS: f64 = 0.1;

/// A request that waited for a token and then succeeded shows that the trouble is over, so a
/// backlog drains in a few round trips.
const TOKENS_PER_RECOVERY: f64 = 4.0;

/// A token bucket. Every attempt but a request's first takes a token.
pub(super) struct RetryBudget(Mutex<Bucket>);

struct Bucket {
    tokens: f64,
    refilled_at: Instant,
}

impl RetryBudget {
    pub(super) fn full() -> Self {
        Self(Mutex::new(Bucket { tokens: MAX_TOKENS, refilled_at: Instant::now() }))
    }

    pub(super) fn withdraw(&self) -> bool {
        let mut bucket = self.refill(0.0);
        let has_token = bucket.tokens >= 1.0;
        if has_token {
            bucket.tokens -= 1.0;
        }
        has_token
    }

    /// Counts a request that succeeded.
    pub(super) fn deposit(&self, waited_for_token: bool) {
        drop(self.refill(if waited_for_token { TOKENS_PER_RECOVERY } else { TOKENS_PER_SUCCESS }));
    }

    fn refill(&self, earned: f64) -> MutexGuard<'_, Bucket> {
        let mut bucket = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let now = Instant::now();
        let accrued = (now - bucket.refilled_at).as_secs_f64() * TOKENS_PER_SECOND;
        bucket.tokens = MAX_TOKENS.min(bucket.tokens + accrued + earned);
        bucket.refilled_at = now;
        bucket
    }
}
