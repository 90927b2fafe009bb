//! `/v1/holds`: permissions that an application keeps open, and is told the end of.

pub(crate) mod socket;
mod stream;

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use inforce_api::{
    Check, DEFAULT_CLOSE_WITHIN_MS, Given, HoldEvent, HoldId, HoldReason, HoldRequest,
    MAX_CLOSE_WITHIN_MS, Problem, ProblemKind,
};
use inforce_cache::holds::{Asks, Desk, HoldError, HoldTerms, MAX_HOLDS, RevokeReason, Taken};
use inforce_http::{Failures, Peer, Scrape};
use inforce_worker::Question;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tokio::time::timeout;

pub(crate) use self::stream::Streams;
use self::stream::{Listener, Stream, single};
use crate::api::{Api, Caller, Shared};
use crate::checks::{self, MAX_WAIT};

/// A server's first hold waits for a few round trips, in which the nodes learn that it has holds.
const COVER_TIMEOUT: Duration = Duration::from_secs(3);

struct HeldCheck(Check, Given);

impl Asks for HeldCheck {
    fn question(&self) -> Question<'_> {
        checks::question((&self.0, &self.1))
    }
}

/// Check a permission, and hold it for as long as a session lasts
///
/// The reply is one line `denied`, or else `held`, then `current` every 250 ms, and last `revoked`.
/// End the session on `revoked`, or if the reply breaks off or is silent for 1 s. The write that takes
/// the permission away waits until you have deleted the hold.
#[utoipa::path(
    post,
    path = "/v1/holds",
    operation_id = "take_hold",
    request_body = HoldRequest,
    responses(
        (status = OK, description = "JSON lines.", content_type = "application/x-ndjson", body = HoldEvent),
        Failures
    )
)]
pub(crate) async fn take(
    State(api): Shared,
    _: Caller,
    Extension(peer): Extension<Arc<Peer>>,
    body: Body,
) -> Result<Response, Problem> {
    let request @ HoldRequest { at_least, wait_ms, close_within_ms, stream, tag, .. } =
        api.bodies.json(body).await?;
    let close_within_ms = close_within_ms.unwrap_or(DEFAULT_CLOSE_WITHIN_MS);
    if close_within_ms > MAX_CLOSE_WITHIN_MS {
        let detail = format!("`close_within_ms` is at most {MAX_CLOSE_WITHIN_MS}");
        return Err(Problem::bad_request(detail));
    }
    api.permit_holds()?;
    let check = Check::from(request);
    let given = check.given()?;
    let held = Box::new(HeldCheck(check, given));
    let own = stream.is_none().then(|| Stream::single(&api, &peer)).transpose()?;
    let (stream, Listener { events, owner }) =
        api.streams.find(stream.or(own.as_ref().map(Stream::id)))?;

    let wait = wait_ms.map(|ms| MAX_WAIT.min(Duration::from_millis(ms.into())));
    let mut allowed = [false];
    let asked = api.ask_and_record("hold", &[held.question()], &mut allowed, at_least, wait).await;
    let position = asked.map_err(checks::problem)?.token.position;
    if !allowed[0] {
        return Ok(single(HoldEvent::Denied { position }));
    }

    let close_within = Duration::from_millis(close_within_ms.into());
    let terms = HoldTerms { stream, owner, events: Some(events), tag, close_within };
    let patience = wait.unwrap_or_default().max(COVER_TIMEOUT);
    let taken = timeout(patience, api.holds.take(held, terms)).await;
    let Taken { hold, position } = taken.unwrap_or(Err(HoldError::NotCurrent)).map_err(problem)?;
    let Some(hold) = hold.map(HoldId) else { return Ok(single(HoldEvent::Denied { position })) };
    let held = HoldEvent::Held { hold, position };
    Ok(own.map_or_else(|| single(held), |own| own.of_one_hold(held)))
}

/// Open a stream that many holds can share
///
/// Its first line is `opened`. Then come `current` every 250 ms, and `revoked` for each hold that names
/// it. If it ends, so do its holds.
#[utoipa::path(
    post,
    path = "/v1/holds/streams",
    operation_id = "open_hold_stream",
    responses(
        (status = OK, description = "JSON lines.", content_type = "application/x-ndjson", body = HoldEvent),
        Failures
    )
)]
pub(crate) async fn open(
    State(api): Shared,
    _: Caller,
    Extension(peer): Extension<Arc<Peer>>,
) -> Result<Response, Problem> {
    api.permit_holds()?;
    Stream::shared(&api, &peer)
}

/// Say that a hold's session has ended
#[utoipa::path(
    delete,
    path = "/v1/holds/{hold}",
    operation_id = "end_hold",
    params(("hold" = String, Path, description = "The hold's id, or up to 1,000 with commas between.")),
    responses((status = NO_CONTENT, description = "It is held no longer."), Failures)
)]
pub(crate) async fn end(
    State(api): Shared,
    _: Caller,
    ids: Result<Path<String>, PathRejection>,
) -> Result<StatusCode, Problem> {
    let unknown = |detail: &dyn ToString| Problem::new(ProblemKind::NotFound, detail.to_string());
    let Path(ids) = ids.map_err(Problem::bad_request)?;
    let ids = ids.split(',').map(|id| id.parse().map(|HoldId(id)| id));
    match api.holds.end(ids.collect::<Result<_, _>>().map_err(|why| unknown(&why))?).await {
        0 => Err(unknown(&"this agent has no such hold, or has it no longer")),
        _ => Ok(StatusCode::NO_CONTENT),
    }
}

impl Api {
    fn permit_holds(&self) -> Result<(), Problem> {
        let detail = "this server may not have holds: enrol it with a token from `inforce cert \
                      tokens --holds`, or issue its certificate with --holds, and restart the agent";
        self.may_hold.then_some(()).ok_or_else(|| Problem::new(ProblemKind::Forbidden, detail))
    }
}

fn problem(error: HoldError) -> Problem {
    match error {
        HoldError::NotCurrent => {
            let detail = "the cache has no lease that covers holds, or cannot reach a node that \
                          has a leader to put this server on record";
            Problem::new(ProblemKind::NotCurrent, detail)
        }
        HoldError::TooMany => Problem::new(
            ProblemKind::Overloaded,
            format!("a server keeps up to {MAX_HOLDS} holds, or fewer if their checks are long"),
        ),
        HoldError::Unanswerable(why) => why.into(),
    }
}

fn reason(reason: RevokeReason) -> HoldReason {
    match reason {
        RevokeReason::Denied => HoldReason::Denied,
        RevokeReason::NotCurrent => HoldReason::NotCurrent,
        RevokeReason::ExpiryOverdue => HoldReason::ExpiryOverdue,
        RevokeReason::Unanswerable => HoldReason::Unanswerable,
        RevokeReason::Overloaded => HoldReason::Overloaded,
    }
}

pub(crate) fn add_metrics(scrape: &mut Scrape, desk: &Desk) {
    scrape.gauge("holds", "The holds that stand", desk.standing());
    let revoked = Family::<[(&str, &str); 1], Counter>::default();
    for why in RevokeReason::ALL {
        revoked.get_or_create(&[("reason", reason(why).as_str())]).inc_by(desk.revoked(why));
    }
    scrape.add("holds_revoked", "Holds that were revoked, by reason", &revoked);
    let help = "Revoked holds whose applications did not confirm in time";
    scrape.counter("holds_unconfirmed", help, desk.unconfirmed());
}
