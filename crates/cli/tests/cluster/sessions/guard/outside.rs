//! The guard among other people's programs: nginx with the manual's settings in front, and Node's `ws`,
//! Chromium and a slow curl as clients. Every message carries the time at which it was sent.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{env, fs};

use inforce_api::{Grant, WriteRequest};
use inforce_local::{Port, Process};
use inforce_protocol::LeaseLength;
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::super::{cluster, counts};
use super::door::{CLIENT, SECRET, TLS, write_credentials};
use super::{Guarded, block_of_the_manual};
use crate::harness::{BINARY, Cluster, eventually, http, reader};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Two WebSockets, a stream of events, a download and an upload. Seven of their ends hear stamps.
const SESSIONS: u32 = 5;
const LISTENERS: usize = 7;

/// What one end of a session has heard.
#[derive(Debug, Deserialize)]
struct End {
    latest_ms: Option<u128>,
    is_closed: bool,
}

struct Stage {
    guarded: Guarded,
    nginx: Process,
    peers: Process,
    application: Port,
    _front: Port,
    /// Each round has a ward of its own, so that a slow reader need not hold up the next.
    ward: usize,
    /// The ward and the time of each receipt.
    receipts: Vec<(usize, u128)>,
}

impl Stage {
    async fn start(cluster: Cluster, is_encrypted: bool) -> Self {
        let dir = cluster.dir().to_owned();
        write_credentials(&dir);
        let front = Port::any().unwrap();
        let application = Port::any().unwrap();
        let mut flags = format!("--upstream=http://{} --drain=0s", application.address());
        let mut site = block_of_the_manual("nginx", 0).to_owned();
        if is_encrypted {
            flags += &format!(" {TLS} {CLIENT} --secret-file=DIR/secret");
            let remote = block_of_the_manual("nginx", 1).replace("THE-SECRET", SECRET);
            site = site.replace("proxy_pass http://guard;", &remote.replace("ca.pem", "ours.pem"));
        }
        let guarded = Guarded::on(cluster, &flags).await;

        let site = site.replace("127.0.0.1:7490", &guarded.address().to_string());
        let site = site.replace("127.0.0.1:8080", &front.address().to_string());
        let kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let temporary = kinds.map(|it| format!("{it}_temp_path temp;")).concat();
        // In one process, so that killing it leaves no worker behind.
        let whole = format!(
            "daemon off; master_process off; pid nginx.pid; error_log stderr; events {{}} http {{ \
             access_log off; client_max_body_size 0; proxy_request_buffering off; {temporary} {site} }}"
        );
        fs::write(dir.join("nginx.conf"), whole).unwrap();
        fs::copy(format!("{ROOT}/examples/proxies/users"), dir.join("users")).unwrap();
        let start = |name: &str, line: String| {
            let script = format!("cd '{}' && exec {line}", dir.display());
            let process =
                Process::new(["/bin/sh", "-c", &script].map(String::from).into(), dir.join(name));
            process.start().unwrap();
            process
        };
        let nginx = start("nginx.log", "nginx -e stderr -p . -c nginx.conf".into());
        let script = format!("{ROOT}/crates/cli/tests/cluster/sessions/guard/peers.cjs");
        let ports = format!("{} {}", application.address().port(), front.address().port());
        let peers = start("peers.log", format!("node '{script}' {ports}"));
        Self { guarded, nginx, peers, application, _front: front, ward: 100, receipts: Vec::new() }
    }

    async fn ask(&self, path: &str) -> Option<BTreeMap<String, End>> {
        assert!(self.nginx.is_running() && self.peers.is_running());
        let url = format!("http://{}/control/{path}", self.application.address());
        http(Method::GET, url).send().await.ok()?.error_for_status().ok()?.json().await.ok()
    }

    fn grant(&self) -> Grant {
        Grant::new("ana", "nurse", &format!("ward/{}", self.ward)).unwrap()
    }

    /// Returns once stamps flow in every session. After a fault, that may take more than one try.
    async fn open(&mut self) {
        for _ in 0..10 {
            self.ward += 1;
            self.guarded.cluster.write([self.grant().grant()]).await;
            self.guarded.await_readiness(200).await;
            let path = format!("open/{}", self.ward);
            eventually("the browser is ready", async || self.ask(&path).await.is_some()).await;
            let mut ends = BTreeMap::new();
            eventually("every session flows, or one has failed", async || {
                ends = self.ask(&format!("ends/{}", self.ward)).await.unwrap();
                ends.values().filter(|it| it.latest_ms.is_some()).count() == LISTENERS
                    || ends.values().any(|it| it.is_closed)
            })
            .await;
            if ends.values().all(|it| !it.is_closed) {
                return;
            }
            println!("{ends:?}");
        }
        panic!("the sessions never opened");
    }

    async fn revoke(&mut self) -> Value {
        let request = WriteRequest::new(vec![self.grant().revoke()]);
        let receipt = self.guarded.cluster.client.write_with_receipt(&request).await.unwrap();
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
        self.receipts.push((self.ward, now.as_millis()));
        // Time for stamps from after the receipt to be sent.
        sleep(Duration::from_millis(50)).await;
        json!(receipt)
    }

    async fn healthy_round(&mut self) {
        self.open().await;
        let receipt = self.revoke().await;
        assert_eq!(receipt["holds"], counts(SESSIONS, 0), "{receipt}");
        assert_eq!(receipt["verdict"], "verified");
    }

    /// The revocation comes between the `fault` and its `cure`.
    async fn round(&mut self, member: &Process, fault: fn(&Process), cure: fn(&Process)) {
        self.open().await;
        fault(member);
        self.revoke().await;
        cure(member);
    }

    async fn assert_that_no_later_stamp_arrived(&self) {
        for &(ward, receipt_ms) in &self.receipts {
            let mut ends = BTreeMap::new();
            eventually("every end has closed", async || {
                ends = self.ask(&format!("ends/{ward}")).await.unwrap();
                let is_early = |it: &End| it.latest_ms.is_none_or(|it| it <= receipt_ms);
                assert!(ends.values().all(is_early), "the receipt came at {receipt_ms}: {ends:?}");
                ends.values().all(|it| it.is_closed)
            })
            .await;
            assert_eq!(ends.len(), 2 * SESSIONS as usize, "{ends:?}");
            let latest_ms = ends.values().filter_map(|it| it.latest_ms).max().unwrap();
            println!("ward {ward}: the last stamp is {} ms before", receipt_ms - latest_ms);
        }
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        eprintln!("{}\n{}", self.nginx.log_tail(), self.peers.log_tail());
    }
}

fn restart(member: &Process) {
    member.restart().unwrap();
}

#[tokio::test]
#[ignore = "needs nginx, Node and Chromium: run `cargo xtask test guard`"]
async fn no_later_stamp_arrives_while_members_are_killed_and_paused() {
    let mut stage = Stage::start(cluster(1, 0).await, false).await;
    stage.healthy_round().await;
    let agent = stage.guarded.cluster.server(0);
    for (fault, cure) in
        [(Process::freeze as fn(&Process), Process::thaw as fn(&Process)), (Process::kill, restart)]
    {
        let leader = stage.guarded.cluster.leader().await.unwrap();
        stage.round(&leader, fault, cure).await;
        stage.round(&agent, fault, cure).await;
        stage.open().await;
        fault(&stage.guarded.process);
        stage.revoke().await;
        cure(&stage.guarded.process);
    }
    stage.assert_that_no_later_stamp_arrived().await;
}

#[tokio::test]
#[ignore = "needs nginx, Node, Chromium and the last release: run `cargo xtask test guard`"]
async fn no_later_stamp_arrives_over_tls_while_the_last_release_is_upgraded() {
    let cluster = Cluster::start_with(|config| {
        config.binary = env::var_os("LAST_RELEASE").expect("LAST_RELEASE is its binary").into();
        config.servers = 1;
        config.server.lease = Some(LeaseLength::MAX);
    });
    let mut stage = Stage::start(cluster.await, true).await;
    stage.healthy_round().await;
    let upgrade = |member: &Process| {
        member.terminate();
        member.edit_argv(|argv| argv[0] = BINARY.into());
    };
    for (nth, node) in stage.guarded.cluster.nodes().to_vec().iter().enumerate() {
        stage.round(node, upgrade, |_| {}).await;
        node.stop().await;
        node.start().unwrap();
        stage.guarded.cluster.wait_for_node(nth).await.unwrap();
    }
    let agent = stage.guarded.cluster.server(0);
    stage.round(&agent, upgrade, |_| {}).await;
    agent.stop().await;
    agent.start().unwrap();
    // An agent of the last release cannot sign off, and its sessions are given their time.
    eventually("no server is unheard", async || {
        let request = WriteRequest::new(vec![reader("nobody").revoke()]);
        let receipt = stage.guarded.cluster.client.write_with_receipt(&request).await.unwrap();
        json!(receipt)["holds"]["servers_unheard"].as_u64().unwrap_or(0) == 0
    })
    .await;
    stage.healthy_round().await;
    stage.assert_that_no_later_stamp_arrived().await;
}
