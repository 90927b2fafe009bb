//! Third-party testers and proxies against a real cluster. `cargo xtask test` installs them.

mod openfga;
mod proxies;

use inforce_api::WriteRequest;
use serde_json::json;
use tokio::process::Command;

use crate::harness::Answer::{Allow, Refused};
use crate::harness::{Cluster, reader};

/// Runs a program in the cluster's directory, and returns what it printed if it succeeds.
async fn passes(cluster: &Cluster, command: &mut Command) -> String {
    command.current_dir(cluster.dir()).env("NO_PROXY", "*").env("no_proxy", "*");
    let output = command.kill_on_drop(true).output().await.unwrap();
    let printed = String::from_utf8_lossy(&output.stdout).into_owned();
    println!("{printed}");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    printed
}

#[tokio::test]
#[ignore = "needs scim2-cli: run `cargo xtask test scim`"]
async fn scim2_finds_no_fault() {
    let cluster = Cluster::start(1).await;
    let token = cluster.appoint("okta", "--provision").await;
    cluster.client.only(0).write(&WriteRequest::new(Vec::new())).await.unwrap();
    let mut scim2 = Command::new("scim2");
    scim2.env("SCIM_CLI_HEADERS", format!("Authorization: Bearer {token}"));
    scim2.args(["--url", &format!("{}/scim/v2", cluster.nodes()[0].url), "test"]);
    let printed = passes(&cluster, &mut scim2).await;
    assert!(printed.contains("check_replace_attribute"), "it stopped before its last check");
}

#[tokio::test]
#[ignore = "needs schemathesis: run `cargo xtask test openapi`"]
async fn schemathesis_finds_no_server_error() {
    let cluster = Cluster::start(1).await;
    cluster.write([reader("ana").grant()]).await;
    cluster.provider().create("Users", json!({"userName": "bo"})).await;
    let node = &cluster.nodes()[0].url;
    let agent = cluster.server(0).url.clone().unwrap();
    let seed = std::env::var("INFORCE_SEED").unwrap_or_else(|_| "1".into());
    // A process each, since its `--workers` are threads that now and then break Python 3.11's parser.
    let fuzz = async |url: &str| {
        let mut run = Command::new("schemathesis");
        run.args(["run", &format!("{url}/v1/openapi.json"), "--header"]);
        run.arg(format!("Authorization: Bearer {}", cluster.token()));
        run.args(["--seed", &seed]);
        // A watch and a stream of holds never end. Every other endpoint is tried, with every right.
        run.args(["--exclude-path", "/v1/holds/streams"]);
        run.args("--exclude-path /v1/watch --max-examples 25 --checks".split(' '));
        run.arg("not_a_server_error,content_type_conformance,response_schema_conformance");
        passes(&cluster, &mut run).await;
    };
    tokio::join!(fuzz(node), fuzz(&agent));
    assert!(cluster.nodes().iter().all(|node| node.is_running()));
    cluster.add_servers(1).await.unwrap();
    cluster.write([reader("cy").grant()]).await;
    assert_eq!(cluster.worker(1).check(&reader("cy")).await, Allow);
    // It sends back what replies have told it, and a slow write's receipt names the server.
    let trail = cluster.inforce("audit --json --limit 100000").run().await.succeeded();
    let is_revoked =
        trail.lines().any(|it| it.contains("revoke_server") && it.contains("server-1"));
    let expected = if is_revoked { Refused } else { Allow };
    assert_eq!(cluster.worker(0).check(&reader("cy")).await, expected);
}
