//! How long ago a call's first attempt was sent. Each attempt tells its node.

use std::future::poll_fn;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use tokio::time::Instant;

use super::Error;
use crate::check_age;

/// By two clocks, since the monotonic one stops while the machine sleeps, and the other can be set back.
#[derive(Clone, Copy)]
pub(super) struct FirstSent {
    monotonic: Instant,
    wall: SystemTime,
}

impl FirstSent {
    /// Now, unless an `earlier` call has sent the same request.
    pub(super) fn new(earlier: Option<SystemTime>) -> Self {
        Self { monotonic: Instant::now(), wall: earlier.unwrap_or_else(SystemTime::now) }
    }

    pub(super) fn age(self) -> Duration {
        self.monotonic.elapsed().max(self.wall.elapsed().unwrap_or_default())
    }

    /// Runs `attempt` only while the request is young. One that was still connecting when the
    /// machine fell asleep would otherwise be sent, and state the age that it had before.
    pub(super) async fn while_young<T>(
        self,
        attempt: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let mut attempt = pin!(attempt);
        poll_fn(|context| {
            check_age(self.age()).map_err(Error::Problem)?;
            attempt.as_mut().poll(context)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::{MAX_AGE, Outcome};

    #[tokio::test(start_paused = true)]
    async fn an_attempt_that_has_grown_old_is_not_taken_further() {
        let attempt = async {
            sleep(MAX_AGE).await;
            Ok(())
        };
        let error = FirstSent::new(None).while_young(attempt).await.unwrap_err();
        assert_eq!((error.outcome(), error.is_retryable()), (Outcome::Unknown, false));
    }
}
