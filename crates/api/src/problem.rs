//! Errors, as `application/problem+json` (RFC 9457), each saying whether anything was changed.

use inforce_model::Unanswerable;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::bounded::TOO_MANY;

/// Details can quote the request, which may be huge.
const MAX_DETAIL_BYTES: usize = 2_048;

/// What became of a request that did not succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// This request changed nothing, and never will.
    NotApplied,
    /// It may have been applied, or may yet be. Retry with the same idempotency key (`id`).
    Unknown,
}

/// What went wrong, for programs to match on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    /// The request is malformed.
    BadRequest,
    /// The bearer token is missing, wrong, expired or revoked.
    Unauthenticated,
    /// The administrator lacks the right.
    Forbidden,
    /// There is no such endpoint or thing.
    NotFound,
    /// The endpoint does not take this method.
    MethodNotAllowed,
    /// The request's body arrived too slowly.
    TooSlow,
    /// The idempotency key was used before, for other changes.
    IdReused,
    /// A change would lock out a name that nothing mentions, and the request said to `refuse` that.
    UnknownSubject,
    /// A change would end a lock-out as a side effect, and the request said to `refuse` that.
    LiftsLockout,
    /// A change would give members to an identity provider's user.
    NotAGroup,
    /// What was asked for is no longer kept, the request is older than its idempotency key lasts, or
    /// the history that it names has ended.
    Gone,
    /// A precondition did not hold.
    PreconditionFailed,
    /// The request is past a limit on size.
    TooLarge,
    /// Too many requests are waiting.
    Overloaded,
    /// The node cannot serve this now: no leader, no majority, or it is starting or stopping.
    Unavailable,
    /// The cache cannot prove that it is current, so it refuses the check.
    NotCurrent,
    /// A model breaks a rule of models.
    InvalidModel,
    /// A tuple is misspelled, or its store's model does not admit it.
    InvalidTuple,
    /// A change clashes with what its store has: a name, an id, a tuple or a limit.
    Conflict,
    /// A check under a model would go too deep or too wide. It is neither allowed nor denied.
    TooComplex,
    /// The state has reached its ceiling, or the sender has used their share of it.
    NoRoom,
    /// The answer depends on a supplied relation, and the question has not brought its link.
    MissingLink,
    /// The question is about a store, or about plain grants, that this server does not hold.
    OutOfScope,
    /// A fault in the server, or a kind that this version does not know.
    #[serde(other)]
    Internal,
}

impl ProblemKind {
    /// Whether the very same request may succeed later, or on another node.
    pub const fn is_retryable(self) -> bool {
        matches!(self, Self::TooSlow | Self::Overloaded | Self::Unavailable | Self::NotCurrent)
    }

    const fn status_and_title(self) -> (u16, &'static str) {
        match self {
            Self::BadRequest => (400, "Bad request"),
            Self::Unauthenticated => (401, "Not authenticated"),
            Self::Forbidden => (403, "Not permitted"),
            Self::NotFound => (404, "Not found"),
            Self::MethodNotAllowed => (405, "Method not allowed"),
            Self::TooSlow => (408, "Request too slow"),
            Self::IdReused => (409, "Id already used"),
            Self::UnknownSubject => (409, "Unknown name"),
            Self::LiftsLockout => (409, "Would lift a lock-out"),
            Self::NotAGroup => (409, "Not a group"),
            Self::InvalidModel => (400, "Invalid model"),
            Self::InvalidTuple => (400, "Invalid tuple"),
            Self::MissingLink => (400, "Missing link"),
            Self::OutOfScope => (421, "Out of scope"),
            Self::Conflict => (409, "Conflict"),
            Self::TooComplex => (422, "Check too complex"),
            Self::Gone => (410, "No longer kept"),
            Self::PreconditionFailed => (412, "Precondition failed"),
            Self::TooLarge => (413, "Request too large"),
            Self::Overloaded => (429, "Too many requests"),
            Self::Internal => (500, "Internal error"),
            Self::Unavailable => (503, "Unavailable"),
            // No 409, which would settle an earlier attempt: that may yet apply once there is room.
            Self::NoRoom => (422, "No room"),
            Self::NotCurrent => (503, "Check refused"),
        }
    }
}

/// The body of every reply that is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{title}: {detail}")]
pub struct Problem {
    /// What went wrong.
    #[serde(rename = "type")]
    pub kind: ProblemKind,
    /// The kind, for people.
    pub title: String,
    /// The HTTP status.
    pub status: u16,
    /// What exactly went wrong, and what to do about it.
    pub detail: String,
    /// Whether anything may have changed.
    pub outcome: Outcome,
}

impl Problem {
    /// The media type of a problem.
    pub const CONTENT_TYPE: &str = "application/problem+json";

    /// A problem with a request that changed nothing.
    pub fn new(kind: ProblemKind, detail: impl ToString) -> Self {
        let (status, title) = kind.status_and_title();
        let mut detail = detail.to_string();
        detail.truncate(detail.floor_char_boundary(MAX_DETAIL_BYTES));
        Self { kind, title: title.to_owned(), status, detail, outcome: Outcome::NotApplied }
    }

    /// A problem with a request that is malformed.
    pub fn bad_request(detail: impl ToString) -> Self {
        Self::new(ProblemKind::BadRequest, detail)
    }

    /// A problem with a request that may have been applied all the same.
    pub fn unknown(kind: ProblemKind, detail: impl ToString) -> Self {
        Self { outcome: Outcome::Unknown, ..Self::new(kind, detail) }
    }
}

impl From<serde_json::Error> for Problem {
    /// The problem with a request whose body could not be read.
    fn from(error: serde_json::Error) -> Self {
        let detail = error.to_string();
        let too_many = detail.starts_with(TOO_MANY);
        Self::new(if too_many { ProblemKind::TooLarge } else { ProblemKind::BadRequest }, detail)
    }
}

impl From<Unanswerable> for Problem {
    fn from(why: Unanswerable) -> Self {
        let kind = match why {
            Unanswerable::NoStore | Unanswerable::NoModel => ProblemKind::NotFound,
            Unanswerable::AmbiguousStore => ProblemKind::Conflict,
            Unanswerable::TooComplex | Unanswerable::FilterTooLarge => ProblemKind::TooComplex,
            Unanswerable::MissingLink(_) => ProblemKind::MissingLink,
            Unanswerable::OutOfScope => ProblemKind::OutOfScope,
            _ => ProblemKind::BadRequest,
        };
        Self::new(kind, why)
    }
}

#[cfg(feature = "server")]
impl axum::response::IntoResponse for Problem {
    fn into_response(self) -> axum::response::Response {
        use axum::http::StatusCode;
        use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};

        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let retry = self.kind.is_retryable().then_some([(RETRY_AFTER, "1")]);
        let challenge =
            (self.kind == ProblemKind::Unauthenticated).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (status, [(CONTENT_TYPE, Self::CONTENT_TYPE)], retry, challenge, axum::Json(self))
            .into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lack_of_room_has_no_status_that_settles_an_earlier_attempt() {
        assert!(![409, 412].contains(&Problem::new(ProblemKind::NoRoom, "").status));
    }
}
