//! What a call reports when the nodes turn it away until its time is up.

use std::future::{IntoFuture, pending};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::{Json, Router, http::StatusCode};
use inforce_api::client::{Client, Error};
use inforce_api::{Outcome, Problem, ProblemKind, WriteRequest};
use tokio::net::TcpListener;

/// A node that gives so many `refusals`, each after `delay`, and then no reply. It counts requests.
async fn node(refusals: usize, delay: Duration) -> (Client, Arc<AtomicUsize>) {
    let requests = Arc::new(AtomicUsize::new(0));
    let counted = requests.clone();
    let refuse = async move |_: String| {
        if counted.fetch_add(1, SeqCst) >= refusals {
            pending::<()>().await;
        }
        tokio::time::sleep(delay).await;
        let problem = Problem::new(ProblemKind::Unavailable, "a rehearsal");
        (StatusCode::SERVICE_UNAVAILABLE, Json(problem))
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(refuse)).into_future());
    (Client::new([url], "token").unwrap(), requests)
}

async fn write(client: Client, timeout: Duration) -> Error {
    client.with_timeout(timeout).write(&WriteRequest::new(Vec::new())).await.unwrap_err()
}

#[tokio::test]
async fn no_attempt_starts_without_the_time_that_the_last_refusal_took() {
    let (client, requests) = node(usize::MAX, Duration::from_secs(7)).await;
    let error = write(client, Duration::from_secs(9)).await;
    assert_eq!(requests.load(SeqCst), 1);
    assert_eq!(
        (error.kind(), error.outcome()),
        (Some(ProblemKind::Unavailable), Outcome::NotApplied)
    );
}

#[tokio::test]
async fn a_refusal_is_reported_though_a_later_attempt_leaves_the_write_in_doubt() {
    let (client, _) = node(1, Duration::ZERO).await;
    let error = write(client, Duration::from_secs(4)).await;
    assert!(error.to_string().contains("a rehearsal"), "{error}");
    assert_eq!(error.outcome(), Outcome::Unknown);
}
