//! Running a guard: in shadow, with metrics and a log, through a drain, and without a clock.

use std::fs;
use std::time::Instant;

use futures_util::future::join_all;
use inforce_protocol::{ClockSetting, LeaseLength};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::super::{await_standing, change, counts, run, write};
use super::application::{KINDS, head};
use super::{Guarded, suspension};
use crate::harness::{Cluster, TIMEOUT, eventually, http, logged};

const LOG: &str = "--decision-log=DIR/log";

/// Stops the guard, and gives the values of these fields in each line of its log, sorted.
async fn lines(guarded: &Guarded, fields: &str) -> Vec<String> {
    guarded.process.stop().await;
    let text = fs::read_to_string(guarded.cluster.dir().join("log/decisions-0.jsonl")).unwrap();
    let values = |line: &str| {
        let line: Value = serde_json::from_str(line).unwrap();
        Vec::from_iter(fields.split(' ').filter_map(|it| line[it].as_str())).join(" ")
    };
    let mut lines = Vec::from_iter(text.lines().map(values));
    lines.sort();
    lines
}

/// Sends the head of a request, which is for the application's `echo` or for a WebSocket.
async fn open(guarded: &Guarded, user: &str, last: &str, headers: &str) -> BufReader<TcpStream> {
    let mut stream = BufReader::new(TcpStream::connect(guarded.address()).await.unwrap());
    let request = format!("GET /wards/4/{last} HTTP/1.1\r\nX-User: {user}\r\n{headers}\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    let reply = timeout(TIMEOUT, head(&mut stream)).await.unwrap().unwrap();
    assert!(["101", "200"].contains(&&reply[9..12]), "{reply}");
    stream
}

const UPGRADE: &str = "Connection: Upgrade\r\nUpgrade: websocket\r\n";
const CHUNKED: &str = "Transfer-Encoding: chunked\r\n";

async fn rest(stream: &mut BufReader<TcpStream>) -> std::io::Result<String> {
    let mut rest = String::new();
    timeout(TIMEOUT, stream.read_to_string(&mut rest)).await.unwrap().map(|_| rest)
}

#[tokio::test]
async fn a_guard_in_shadow_passes_everything_and_logs_what_it_would_have_denied() {
    let guarded = Guarded::start(&format!("--shadow {LOG}")).await;
    logged(&guarded.process, "PROTECTS NOTHING").await;
    assert_eq!(guarded.metric("shadow").await, 1);
    for (line, headers) in [
        ("GET /wards/4?key=1", "X-User: ana|"),
        ("GET /wards/5", "X-User: ana|"),
        ("GET /admin", "X-User: ana|"),
        ("GET /wards/4/../5", "X-User: ana|"),
        ("GET /wards/4", ""),
    ] {
        assert_eq!(guarded.status(line, headers).await, 200, "{line}");
        assert!(guarded.scene.requests.lock().unwrap().last().unwrap().starts_with(line));
    }
    logged(&guarded.process, "subject=\"ana\" method=GET path=\"/wards/5\" why=denied").await;

    let mut session = open(&guarded, "bo", "echo", CHUNKED).await;
    let allowed = async || guarded.metric("requests_total{result=\"allowed\"}").await == 2;
    eventually("both are counted", allowed).await;
    let fired = serde_json::json!({"op": "suspend", "subject": "bo"});
    assert_eq!(write(&guarded.cluster, 0, "fired", fired).await["holds"], counts(0, 0));
    guarded.cluster.server(0).stop().await;
    session.write_all(b"5\r\nstill\r\n0\r\n\r\n").await.unwrap();
    assert!(rest(&mut session).await.unwrap().contains("still"));
    drop(session);
    guarded.await_readiness(200).await;
    assert_eq!(
        lines(&guarded, "event mode subject path decision reason").await,
        [
            "check shadow ana /wards/4 allow",
            "check shadow ana /wards/5 deny",
            "check shadow bo /wards/4/echo allow",
            "rejected shadow /wards/4 no_subject",
            "rejected shadow ana /admin no_route",
            "rejected shadow ana /wards/4/../5 ambiguous",
        ]
    );
}

#[tokio::test]
async fn the_metrics_and_the_log_tell_what_became_of_each_request() {
    let guarded = Guarded::start(LOG).await;
    guarded.await_readiness(200).await;
    assert_eq!(guarded.status("PUT /wards/5?key=1", "X-User: ana|").await, 403);
    assert_eq!(guarded.status("GET /admin", "X-User: ana|").await, 403);
    let _session = open(&guarded, "ana", "socket", UPGRADE).await;
    eventually("it alone is open", async || guarded.metric("connections").await == 1).await;
    write(&guarded.cluster, 0, "fired", suspension()).await;
    let cuts = async || guarded.metric("cuts_total{reason=\"denied\"}").await == 1;
    eventually("the cut is counted", cuts).await;
    guarded.cluster.server(0).kill();
    guarded.await_readiness(503).await;
    assert_eq!(guarded.status("GET /wards/4", "X-User: bo|").await, 503);
    for result in ["allowed", "denied", "no_route", "refused"] {
        assert_eq!(guarded.metric(&format!("requests_total{{result=\"{result}\"}}")).await, 1);
    }
    assert_eq!(guarded.metric("shadow").await, 0);
    assert_eq!(
        lines(&guarded, "event mode subject method path action resource decision").await,
        [
            "check ana GET /wards/4/socket read ward/4 allow",
            "check ana PUT /wards/5 write ward/5 deny",
            "check bo GET /wards/4 read ward/4 refused",
            "cut ana read ward/4",
            "rejected ana GET /admin",
        ]
    );
}

#[tokio::test]
async fn a_drain_lets_requests_end_and_still_cuts_those_that_are_revoked() {
    let guarded = Guarded::start("--drain=1h").await;
    let mut idle = BufReader::new(TcpStream::connect(guarded.address()).await.unwrap());
    let mut socket = open(&guarded, "bo", "idle-socket", UPGRADE).await;
    let mut kept = open(&guarded, "bo", "echo", CHUNKED).await;
    let mut revoked = open(&guarded, "ana", "echo", CHUNKED).await;
    guarded.process.terminate();
    guarded.await_readiness(503).await;
    assert_eq!(rest(&mut idle).await.unwrap(), "");
    assert!(rest(&mut socket).await.is_err());
    await_standing(&guarded.cluster, 2).await;

    let receipt = write(&guarded.cluster, 0, "fired", suspension()).await;
    assert_eq!(receipt["holds"], counts(1, 0));
    assert!(rest(&mut revoked).await.is_err());
    kept.write_all(b"5\r\nwhole\r\n0\r\n\r\n").await.unwrap();
    assert_eq!(rest(&mut kept).await.unwrap(), "5\r\nwhole\r\n0\r\n\r\n");
    drop((idle, kept));
    assert!(guarded.process.ended_by(Instant::now() + TIMEOUT).await.unwrap().success());
}

#[tokio::test]
async fn a_removal_just_after_a_guard_has_stopped_is_verified() {
    let guarded = Guarded::start("--drain=0s").await;
    let _sessions = join_all((0..200).map(|_| open(&guarded, "ana", "idle-socket", UPGRADE))).await;
    guarded.process.stop().await;
    let receipt = write(&guarded.cluster, 0, "fired", suspension()).await;
    assert_eq!(receipt["verdict"], "verified", "{receipt}");
}

async fn without_a_clock() -> Guarded {
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.clock = Some(ClockSetting::None);
        config.server.lease = Some(LeaseLength::MAX);
    });
    Guarded::on(cluster.await, "").await
}

#[tokio::test]
async fn without_a_clock_every_kind_of_session_is_cut_in_time() {
    let guarded = without_a_clock().await.and_sessions().await;
    write(&guarded.cluster, 0, "other", change("revoke", "cy")).await;
    let receipt = write(&guarded.cluster, 0, "fired", suspension()).await;
    guarded.scene.note_the_receipt();
    assert_eq!(receipt["holds"], counts(KINDS.len() as u32, 0));
    guarded.scene.assert_all_ended_in_time().await;
}

#[tokio::test]
async fn without_a_clock_the_pieces_of_a_body_share_round_trips() {
    const CHUNKS: u64 = 20_000;
    let guarded = without_a_clock().await;
    run(&guarded.cluster, &["grant cy write ward/4"]).await;
    let chunks = Vec::from_iter((0..CHUNKS).map(|it| format!("{it},")));
    let framed = String::from_iter(chunks.iter().map(|it| format!("{:x}|{it}|", it.len())));
    let headers = "X-User: cy|Transfer-Encoding: chunked|";
    let reply = guarded.send(&format!("PUT /wards/4/echo HTTP/1.1|{headers}|{framed}0||")).await;
    let echoed = reply.split_once("\r\n\r\n").unwrap().1.split("\r\n").skip(1).step_by(2);
    assert!(String::from_iter(echoed) == chunks.concat() && reply.ends_with("\r\n0\r\n\r\n"));
    let proofs = guarded.metric("proofs_total").await;
    assert!((1..CHUNKS).contains(&proofs), "{proofs} for {CHUNKS} pieces each way");

    let url = format!("http://{}/wards/4", guarded.address());
    let short = http(reqwest::Method::PUT, url).header("X-User", "cy").body("a note");
    assert_eq!(short.send().await.unwrap().status(), 200);
}
