//! The administrator's client against this server, with nodes that fail in chosen ways.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::future::try_join_all;
use inforce_api::client::Client;
use inforce_api::{Outcome, Problem, ProblemKind, WriteReply, WriteRequest};
use inforce_http::{Budget, Listener, Payer, TlsFiles};
use inforce_protocol::{MAX_LEASE, Origin, Position, Token};
use parking_lot::Mutex;
use tokio::runtime::Builder;
use tokio::sync::Barrier;

const REPLY: WriteReply = WriteReply {
    position: Position(7),
    token: Token { origin: Origin(1), position: Position(7) },
    waited_ms: 0,
    caches: 0,
    fenced: 0,
};

fn listen(tls: Option<TlsFiles>) -> (Listener, String) {
    let scheme = if tls.is_some() { "https" } else { "http" };
    let listener = Listener::bind(&"127.0.0.1:0".parse().unwrap(), tls).unwrap();
    let url = format!("{scheme}://{}", listener.endpoint());
    (listener, url)
}

fn node<F>(write: impl Fn(WriteRequest) -> F + Clone + Send + Sync + 'static) -> String
where
    F: Future<Output = Result<(), Problem>> + Send,
{
    let (listener, url) = listen(None);
    let write = async move |Json(request)| write(request).await.map(|()| Json(REPLY));
    tokio::spawn(listener.serve(Router::new().route("/v1/changes", post(write)), budget()));
    url
}

fn failing(problem: Problem) -> String {
    node(move |_| std::future::ready(Err(problem.clone())))
}

fn request() -> WriteRequest {
    WriteRequest::new(Vec::new())
}

#[tokio::test]
async fn a_write_passes_dead_frozen_and_unavailable_nodes_under_one_id() {
    let ids = Arc::new(Mutex::new(Vec::new()));
    let recording = |result: Result<(), Problem>| {
        let ids = Arc::clone(&ids);
        node(move |request| {
            ids.lock().push(request.id);
            std::future::ready(result.clone())
        })
    };
    // The kernel accepts connections for a frozen process, just as it does for this listener.
    let (_never_served, frozen) = listen(None);
    let unavailable = recording(Err(Problem::unknown(ProblemKind::Unavailable, "no leader")));
    let client =
        Client::new([listen(None).1, frozen, unavailable, recording(Ok(()))], "t").unwrap();

    let request = request();
    assert_eq!(client.write(&request).await.unwrap(), REPLY);
    assert_eq!(*ids.lock(), [request.id.clone(), request.id.clone()]);
    assert_eq!(client.write_once(0, &request).await.unwrap_err().outcome(), Outcome::NotApplied);
    assert_eq!(client.write_once(1, &request).await.unwrap_err().outcome(), Outcome::Unknown);
}

/// A frozen node opens no streams, so most of these never leave the client, and no ping fails for them.
#[tokio::test(flavor = "multi_thread")]
async fn writes_that_queue_for_a_frozen_node_all_move_on() {
    let (_never_served, frozen) = listen(None);
    let client = Client::new([frozen, node(async |_| Ok(()))], "t").unwrap();
    let client = client.with_timeout(Duration::from_secs(10));
    let write = |client: Client| tokio::spawn(async move { client.write(&request()).await });
    let replies = try_join_all(vec![client; 3_000].into_iter().map(write)).await.unwrap();
    assert!(replies.into_iter().all(|reply| reply.unwrap() == REPLY));
}

#[tokio::test]
async fn a_write_that_waits_out_a_lease_is_not_given_up() {
    let slow = node(async |_| {
        tokio::time::sleep(MAX_LEASE).await;
        Ok(())
    });
    Client::new([slow], "t").unwrap().write_once(0, &request()).await.unwrap();
}

#[tokio::test]
async fn a_later_refusal_does_not_hide_that_an_earlier_attempt_may_have_applied() {
    let in_doubt = failing(Problem::unknown(ProblemKind::Unavailable, "no leader"));
    let refusing = failing(Problem::new(ProblemKind::Forbidden, "dismissed"));
    let outcome = async |urls: &[&String]| {
        Client::new(urls, "t").unwrap().write(&request()).await.unwrap_err().outcome()
    };
    assert_eq!(outcome(&[&refusing]).await, Outcome::NotApplied);
    assert_eq!(outcome(&[&in_doubt, &refusing]).await, Outcome::Unknown);
}

#[tokio::test(flavor = "multi_thread")]
async fn twenty_thousand_writes_are_in_flight_at_once() {
    const BURST: usize = 20_000;
    let all_arrived = Arc::new(Barrier::new(BURST));
    let url = node(move |_| {
        let all_arrived = Arc::clone(&all_arrived);
        async move {
            all_arrived.wait().await;
            Ok(())
        }
    });
    let client = Client::new([url], "t").unwrap();
    let write =
        |client: Client| tokio::spawn(async move { client.write_once(0, &request()).await });
    let replies = try_join_all(vec![client; BURST].into_iter().map(write)).await.unwrap();
    assert!(replies.into_iter().all(|reply| reply.unwrap() == REPLY));
}

/// The server reads all of these at once, as one that is busy does.
#[tokio::test]
async fn writes_that_were_given_up_before_they_were_read_cost_no_other_its_connection() {
    let url = node(async |_| Ok(()));
    let socket = tokio::net::TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    let (ours, mut theirs) = tokio::io::duplex(1 << 20);
    let (mut requests, connection) = h2::client::handshake(ours).await.unwrap();
    tokio::spawn(connection);
    let mut send = || {
        let head = axum::http::Request::post(format!("{url}/v1/changes"));
        let head = head.header("content-type", "application/json").body(()).unwrap();
        let (reply, mut body) = requests.send_request(head, false).unwrap();
        body.send_data(serde_json::to_vec(&request()).unwrap().into(), true).unwrap();
        reply
    };
    let patient = send();
    for _ in 0..50 {
        let _given_up = send();
        tokio::task::yield_now().await;
    }
    tokio::task::yield_now().await;
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut theirs, &mut { socket }).await });
    assert!(patient.await.unwrap().status().is_success());
    assert!(send().await.unwrap().status().is_success());
}

/// The runtime's tasks take 10 s in all, and the probe is answered while most of them still wait.
#[test]
fn a_probe_does_not_wait_behind_the_runtimes_backlog() {
    const BACKLOG: usize = 10_000;
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (listener, url) = runtime.block_on(async { listen(None) });
    let done = Arc::new(AtomicUsize::new(0));
    for _ in 0..BACKLOG {
        let done = Arc::clone(&done);
        runtime.spawn(async move {
            std::thread::sleep(Duration::from_millis(1));
            done.fetch_add(1, SeqCst);
        });
    }
    let routes = Router::new().route("/healthz", get(async || "ok"));
    let handle = runtime.handle().clone();
    std::thread::spawn(move || handle.block_on(listener.serve(routes, budget())));

    let mut socket = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    socket.write_all(b"HEAD /healthz HTTP/1.1\r\nHost: node\r\n\r\n").unwrap();
    let status = BufReader::new(socket).lines().next().unwrap().unwrap();
    assert_eq!(status, "HTTP/1.1 200 OK");
    assert!(done.load(SeqCst) < BACKLOG / 2);
}

fn renew(dir: &Path) -> (TlsFiles, String) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let files = TlsFiles { cert: dir.join("cert.pem"), key: dir.join("key.pem") };
    std::fs::write(&files.cert, made.cert.pem()).unwrap();
    std::fs::write(&files.key, made.signing_key.serialize_pem()).unwrap();
    (files, made.cert.pem())
}

#[tokio::test]
async fn tls_is_verified_and_a_renewed_certificate_needs_no_restart() {
    let dir = tempfile::tempdir().unwrap();
    let (files, old) = renew(dir.path());
    let (listener, url) = listen(Some(files));
    tokio::spawn(listener.serve(Router::new().route("/v1/changes", post(Json(REPLY))), budget()));
    let trusting = async |pem: &str| {
        let client = Client::with_authority([&url], "t", Some(pem.as_bytes())).unwrap();
        client.write_once(0, &request()).await.is_ok()
    };
    assert!(trusting(&old).await);

    // Files are told apart by their times, which the kernel keeps coarsely.
    tokio::time::sleep(Duration::from_millis(50)).await;
    let (_, new) = renew(dir.path());
    assert!(trusting(&new).await);
    assert!(!trusting(&old).await);
}

#[test]
fn a_token_is_never_sent_unencrypted_beyond_loopback() {
    assert!(Client::new(["http://node-1.example:7400"], "t").is_err());
}

fn budget() -> Budget {
    Budget::new(1 << 30, |_, _| Payer::Caller("root".into()))
}
