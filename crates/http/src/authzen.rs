//! The HTTP headers that the AuthZEN standard requires, on agents and on nodes alike.

use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderValue};
use axum::middleware::Next;
use axum::response::Response;
use inforce_api::Problem;

const REQUEST_ID: &str = "x-request-id";

/// A middleware that repeats a request's `X-Request-ID` in its reply, also in a failure.
pub async fn echo_request_id(request: Request, next: Next) -> Response {
    let id = request.headers().get(REQUEST_ID).map(detached);
    let mut response = next.run(request).await;
    id.map(|id| response.headers_mut().insert(REQUEST_ID, id));
    response
}

/// A copy that takes only what its reply is charged for. A clone would keep the buffer of all the
/// request's headers alive, and the header compressor would keep a value that is not sensitive.
fn detached(value: &HeaderValue) -> HeaderValue {
    let mut copy = HeaderValue::from_bytes(value.as_bytes()).expect("it is a header's value");
    copy.set_sensitive(true);
    copy
}

/// Fails unless the request says that its body is JSON.
pub fn expect_json(headers: &HeaderMap) -> Result<(), Problem> {
    let media_type = headers.get(CONTENT_TYPE).and_then(|it| it.to_str().ok()?.split(';').next());
    if media_type.is_some_and(|it| it.trim().eq_ignore_ascii_case("application/json")) {
        return Ok(());
    }
    Err(Problem::bad_request("send `Content-Type: application/json`"))
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::body::Body;
    use axum::middleware::from_fn;
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;

    use super::*;

    #[tokio::test]
    async fn an_echoed_id_keeps_no_buffer_of_its_request_alive_and_is_not_kept_for_compression() {
        let sent = HeaderValue::from_static("an id");
        let request = Request::builder().header(REQUEST_ID, sent.clone()).body(Body::empty());
        let router = Router::new().fallback(async || ()).layer(from_fn(echo_request_id));
        let reply = TowerToHyperService::new(router).call(request.unwrap()).await.unwrap();
        let echoed = &reply.headers()[REQUEST_ID];
        assert_eq!(echoed, sent);
        assert!(echoed.is_sensitive() && echoed.as_bytes().as_ptr() != sent.as_bytes().as_ptr());
    }
}
