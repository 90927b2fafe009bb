//! Slow and hostile clients get a clear error or are cut off, and nobody else notices.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::Request;
use axum::routing::{get, post};
use futures_util::{StreamExt, stream};
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use inforce_api::{Problem, ProblemKind};
use inforce_http::{BaseUrl, Bodies, Budget, Endpoint, ListenError, Listener, Payer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::{sleep, timeout};
use utoipa_axum::router::OpenApiRouter;

const MAX_BYTES: usize = 1 << 20;
const CONNECTIONS: usize = 8;
const POOL_BYTES: usize = 16 << 20;

/// Any token is good, and is its bearer's name.
fn budget() -> Budget {
    let caller = |token: &str| Payer::Caller(token.into());
    Budget::new(POOL_BYTES, move |headers, _| {
        inforce_http::bearer(headers).map_or(Payer::Stranger, caller)
    })
}

fn router() -> axum::Router {
    let bodies = Arc::new(Bodies::new(MAX_BYTES));
    let length = async move |body: Body| {
        bodies.json::<String>(body).await.map(|text| text.len().to_string())
    };
    let routes = OpenApiRouter::new().route("/length", post(length));
    let routes = routes.route("/base", get(async |BaseUrl(base)| base));
    inforce_http::finish(routes.route("/page", get(async || text(MAX_BYTES))))
}

fn serve() -> SocketAddr {
    let listener = Listener::bind(&"127.0.0.1:0".parse().unwrap(), None).unwrap();
    let &Endpoint::Tcp(address) = listener.endpoint() else { unreachable!() };
    tokio::spawn(listener.with_max_connections(CONNECTIONS).serve(router(), budget()));
    address
}

fn request(line: &str, body: &str) -> String {
    let head = "authorization: Bearer ben\r\nconnection: close";
    format!("{line} HTTP/1.1\r\n{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

async fn exchange(address: SocketAddr, request: &str) -> String {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    reply
}

/// An HTTP/2 client that lets the server send the headers of its replies, and none of their bodies.
async fn hoarder(address: SocketAddr) -> SendRequest<Bytes> {
    let stream = TcpStream::connect(address).await.unwrap();
    stream.set_nodelay(true).unwrap();
    let handshake = h2::client::Builder::new().initial_window_size(0).handshake(stream);
    let (client, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    client
}

fn as_ana(method: &str, path: &str) -> axum::http::request::Builder {
    let request = Request::builder().method(method).uri(format!("http://node{path}"));
    request.header("authorization", "Bearer ana")
}

/// Leaves bodies of `bytes` unfinished after a quarter, until a whole one is refused.
async fn unfinished(
    client: &mut SendRequest<Bytes>,
    bytes: usize,
) -> Vec<(ResponseFuture, SendStream<Bytes>)> {
    let mut begun = Vec::new();
    let body = Bytes::from(text(bytes));
    loop {
        for is_whole in [true, false] {
            let request = as_ana("POST", "/length").header("content-length", bytes).body(());
            let (reply, mut upload) = client.send_request(request.unwrap(), false).unwrap();
            upload
                .send_data(body.slice(..if is_whole { bytes } else { bytes / 4 }), is_whole)
                .unwrap();
            if !is_whole {
                begun.push((reply, upload));
            } else if reply.await.unwrap().status() == 429 {
                return begun;
            }
        }
        assert!(begun.len() < POOL_BYTES / 4_096);
    }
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
async fn no_reply_repeats_a_host_that_is_longer_than_a_name_can_be() {
    let address = serve();
    let longest = format!("{}:65535", "h".repeat(253));
    for (host, shown) in [(&*longest, &*longest), (&"h".repeat(30_000), "localhost")] {
        let request = format!("GET /base HTTP/1.1\r\nhost: {host}\r\nconnection: close\r\n\r\n");
        assert!(exchange(address, &request).await.ends_with(&format!("\nhttp://{shown}")));
    }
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
    let mut client = hoarder(serve()).await;
    let mut unread = Vec::new();
    let request = || Request::get("http://node/v1/openapi.json").body(()).unwrap();
    while let Ok((reply, _)) = client.send_request(request(), true)
        && let Ok(reply) = reply.await
    {
        unread.push(reply);
        assert!(unread.len() < 1_000);
    }
    assert!(unread.len() > 50);
}

#[tokio::test]
async fn a_caller_who_reads_no_reply_is_refused_and_in_the_end_cut_off() {
    let address = serve();
    let mut client = hoarder(address).await;
    let mut unread = Vec::new();
    while let Ok((reply, _)) = client.send_request(as_ana("GET", "/page").body(()).unwrap(), true)
        && let Ok(reply) = reply.await
    {
        unread.push(reply);
        assert!(unread.len() < 1_000);
        if unread.len() == 100 {
            assert!(exchange(address, &request("GET /page", "")).await.starts_with("HTTP/1.1 200"));
        }
    }
    let pages = unread.iter().filter(|reply| reply.status() == 200).count();
    assert_eq!(pages, POOL_BYTES * 3 / 8 / MAX_BYTES - 1);
    assert!(unread.len() > 100);
}

/// A reply with no body is queued at once, and so escapes HTTP/2's flow control.
#[tokio::test]
async fn a_stranger_cannot_pile_up_replies_that_have_no_body() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("http.sock");
    let listener = Listener::bind(&Endpoint::Unix(path.clone()), None).unwrap();
    tokio::spawn(listener.serve(router(), budget()));
    let (_never_read, writer) = UnixStream::connect(&path).await.unwrap().into_split();
    let (_silence, nothing) = tokio::io::duplex(1);
    let (mut client, connection) =
        h2::client::handshake(tokio::io::join(nothing, writer)).await.unwrap();
    tokio::spawn(connection);
    let mut unread = Vec::new();
    let request = || Request::head("http://node/nowhere").body(()).unwrap();
    while let Ok(reply) = client.send_request(request(), true) {
        unread.push(reply);
        assert!(unread.len() < 30_000);
        tokio::task::yield_now().await;
    }
    assert!(unread.len() > 500);
}

#[tokio::test]
async fn small_requests_are_bounded_in_number_and_keep_no_other_caller_out() {
    let address = serve();
    let mut client = hoarder(address).await;
    let in_progress = unfinished(&mut client, 10).await;
    assert!(in_progress.len() > 500);
    assert!(exchange(address, &request("POST /length", "\"abc\"")).await.ends_with("\r\n3"));
}

#[tokio::test]
async fn a_short_body_of_unstated_length_gets_in_while_others_have_filled_the_pool() {
    let address = serve();
    let mut client = hoarder(address).await;
    let post = |caller: &str| {
        Request::post("http://node/length").header("authorization", format!("Bearer {caller}"))
    };
    let mut unfinished = Vec::new();
    for caller in ["a", "b", "c", "d", "e", "f"] {
        let mut send = |is_whole| {
            let request = post(caller).header("content-length", 16_000).body(()).unwrap();
            let (reply, mut upload) = client.send_request(request, false).unwrap();
            upload
                .send_data(if is_whole { text(16_000) } else { "".into() }.into(), is_whole)
                .unwrap();
            (reply, upload)
        };
        while send(true).0.await.unwrap().status() == 200 {
            unfinished.push(send(false));
        }
    }

    let mut client = hoarder(address).await;
    for (bytes, status) in [(100, 200), (60_000, 200), (500_000, 429)] {
        let (reply, mut upload) =
            client.send_request(post("dean").body(()).unwrap(), false).unwrap();
        upload.send_data(text(bytes).into(), true).unwrap();
        assert_eq!(reply.await.unwrap().status(), status, "{bytes} bytes");
    }
}

#[tokio::test]
async fn a_caller_who_has_every_place_makes_way_for_another() {
    let address = serve();
    let mut busy = Vec::new();
    for _ in 0..CONNECTIONS {
        let mut client = hoarder(address).await;
        let request = as_ana("POST", "/length").header("content-length", 9).body(());
        let unfinished = client.send_request(request.unwrap(), false);
        busy.push(unfinished.unwrap());
    }
    let request = request("POST /length", "\"abc\"");
    timeout(Duration::from_secs(5), exchange(address, &request)).await.unwrap();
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
    let read = Bodies::new(MAX_BYTES).json::<String>(Body::from_stream(trickle)).await;
    assert_eq!(read.err().unwrap().kind, ProblemKind::TooSlow);
}

#[tokio::test]
async fn large_bodies_share_a_bounded_memory_and_cannot_keep_small_ones_out() {
    let mut client = hoarder(serve()).await;
    let large = unfinished(&mut client, MAX_BYTES).await;
    assert!((12..=20).contains(&large.len()), "{}", large.len());
    assert!(unfinished(&mut client, 1_000).await.len() > 100);
    drop(large);
    while unfinished(&mut client, MAX_BYTES).await.is_empty() {}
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
    tokio::spawn(bind().unwrap().serve(router(), budget()));
    assert!(bind().is_err());

    let mut stream = UnixStream::connect(&path).await.unwrap();
    stream.write_all(request("POST /length", "\"abc\"").as_bytes()).await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    assert!(reply.ends_with("\r\n3"), "{reply}");
}
