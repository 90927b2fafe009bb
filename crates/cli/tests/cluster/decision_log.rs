//! The decision log, as a shipper finds it: from workers, agents and nodes.

use std::fs;
use std::path::Path;

use inforce_api::CheckRequest;
use reqwest::Method;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Cluster, TIMEOUT, http, inforce, reader, reply};

fn lines(directory: &Path, stream: &str) -> Vec<Value> {
    let files = fs::read_dir(directory).unwrap().map(Result::unwrap);
    let files = files.filter(|file| file.file_name().to_string_lossy().starts_with(stream));
    let text: String = files.map(|file| fs::read_to_string(file.path()).unwrap()).collect();
    let mut lines: Vec<Value> = text.lines().map(|it| serde_json::from_str(it).unwrap()).collect();
    lines.sort_by_key(|line| line["time"].as_str().unwrap().to_owned());
    lines
}

/// Each line's values for `keys`, between spaces.
fn summary(lines: &[Value], keys: &[&str]) -> Vec<String> {
    let word = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let words = |line: &Value| keys.iter().filter_map(|key| line.get(key)).map(word).collect();
    lines.iter().map(words).map(|words: Vec<_>| words.join(" ")).collect()
}

fn flag(directory: &TempDir) -> Vec<String> {
    vec!["--decision-log".into(), directory.path().display().to_string()]
}

#[tokio::test]
async fn each_check_is_recorded_once_whoever_answers_it() {
    let log = TempDir::new().unwrap();
    let wait_ms = TIMEOUT.as_millis() as u32 / 2;
    let cluster = Cluster::start_with(|it| {
        it.servers = 1;
        it.server.args = flag(&log);
    })
    .await;
    let server = cluster.server(0);
    let url = cluster.server(0).url.clone().unwrap();
    let written = cluster.write([reader("ana").grant()]).await;
    let check = |line: &str| {
        inforce(line).env("INFORCE_DECISION_LOG", log.path()).env("INFORCE_SERVER_NAME", "ward-7")
    };
    let local = |who: &str| check(&format!("check {who} read ward/4 --wait 30s --cache"));
    local("ana").arg(&server.cache).run().await.ended(0, "allow");
    local("bo").arg(&server.cache).run().await.ended(1, "deny");
    check("check cy read ward/4 --cache /nowhere").run().await.ended(75, "no cache");
    let post = |who: &str, at_least, wait_ms| {
        let request = CheckRequest { at_least, wait_ms: Some(wait_ms), ..reader(who).into() };
        reply(http(Method::POST, format!("{url}/v1/check")).json(&request))
    };
    assert_eq!(post("di", None, wait_ms).await.0, 200);
    let mut never = written.token;
    never.position.0 += 1_000_000;
    assert_eq!(post("ed", Some(never), 100).await.0, 503);
    let remote = format!("check ana read ward/4 --fallback {url} --fallback-timeout 30s");
    check(&remote).run().await.ended(0, "allow");
    let metrics = http(Method::GET, format!("{url}/metrics")).send().await.unwrap();
    assert!(metrics.text().await.unwrap().contains("inforce_agent_decision_log_dropped_total 0"));
    server.stop().await;

    let lines = lines(log.path(), "decisions-");
    let expected = [
        "check ana allow cache",
        "check bo deny cache",
        "check cy refused no_cache",
        "check di deny cache",
        "check ed refused behind",
        "fallback ana allow cache",
        "check ana allow neighbour",
    ];
    assert_eq!(summary(&lines, &["event", "subject", "decision", "via", "reason"]), expected);
    assert_eq!(summary(&lines[..1], &["server", "action", "resource"]), ["ward-7 read ward/4"]);
    assert!(lines[0]["position"].as_u64().unwrap() >= written.position.0);
}

#[tokio::test]
async fn a_node_records_exports_and_questions_and_only_counts_a_flood_of_strangers() {
    const FLOOD: u64 = 500;
    let log = TempDir::new().unwrap();
    let cluster = Cluster::start_with(|config| config.node_args = flag(&log)).await;
    let written = cluster.write([reader("ana").grant()]).await;
    let explain = "/v1/explain?subject=ana&action=read&resource=ward/4";
    for path in ["/v1/export", "/v1/backup", "/v1/audit", explain, "/v1/status"] {
        assert_eq!(cluster.http(0, Method::GET, path).send().await.unwrap().status(), 200);
    }
    let search = json!({"subject": {"type": "user"}, "action": {"name": "read"},
        "resource": {"type": "ward", "id": "4"}});
    let dry_run = json!({"id": "try", "dry_run": true, "changes": [reader("ana").revoke()]});
    for (path, body) in [("/access/v1/search/subject", search), ("/v1/changes", dry_run)] {
        assert_eq!(reply(cluster.http(0, Method::POST, path).json(&body)).await.0, 200);
    }
    let url = format!("{}/v1/export?token=wrong-token", cluster.nodes()[0].url);
    let stranger = http(Method::GET, url).bearer_auth("wrong-token");
    for _ in 0..FLOOD {
        assert_eq!(stranger.try_clone().unwrap().send().await.unwrap().status(), 401);
    }
    let metrics = cluster.http(0, Method::GET, "/metrics").send().await.unwrap().text().await;
    cluster.nodes()[0].stop().await;

    let served = lines(log.path(), "requests-");
    let paths = "/v1/export /v1/backup /v1/audit /v1/explain /access/v1/search/subject /v1/changes";
    assert_eq!(summary(&served, &["path"]).join(" "), paths);
    assert_eq!(
        summary(&served[..1], &["administrator", "client", "status"]),
        ["root 127.0.0.1 200"]
    );
    assert!(served[0]["position"].as_u64().unwrap() >= written.position.0);
    assert_eq!(served[3]["query"], explain.split_once('?').unwrap().1);
    assert!(served[4]["question"].as_str().unwrap().contains("ward"));

    let failures = lines(log.path(), "failures-");
    let kept = failures.iter().filter(|line| line["event"] == "failed_sign_in").count() as u64;
    let dropped: u64 = failures.iter().filter_map(|line| line["count"].as_u64()).sum();
    assert!(kept >= 100 && dropped > 0 && kept + dropped == FLOOD, "{kept} and {dropped}");
    assert!(metrics.unwrap().contains(&format!("decision_log_dropped_total {dropped}\n")));
    assert!(!json!(failures).to_string().contains("wrong-token"));
}
