//! A node's decision log: who exported or asked what, and who was turned away. It is local to the
//! node, so no request adds to the replicated log.

use std::cell::RefCell;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::Response;
use inforce_api::Name;
use inforce_decisions::DecisionLog;
use inforce_http::Peer;
use inforce_protocol::Position;
use serde::Serialize;

use super::auth::RateLimiter;

/// Recorded only if they fail or ask a question: monitors poll the first two, and the audit trail
/// has every change. Any other route that authenticates is recorded, so a new one cannot be missed.
const ROUTINE: [&str; 4] = ["/v1/status", "/v1/waits", "/v1/changes", "/v1/changes/follow"];

/// Each name, and all strangers together, get a line for 10 failures a second. The rest are counted.
const FAILURES_PER_SECOND: NonZeroU32 = NonZeroU32::new(10).unwrap();

/// A question's line has room for no more.
const MAX_QUESTION_BYTES: usize = 4 << 10;

pub(super) struct RequestLog {
    served: DecisionLog,
    /// Anyone can cause these, so they have their own files and cannot rotate the others away.
    failed: DecisionLog,
    failures: RateLimiter,
}

/// What only the handler finds out about a request.
#[derive(Default)]
struct Notes {
    caller: Option<Name>,
    position: Option<Position>,
    question: Option<String>,
}

tokio::task_local!(static NOTES: RefCell<Notes>);

pub(super) fn note_caller(name: &Name) {
    note(|notes| notes.caller = Some(name.clone()));
}

pub(super) fn note_position(position: Position) {
    note(|notes| notes.position = Some(position));
}

/// Notes a question that came in the request's body.
pub(super) fn note_question(question: &impl Serialize) {
    note(|notes| {
        let mut json = std::io::Cursor::new([0; MAX_QUESTION_BYTES]);
        // Stops when the room is used up, however large the request.
        _ = serde_json::to_writer(&mut json, question);
        let json = &json.get_ref()[..json.position() as usize];
        notes.question = Some(String::from_utf8_lossy(json).into_owned());
    });
}

/// Does nothing while the log is off.
fn note(change: impl FnOnce(&mut Notes)) {
    _ = NOTES.try_with(|notes| change(&mut notes.borrow_mut()));
}

impl RequestLog {
    pub(super) fn new(directory: &Path) -> Self {
        Self {
            served: DecisionLog::new(directory, "requests"),
            failed: DecisionLog::new(directory, "failures"),
            failures: RateLimiter::default(),
        }
    }

    pub(super) fn dropped(&self) -> u64 {
        self.served.dropped() + self.failed.dropped()
    }

    /// The stream for a request's line, if it gets one.
    fn stream(&self, path: &str, status: StatusCode, notes: &Notes) -> Option<&DecisionLog> {
        if notes.caller.is_none() && status != StatusCode::UNAUTHORIZED {
            return None;
        }
        if status.is_success() {
            return (notes.question.is_some() || !ROUTINE.contains(&path)).then_some(&self.served);
        }
        let payer = notes.caller.clone().or_else(|| "(strangers)".parse().ok())?;
        let charged = self.failures.charge(&payer, FAILURES_PER_SECOND);
        charged.inspect_err(|_| self.failed.skip()).is_ok().then_some(&self.failed)
    }

    /// Has `route` answer a request, and records that.
    pub(super) async fn record(
        &self,
        request: Request,
        route: impl AsyncFnOnce(Request) -> Response,
    ) -> Response {
        let method = request.method().clone();
        let uri = request.uri().clone();
        let client =
            request.extensions().get::<Arc<Peer>>().and_then(|it| Some(it.tcp?.client.ip()));
        let handle = async { (route(request).await, NOTES.with(RefCell::take)) };
        let (reply, notes) = NOTES.scope(RefCell::default(), handle).await;
        let status = reply.status();
        if let Some(log) = self.stream(uri.path(), status, &notes) {
            let is_stranger = status == StatusCode::UNAUTHORIZED;
            log.record(if is_stranger { "failed_sign_in" } else { "request" }, |line| {
                line.optional("administrator", notes.caller).optional("client", client);
                line.text("method", method.as_str()).text("path", uri.path());
                // A client that fails to sign in may have put its token there.
                line.optional("query", uri.query().filter(|_| !is_stranger));
                line.optional("question", notes.question).number("status", status.as_u16().into());
                if let Some(position) = notes.position {
                    line.number("position", position.0);
                }
            });
        }
        reply
    }
}
