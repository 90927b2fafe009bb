//! Searches all the bytes that a scoped server or relay can get for a word of another team's.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use inforce_faults::Wipe;
use inforce_link::{Frame, Link, Purpose};
use inforce_local::Process;
use inforce_protocol::sharing::{Offer, Source, Ticket};
use inforce_protocol::{
    CacheRequest, FromFeeder, FromRelay, Head, Incarnation, Mark, Position, ToFeeder, ToRelay, Want,
};
use serde_json::{Value, json};

use super::{MODEL, OUT, answers, ask, viewer};
use crate::certificates::dialer;
use crate::harness::{Cluster, TIMEOUT, eventually};
use crate::relays::metric;

/// Is in every kind of name and text that the other team writes.
const SECRET: &str = "psychiatry";

/// Is in a name of the scoped team's own, so that a search which can find nothing fails.
const OWN: &str = "espresso";

fn has(bytes: &[u8], word: &str) -> bool {
    memchr::memmem::find(bytes, word.as_bytes()).is_some()
}

#[track_caller]
fn assert_only_own(what: &str, bytes: &[u8]) {
    assert!(has(bytes, OWN), "{what} lacks its own store");
    assert!(!has(bytes, SECRET), "{what} has another store's");
}

impl Cluster {
    /// Writes a store, a model, conditions, grants and a group, partly in a request that is staged.
    /// The last write is the scoped team's.
    async fn write_secrets(&self, round: u32) -> Position {
        let name = format!("{SECRET}{round}");
        let mut model: Value = serde_json::from_str(MODEL).unwrap();
        model["conditions"] = json!({SECRET: {"name": SECRET, "expression": format!("x == '{name}'"),
            "parameters": {"x": {"type_name": "TYPE_NAME_STRING"}}}});
        model["type_definitions"][1]["metadata"]["relations"]["viewer"]["directly_related_user_types"]
            [1] = json!({"type": "user", "condition": SECRET});
        self.send_json(json!([{"op": "create_store", "name": name}])).await;
        self.send_json(json!([{"op": "write_model", "store": name, "definition": model}])).await;
        let mut conditional = viewer(&name, "ana", &name);
        conditional["condition"] = json!({"name": SECRET, "context": {"x": name}});
        self.send_json(json!([
            conditional,
            {"op": "grant", "subject": "ana", "action": name, "resource": name},
            {"op": "set_parent", "resource": format!("{name}/1"), "parent": name},
            {"op": "join", "subject": "ana", "group": format!("group/{name}")},
            {"op": "join", "subject": format!("group/{name}"), "group": "group/staff"},
        ]))
        .await;
        let charts = (0..5_000).map(|nth| viewer("ehr", &format!("{name}-{nth}"), &name));
        self.send_json(charts.collect()).await;
        self.send_json(json!([{"op": "delete_store", "store": name}])).await;
        let own = viewer("cafe", &format!("{OWN}{round}"), "1");
        self.write([serde_json::from_str(&own.to_string()).unwrap()]).await.position
    }

    async fn dial_as(&self, tls: &Path, purpose: Purpose) -> Link {
        dialer(tls).dial(&self.nodes()[0].address, purpose).await.unwrap()
    }

    /// All that the holder of `tls` is sent for asking for a snapshot, and the head among that.
    async fn snapshot_for(&self, tls: &Path) -> (Vec<u8>, Option<Head>) {
        let mut link = self.dial_as(tls, Purpose::Feed).await;
        link.send(&ToFeeder::Load).await.unwrap();
        let mut bytes = Vec::new();
        let mut head = None;
        while let Ok(message) = link.receive_within::<FromFeeder>(TIMEOUT).await {
            bytes.extend(postcard::to_stdvec(&message).unwrap());
            if let FromFeeder::Snapshot(sent) = message {
                head = Some(sent);
            }
        }
        (bytes, head)
    }

    /// Asks for the log after `applied`, as the server or the relay that holds `tls` can.
    async fn follow_as(&self, tls: &Path, head: &Head, applied: Mark) -> Follower {
        let origin = head.history.origin();
        let is_relay = dialer(tls).credentials().identity().site().is_some();
        let mut link =
            self.dial_as(tls, if is_relay { Purpose::Follow } else { Purpose::Lease }).await;
        let request = if is_relay {
            link.receive_frame().await.unwrap();
            Frame::encode(&ToFeeder::Follow { origin, applied, all: true })
        } else {
            Frame::encode(&report(head, applied))
        };
        link.send_frame(&request).await.unwrap();
        Follower { link, is_relay, head: head.clone() }
    }
}

fn report(head: &Head, applied: Mark) -> ToRelay {
    ToRelay::Request(CacheRequest {
        incarnation: Incarnation([7; 16]),
        id: Default::default(),
        origin: head.history.origin(),
        applied,
        want: Want::Nothing,
        follow: Some(1),
        health: Default::default(),
    })
}

struct Follower {
    link: Link,
    is_relay: bool,
    head: Head,
}

impl Follower {
    /// All that it is sent up to `end`, unless it is told to load afresh instead.
    async fn bytes_until(mut self, end: Position) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        while self.head.history.position() < end {
            let range = if self.is_relay {
                let message = self.link.receive_within(TIMEOUT).await.unwrap();
                bytes.extend(postcard::to_stdvec(&message).unwrap());
                match message {
                    FromFeeder::Range(range) => range,
                    FromFeeder::Compacted => return None,
                    _ => continue,
                }
            } else {
                let message = self.link.receive_within(TIMEOUT).await.unwrap();
                bytes.extend(postcard::to_stdvec(&message).unwrap());
                match message {
                    FromRelay::Range(range) => range,
                    FromRelay::Rescoped => return None,
                    _ => continue,
                }
            };
            self.head = self.head.after(&range).unwrap();
            if !self.is_relay {
                self.link.send(&report(&self.head, self.head.history.mark())).await.unwrap();
            }
        }
        Some(bytes)
    }
}

/// The pages that a child of this process has in memory, its regions among them.
fn memory_of(process: &Process) -> Vec<u8> {
    const PAGE: u64 = 4_096;
    let folder = format!("/proc/{}", process.pid().unwrap());
    let [memory, pages] =
        ["mem", "pagemap"].map(|it| File::open(format!("{folder}/{it}")).unwrap());
    let mut bytes = Vec::new();
    for line in fs::read_to_string(format!("{folder}/maps")).unwrap().lines() {
        let Some((addresses, _)) = line.split_once(" rw") else { continue };
        let (first, end) = addresses.split_once('-').unwrap();
        let [first, end] = [first, end].map(|it| u64::from_str_radix(it, 16).unwrap() / PAGE);
        // A region reserves 32 GiB, and fills them from the start.
        let mut entries = vec![[0; 8]; (end - first).min(1 << 18) as usize];
        pages.read_exact_at(entries.as_flattened_mut(), first * 8).unwrap();
        for (page, _) in (first..).zip(entries).filter(|(_, entry)| entry[7] >> 6 != 0) {
            let mut content = [0; PAGE as usize];
            // It may have been unmapped meanwhile.
            memory.read_exact_at(&mut content, page * PAGE).ok();
            bytes.extend_from_slice(&content);
        }
    }
    bytes
}

#[tokio::test]
async fn no_other_store_reaches_a_link_a_snapshot_a_checkpoint_or_the_memory() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.sites = 1;
        config.relays_per_site = 1;
        config.server.site = Some(0);
        config.server.args = vec!["--share=127.0.0.1:0".into()];
    })
    .await;
    let relay = &cluster.relays()[0];
    let server = cluster.plan_server(&cluster.config().server).unwrap();
    cluster.add_two_teams().await;
    cluster.scope("relay-1 --relays --stores cafe").await;
    cluster.scope("server-1 --stores cafe").await;
    // So that the other team's tuples travel in parts too.
    cluster.scope(&format!("{SECRET}-1 --stores ehr --grants")).await;
    cluster.write_secrets(1).await;
    server.start().unwrap();
    cluster.wait_for_servers(&cluster.servers()).await.unwrap();

    let mut heads = Vec::new();
    for tls in [&server.tls, &relay.tls] {
        let (snapshot, head) = cluster.snapshot_for(tls).await;
        assert_only_own("a snapshot", &snapshot);
        heads.push((tls, head.unwrap()));
    }
    let end = cluster.write_secrets(2).await;
    for (tls, head) in heads {
        let onward = cluster.follow_as(tls, &head, head.history.mark()).await;
        assert_only_own("a link", &onward.bytes_until(end).await.unwrap());
        let from_the_start = cluster.follow_as(tls, &head, Mark::default()).await;
        assert_eq!(from_the_start.bytes_until(end).await, None);
    }

    assert_eq!(ask(&server, Some("cafe"), &format!("{OWN}2")).await, "allow");
    let checkpoint = server.data.join("checkpoint");
    eventually("it has a checkpoint", async || checkpoint.exists()).await;
    assert_only_own("the checkpoint", &fs::read(checkpoint).unwrap());
    assert_only_own("the region", &fs::read(&server.cache).unwrap());
    assert_only_own("the agent's memory", &memory_of(&server));
    assert_only_own("the relay's memory", &memory_of(relay));

    // The next snapshot is cut from the relay's own copy, which has followed the same parts.
    eventually("the relay has caught up", async || metric(relay, "region_position").await >= end.0)
        .await;
    server.stop().await;
    server.wipe().and_then(|()| server.start()).unwrap();
    cluster.wait_for_servers(&cluster.servers()).await.unwrap();
    assert_eq!(ask(&server, Some("cafe"), &format!("{OWN}2")).await, "allow");
}

#[tokio::test]
async fn a_server_is_sent_to_load_only_from_peers_of_its_own_scope() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    cluster.add_two_teams().await;
    let servers = [(); 5].map(|()| cluster.plan_server(&cluster.config().server).unwrap());
    cluster.scope("server-2 --stores ehr").await;
    cluster.scope("server-3 server-4 --stores cafe").await;
    cluster.write_secrets(1).await;
    eventually("all are in one wave", async || {
        let mut links = Vec::new();
        let mut sources = Vec::new();
        for server in &servers {
            let mut link = cluster.dial_as(&server.tls, Purpose::Share).await;
            link.send(&Offer { port: 1, ticket: Ticket([7; 16]) }).await.unwrap();
            let _records = link.receive_frame().await.unwrap();
            let source: Option<Source> = link.receive().await.unwrap();
            sources.push(source.map(|it| it.name.to_string()).unwrap_or_default());
            links.push(link);
        }
        let mut shared = Vec::new();
        loop {
            match links[2].receive().await.unwrap() {
                FromFeeder::Part(part) if part.is_empty() => break,
                message => shared.extend(postcard::to_stdvec(&message).unwrap()),
            }
        }
        assert_only_own("a shared snapshot", &shared);
        let expected = ["", "", "", "server-3", "server-1"];
        assert!(
            sources.iter().zip(expected).all(|(it, peer)| it.is_empty() || it == peer),
            "{sources:?}"
        );
        sources == expected
    })
    .await;
}

/// A node that lags, or one that was restored from an older backup, is in the same position.
#[tokio::test]
async fn a_certificate_for_a_scope_that_a_node_has_not_heard_of_gets_nothing() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    cluster.add_two_teams().await;
    cluster.write_secrets(1).await;
    let tls = cluster.dir().join("cafe-1");
    cluster
        .inforce("cert issue cache cafe-1 --scoped --ca ca --out cafe-1")
        .run()
        .await
        .succeeded();
    cluster.inforce("cert renew cafe-1 --ca ca").run().await.succeeded();
    let (reply, _) = cluster.snapshot_for(&tls).await;
    let Ok((FromFeeder::Uncovered(records), [])) = postcard::take_from_bytes(&reply) else {
        panic!("it was sent {reply:?}");
    };
    assert!(!records.is_empty(), "it must still hear which history is in use");
    let mut link = cluster.follow_as(&tls, &Head::default(), Mark::default()).await.link;
    assert_eq!(link.receive::<FromRelay>().await.unwrap(), FromRelay::Records(records));
    assert!(link.receive_frame().await.is_err());
    cluster.scope("cafe-1 --stores cafe").await;
    assert_only_own("a snapshot", &cluster.snapshot_for(&tls).await.0);

    cluster.inforce("cert tokens cafe-2 --stores cafe --out tokens").run().await.succeeded();
    let node = &cluster.nodes()[0].address;
    let enrol =
        format!("cert enrol --tls cafe-2 --enrol-token-file tokens/cafe-2.token --node {node}");
    cluster.inforce(&enrol).run().await.succeeded();
    let tls = cluster.dir().join("cafe-2");
    let certificate = fs::read_to_string(tls.join("cert.pem")).unwrap();
    assert!(inforce_link::Certificate::from_pem(&certificate).unwrap().is_scoped);
    assert_only_own("a snapshot", &cluster.snapshot_for(&tls).await.0);
}

#[tokio::test]
async fn a_checkpoint_of_another_scope_is_never_brought_up_to_date() {
    let cluster = Cluster::start(2).await;
    cluster.add_two_teams().await;
    let [scoped, whole] = [0, 1].map(|nth| cluster.server(nth));
    Process::stop_all([&**scoped, &**whole]).await;
    cluster.scope("server-1 --stores cafe").await;
    let checkpoint = whole.data.join("checkpoint");
    fs::remove_file(&checkpoint).ok();
    whole.start().unwrap();
    eventually("it has a checkpoint", async || checkpoint.exists()).await;
    fs::copy(checkpoint, scoped.data.join("checkpoint")).unwrap();
    cluster.send_json(json!([viewer("ehr", "bo", "1")])).await;
    scoped.start().unwrap();
    cluster.wait_for_servers(&cluster.servers()).await.unwrap();
    assert_eq!(answers(&scoped).await, ["allow", OUT, OUT]);
}

#[tokio::test]
async fn a_relay_says_that_it_has_skipped_the_log_from_before_its_own_scope() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.sites = 1;
        config.relays_per_site = 1;
    })
    .await;
    let relay = &cluster.relays()[0];
    let server = cluster.plan_server(&cluster.config().server).unwrap();
    cluster.add_two_teams().await;
    cluster.scope("server-1 --stores cafe").await;
    let head = cluster.snapshot_for(&server.tls).await.1.unwrap();
    cluster.scope("relay-1 --relays --stores cafe,ehr").await;
    let before = head.history.position().0;
    eventually("it has loaded afresh", async || metric(relay, "region_position").await > before)
        .await;

    let address = relay.address.to_string();
    let name = relay.name.parse().unwrap();
    let mut link =
        dialer(&server.tls).dial_relay(name, relay.site, &address, Purpose::Lease).await.unwrap();
    link.send(&report(&head, head.history.mark())).await.unwrap();
    loop {
        match link.receive_within(TIMEOUT).await.unwrap() {
            FromRelay::Grant(_) | FromRelay::Records(_) => {}
            said => return assert_eq!(said, FromRelay::Skipped),
        }
    }
}
