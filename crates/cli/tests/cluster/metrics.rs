//! docs/metrics.md says just what nodes, relays and agents export, and which alerts use each metric.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use reqwest::Method;
use serde_json::json;
use tempfile::TempDir;

use crate::harness::{Cluster, eventually, http, reader};

const REFERENCE: &str = include_str!("../../../../docs/metrics.md");
const ALERTS: &str = include_str!("../../../../deploy/monitoring/alerts.yml");

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Metric {
    name: String,
    kind: String,
    labels: BTreeSet<String>,
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_').filter(|word| !word.is_empty())
}

/// Each row of the reference, with its alerts.
fn documented() -> BTreeMap<Metric, BTreeSet<&'static str>> {
    let row = |line: &'static str| {
        let cells = Vec::from_iter(line.split('|').map(|cell| cell.trim_matches([' ', '`'])));
        let ["", name, kind, labels, _, alerts, ""] = cells[..] else { panic!("{line}") };
        let labels = words(labels).map(String::from).collect();
        (Metric { name: name.into(), kind: kind.into(), labels }, words(alerts).collect())
    };
    REFERENCE.lines().filter(|line| line.starts_with("| `inforce_")).map(row).collect()
}

/// The metrics in a scrape. Only a sample shows the labels, so one that has none is left out.
fn exported(scrape: &str) -> impl Iterator<Item = Metric> {
    scrape.split("# TYPE ").skip(1).filter_map(|family| {
        let (name, kind) = family.lines().next()?.split_once(' ')?;
        let sample = family.lines().skip(1).find(|line| !line.starts_with('#'))?;
        let pairs = sample.split(['{', ',']).skip(1);
        let labels = pairs.filter_map(|pair| Some(pair.split_once('=')?.0.to_owned())).collect();
        let suffix = if kind == "counter" { "_total" } else { "" };
        Some(Metric { name: format!("{name}{suffix}"), kind: kind.into(), labels })
    })
}

async fn scrape(url: &str) -> String {
    http(Method::GET, format!("{url}/metrics")).send().await.unwrap().text().await.unwrap()
}

#[tokio::test]
async fn the_reference_lists_just_the_metrics_that_are_exported() {
    // Some metrics need a decision log, a probe, an archiver, a check over HTTP or a refusal.
    let dir = TempDir::new().unwrap();
    let report = dir.path().join("report");
    fs::write(&report, "well\n").unwrap();
    let log = format!("--decision-log={}", dir.path().display());
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 1;
        config.sites = 1;
        config.node_args = vec![log.clone()];
        config.server.http = true;
        config.server.args = vec![log.clone(), format!("--probe-report={}", report.display())];
    });
    let cluster = cluster.await;
    let node = &cluster.nodes()[0];
    let agent = cluster.server(0).url.clone().unwrap();
    let _archiver = cluster.archiver().await;
    cluster.write([reader("ana").grant()]).await;
    let check = json!({"subject": "ana", "action": "read", "resource": "ward/4"});
    http(Method::POST, format!("{agent}/v1/check")).json(&check).send().await.unwrap();

    let mut seen = BTreeSet::new();
    let mut scrape_until = async |url: &str, sample: &str| {
        eventually(sample, async || scrape(url).await.contains(sample)).await;
        seen.extend(exported(&scrape(url).await));
    };
    scrape_until(&node.url, "inforce_archive_lag_seconds").await;
    scrape_until(&cluster.relays()[0].url, "inforce_relay_ready 1").await;
    node.kill();
    scrape_until(&agent, "inforce_agent_refusing{").await;

    let documented = BTreeSet::from_iter(documented().into_keys());
    let missing = Vec::from_iter(seen.difference(&documented));
    let extra = Vec::from_iter(documented.difference(&seen));
    assert!(seen == documented, "docs/metrics.md lacks {missing:#?} and has invented {extra:#?}");
}

#[test]
fn the_reference_names_just_the_alerts_that_use_each_metric() {
    let mut users = BTreeMap::<_, BTreeSet<_>>::new();
    for rule in ALERTS.split("- alert: ").skip(1) {
        let alert = rule.lines().next().unwrap();
        let (expression, _) = rule.split_once("labels:").unwrap();
        for series in words(expression).filter(|word| word.starts_with("inforce_")) {
            users.entry(series.trim_end_matches("_bucket")).or_default().insert(alert);
        }
    }
    for (Metric { name, .. }, alerts) in documented() {
        assert_eq!(alerts, users.remove(name.as_str()).unwrap_or_default(), "{name}");
    }
    assert!(users.is_empty(), "docs/metrics.md lacks {users:?}");
}
