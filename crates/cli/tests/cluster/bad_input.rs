//! Bad input gets a clear error, changes nothing, and hurts no other request.

use inforce_api::{MAX_CHANGES, MAX_REQUEST_BYTES};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, http, reader, reply};

/// A request whose first change is good, so that applying any of it would show.
fn after_a_good_change(change: Value) -> String {
    json!({"id": "x", "changes": [reader("ana").grant(), change]}).to_string()
}

fn naming(subject: &str) -> String {
    after_a_good_change(json!({"op": "grant", "subject": subject, "action": "a", "resource": "r"}))
}

#[tokio::test]
async fn a_bad_request_is_refused_whole() {
    let cluster = Cluster::start(0).await;
    let too_many = vec![reader("ana").grant(); MAX_CHANGES + 1];
    let cases = [
        ("{not json".to_owned(), 400, "line 1"),
        (json!({"changes": []}).to_string(), 400, "`id`"),
        (after_a_good_change(json!({"op": "promote", "subject": "bo"})), 400, "promote"),
        (after_a_good_change(json!({"op": "revoke", "subject": "bo"})), 400, "`action`"),
        (naming(""), 400, "1024 bytes"),
        (naming(&"x".repeat(1025)), 400, "1024 bytes"),
        (naming("a\0b"), 400, "NUL"),
        (json!({"id": "x", "changes": too_many}).to_string(), 413, "250000"),
        (naming("bo") + &" ".repeat(MAX_REQUEST_BYTES), 413, ""),
    ];
    for (body, expected, words) in cases {
        let request = cluster.http(0, Method::POST, "/v1/changes").body(body);
        let response = request.header("content-type", "application/json").send().await.unwrap();
        assert_eq!(response.status(), expected, "{words}");
        assert_eq!(response.headers()["content-type"], "application/problem+json");
        let problem: Value = response.json().await.unwrap();
        assert_eq!(problem["outcome"], "not_applied");
        assert!(problem["detail"].as_str().unwrap().contains(words), "{problem}");
    }
    assert!(cluster.export().await.is_empty());

    // None of them used up the id.
    let good = cluster.http(0, Method::POST, "/v1/changes").body(naming(&"x".repeat(1024)));
    assert_eq!(reply(good).await.0, 200);
}

#[tokio::test]
async fn nothing_is_read_or_changed_without_the_token() {
    let cluster = Cluster::start(0).await;
    let url = |path| format!("{}/v1/{path}", cluster.nodes()[0].url);
    for (method, path) in
        [(Method::POST, "changes"), (Method::GET, "export"), (Method::GET, "status")]
    {
        let request = || http(method.clone(), url(path)).body(naming("bo"));
        assert_eq!(reply(request()).await.0, 401);
        assert_eq!(reply(request().bearer_auth("0".repeat(64))).await.0, 401);
    }
    let stranger = cluster.inforce("grant ana read ward/4").env("INFORCE_TOKEN", "wrong");
    stranger.run().await.ended(1, "--token-file");
    assert!(cluster.export().await.is_empty());
}

#[tokio::test]
async fn noise_on_any_port_hurts_nobody() {
    let cluster = Cluster::start(1).await;
    let mut noisy = Vec::new();
    for node in cluster.nodes() {
        for address in [&node.address.address, node.url.trim_start_matches("http://")] {
            for noise in [&b""[..], b"\x16\x03\x01\xff\xff", b"POST / HTTP/1.1\r\n", &[0xff; 4096]]
            {
                let mut stream = TcpStream::connect(address).await.unwrap();
                stream.write_all(noise).await.unwrap();
                noisy.push(stream);
            }
        }
    }
    cluster.write([reader("ana").grant()]).await;
    assert_eq!(cluster.worker(0).check(&reader("ana")).await, Allow);
    assert!(cluster.nodes().iter().all(|node| node.is_running()));
}

#[tokio::test]
async fn a_bad_line_gets_one_answer_and_the_worker_goes_on() {
    let cluster = Cluster::start(1).await;
    let mut worker = cluster.worker(0);
    let nameless = json!({"subject": "", "action": "a", "resource": "r"}).to_string();
    for line in ["", "nonsense", &nameless, &"x".repeat(40_000)] {
        let answer = worker.ask(line).await;
        assert_eq!((&answer["decision"], &answer["retryable"]), (&json!("error"), &json!(false)));
        assert_eq!(worker.check(&reader("ana")).await, Deny);
    }
}

#[tokio::test]
async fn apply_takes_each_form_of_file_whole_or_not_at_all() {
    let cluster = Cluster::start(0).await;
    let [a, b, c, d] = ["a", "b", "c", "d"].map(|subject| json!(reader(subject).grant()));
    let apply = async |file: String| cluster.inforce("apply -").feed(&file).await;
    apply(format!("{a}\n{{\"op\": \"promote\"}}\n")).await.ended(2, "line 2");
    apply(String::new()).await.ended(2, "empty");
    assert!(cluster.export().await.is_empty());

    for file in [format!("{a}\n{b}\n"), json!([c]).to_string(), json!({"changes": [d]}).to_string()]
    {
        apply(file).await.ended(0, "in force");
    }
    assert_eq!(cluster.export().await.len(), 4);
}
