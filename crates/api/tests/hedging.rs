//! When the client sends a write to a second node, and when it does not.

use std::future::{IntoFuture, pending};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use axum::http::HeaderMap;
use axum::routing::{get, post};
use axum::{Json, Router, http::StatusCode};
use inforce_api::client::Client;
use inforce_api::{AGE_HEADER, Grant, MAX_AGE, Outcome, Problem, ProblemKind, WriteRequest};
use tokio::net::TcpListener;

/// Long enough for a probe and a hedge.
const SLOW: Duration = Duration::from_millis(700);

/// A node that turns every write down after `delay`. Returns its URL, and its count of writes.
async fn node(answers_probes: bool, delay: Duration) -> (String, Arc<AtomicUsize>) {
    let writes = Arc::new(AtomicUsize::new(0));
    let counted = writes.clone();
    let write = async move |_: String| {
        counted.fetch_add(1, SeqCst);
        tokio::time::sleep(delay).await;
        (StatusCode::FORBIDDEN, Json(Problem::new(ProblemKind::Forbidden, "no")))
    };
    let probe = async move || if answers_probes { "ok" } else { pending().await };
    let routes = Router::new().route("/v1/changes", post(write)).route("/healthz", get(probe));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    (url, writes)
}

/// The outcome of a write of so many `changes`, and how many writes the second node got.
async fn write(answer_probes: [bool; 2], delay: Duration, changes: usize) -> (Outcome, usize) {
    let (first, _) = node(answer_probes[0], delay).await;
    let (second, writes) = node(answer_probes[1], Duration::ZERO).await;
    let request = WriteRequest::new(vec![Grant::new("ana", "read", "x").unwrap().grant(); changes]);
    let error = Client::new([first, second], "token").unwrap().write(&request).await.unwrap_err();
    (error.outcome(), writes.load(SeqCst))
}

#[tokio::test]
async fn a_write_leaves_a_silent_node_and_stays_in_doubt() {
    assert_eq!(write([false, true], Duration::from_secs(3_600), 1).await, (Outcome::Unknown, 1));
}

#[tokio::test]
async fn a_slow_node_a_silent_network_and_a_large_write_are_no_reason_to_send_twice() {
    for (probes, changes) in [([true, true], 1), ([false, false], 1), ([false, true], 5_000)] {
        assert_eq!(write(probes, SLOW, changes).await, (Outcome::NotApplied, 0));
    }
}

#[tokio::test]
async fn a_write_states_its_age_and_is_not_sent_once_that_is_an_hour() {
    let tell_age = async |headers: HeaderMap, _: String| {
        let age = headers[AGE_HEADER].to_str().unwrap();
        (StatusCode::FORBIDDEN, Json(Problem::new(ProblemKind::Forbidden, age)))
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client =
        Client::new([format!("http://{}", listener.local_addr().unwrap())], "token").unwrap();
    tokio::spawn(axum::serve(listener, Router::new().fallback(tell_age)).into_future());
    let write = async |age| {
        let client = client.first_sent_at(SystemTime::now() - age);
        match client.write(&WriteRequest::new(Vec::new())).await {
            Err(inforce_api::client::Error::Problem(problem)) => problem,
            other => panic!("{other:?}"),
        }
    };
    let stated: u64 = write(Duration::from_secs(600)).await.detail.parse().unwrap();
    assert!((600..660).contains(&stated), "{stated}");
    let late = write(MAX_AGE).await;
    assert_eq!((late.kind, late.outcome), (ProblemKind::Gone, Outcome::Unknown));
}

/// A node that has been removed from the roster answers probes, and waits for entries that never come.
#[tokio::test]
async fn a_node_that_took_all_of_one_calls_time_does_not_get_the_next() {
    let mut urls = Vec::new();
    for is_stuck in [true, false] {
        let answer = async move || {
            if is_stuck {
                pending::<()>().await;
            }
            (StatusCode::FORBIDDEN, Json(Problem::new(ProblemKind::Forbidden, "no")))
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
    }
    let client = Client::new(urls, "token").unwrap();
    client.clone().with_timeout(Duration::from_millis(100)).status().await.unwrap_err();
    let error = client.with_timeout(Duration::from_secs(10)).status().await.unwrap_err();
    assert!(matches!(error, inforce_api::client::Error::Problem(_)), "{error}");
}
