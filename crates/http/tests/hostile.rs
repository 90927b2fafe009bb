//! Slow and hostile clients get a clear error or are cut off, and nobody else notices.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::routing::post;
use futures_util::{StreamExt, stream};
use inforce_api::{Problem, ProblemKind};
use inforce_http::{Bodies, Endpoint, ListenError, Listener};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::{sleep, timeout};
use utoipa_axum::router::OpenApiRouter;

const MAX_BYTES: usize = 1 << 20;
const CONNECTIONS: usize = 8;

fn router() -> axum::Router {
    let bodies = Arc::new(Bodies::new(MAX_BYTES, MAX_BYTES));
    let length = async move |body: Body| {
        bodies.json::<String>(body).await.map(|(text, _held)| text.len().to_string())
    };
    inforce_http::finish(OpenApiRouter::new().route("/length", post(length)))
}

fn serve() -> SocketAddr {
    let listener = Listener::bind(&"127.0.0.1:0".parse().unwrap(), None).unwrap();
    let &Endpoint::Tcp(address) = listener.endpoint() else { unreachable!() };
    tokio::spawn(listener.with_max_connections(CONNECTIONS).serve(router()));
    address
}

fn request(line: &str, body: &str) -> String {
    format!("{line} HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

async fn exchange(address: SocketAddr, request: &str) -> String {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    reply
}

fn text(bytes: usize) -> String {
    format!("\"{}\"", "a".repeat(bytes - 2))
}

#[tokio::test]
async fn every_failure_is_a_problem_with_an_outcome() {
    let address = serve();
    let cases = [
        (request("GET /nowhere", ""), 404),
        (request("GET /length", ""), 405),
        (request("POST /length", "{"), 400),
        (request("POST /length", &text(MAX_BYTES + 1)), 413),
    ];
    for (request, status) in cases {
        let reply = exchange(address, &request).await;
        assert!(reply.starts_with(&format!("HTTP/1.1 {status}")), "{reply}");
        assert!(reply.contains("content-type: application/problem+json"), "{reply}");
        assert!(reply.contains(r#""outcome":"not_applied""#), "{reply}");
    }
    let largest = exchange(address, &request("POST /length", &text(MAX_BYTES))).await;
    assert!(largest.starts_with("HTTP/1.1 200"), "{largest}");
}

#[tokio::test]
async fn connections_that_send_no_request_make_way_for_one_that_does() {
    let address = serve();
    let mut loiterers = Vec::new();
    for _ in 0..CONNECTIONS {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(b"POST /length HTTP/1.1\r\nx-slow: ").await.unwrap();
        loiterers.push(stream);
    }
    let request = request("POST /length", "\"abc\"");
    let reply = timeout(Duration::from_secs(10), exchange(address, &request)).await.unwrap();
    assert!(reply.ends_with("\r\n3"), "{reply}");
}

#[tokio::test]
async fn a_crowd_of_silent_connections_does_not_keep_a_client_waiting_in_the_backlog() {
    let address = serve();
    let mut silent = Vec::new();
    for _ in 0..30 * CONNECTIONS {
        silent.push(TcpStream::connect(address).await.unwrap());
    }
    let request = request("POST /length", "\"abc\"");
    timeout(Duration::from_secs(15), exchange(address, &request)).await.unwrap();
}

#[tokio::test]
async fn strangers_cannot_keep_their_places_by_keeping_busy() {
    let address = serve();
    for _ in 0..CONNECTIONS {
        let mut stream = TcpStream::connect(address).await.unwrap();
        tokio::spawn(async move {
            while stream.write_all(b"GET /nowhere HTTP/1.1\r\n\r\n").await.is_ok() {
                sleep(Duration::from_millis(100)).await;
            }
        });
    }
    let request = request("POST /length", "\"abc\"");
    timeout(Duration::from_secs(10), exchange(address, &request)).await.unwrap();
}

#[tokio::test]
async fn a_stranger_cannot_pile_up_replies_that_it_never_reads() {
    let stream = TcpStream::connect(serve()).await.unwrap();
    let handshake = h2::client::Builder::new().initial_window_size(0).handshake::<_, Bytes>(stream);
    let (mut client, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let mut unread = Vec::new();
    let request = || axum::http::Request::get("http://node/v1/openapi.json").body(()).unwrap();
    while let Ok((reply, _)) = client.send_request(request(), true)
        && let Ok(reply) = reply.await
    {
        unread.push(reply);
        assert!(unread.len() < 1_000);
    }
    assert!(unread.len() > 50);
}

#[tokio::test]
async fn small_requests_are_bounded_in_number() {
    let bodies = Bodies::new(MAX_BYTES, MAX_BYTES);
    let mut in_progress = Vec::new();
    while let Ok(request) = bodies.json::<String>(text(10).into()).await {
        in_progress.push(request);
        assert!(in_progress.len() < 1_000);
    }
    in_progress.pop();
    bodies.json::<String>(text(10).into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn headers_that_trickle_in_do_not_keep_a_connection_open() {
    let mut stream = TcpStream::connect(serve()).await.unwrap();
    stream.write_all(b"POST /length HTTP/1.1\r\nx-slow: ").await.unwrap();
    for _ in 0..60 {
        sleep(Duration::from_secs(1)).await;
        if stream.write_all(b"a").await.is_err() {
            return;
        }
    }
    panic!("the connection is still open after a minute");
}

#[tokio::test(start_paused = true)]
async fn a_body_that_trickles_in_is_given_up() {
    let trickle = stream::repeat(()).then(async |()| {
        sleep(Duration::from_secs(1)).await;
        Ok::<_, Problem>(Bytes::from_static(b" "))
    });
    let read = Bodies::new(MAX_BYTES, MAX_BYTES).json::<String>(Body::from_stream(trickle)).await;
    assert_eq!(read.err().unwrap().kind, ProblemKind::TooSlow);
}

#[tokio::test]
async fn large_bodies_share_a_bounded_memory_and_cannot_keep_small_ones_out() {
    let bodies = Bodies::new(MAX_BYTES, MAX_BYTES);
    let read = async |bytes| bodies.json::<String>(text(bytes).into()).await;
    let first = read(MAX_BYTES).await.unwrap();
    assert_eq!(read(MAX_BYTES).await.err().unwrap().kind, ProblemKind::Overloaded);
    read(1_000).await.unwrap();
    drop(first);
    read(MAX_BYTES).await.unwrap();
}

#[tokio::test]
async fn plain_http_is_refused_beyond_loopback() {
    let refused = Listener::bind(&"0.0.0.0:0".parse().unwrap(), None);
    assert!(matches!(refused, Err(ListenError::Unencrypted(_))));
}

#[tokio::test]
async fn a_unix_socket_replaces_a_dead_one_but_not_a_live_one() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("http.sock");
    let bind = || Listener::bind(&Endpoint::Unix(path.clone()), None);
    drop(bind().unwrap());
    tokio::spawn(bind().unwrap().serve(router()));
    assert!(bind().is_err());

    let mut stream = UnixStream::connect(&path).await.unwrap();
    stream.write_all(request("POST /length", "\"abc\"").as_bytes()).await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    assert!(reply.ends_with("\r\n3"), "{reply}");
}
