//! Errors as OpenFGA's clients read them.

use axum::Json;
use axum::http::HeaderValue;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use inforce_api::{BadText, Outcome, Problem, ProblemKind};
use inforce_index::relate::Unanswerable;
use serde::Serialize;

/// OpenFGA's names for what can go wrong, and one of our own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "OpenFGA's reference explains its own")]
pub enum Code {
    AuthorizationModelNotFound,
    AuthorizationModelResolutionTooComplex,
    CannotAllowDuplicateTuplesInOneRequest,
    ExceededEntityLimit,
    Forbidden,
    InternalError,
    InvalidAuthorizationModel,
    InvalidContinuationToken,
    InvalidTuple,
    InvalidWriteInput,
    RelationNotFound,
    ResourceExhausted,
    StoreIdNotFound,
    TypeNotFound,
    Unauthenticated,
    Unavailable,
    Unimplemented,
    ValidationError,
    WriteFailedDueToInvalidInput,
    /// A write may have applied, or may yet.
    OutcomeUnknown,
    /// The agent does not hold the store.
    OutOfScope,
}

impl Code {
    /// A write that may have applied must not be sent again blindly. OpenFGA's Go SDK does that after
    /// every status but 400, 401, 403, 404, 422 and 501.
    const fn status(self) -> u16 {
        match self {
            Self::Unauthenticated => 401,
            Self::Forbidden => 403,
            Self::StoreIdNotFound | Self::Unimplemented => 404,
            Self::OutOfScope => 421,
            Self::OutcomeUnknown => 422,
            Self::ResourceExhausted => 429,
            Self::InternalError => 500,
            Self::Unavailable => 503,
            _ => 400,
        }
    }

    /// A failure of this kind, which changed nothing.
    pub fn because(self, message: impl ToString) -> Failure {
        Failure::new(self, Problem::bad_request(message))
    }
}

/// The body of an error. It is a [`Problem`] as well, so that our own client can read it.
#[derive(Clone, Debug, PartialEq, Serialize, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    pub(crate) code: Code,
    pub(crate) message: String,
    #[serde(flatten)]
    problem: Problem,
}

impl Failure {
    fn new(code: Code, problem: Problem) -> Self {
        let problem = Problem { status: code.status(), ..problem };
        Self { code, message: problem.detail.clone(), problem }
    }

    /// The same for a Write, where OpenFGA says of a missing store that it has no model.
    #[must_use]
    pub fn of_write(self) -> Self {
        match self.code {
            Code::StoreIdNotFound => Self::new(Code::AuthorizationModelNotFound, self.problem),
            _ => self,
        }
    }
}

impl From<Problem> for Failure {
    fn from(problem: Problem) -> Self {
        let code = match problem.kind {
            _ if problem.outcome == Outcome::Unknown => Code::OutcomeUnknown,
            ProblemKind::Unauthenticated => Code::Unauthenticated,
            ProblemKind::Forbidden => Code::Forbidden,
            ProblemKind::NotFound => Code::StoreIdNotFound,
            ProblemKind::Gone => Code::InvalidContinuationToken,
            ProblemKind::TooLarge | ProblemKind::NoRoom => Code::ExceededEntityLimit,
            ProblemKind::Overloaded => Code::ResourceExhausted,
            ProblemKind::Unavailable | ProblemKind::NotCurrent => Code::Unavailable,
            ProblemKind::InvalidModel => Code::InvalidAuthorizationModel,
            ProblemKind::Conflict => Code::WriteFailedDueToInvalidInput,
            ProblemKind::TooComplex => Code::AuthorizationModelResolutionTooComplex,
            ProblemKind::Internal => Code::InternalError,
            _ => Code::ValidationError,
        };
        Self::new(code, problem)
    }
}

impl From<Unanswerable> for Failure {
    fn from(why: Unanswerable) -> Self {
        let (code, kind) = match why {
            Unanswerable::NoStore => (Code::StoreIdNotFound, ProblemKind::NotFound),
            Unanswerable::NoModel => (Code::AuthorizationModelNotFound, ProblemKind::NotFound),
            Unanswerable::TooComplex => {
                (Code::AuthorizationModelResolutionTooComplex, ProblemKind::TooComplex)
            }
            Unanswerable::OutOfScope => (Code::OutOfScope, ProblemKind::OutOfScope),
            Unanswerable::InvalidTuple => (Code::InvalidTuple, ProblemKind::InvalidTuple),
            _ => (Code::ValidationError, ProblemKind::BadRequest),
        };
        Self::new(code, Problem::new(kind, why))
    }
}

impl From<BadText> for Failure {
    fn from(bad: BadText) -> Self {
        Code::ValidationError.because(bad)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let (mut head, _) = self.problem.clone().into_response().into_parts();
        head.headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        (head, Json(self)).into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_sdk_repeats_a_write_that_may_have_applied() {
        let status = |problem: Problem| Failure::from(problem).into_response().status().as_u16();
        for kind in [ProblemKind::Unavailable, ProblemKind::Overloaded, ProblemKind::Internal] {
            assert_eq!(status(Problem::unknown(kind, "")), 422);
            assert_eq!(status(Problem::new(kind, "")), Problem::new(kind, "").status);
        }
    }
}
