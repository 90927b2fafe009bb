//! `inforce doctor`, `probe` and `status` find what they are there to find.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use reqwest::Method;
use serde_json::Value;

use crate::harness::{Cluster, eventually, http};

async fn failed_checks(cluster: &Cluster) -> Vec<String> {
    let ran = cluster.inforce("doctor --json").run().await;
    let findings: Vec<Value> = serde_json::from_str(&ran.stdout).unwrap();
    let failed = findings.iter().filter(|finding| finding["result"] == "failed");
    let failed: Vec<_> = failed.map(|it| it["check"].as_str().unwrap().to_owned()).collect();
    assert_eq!(ran.code, Some(i32::from(!failed.is_empty())));
    failed
}

#[tokio::test]
async fn the_doctor_names_each_problem() {
    let cluster = Cluster::start(1).await;
    assert_eq!(failed_checks(&cluster).await, [""; 0]);

    let leader = cluster.leader().await.unwrap();
    let follower = cluster.nodes().iter().find(|node| node.name != leader.name).unwrap();
    follower.kill();
    cluster.server(0).stop().await;
    let key = cluster.server(0).tls.join("key.pem");
    fs::set_permissions(key, Permissions::from_mode(0o644)).unwrap();
    assert_eq!(failed_checks(&cluster).await, ["certificate", &follower.name, "cache"]);

    for (lifetime, words) in [("3days", "soon"), ("0s", "it has expired")] {
        let renew = format!("cert renew tls/server-1 --ca ca --valid-for {lifetime}");
        cluster.inforce(&renew).run().await.succeeded();
        cluster.inforce("doctor").run().await.ended(1, words);
    }
}

#[tokio::test]
async fn the_probe_tolerates_refusals_and_leaves_no_canary() {
    let cluster = Cluster::start(2).await;
    cluster.inforce("admin appoint probe --change-under inforce-probe").run().await.succeeded();
    let token = cluster.inforce("admin issue-token probe").run().await.succeeded();
    let probe =
        || cluster.inforce("probe --rounds 3 --every 10ms").env("INFORCE_TOKEN", &token).run();
    probe().await.ended(0, "2 right, 0 refused");
    cluster.server(0).freeze();
    probe().await.ended(0, "1 right, 1 refused");
    cluster.server(1).stop().await;
    probe().await.ended(1, "nothing was shown");
    assert!(cluster.export().await.is_empty());
}

#[tokio::test]
async fn the_probe_raises_the_alarm_at_a_cache_that_does_not_follow_the_writes() {
    let cluster = Cluster::start(0).await;
    let dir = cluster.dir().join("other");
    let other = inforce_local::Config { servers: 1, dir, ..cluster.config().clone() };
    let other = inforce_local::Fleet::start(other).await.unwrap();
    let probe = cluster.inforce("probe --cache").arg(&other.server(0).cache);
    probe.run().await.ended(1, "STALE ANSWER");
}

#[tokio::test]
async fn status_does_not_let_a_lone_nodes_leases_pass_for_health() {
    let cluster = Cluster::start(1).await;
    assert!(!cluster.inforce("status").run().await.succeeded().contains("majority"));
    cluster.nodes()[1..].iter().for_each(|node| node.kill());
    let lone = cluster.client.only(0);
    eventually("it knows", async || {
        lone.status().await.is_ok_and(|it| it.outage.is_some() && !it.reaches_majority)
    })
    .await;

    for words in ["OUTAGE", "cannot reach a majority", "0 of 1 cache current", "No write can"] {
        cluster.inforce("status").run().await.ended(75, words);
    }
    let metrics = cluster.http(0, Method::GET, "/metrics").send().await.unwrap();
    let metrics = metrics.text().await.unwrap();
    for line in ["inforce_outage 1", r#"inforce_caches{state="current"} 0"#] {
        assert!(metrics.contains(line), "{metrics}");
    }
}

#[tokio::test]
async fn the_agents_metrics_show_a_probe_that_fails_or_has_seen_a_stale_answer() {
    let dir = tempfile::tempdir().unwrap();
    let report = dir.path().join("report");
    let cluster = Cluster::start_with(|config| {
        config.servers = 2;
        config.server.args = vec![format!("--probe-report={}", report.display())];
    });
    let cluster = cluster.await;
    let metric = async |name: &str| -> Option<f64> {
        let url = format!("{}/metrics", cluster.server(0).url.as_ref().unwrap());
        let scrape = http(Method::GET, url).send().await.unwrap().text().await.unwrap();
        let name = format!("inforce_agent_probe_{name} ");
        scrape.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok())
    };
    let is_old = async || metric("age_seconds").await.is_some_and(|age| age > 2.0);
    assert_eq!(metric("age_seconds").await, None);

    let probe = |flags| cluster.inforce(flags).arg("--report").arg(&report);
    let _running = probe("probe --every 10ms").spawn();
    eventually("the probe reports", async || metric("stale").await == Some(0.0)).await;
    cluster.server(1).stop().await;
    eventually("rounds with a refusal do not pass", is_old).await;
    cluster.server(1).start().unwrap();
    eventually("rounds pass again", async || !is_old().await).await;

    cluster.server(1).stop().await;
    let dir = cluster.dir().join("other");
    let other = inforce_local::Config { servers: 1, dir, ..cluster.config().clone() };
    let other = inforce_local::Fleet::start(other).await.unwrap();
    probe("probe").arg("--cache").arg(&other.server(0).cache).run().await.ended(1, "STALE");
    assert_eq!(metric("stale").await, Some(1.0));
}
