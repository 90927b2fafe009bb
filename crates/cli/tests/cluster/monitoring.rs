//! A real Prometheus watches a cluster, with the configuration, rules and dashboard that we ship.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use inforce_api::{Change, Grant, Timestamp};
use inforce_local::{Port, Process};
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Cluster, LEASE, eventually, http, reader};

const SHIPPED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/monitoring");

/// A rate needs two samples in its window, on a busy machine too.
const RATE_WINDOW: &str = "1m";

fn shipped(file: &str) -> String {
    fs::read_to_string(Path::new(SHIPPED).join(file)).unwrap()
}

struct Prometheus {
    port: Port,
    _process: Process,
}

impl Prometheus {
    /// It differs from the shipped one only in looking every second, and without TLS.
    fn watch(cluster: &Cluster) -> Self {
        let port = Port::any().unwrap();
        let dir = cluster.dir().join("prometheus");
        let targets = |urls: Vec<String>| {
            let targets: Vec<_> = urls.iter().map(|url| url.replace("http://", "")).collect();
            json!([{"targets": targets, "labels": {"__scheme__": "http"}}]).to_string()
        };
        let relays = Vec::from_iter(cluster.relays().iter().map(|relay| {
            let labels = json!({"__scheme__": "http", "site": relay.site});
            json!({"targets": [relay.url.replace("http://", "")], "labels": labels})
        }));
        let files = [
            ("prometheus.yml", shipped("prometheus.yml").replace("15s", "1s")),
            ("alerts.yml", shipped("alerts.yml")),
            ("https-ca.pem", fs::read_to_string(cluster.operator_tls().join("ca.pem")).unwrap()),
            ("nodes.yml", targets(cluster.nodes().iter().map(|it| it.url.clone()).collect())),
            ("relays.yml", json!(relays).to_string()),
            (
                "agents.yml",
                targets(cluster.servers().iter().flat_map(|it| it.url.clone()).collect()),
            ),
        ];
        fs::create_dir(&dir).unwrap();
        files.iter().for_each(|(name, text)| fs::write(dir.join(name), text).unwrap());
        let argv = vec![
            "prometheus".to_owned(),
            format!("--config.file={}/prometheus.yml", dir.display()),
            format!("--storage.tsdb.path={}/data", dir.display()),
            format!("--web.listen-address={}", port.address()),
        ];
        let process = Process::new(argv, dir.join("log"));
        process.start().unwrap();
        Self { port, _process: process }
    }

    /// The series that `query` gives, and none while Prometheus is starting.
    async fn series(&self, query: &str) -> Vec<Value> {
        let url = format!("http://{}/api/v1/query", self.port.address());
        let url = reqwest::Url::parse_with_params(&url, [("query", query)]).unwrap();
        let reply = http(Method::GET, url.into()).send().await;
        let Some(reply) = reply.ok().filter(|it| it.status() != 503) else { return Vec::new() };
        let reply: Value = reply.json().await.unwrap();
        reply["data"]["result"].as_array().unwrap_or_else(|| panic!("{query}: {reply}")).clone()
    }

    async fn sees(&self, query: &str) {
        eventually(query, async || !self.series(query).await.is_empty()).await;
    }

    /// Pending counts: how long each alert waits is tested with `promtool`, on simulated time.
    async fn raises(&self, alerts: &[&str]) {
        for alert in alerts {
            self.sees(&format!("ALERTS{{alertname='Inforce{alert}'}}")).await;
        }
    }
}

fn metrics_named_in(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words.filter(|word| word.starts_with("inforce_")).collect()
}

fn dashboard_queries() -> Vec<String> {
    let dashboard: Value = serde_json::from_str(&shipped("dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let targets = panels.flat_map(|panel| panel["targets"].as_array().unwrap());
    targets
        .map(|it| it["expr"].as_str().unwrap().replace("$__rate_interval", RATE_WINDOW))
        .collect()
}

/// The states in a node's gauge of caches, each with whether any cache is in it.
async fn cache_states(cluster: &Cluster) -> Vec<(String, bool)> {
    let scrape = cluster.http(0, Method::GET, "/metrics").send().await.unwrap();
    let scrape = scrape.text().await.unwrap();
    let series = scrape.lines().filter_map(|line| line.strip_prefix("inforce_caches{"));
    series.filter_map(|it| it.split_once("} ")).map(|(state, n)| (state.into(), n != "0")).collect()
}

#[tokio::test]
async fn a_server_that_freezes_passes_through_every_state_that_the_gauge_of_caches_has() {
    let cluster = Cluster::start(1).await;
    let mut unseen: BTreeSet<_> = cache_states(&cluster).await.into_iter().map(|it| it.0).collect();
    assert!(!unseen.is_empty());
    let watch = eventually("every state has been seen", async || {
        for (state, _) in cache_states(&cluster).await.iter().filter(|(_, is_seen)| *is_seen) {
            unseen.remove(state);
        }
        unseen.is_empty()
    });
    let freeze_now_and_then = async {
        loop {
            cluster.wait_for_servers(&cluster.servers()).await.unwrap();
            tokio::time::sleep(LEASE).await;
            cluster.server(0).freeze();
            cluster.write([reader("ana").grant()]).await;
            tokio::time::sleep(LEASE).await;
            cluster.server(0).thaw();
        }
    };
    tokio::select! { () = watch => {} () = freeze_now_and_then => {} }
}

#[tokio::test]
#[ignore = "it needs Prometheus; `cargo xtask test deploy` runs it"]
async fn every_metric_that_we_rely_on_exists_and_real_faults_raise_their_alerts() {
    let probe_dir = tempfile::tempdir().unwrap();
    let report = probe_dir.path().join("report");
    let cluster = Cluster::start_with(|config| {
        config.servers = 3;
        config.sites = 1;
        config.server.http = true;
        config.server.args = vec![format!("--probe-report={}", report.display())];
    });
    let cluster = cluster.await;
    let prometheus = Prometheus::watch(&cluster);
    let nodes = cluster.nodes();
    let _archiver = cluster.archiver().await;
    let _probe = cluster.inforce("probe --report").arg(&report).spawn();
    let busy = cluster.under_load(async |_| {
        prometheus.sees("sum(up) == 8").await;
        prometheus.sees("sum(rate(inforce_write_wait_seconds_count[1m])) > 0").await;
    });
    busy.await;
    // Until the first scrape no majority was in sight, and speed is for the benchmark to judge.
    prometheus.sees("absent(ALERTS{alertname!='InforceWritesSlow'})").await;

    cluster
        .inforce("cert renew --valid-for 1day --ca ca")
        .arg(&nodes[0].tls)
        .run()
        .await
        .succeeded();
    cluster
        .inforce("cert renew --valid-for 1day --ca ca")
        .arg(&cluster.server(0).tls)
        .run()
        .await
        .succeeded();
    prometheus.sees("count(ALERTS{alertname='InforceCertificateExpiring'}) == 2").await;

    let open = "break-glass open read ward/4 --reason drill";
    cluster.run_all(&["grant root break-glass:read ward/4", open]).await;
    prometheus.raises(&["GlassBroken"]).await;

    let issue = "admin issue-token okta --expires";
    cluster.run_all(&["admin appoint okta --provision", &format!("{issue} 20d")]).await;
    cluster.run_all(&[&format!("{issue} 3s")]).await;
    prometheus.raises(&["TokenExpiring", "TokenExpired"]).await;

    cluster.server(2).kill();
    nodes[2].kill();
    cluster.relays()[1].kill();
    prometheus.raises(&["AgentDown", "RelayDown", "NodeDown", "NoNodeToSpare"]).await;

    let Grant { subject, action, resource } = reader("locum");
    let expires_at = Some(Timestamp::now() + Duration::from_secs(5));
    cluster.write([Change::Grant { subject, action, resource, expires_at }]).await;
    nodes[1].kill();
    prometheus
        .raises(&["NoMajority", "ServerRefusing", "ManyServersRefusing", "ExpiryOverdue"])
        .await;
    prometheus.raises(&["RelayNotReady", "SiteWithoutRelay"]).await;

    let rules = shipped("alerts.yml");
    let queries = dashboard_queries();
    let runbook = shipped("../../docs/runbook.md");
    for metric in metrics_named_in(&[rules, runbook, queries.join(" ")].join(" ")) {
        prometheus.sees(metric).await;
    }
    for query in &queries {
        prometheus.sees(query).await;
    }
}
