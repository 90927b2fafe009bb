//! Tells how early a request can first have been sent, so that the log can refuse it if its
//! idempotency key may have been forgotten since.
//!
//! That is its [arrival](super::arrivals), less the age which its client states.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::request::Parts;
use inforce_api::{AGE_HEADER, Problem, check_age};
use inforce_state::command::FirstSent;

use super::Api;

/// Extracts how early a request can first have been sent.
pub(super) struct Sent(pub(super) FirstSent);

impl FromRequestParts<Arc<Api>> for Sent {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Problem> {
        first_sent(api.arrivals.earliest().log_seconds, &request.headers).map(Self)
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
