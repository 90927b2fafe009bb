//! Holds: a write waits for the open sessions that it takes away, and its receipt counts them (L1 to L9).

mod clients;
mod departures;
mod evidence;
mod guard;
mod missing;
mod providers;
mod reloads;
mod stalls;

use std::fs;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use inforce_api::{HoldEvent, HoldId, HoldReason, Timestamp, holds_socket};
use inforce_faults::Flow;
use reqwest::{Method, RequestBuilder, Response};
use serde_json::{Value, json};

use crate::harness::{Cluster, TIMEOUT, eventually, http, reply};

const MODEL: &str = include_str!("../../../../examples/ward-records/model.json");

/// A reply that is read line by line.
struct Lines(Response, Vec<u8>);

impl Lines {
    async fn of(request: RequestBuilder) -> Self {
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), 200, "{:?}", response.text().await);
        Self(response, Vec::new())
    }

    async fn next(&mut self) -> Option<HoldEvent> {
        while !self.1.contains(&b'\n') {
            self.1.extend(self.0.chunk().await.unwrap()?);
        }
        let end = self.1.iter().position(|&byte| byte == b'\n').unwrap();
        Some(serde_json::from_slice(self.1.drain(..=end).as_slice()).unwrap())
    }

    /// The next line that is no heartbeat.
    async fn news(&mut self) -> Option<HoldEvent> {
        loop {
            match self.next().await {
                Some(HoldEvent::Current { .. }) => {}
                other => return other,
            }
        }
    }
}

/// A hold with a stream of its own.
struct Session {
    url: String,
    lines: Lines,
}

impl Session {
    /// The position and the reason of its revocation.
    async fn revoked(&mut self) -> (u64, HoldReason) {
        let event = self.lines.news().await;
        let Some(HoldEvent::Revoked { position, reason, .. }) = event else { panic!("{event:?}") };
        (position.0, reason)
    }

    async fn end(&self) -> u16 {
        http(Method::DELETE, self.url.clone()).send().await.unwrap().status().as_u16()
    }

    /// Does as an application should.
    async fn obey(mut self) -> (u64, HoldReason) {
        let revoked = self.revoked().await;
        assert_eq!(self.end().await, 204);
        revoked
    }
}

/// Leases are long, so that a busy machine leaves no server unheard.
async fn cluster(servers: usize, sites: usize) -> Cluster {
    Cluster::start_with(|config| {
        config.servers = servers;
        config.sites = sites;
        config.server.proxied = true;
        config.server.lease = Some(inforce_protocol::LeaseLength::MAX);
    })
    .await
}

fn agent(cluster: &Cluster, server: usize, path: &str) -> String {
    format!("{}{path}", cluster.server(server).url.as_ref().unwrap())
}

async fn start_agent(cluster: &Cluster) {
    cluster.server(0).start().unwrap();
    let ready = async || http(Method::GET, agent(cluster, 0, "/readyz")).send().await.is_ok();
    eventually("the agent listens", ready).await;
}

fn question(words: &str) -> Value {
    let fields = ["subject", "action", "resource", "store"].into_iter().zip(words.split(' '));
    let mut body = Value::from_iter(fields);
    body["wait_ms"] = 30_000.into();
    body["close_within_ms"] = 1_000.into();
    body
}

async fn hold(cluster: &Cluster, server: usize, words: &str) -> Session {
    let request = http(Method::POST, agent(cluster, server, "/v1/holds")).json(&question(words));
    let mut lines = Lines::of(request).await;
    let event = lines.next().await;
    let Some(HoldEvent::Held { hold, .. }) = event else { panic!("{words}: {event:?}") };
    Session { url: agent(cluster, server, &format!("/v1/holds/{hold}")), lines }
}

async fn run(cluster: &Cluster, lines: &[&str]) {
    for line in lines {
        cluster.inforce(line).run().await.succeeded();
    }
}

fn change(op: &str, subject: &str) -> Value {
    json!({"op": op, "subject": subject, "action": "read", "resource": "ward/4"})
}

async fn write(cluster: &Cluster, node: usize, id: &str, change: Value) -> Value {
    let request = cluster.http(node, Method::POST, "/v1/changes");
    let (status, body) = reply(request.json(&json!({"id": id, "changes": [change]}))).await;
    assert_eq!(status, 200, "{body}");
    body
}

async fn await_standing(cluster: &Cluster, holds: usize) {
    await_metric(cluster, &format!("holds {holds}")).await;
}

async fn await_metric(cluster: &Cluster, line: &str) {
    eventually(line, async || {
        let scrape = http(Method::GET, agent(cluster, 0, "/metrics")).send().await.unwrap();
        scrape.text().await.unwrap().contains(&format!("\ninforce_agent_{line}\n"))
    })
    .await;
}

fn counts(closed: u32, unconfirmed: u32) -> Value {
    json!({"closed": closed, "unconfirmed": unconfirmed, "servers_unheard": 0})
}

fn left_over(sessions: u32) -> Value {
    json!({"closed": 0, "unconfirmed": sessions, "revoked_earlier": sessions, "servers_unheard": 0})
}

#[tokio::test]
async fn every_way_of_losing_access_closes_the_session_before_the_write_returns() {
    let cluster = cluster(1, 0).await;
    fs::write(cluster.dir().join("model.json"), MODEL).unwrap();
    run(&cluster, &["store create ehr", "model write ehr model.json"]).await;
    run(&cluster, &["grant ward:4 ward chart:1 --store ehr", "grant firm read ward/4"]).await;
    let routes: [(&[&str], &str, &str); 8] = [
        (&["grant a read ward/4"], "a read ward/4", "revoke a read ward/4"),
        (&["grant b read ward/4"], "b read ward/4", "revoke-all b"),
        (&["join c firm"], "c read ward/4", "leave c firm"),
        (&["join d temps", "grant d read ward/4"], "d read ward/4", "suspend temps"),
        (&["join e firm", "set-parent bed ward/4"], "e read bed", "unset-parent bed ward/4"),
        (&[], "user:f can_read chart:1 ehr", "revoke user:f nurse ward:4 --store ehr"),
        (&[], "user:g can_read chart:1 ehr", "grant user:g blocked chart:1 --store ehr"),
        (&[], "user:h can_read chart:1 ehr", "suspend user:h"),
    ];
    let mut sessions = Vec::new();
    for (setup, held, _) in routes {
        let nurse = format!("grant {} nurse ward:4 --store ehr", &held[..6]);
        run(&cluster, &if setup.is_empty() { vec![&nurse[..]] } else { setup.to_vec() }).await;
        sessions.push(hold(&cluster, 0, held).await);
    }
    for ((_, _, line), session) in routes.into_iter().zip(sessions) {
        let (ran, revoked) =
            tokio::join!(cluster.inforce(line).arg("--json").run(), session.obey());
        let receipt = ran.json();
        assert_eq!(receipt["holds"], counts(1, 0), "{line}");
        assert_eq!(revoked, (receipt["position"].as_u64().unwrap(), HoldReason::Denied), "{line}");
    }

    run(&cluster, &["grant user:i nurse ward:4 --store ehr"]).await;
    let session = hold(&cluster, 0, "user:i can_read chart:1 ehr").await;
    let deletion = write(&cluster, 0, "gone", json!({"op": "delete_store", "store": "ehr"}));
    let (receipt, (_, reason)) = tokio::join!(deletion, session.obey());
    assert_eq!((&receipt["holds"], reason), (&counts(1, 0), HoldReason::Unanswerable));
}

#[tokio::test]
async fn a_stuck_application_delays_only_its_own_write_whose_retry_any_node_answers() {
    let cluster = cluster(2, 0).await;
    run(&cluster, &["grant ana read ward/4"]).await;
    let mut stuck = hold(&cluster, 0, "ana read ward/4").await;
    let obedient = hold(&cluster, 1, "ana read ward/4").await;
    let unrelated = async {
        stuck.revoked().await;
        let idle = write(&cluster, 2, "idle", change("revoke", "cy")).await;
        [idle, write(&cluster, 1, "other", change("grant", "bo")).await]
    };
    let revoke = |node| write(&cluster, node, "fired", change("revoke", "ana"));
    let (first, _, unrelated) = tokio::join!(revoke(0), obedient.obey(), unrelated);
    assert_eq!(unrelated.map(|it| it["holds"].clone()), [counts(0, 0), counts(0, 0)]);
    assert!(first["waited_ms"].as_u64().unwrap() >= 1_000, "{first}");
    for receipt in [first, revoke(1).await] {
        assert_eq!((&receipt["holds"], &receipt["verdict"]), (&counts(1, 1), &json!("unverified")));
    }

    assert_eq!([stuck.end().await, stuck.end().await], [204, 404]);
    eventually("a retry counts the late one", async || revoke(2).await["holds"] == counts(2, 0))
        .await;
    assert_eq!(revoke(2).await["verdict"], "verified");

    let _stuck = hold(&cluster, 0, "bo read ward/4").await;
    let ran = cluster.inforce("revoke bo read ward/4").run().await;
    ran.ended(3, "1 session may still be open");
}

#[tokio::test]
async fn writes_that_arrive_together_each_count_their_own_holds_on_a_shared_stream() {
    let cluster = cluster(1, 0).await;
    let socket = holds_socket(&cluster.server(0).cache);
    eventually("the socket is there", async || socket.exists()).await;
    let names = Vec::from_iter((0..40).map(|nth| format!("user-{nth}")));
    for name in &names {
        write(&cluster, 0, &format!("in-{name}"), change("grant", name)).await;
    }
    let client = reqwest::Client::builder().unix_socket(socket).tls_certs_only([]).timeout(TIMEOUT);
    let client = client.build().unwrap();
    let mut lines = Lines::of(client.post("http://agent/v1/holds/streams")).await;
    let Some(HoldEvent::Opened { stream }) = lines.next().await else { panic!("it is not open") };
    for (nth, name) in names.iter().enumerate().step_by(2) {
        let mut body = question(&format!("{name} read ward/4"));
        body["stream"] = json!(stream);
        body["tag"] = json!(nth);
        let event = Lines::of(client.post("http://agent/v1/holds").json(&body)).await.next().await;
        assert!(matches!(event, Some(HoldEvent::Held { .. })), "{event:?}");
    }

    let obey = async {
        let mut positions = vec![Value::Null; names.len()];
        for _ in names.iter().step_by(2) {
            let event = lines.news().await;
            let Some(HoldEvent::Revoked { hold, tag, position, .. }) = event else {
                panic!("{event:?}")
            };
            positions[tag.unwrap() as usize] = json!(position);
            tokio::spawn(client.delete(format!("http://agent/v1/holds/{hold}")).send());
        }
        positions
    };
    let writes =
        join_all(names.iter().map(|name| write(&cluster, 0, name, change("revoke", name))));
    let (receipts, positions) = tokio::join!(writes, obey);
    for (nth, (receipt, position)) in receipts.iter().zip(positions).enumerate() {
        assert_eq!(receipt["holds"], counts((nth % 2 == 0).into(), 0), "{receipt}");
        assert!(position.is_null() || position == receipt["position"], "{position}: {receipt}");
    }
}

#[tokio::test]
async fn a_server_that_is_cut_off_is_counted_as_unheard_and_ends_its_holds() {
    let cluster = cluster(3, 0).await;
    run(&cluster, &["grant ana read ward/4"]).await;
    let mut lost = hold(&cluster, 0, "ana read ward/4").await;
    let reached = hold(&cluster, 2, "ana read ward/4").await;
    // The second has no holds, and so is not counted.
    let is_cut = |name: &str| ["server-1", "server-2"].contains(&name);
    cluster.network.set_where(|from, to| is_cut(from) || is_cut(to), Flow::Cut);
    let (ran, _) = tokio::join!(cluster.inforce("revoke ana read ward/4").run(), reached.obey());
    ran.ended(3, "closed 1 open session");
    ran.ended(3, "1 server with open sessions did not answer");
    assert_eq!(lost.revoked().await.1, HoldReason::NotCurrent);

    let mut ids = 0..;
    eventually("its holds are known to have ended", async || {
        let id = ids.next().unwrap().to_string();
        write(&cluster, 0, &id, change("grant", "bo")).await["holds"] == counts(0, 0)
    })
    .await;
}

#[tokio::test]
async fn holds_outlive_each_of_their_relays_and_are_counted_once() {
    let cluster = cluster(4, 1).await;
    for (relay, name) in cluster.relays().iter().zip(["ana", "bo"]) {
        write(&cluster, 0, &format!("in-{name}"), change("grant", name)).await;
        let held = format!("{name} read ward/4");
        let sessions = join_all((0..4).map(|server| hold(&cluster, server, &held))).await;
        relay.kill();
        let obeyed = join_all(sessions.into_iter().map(Session::obey));
        let (receipt, _) = tokio::join!(write(&cluster, 1, name, change("revoke", name)), obeyed);
        assert_eq!(receipt["holds"], counts(4, 0));
    }
}

#[tokio::test]
async fn an_expiry_revokes_a_hold_and_one_that_was_released_delays_nothing() {
    let cluster = cluster(1, 0).await;
    run(&cluster, &["grant ana read ward/4", "grant bo read ward/4"]).await;
    let mut released = hold(&cluster, 0, "ana read ward/4").await;
    assert!(matches!(released.lines.next().await, Some(HoldEvent::Current { .. })));
    assert_eq!((released.end().await, released.lines.news().await), (204, None));
    let expiring = hold(&cluster, 0, "bo read ward/4").await;
    await_standing(&cluster, 1).await;

    let mut brief = change("grant", "bo");
    brief["expires_at"] = json!(Timestamp::now() + Duration::from_secs(1));
    let ((_, reason), _) = tokio::join!(expiring.obey(), write(&cluster, 0, "brief", brief));
    assert_eq!(reason, HoldReason::Denied);
    assert_eq!(write(&cluster, 0, "out", change("revoke", "ana")).await["holds"], counts(0, 0));
}

#[tokio::test]
async fn the_holds_of_a_broken_stream_count_and_delay_a_write_only_while_they_have_time_to_close() {
    let cluster = cluster(1, 0).await;
    run(&cluster, &["grant ana read ward/4", "grant bo read ward/4"]).await;
    let break_stream_of = async |name: &str| {
        let session = hold(&cluster, 0, &format!("{name} read ward/4")).await;
        await_standing(&cluster, 1).await;
        drop(session);
        await_standing(&cluster, 0).await;
    };
    break_stream_of("ana").await;
    assert_eq!(write(&cluster, 0, "soon", change("revoke", "ana")).await["holds"], counts(0, 1));

    break_stream_of("bo").await;
    await_metric(&cluster, "holds_unconfirmed_total 2").await;
    let late = write(&cluster, 0, "late", change("revoke", "bo")).await;
    assert_eq!(late["holds"], counts(0, 1));
    assert!(late["timing"]["sessions_us"].as_u64().unwrap_or(0) < 1_000_000, "{late}");
}

#[tokio::test]
async fn a_hold_needs_an_allowed_check_sound_terms_and_a_certificate_that_permits_it() {
    let cluster = cluster(1, 0).await;
    run(&cluster, &["grant ana read ward/4"]).await;
    let ask = async |field: &str, value: Value| {
        let mut body = question("ana read ward/4");
        body[field] = value;
        reply(http(Method::POST, agent(&cluster, 0, "/v1/holds")).json(&body)).await
    };
    assert_eq!(ask("subject", json!("bo")).await.1["event"], "denied");
    assert_eq!(ask("close_within_ms", json!(1_001)).await.0, 400);
    assert_eq!(ask("stream", json!("mine")).await.0, 400);
    assert_eq!(ask("stream", json!(HoldId(7))).await.0, 410);

    let issue = "cert issue cache server-1 --ca ca --out tls/server-1";
    let permit = format!("{issue} --holds");
    for (line, status) in [(issue, 403), (&permit, 200)] {
        cluster.server(0).stop().await;
        run(&cluster, &[line, "cert renew tls/server-1 --ca ca"]).await;
        start_agent(&cluster).await;
        assert_eq!(ask("subject", json!("bo")).await.0, status);
    }
}

#[tokio::test]
async fn a_retry_through_openfgas_api_waits_for_the_session_that_its_first_attempt_took_away() {
    let cluster = cluster(1, 0).await;
    fs::write(cluster.dir().join("model.json"), MODEL).unwrap();
    run(&cluster, &["store create ehr", "model write ehr model.json"]).await;
    run(&cluster, &["grant user:ana nurse ward:4 --store ehr"]).await;
    let mut stuck = hold(&cluster, 0, "user:ana nurse ward:4 ehr").await;
    let key = json!({"user": "user:ana", "relation": "nurse", "object": "ward:4"});
    let delete = |node| {
        let request = cluster.http(node, Method::POST, "/stores/ehr/write");
        reply(
            request
                .header("Idempotency-Key", "fired")
                .json(&json!({"deletes": {"tuple_keys": [key]}})),
        )
    };
    let began = Instant::now();
    let retry = async {
        stuck.revoked().await;
        assert_eq!(delete(1).await.0, 200);
        began.elapsed()
    };
    let (_, waited) = tokio::join!(delete(0), retry);
    assert!(waited >= Duration::from_secs(1), "the session had 1 s, and the retry took {waited:?}");
}

#[tokio::test]
async fn a_session_that_outlasts_its_lapsed_hold_counts_against_a_later_write() {
    let cluster = cluster(1, 0).await;
    run(&cluster, &["grant ana read ward/4", "grant bo read ward/4"]).await;
    let mut stuck = hold(&cluster, 0, "ana read ward/4").await;
    let is_its_link = |from: &str, to: &str| [from, to].contains(&"server-1");
    cluster.network.set_where(is_its_link, Flow::Cut);
    assert_eq!(stuck.revoked().await.1, HoldReason::NotCurrent);
    await_metric(&cluster, "holds_unconfirmed_total 1").await;
    cluster.network.set_where(is_its_link, Flow::Open);
    let _covered = hold(&cluster, 0, "bo read ward/4").await;

    let revoke = || write(&cluster, 0, "fired", change("revoke", "ana"));
    let receipt = revoke().await;
    assert_eq!(receipt["holds"]["unconfirmed"], 1, "{receipt}");
    assert_eq!(receipt["verdict"], "unverified");
    assert_eq!(stuck.end().await, 204);
    eventually("a retry counts it as closed", async || revoke().await["holds"]["closed"] == 1)
        .await;
}

#[tokio::test]
async fn a_session_that_outlasts_an_expiry_counts_against_each_removal_that_may_concern_it() {
    let cluster = cluster(1, 1).await;
    run(&cluster, &["grant ana read ward/4", "grant bo read ward/4", "join cy temps"]).await;
    let mut stuck = hold(&cluster, 0, "ana read ward/4").await;
    let mut brief = change("grant", "ana");
    brief["expires_at"] = json!(Timestamp::now() + Duration::from_secs(1));
    write(&cluster, 0, "brief", brief).await;
    stuck.revoked().await;
    eventually("the server has the expiry", async || {
        let body = json!({"subject": "ana", "action": "read", "resource": "ward/4"});
        let check = http(Method::POST, agent(&cluster, 0, "/v1/check")).json(&body);
        reply(check).await.1["decision"] == "deny"
    })
    .await;
    let receipt = write(&cluster, 0, "out", json!({"op": "revoke_all", "subject": "ana"})).await;
    assert_eq!((&receipt["holds"], &receipt["verdict"]), (&left_over(1), &json!("unverified")));
    let others = [
        (json!({"op": "suspend", "subject": "user:ana"}), left_over(1)),
        (json!({"op": "suspend", "subject": "temps"}), left_over(1)),
        (change("revoke", "bo"), counts(0, 0)),
        (change("grant", "ana"), counts(0, 0)),
    ];
    for (nth, (change, holds)) in others.into_iter().enumerate() {
        assert_eq!(
            write(&cluster, nth % 3, &nth.to_string(), change).await["holds"],
            holds,
            "{nth}"
        );
    }
    assert_eq!(stuck.end().await, 204);
    assert_eq!(write(&cluster, 1, "again", change("revoke", "ana")).await["holds"], counts(0, 0));
}

#[tokio::test]
async fn a_later_block_counts_a_stuck_session_and_a_later_tuple_does_not() {
    let cluster = cluster(1, 0).await;
    fs::write(cluster.dir().join("model.json"), MODEL).unwrap();
    let nurse = "user:ana nurse ward:4 --store ehr";
    run(&cluster, &["store create ehr", "model write ehr model.json", &format!("grant {nurse}")])
        .await;
    let _stuck = hold(&cluster, 0, "user:ana nurse ward:4 ehr").await;
    cluster.inforce(&format!("revoke {nurse}")).run().await.ended(3, "1 session may still be open");
    await_metric(&cluster, "holds_unconfirmed_total 1").await;
    for line in [&format!("revoke {nurse}"), "grant user:ana blocked chart:1 --store ehr"] {
        cluster.inforce(line).run().await.ended(3, "1 session may still be open");
    }
    run(&cluster, &[&format!("grant {nurse}")]).await;
}

#[tokio::test]
async fn a_later_join_counts_a_stuck_session_only_if_its_group_is_suspended() {
    let cluster = cluster(1, 0).await;
    run(&cluster, &["grant ana read ward/4", "join bo leavers", "suspend leavers"]).await;
    let _stuck = hold(&cluster, 0, "ana read ward/4").await;
    cluster.inforce("revoke ana read ward/4").run().await.ended(3, "1 session may still be open");
    await_metric(&cluster, "holds_unconfirmed_total 1").await;
    run(&cluster, &["join ana staff", "join cy leavers"]).await;
    cluster.inforce("join ana leavers").run().await.ended(3, "1 session may still be open");
}
