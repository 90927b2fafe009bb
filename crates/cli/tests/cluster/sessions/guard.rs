//! `inforce guard`, between clients and an application that know nothing of permissions.

mod application;
mod door;
mod operations;
mod outside;
mod requests;

use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use inforce_local::{Port, Process};
use reqwest::Method;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::{sleep, timeout};

use self::application::{KINDS, Scene, head};
use super::{MODEL, await_standing, change, cluster, counts, run, write};
use crate::harness::{BINARY, Cluster, TIMEOUT, eventually, http, inforce};

const PAGE: &str = include_str!("../../../../../docs/guard.md");

/// A guard with the manual's routes, on a server where ana and bo may read and write ward/4.
struct Guarded {
    cluster: Cluster,
    scene: Arc<Scene>,
    process: Process,
    port: Port,
    metrics: Port,
}

impl Guarded {
    async fn start(flags: &str) -> Self {
        Self::on(cluster(1, 0).await, flags).await
    }

    /// In `flags`, DIR is the cluster's directory. They may replace `--listen` and `--upstream`.
    async fn on(cluster: Cluster, flags: &str) -> Self {
        let role = json!({"op": "define_role", "role": "nurse", "actions": ["read", "write"]});
        write(&cluster, 0, "role", role).await;
        run(&cluster, &["grant ana nurse ward/4", "grant bo nurse ward/4"]).await;
        let socket = inforce_api::holds_socket(&cluster.server(0).cache);
        eventually("the socket is there", async || socket.exists()).await;

        let routes = cluster.dir().join("routes.toml");
        fs::write(&routes, routes_of_the_manual()).unwrap();
        let (scene, application) = Scene::start().await;
        let port = Port::any().unwrap();
        let metrics = Port::any().unwrap();
        let mut argv = vec![BINARY.to_owned(), "guard".to_owned()];
        let dir = cluster.dir().to_str().unwrap();
        argv.extend(flags.split_whitespace().map(|it| it.replace("DIR", dir)));
        for (flag, usual) in [
            ("--listen=", port.address().to_string()),
            ("--upstream=", format!("http://{application}")),
            ("--metrics=", metrics.address().to_string()),
        ] {
            argv.extend((!flags.contains(flag)).then(|| format!("{flag}{usual}")));
        }
        argv.push(format!("--routes={}", routes.display()));
        argv.push(format!("--cache={}", cluster.server(0).cache.display()));
        let process = Process::new(argv, cluster.dir().join("guard.log"));
        process.start().unwrap();
        eventually("the guard listens", async || {
            assert!(process.is_running(), "{}", process.log_tail());
            process.log_tail().contains("the guard has started")
        })
        .await;
        Self { cluster, scene, process, port, metrics }
    }

    async fn with_sessions() -> Self {
        Self::start("").await.and_sessions().await
    }

    async fn and_sessions(self) -> Self {
        self.scene.open_sessions(self.address()).await;
        await_standing(&self.cluster, KINDS.len()).await;
        self
    }

    /// The status and the text of a probe or a scrape.
    async fn probe(&self, path: &str) -> Option<(u16, String)> {
        let url = format!("http://{}{path}", self.metrics.address());
        let reply = http(Method::GET, url).send().await.ok()?;
        Some((reply.status().as_u16(), reply.text().await.ok()?))
    }

    async fn await_readiness(&self, status: u16) {
        let is_so = async || self.probe("/readyz").await.is_some_and(|it| it.0 == status);
        eventually(&format!("/readyz gives {status}"), is_so).await;
    }

    async fn metric(&self, name: &str) -> u64 {
        let (_, text) = self.probe("/metrics").await.unwrap();
        let name = format!("inforce_guard_{name} ");
        text.lines().find_map(|it| it.strip_prefix(&name)).expect(&name).parse().unwrap()
    }

    fn address(&self) -> SocketAddr {
        self.port.address()
    }

    /// The whole reply to `request`, which has `|` for the end of a line.
    async fn send(&self, request: &str) -> String {
        let mut stream = TcpStream::connect(self.address()).await.unwrap();
        stream.write_all(request.replace('|', "\r\n").as_bytes()).await.unwrap();
        let mut reply = String::new();
        timeout(TIMEOUT, stream.read_to_string(&mut reply)).await.unwrap().unwrap();
        reply
    }

    async fn status(&self, line: &str, headers: &str) -> u16 {
        let reply = self.send(&format!("{line} HTTP/1.1|Connection: close|{headers}|")).await;
        let status = reply[9..12].parse().unwrap();
        assert_eq!(reply.to_lowercase().contains("retry-after: 1"), status == 503, "{reply}");
        status
    }

    /// Besides the two on which it listens.
    fn open_tcp_sockets(&self) -> usize {
        let files = fs::read_dir(format!("/proc/{}/fd", self.process.pid().unwrap())).unwrap();
        let is_tcp = |file: &fs::DirEntry| {
            let mut protocol = [0; 32];
            rustix::fs::getxattr(file.path(), "system.sockprotoname", &mut protocol).is_ok()
                && protocol.starts_with(b"TCP")
        };
        files.flatten().filter(is_tcp).count() - 2
    }
}

impl Drop for Guarded {
    fn drop(&mut self) {
        eprintln!("{}", self.process.log_tail());
        self.process.kill();
    }
}

fn routes_of_the_manual() -> &'static str {
    block_of_the_manual("toml", 0)
}

fn block_of_the_manual(language: &str, nth: usize) -> &'static str {
    let mut blocks = PAGE.split("```").filter_map(|it| it.strip_prefix(language));
    blocks.nth(nth).unwrap()
}

fn suspension() -> serde_json::Value {
    json!({"op": "suspend", "subject": "ana"})
}

#[tokio::test]
async fn both_sides_of_every_kind_of_session_are_cut_before_the_revocation_returns() {
    let guarded = Guarded::with_sessions().await;
    let mut others = BufReader::new(TcpStream::connect(guarded.address()).await.unwrap());
    let request = "GET /wards/4 HTTP/1.1\r\nX-User: bo\r\n\r\n";
    let unrelated = write(&guarded.cluster, 0, "other", change("revoke", "cy")).await;
    assert_eq!(unrelated["holds"], counts(0, 0));
    eventually("it has all", async || guarded.open_tcp_sockets() == 2 * KINDS.len() + 1).await;

    let receipt = write(&guarded.cluster, 0, "fired", suspension()).await;
    guarded.scene.note_the_receipt();
    assert_eq!(guarded.open_tcp_sockets(), 1);
    assert_eq!(receipt["holds"], counts(KINDS.len() as u32, 0));
    assert_eq!(receipt["verdict"], "verified");
    guarded.scene.assert_all_ended_in_time().await;
    others.write_all(request.as_bytes()).await.unwrap();
    assert!(head(&mut others).await.unwrap().starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn nothing_passes_after_the_receipt_although_the_agent_is_frozen() {
    let guarded = Guarded::with_sessions().await;
    guarded.cluster.server(0).freeze();
    write(&guarded.cluster, 0, "fired", suspension()).await;
    guarded.scene.note_the_receipt();
    guarded.scene.assert_all_ended_in_time().await;
    assert_eq!(guarded.status("GET /wards/4", "X-User: bo|").await, 503);
}

/// The agent is frozen in its turn, so that only the check of each piece can stop what has queued up.
#[tokio::test]
async fn nothing_passes_after_the_receipt_although_the_guard_was_frozen() {
    let guarded = Guarded::with_sessions().await;
    guarded.process.freeze();
    guarded.cluster.server(0).freeze();
    write(&guarded.cluster, 0, "fired", suspension()).await;
    guarded.scene.note_the_receipt();
    sleep(Duration::from_millis(50)).await;
    guarded.process.thaw();
    guarded.scene.assert_all_ended_in_time().await;
}

#[tokio::test]
async fn a_guard_that_stops_ends_its_sessions() {
    let guarded = Guarded::with_sessions().await;
    guarded.process.stop().await;
    guarded.scene.note_the_receipt();
    guarded.scene.assert_all_ended_in_time().await;
}

#[tokio::test]
async fn only_what_a_route_allows_reaches_the_application() {
    let guarded = Guarded::start("").await;
    let cluster = &guarded.cluster;
    run(cluster, &["grant cy read ward/4", "grant user:ana can_read chart:17"]).await;
    let long = format!("X-User: ana|Cookie: {}|", "a".repeat(200 << 10));
    let many = format!("X-User: ana|{}", "A: b|".repeat(101));
    for (line, headers, status) in [
        ("GET /wards/5/notes", "X-User: ana|", 403),
        ("GET /wards/4/notes", "X-User: di|", 403),
        ("PUT /wards/4/notes", "X-User: cy|", 403),
        ("GET /admin", "X-User: ana|", 403),
        ("GET /wards/4", "", 403),
        ("GET /wards/4", "X_User: ana|", 403),
        ("GET /wards/4", "X-User: ana|Connection: X-User|", 403),
        ("GET /charts/17", "X-User: ana|", 500),
        ("GET /wards/4", "X-User: ana|X-User: di|", 400),
        ("GET /wards/4", "X-User: ana|Host: a|Host: b|", 400),
        ("GET /wards/4", "X-User: cy|X-HTTP-Method-Override: PUT|", 400),
        ("get /wards/4", "X-User: ana|", 400),
        ("GET /wards/4/../5", "X-User: ana|", 400),
        ("GET /wards/4/%2e%2e%2f5", "X-User: ana|", 400),
        ("PUT /wards/4", "X-User: ana|Content-Length: 1|Content-Length: 2|", 400),
        ("PUT /wards/4", "X-User: ana|Transfer-Encoding: gzip, chunked|", 400),
        ("GET /wards/4", &long, 431),
        ("GET /wards/4", &many, 431),
    ] {
        assert_eq!(guarded.status(line, headers).await, status, "{line} {headers:.80}");
    }
    assert_eq!(*guarded.scene.requests.lock().unwrap(), [""; 0]);

    fs::write(cluster.dir().join("model.json"), MODEL).unwrap();
    run(cluster, &["store create ehr", "model write ehr model.json"]).await;
    run(cluster, &["grant ward:4 ward chart:17 --store ehr"]).await;
    assert_eq!(guarded.status("GET /charts/17", "X-User: ana|").await, 403);
    run(cluster, &["grant user:ana nurse ward:4 --store ehr"]).await;
    assert_eq!(guarded.status("GET /charts/17", "X-User: ana|").await, 200);
    assert_eq!(guarded.status("GET /charts/17%23x", "X-User: ana|").await, 403);
    assert_eq!(guarded.status("HEAD /wards/4/notes", "X-User: cy|").await, 200);
}

#[tokio::test]
async fn the_application_reads_a_request_as_the_guard_has() {
    let guarded = Guarded::start("").await;
    let misleading = "X_User: di|X-Original-URL: /wards/5|Connection: close, upgrade|Upgrade: h2c|";
    let request = format!("GET /w%61rds/%34/a%20b?c=%2f HTTP/1.1|X-User: ana|{misleading}|");
    let seen = "GET /wards/4/a%20b?c=%2f HTTP/1.1\r\nX-User: ana\r\nhost: localhost\r\n\r\n";
    let reply = guarded.send(&request).await;
    assert!(reply.ends_with(seen), "{reply}");

    let lengths = "Connection: close|Content-Length: 3|Transfer-Encoding: chunked||0||";
    guarded.send(&format!("GET /wards/4 HTTP/1.1|X-User: ana|{lengths}")).await;
    let seen = guarded.scene.requests.lock().unwrap()[1].to_lowercase();
    assert!(seen.contains("transfer-encoding: chunked") && !seen.contains("content-length"));
    assert!(seen.contains("connection: close"), "an unread body could pass for a request: {seen}");
}

#[tokio::test]
async fn a_streamed_reply_is_the_last_on_its_connection_in_either_version() {
    let guarded = Guarded::start("").await;
    for version in ["1.0", "1.1"] {
        let headers = format!("X-User: ana|Connection: keep-alive|Content-Length: {}|", 1 << 20);
        let reply = guarded.send(&format!("PUT /wards/4 HTTP/{version}|{headers}|")).await;
        let head = reply.split_once("\r\n\r\n").unwrap().0.to_lowercase();
        assert!(head.contains("connection: close") && !head.contains("keep-alive"), "{head}");
    }
}

#[tokio::test]
async fn a_connection_beyond_the_limit_is_turned_away_and_one_within_serves_many_people() {
    let guarded = Guarded::start("--max-connections 1").await;
    let mut first = BufReader::new(TcpStream::connect(guarded.address()).await.unwrap());
    assert_eq!(guarded.status("GET /wards/4", "X-User: ana|").await, 503);
    for _ in 0..2 {
        first.write_all(b"HEAD /wards/4 HTTP/1.1\r\nX-User: cy\r\n\r\n").await.unwrap();
        assert!(head(&mut first).await.unwrap().starts_with("HTTP/1.1 403"));
    }
    first.write_all(b"HEAD /wards/4 HTTP/1.1\r\nX-User: bo\r\n\r\n").await.unwrap();
    assert!(head(&mut first).await.unwrap().starts_with("HTTP/1.1 200"));
    drop(first);
    let is_served = async || guarded.status("GET /wards/4", "X-User: ana|").await == 200;
    eventually("the place is free", is_served).await;
}

#[tokio::test]
async fn a_guard_starts_only_with_sound_routes_on_this_machine_and_refuses_without_an_agent() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("good"), routes_of_the_manual()).unwrap();
    fs::write(dir.path().join("bad"), "subject_header = 'X-User'\n[[route]]\npaht = '/'").unwrap();
    let guard = |flags: &str| {
        inforce(&format!("guard --upstream unix:none --cache none {flags}")).within(dir.path())
    };
    guard("--listen unix:in --routes bad").run().await.ended(2, "bad: line 3: unknown field");
    fs::write(dir.path().join("secret"), "a".repeat(32)).unwrap();
    for flags in ["", "--secret-file secret", "--listen-cert cert --listen-key key"] {
        let exposed = format!("--listen 0.0.0.0:0 --routes good {flags}");
        guard(exposed.trim()).run().await.ended(2, "only on loopback");
    }
    let exposed = "--listen unix:in --routes good --metrics 0.0.0.0:0";
    guard(exposed).run().await.ended(2, "give --metrics-cert");

    let _running = guard("--listen unix:in --routes good").spawn();
    let connect = async || UnixStream::connect(dir.path().join("in")).await;
    eventually("it listens", async || connect().await.is_ok()).await;
    let mut stream = connect().await.unwrap();
    stream.write_all(b"GET /wards/4 HTTP/1.0\r\nX-User: ana\r\n\r\n").await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    assert!(reply.starts_with("HTTP/1.0 503"), "{reply}");
}
