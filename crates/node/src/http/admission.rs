//! Who is calling. It is settled before a byte of the body is read.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use inforce_api::{Problem, ProblemKind};

use super::Api;

/// An administrator who has proved their name. A handler that takes none is open to all.
pub(super) struct Caller;

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Problem> {
        let known = api.access.root.matches(inforce_http::bearer(&request.headers)?);
        known
            .then_some(Self)
            .ok_or_else(|| Problem::new(ProblemKind::Unauthenticated, "the token is wrong"))
    }
}
