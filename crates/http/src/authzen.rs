//! The HTTP headers that the AuthZEN standard requires, on agents and on nodes alike.

use axum::extract::Request;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::Response;
use inforce_api::Problem;

const REQUEST_ID: &str = "x-request-id";

/// A middleware that repeats a request's `X-Request-ID` in its reply, also in a failure.
pub async fn echo_request_id(request: Request, next: Next) -> Response {
    let id = request.headers().get(REQUEST_ID).cloned();
    let mut response = next.run(request).await;
    id.map(|id| response.headers_mut().insert(REQUEST_ID, id));
    response
}

/// Fails unless the request says that its body is JSON.
pub fn expect_json(headers: &HeaderMap) -> Result<(), Problem> {
    let media_type = headers.get(CONTENT_TYPE).and_then(|it| it.to_str().ok()?.split(';').next());
    if media_type.is_some_and(|it| it.trim().eq_ignore_ascii_case("application/json")) {
        return Ok(());
    }
    Err(Problem::bad_request("send `Content-Type: application/json`"))
}
