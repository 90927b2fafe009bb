//! The HTTP ports of nodes and agents: where they may listen, and the load that they withstand.

use std::fs;
use std::time::Duration;

use futures_util::future::try_join_all;
use inforce_api::WriteRequest;
use inforce_local::Process;
use reqwest::{Certificate, Method};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::timeout;

use crate::harness::{Cluster, TIMEOUT, eventually, http, inforce, reader, reply};

/// Starts `member` again, with its HTTP port at `endpoint` and these further flags.
async fn move_port(member: &Process, endpoint: &str, flags: &[&str]) {
    member.stop().await;
    member.edit_argv(|argv| {
        let flag = argv.iter().position(|it| it == "--http").unwrap();
        argv[flag + 1] = endpoint.into();
        argv.extend(flags.iter().map(|&flag| flag.into()));
    });
    member.start().unwrap();
}

async fn refuses_to_start(member: &Process, words: &str) {
    eventually("it ends", async || member.exit_status().is_some()).await;
    assert!(member.log_tail().contains(words), "{}", member.log_tail());
}

/// The flags for a new certificate, which is also its own authority, and the certificate's file.
fn certificate(cluster: &Cluster) -> ([String; 2], String) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let [cert, key] =
        ["cert", "key"].map(|file| format!("{}/http-{file}.pem", cluster.dir().display()));
    fs::write(&cert, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    ([format!("--http-cert={cert}"), format!("--http-key={key}")], cert)
}

#[tokio::test]
async fn a_node_serves_beyond_loopback_only_over_tls() {
    let cluster = Cluster::start(0).await;
    let node = &cluster.nodes()[0];
    let (tls, authority) = certificate(&cluster);
    let everywhere = node.url.replace("http://127.0.0.1", "0.0.0.0");
    move_port(node, &everywhere, &[]).await;
    refuses_to_start(node, "only on loopback").await;

    move_port(node, &everywhere, &[&tls[0], &tls[1]]).await;
    let url = node.url.replace("http:", "https:");
    let grant = inforce(&format!("grant ana read ward/4 --url {url} --ca-file {authority}"));
    grant.env("INFORCE_TOKEN", cluster.token()).run().await.succeeded();
    assert!(cluster.http(0, Method::GET, "/healthz").send().await.is_err());
}

#[tokio::test]
async fn a_command_sends_no_token_to_a_node_that_the_list_beside_its_authority_names() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 0;
    })
    .await;
    let node = &cluster.nodes()[0];
    let issue = |name| format!("cert issue node {name} --host 127.0.0.1 --ca ca --out {name}");
    cluster.run_all(&[&issue("web"), &issue("other")]).await;
    let web = cluster.dir().join("web").display().to_string();
    let tls = [format!("--http-cert={web}/cert.pem"), format!("--http-key={web}/key.pem")];
    move_port(node, &node.url.replace("http://", ""), &[&tls[0], &tls[1]]).await;
    let run = async |line: &str| {
        inforce(line).within(cluster.dir()).env("INFORCE_TOKEN", cluster.token()).run().await
    };
    let url = node.url.replace("http:", "https:");
    let grant = format!("grant ana read ward/4 --url {url} --ca-file ca/ca.pem");

    run("cert revoke other/cert.pem --ca ca").await.unverified();
    run(&grant).await.succeeded();
    run("cert revoke web/cert.pem --ca ca").await.unverified();
    run(&format!("{grant} --timeout 2s")).await.ended(75, "Revoked");
}

#[tokio::test]
async fn an_agent_serves_beyond_loopback_only_over_tls_and_with_a_token() {
    const TOKEN: &str = "the-token-of-the-gateway";
    let cluster = Cluster::start(1).await;
    let server = cluster.server(0);
    let (tls, authority) = certificate(&cluster);
    let url = server.url.clone().unwrap();
    let token_file = cluster.dir().join("agent.token");
    let everywhere = url.replace("http://127.0.0.1", "0.0.0.0");
    fs::write(&token_file, TOKEN).unwrap();
    move_port(&server, &everywhere, &[]).await;
    refuses_to_start(&server, "only with a token").await;
    move_port(&server, &everywhere, &["--http-token-file", token_file.to_str().unwrap()]).await;
    refuses_to_start(&server, "only on loopback").await;
    move_port(&server, &everywhere, &[&tls[0], &tls[1]]).await;
    cluster.wait_for_servers(&cluster.servers()).await.unwrap();

    let authority = Certificate::from_pem(&fs::read(authority).unwrap()).unwrap();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([authority]).build().unwrap();
    let check = || client.post(url.replace("http:", "https:") + "/v1/check").json(&reader("ana"));
    assert_eq!(reply(check()).await.0, 401);
    assert_eq!(reply(check().bearer_auth(cluster.token())).await.0, 401);
    assert_eq!(reply(check().bearer_auth(TOKEN)).await.1["decision"], "deny");
}

#[tokio::test]
async fn an_agent_answers_on_a_unix_socket() {
    let cluster = Cluster::start(1).await;
    let socket = cluster.dir().join("agent.sock");
    move_port(&cluster.server(0), &format!("unix:{}", socket.display()), &[]).await;
    cluster.wait_for_servers(&cluster.servers()).await.unwrap();
    let mut stream = UnixStream::connect(socket).await.unwrap();
    stream.write_all(b"GET /readyz HTTP/1.1\r\nconnection: close\r\n\r\n").await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    assert!(reply.starts_with("HTTP/1.1 200"), "{reply}");
}

#[tokio::test]
async fn many_checks_are_answered_at_one_position_and_can_wait_for_a_token() {
    let cluster = Cluster::start(1).await;
    let mut token = cluster.write([reader("ana").grant()]).await.token;
    token.position.0 += 20;
    let url = format!("{}/v1/checks", cluster.server(0).url.as_ref().unwrap());
    let checks = |wait_ms: u32| {
        let body =
            json!({"checks": [reader("ana"), reader("bo")], "at_least": token, "wait_ms": wait_ms});
        http(Method::POST, url.clone()).json(&body)
    };
    let refused = checks(50).send().await.unwrap();
    assert!(refused.status() == 503 && refused.headers().contains_key("retry-after"));

    let waiting = tokio::spawn(reply(checks(30_000)));
    for _ in 0..20 {
        cluster.write([reader("ana").revoke(), reader("bo").grant()]).await;
    }
    let (status, answer) = waiting.await.unwrap();
    assert_eq!((status, &answer["decisions"]), (200, &json!(["deny", "allow"])));
}

#[tokio::test(flavor = "multi_thread")]
async fn twenty_thousand_single_writes_at_once_all_land() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client().with_timeout(TIMEOUT);
    let writes = (0..20_000).map(|subject| {
        let client = client.clone();
        let request = WriteRequest::new(vec![reader(subject).grant()]);
        tokio::spawn(async move { client.write(&request).await.unwrap() })
    });
    try_join_all(writes).await.unwrap();
    assert_eq!(cluster.export().await.len(), 20_000);
}

#[tokio::test]
async fn clients_that_stall_are_cut_off_and_hold_up_no_write_or_check() {
    let cluster = Cluster::start(1).await;
    let agent = cluster.server(0).url.clone().unwrap();
    let head =
        |path| format!("POST {path} HTTP/1.1\r\nauthorization: Bearer {}\r\n", cluster.token());
    let mut stalled = Vec::new();
    for (url, path) in [(&cluster.nodes()[0].url, "/v1/changes"), (&agent, "/v1/check")] {
        let starts = [String::new(), head(path), head(path) + "content-length: 60000000\r\n\r\n{"];
        for start in starts.iter().cycle().take(150) {
            let mut stream = TcpStream::connect(&url["http://".len()..]).await.unwrap();
            stream.write_all(start.as_bytes()).await.unwrap();
            stalled.push(stream);
        }
    }
    let request = WriteRequest::new((0..50_000).map(|subject| reader(subject).grant()).collect());
    cluster.client.write_once(0, &request).await.unwrap();
    let check = http(Method::POST, format!("{agent}/v1/check")).json(&reader(7));
    assert_eq!(reply(check).await.1["decision"], "allow");

    let closed =
        try_join_all(stalled.iter_mut().map(async |it| it.read_to_end(&mut Vec::new()).await));
    timeout(Duration::from_secs(40), closed).await.unwrap().unwrap();
}
