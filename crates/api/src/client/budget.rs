//! What keeps a client from adding to an overload: a window of writes, and a budget of retries.

use std::sync::{Mutex, MutexGuard, PoisonError};

use inforce_protocol::{Rate, TokenBucket};
use tokio::time::Instant;

/// The writes that a client has in flight: 500 a second, each of which may wait 2 s. More would
/// only queue at the node, where they grow too old and hold up the client's own pings.
pub(super) const WINDOW: usize = 1_024;

const TOKENS_PER_RETRY: u32 = 10;
const TOKENS_PER_SUCCESS: u32 = 1;

/// A request that waited for a token and then succeeded shows that the trouble is over, so a
/// backlog drains in a few round trips.
const TOKENS_PER_RECOVERY: u32 = 4 * TOKENS_PER_RETRY;

/// A full window can pass over two nodes without waiting.
const RATE: Rate = Rate::per_second(100 * TOKENS_PER_RETRY, 2 * WINDOW as u32 * TOKENS_PER_RETRY);

/// Every attempt but a request's first takes tokens.
pub(super) struct RetryBudget(Mutex<TokenBucket<Instant>>);

impl RetryBudget {
    pub(super) fn full() -> Self {
        Self(Mutex::new(TokenBucket::full(Instant::now(), RATE)))
    }

    pub(super) fn withdraw(&self) -> bool {
        self.bucket().try_take(Instant::now(), TOKENS_PER_RETRY)
    }

    /// Counts a request that succeeded.
    pub(super) fn deposit(&self, waited_for_token: bool) {
        let earned = if waited_for_token { TOKENS_PER_RECOVERY } else { TOKENS_PER_SUCCESS };
        self.bucket().refund(Instant::now(), earned.into());
    }

    fn bucket(&self) -> MutexGuard<'_, TokenBucket<Instant>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
