//! Tells how early a request can first have been sent, so that the log can refuse it if its
//! idempotency key may have been forgotten since.
//!
//! That is the age which its client states, and the time for which it can have lain unread. A paused
//! node reads nothing, and may catch up with the log before it reads what has waited for it. So for a
//! while after a pause, every request counts as having arrived before the pause.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::request::Parts;
use inforce_api::{AGE_HEADER, Problem, check_age};
use inforce_protocol::Position;
use inforce_state::command::FirstSent;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::sleep;

use super::Api;
use crate::shared_state::SharedRights;

const TICK: Duration = Duration::from_millis(250);

/// A longer gap between ticks is a pause. Keys are kept for minutes beyond their hour.
const PAUSE: Duration = Duration::from_secs(2);

/// A node has read what waited for it once it has run for as long as it had paused, or for this long.
const MAX_BACKLOG: Duration = Duration::from_secs(60);

/// The log's clock from before the arrival of every request that this node may have yet to read.
pub(super) struct Arrivals {
    rights: SharedRights,
    reading: Mutex<Reading>,
}

#[derive(Default)]
struct Reading {
    log_seconds: u32,
    /// What this node had applied at the same time.
    applied: Position,
    last_ran: Duration,
    /// How much longer the node must run before the reading may move on.
    backlog: Duration,
}

impl Reading {
    fn advance(&mut self, (applied, log_seconds): (Position, u32), now: Duration) -> u32 {
        let gap = now - std::mem::replace(&mut self.last_ran, now);
        self.backlog = if gap > PAUSE {
            MAX_BACKLOG.min(self.backlog + gap)
        } else {
            self.backlog.saturating_sub(gap)
        };
        if self.backlog.is_zero() {
            self.applied = applied;
            self.log_seconds = log_seconds;
        }
        self.log_seconds
    }

    fn before_pause(&self) -> Option<Position> {
        (!self.backlog.is_zero()).then_some(self.applied)
    }
}

impl Arrivals {
    pub(super) fn new(rights: SharedRights) -> Self {
        Self { rights, reading: Reading { last_ran: since_boot(), ..Reading::default() }.into() }
    }

    /// Must run on the runtime that reads requests, so that it pauses when that does.
    pub(super) async fn run(self: Arc<Self>) {
        loop {
            self.earliest();
            sleep(TICK).await;
        }
    }

    /// The earliest time, by the log's clock, at which a request that is read now can have arrived.
    pub(super) fn earliest(&self) -> u32 {
        let mut reading = self.reading.lock();
        // The log first, so that a pause in between makes it too old, and never too new.
        let progress = self.rights.progress();
        reading.advance(progress, since_boot())
    }

    /// What this node had applied before a pause, if a request that is read now can have lain unread since.
    pub(super) fn before_pause(&self) -> Option<Position> {
        self.earliest();
        self.reading.lock().before_pause()
    }
}

/// This clock runs on while the machine is suspended.
fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is positive")
}

/// Extracts how early a request can first have been sent.
pub(super) struct Sent(pub(super) FirstSent);

impl FromRequestParts<Arc<Api>> for Sent {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Problem> {
        first_sent(api.arrivals.earliest(), &request.headers).map(Self)
    }
}

/// The log's clock is no faster than real time, so this errs only towards too early.
fn first_sent(arrived: u32, headers: &HeaderMap) -> Result<FirstSent, Problem> {
    let Some(stated) = headers.get(AGE_HEADER) else { return Ok(FirstSent(arrived)) };
    let seconds = stated.to_str().ok().and_then(|it| it.parse().ok());
    let seconds: u64 =
        seconds.ok_or_else(|| Problem::bad_request("Inforce-Age must be whole seconds"))?;
    check_age(Duration::from_secs(seconds))?;
    Ok(FirstSent(arrived.saturating_sub(seconds as u32)))
}

#[cfg(test)]
mod tests {
    use inforce_api::{Outcome, ProblemKind};

    use super::*;

    #[test]
    fn what_is_read_in_the_minute_after_a_long_pause_arrived_before_it() {
        let mut reading = Reading::default();
        let mut at = |second: u32| {
            let progress = (Position(second.into()), second);
            (reading.advance(progress, Duration::from_secs(second.into())), reading.before_pause())
        };
        (0..=10).for_each(|second| assert_eq!(at(second), (second, None)));
        (5_000..5_060).for_each(|second| assert_eq!(at(second), (10, Some(Position(10)))));
        assert_eq!(at(5_060), (5_060, None));
    }

    #[test]
    fn a_stated_age_counts_and_is_refused_from_an_hour_on() {
        let stating = |age: &str| {
            let header = (AGE_HEADER.parse().unwrap(), age.parse().unwrap());
            first_sent(10_000, &HeaderMap::from_iter([header])).map_err(|it| (it.kind, it.outcome))
        };
        assert_eq!(first_sent(10_000, &HeaderMap::new()), Ok(FirstSent(10_000)));
        assert_eq!(stating("3599"), Ok(FirstSent(6_401)));
        assert_eq!(stating("3600"), Err((ProblemKind::Gone, Outcome::Unknown)));
        assert_eq!(stating("-1"), Err((ProblemKind::BadRequest, Outcome::NotApplied)));
    }
}
