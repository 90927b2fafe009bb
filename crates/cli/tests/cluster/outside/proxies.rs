//! Runs nginx and Envoy with the configurations in `examples/proxies`, on other ports.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use axum::Router;
use inforce_api::{Change, Grant};
use inforce_local::{Port, Process};
use reqwest::Method;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::net::TcpListener;

use crate::harness::{Cluster, eventually, http, reader};

const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/proxies");
const CHART: &str = "the chart";

#[tokio::test]
#[ignore = "needs nginx: run `cargo xtask test nginx`"]
async fn nginx_guards_an_application() {
    // In one process, so that killing it leaves no worker behind.
    guards_an_application("nginx -e stderr -g 'master_process off;' -p . -c", "nginx.conf").await;
}

#[tokio::test]
#[ignore = "needs Envoy: run `cargo xtask test envoy`"]
async fn envoy_guards_an_application() {
    guards_an_application("envoy --disable-hot-restart --concurrency 1 -c", "envoy.yaml").await;
}

async fn guards_an_application(command: &str, configuration: &str) {
    let cluster = Cluster::start(1).await;
    let proxy = Proxy::start(&cluster, command, configuration).await;
    let ana_reads = || proxy.status("ana", Method::GET, "/ward/4");
    assert_eq!(ana_reads().await, 403);
    cluster.write([reader("ana").grant()]).await;
    assert_eq!(ana_reads().await, 200);
    assert_eq!(proxy.status("ana", Method::GET, "/ward/4?page=2").await, 200);
    assert_eq!(proxy.status("ana", Method::PUT, "/ward/4").await, 403);
    assert_eq!(proxy.status("ana", Method::GET, "/ward/5").await, 403);
    assert_eq!(proxy.status("ana", Method::GET, "/ward/4/notes").await, 404);
    assert_eq!(proxy.status("ana", Method::GET, "/ward/4%0A").await, 404);
    assert_eq!(proxy.status("bo", Method::GET, "/ward/4").await, 403);
    assert_eq!(proxy.status("cy", Method::GET, "/ward/4").await, 401);
    // It is over nginx's own limit, and must be answered, not taken for a refusal.
    let upload = http(Method::PUT, format!("http://{}/ward/4", proxy.port.address()));
    let upload = upload.basic_auth("bo", Some("example")).body(vec![0; 1_100_000]);
    if configuration == "nginx.conf" {
        assert_eq!(upload.send().await.unwrap().status(), 403);
    }

    cluster.write([reader("ana").revoke()]).await;
    assert_eq!(ana_reads().await, 403);

    enforces_a_patients_block(&cluster, &proxy).await;

    // An agent that is silent, and then one that answers but has no lease.
    cluster.write([reader("ana").grant()]).await;
    cluster.server(0).freeze();
    cluster.write([reader("ana").revoke()]).await;
    assert_eq!(ana_reads().await, 503);
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.server(0).restart().unwrap();
    let ready = format!("{}/readyz", cluster.server(0).url.as_ref().unwrap());
    eventually("the agent answers", async || http(Method::GET, ready.clone()).send().await.is_ok())
        .await;
    assert_eq!(ana_reads().await, 503);
}

async fn enforces_a_patients_block(cluster: &Cluster, proxy: &Proxy) {
    let change = |change: Value| serde_json::from_value::<Change>(change).unwrap();
    let tuple = |user, relation| {
        change(json!({"op": "write_tuple", "store": "ehr",
            "user": user, "relation": relation, "object": "chart:17"}))
    };
    let users = json!({"directly_related_user_types": [{"type": "user"}]});
    let [treats, blocked] =
        ["treats", "blocked"].map(|it| json!({"computedUserset": {"relation": it}}));
    let definition = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, {
        "type": "chart",
        "relations": {"treats": {"this": {}}, "blocked": {"this": {}}, "write": {"this": {}},
            "read": {"difference": {"base": treats, "subtract": blocked}}},
        "metadata": {"relations": {"treats": users, "blocked": users, "write": users}}}]});
    let reads = |user| proxy.status(user, Method::GET, "/chart/17");
    cluster.write([change(json!({"op": "create_store", "name": "ehr"}))]).await;
    // The grants must not answer in place of a store that cannot.
    cluster.write([Grant::new("user:ana", "read", "chart:17").unwrap().grant()]).await;
    assert_ne!(reads("ana").await, 200);
    let bare =
        json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, {"type": "chart"}]});
    cluster.write([change(json!({"op": "write_model", "store": "ehr", "definition": bare}))]).await;
    assert!(![200, 503].contains(&reads("ana").await), "an unknown relation is no refusal");
    let model = json!({"op": "write_model", "store": "ehr", "definition": definition});
    cluster.write([change(model)]).await;
    assert_eq!(reads("ana").await, 403);

    cluster.write([tuple("user:ana", "treats"), tuple("user:bo", "treats")]).await;
    assert_eq!([reads("ana").await, reads("bo").await], [200, 200]);
    assert_eq!(proxy.status("ana", Method::PUT, "/chart/17").await, 403);
    assert_eq!(proxy.status("ana", Method::GET, "/chart/18").await, 403);
    assert_eq!(proxy.status("ana", Method::GET, "/chart/17/notes").await, 404);
    cluster.write([tuple("user:ana", "blocked")]).await;
    assert_eq!([reads("ana").await, reads("bo").await], [403, 200]);
}

struct Proxy {
    process: Process,
    port: Port,
    _dir: TempDir,
}

impl Proxy {
    async fn start(cluster: &Cluster, command: &str, configuration: &str) -> Self {
        let application = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let agent = cluster.server(0).url.clone().unwrap();
        let port = Port::any().unwrap();
        let ports = [
            ("8080", port.address().port().to_string()),
            ("8000", application.local_addr().unwrap().port().to_string()),
            ("7480", agent.rsplit(':').next().unwrap().to_owned()),
        ];
        tokio::spawn(axum::serve(application, Router::new().fallback(CHART)).into_future());

        let example = fs::read_to_string(Path::new(EXAMPLES).join(configuration)).unwrap();
        let guard = "auth_request /inforce;";
        let example = example.replace(guard, &format!("{guard} client_max_body_size 2m;"));
        let line = |line: &str| match ports.iter().find(|(usual, _)| line.contains(usual)) {
            Some((usual, here)) => line.replace(usual, here),
            None => line.to_owned(),
        };
        let dir = TempDir::with_prefix("inforce-proxy-").unwrap();
        fs::set_permissions(&dir, PermissionsExt::from_mode(0o755)).unwrap();
        let lines: Vec<_> = example.lines().map(line).collect();
        fs::write(dir.path().join(configuration), lines.join("\n")).unwrap();
        fs::copy(Path::new(EXAMPLES).join("users"), dir.path().join("users")).unwrap();

        let script = format!("cd '{}' && exec {command} {configuration}", dir.path().display());
        let argv = ["/bin/sh", "-c", &script].map(String::from).into();
        let process = Process::new(argv, dir.path().join("log"));
        process.start().unwrap();
        eventually("the proxy listens", async || {
            assert!(process.is_running(), "{}", process.log_tail());
            tokio::net::TcpStream::connect(port.address()).await.is_ok()
        })
        .await;
        Self { process, port, _dir: dir }
    }

    /// Every request also claims, in the agent's own headers, to be one that may be allowed.
    async fn status(&self, user: &str, method: Method, path: &str) -> u16 {
        let request = http(method, format!("http://{}{path}", self.port.address()))
            .basic_auth(user, Some("example"))
            .header("Host", "wards.example")
            .header("User-Agent", "a browser")
            .header("Accept-Encoding", "identity")
            .header("Inforce-Subject", "ana")
            .header("Inforce-Action", "read")
            .header("Inforce-Resource", "ward/4");
        let response = request.body("notes").send().await.unwrap();
        let status = response.status().as_u16();
        assert_eq!(response.headers().contains_key("retry-after"), status == 503);
        assert_eq!(response.text().await.unwrap() == CHART, status == 200);
        status
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        eprintln!("{}", self.process.log_tail());
        self.process.kill();
    }
}
