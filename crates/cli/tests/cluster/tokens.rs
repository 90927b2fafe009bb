//! Version tokens: a check can demand to be no older than a write.

use inforce_protocol::{Origin, Position, Token};
use reqwest::Method;
use serde_json::json;

use crate::harness::{Cluster, http, reader, reply};

#[tokio::test]
async fn a_check_is_refused_until_it_reflects_the_token_that_it_demands() {
    let cluster = Cluster::start(1).await;
    let token = cluster.write([reader("ana").grant()]).await.token;
    let check = |token: Token, more: &str| {
        let line = format!("check ana read ward/4 --at-least {token} {more} --cache");
        cluster.inforce(&line).arg(&cluster.server(0).cache).run()
    };
    check(token, "").await.ended(0, "allow");
    check(Token { origin: Origin(!token.origin.0), ..token }, "")
        .await
        .ended(75, "another cluster");

    let future = Token { position: Position(token.position.0 + 20), ..token };
    check(future, "").await.ended(75, "refused");
    let revoke =
        async { while cluster.write([reader("ana").revoke()]).await.position < future.position {} };
    tokio::join!(check(future, "--wait 30s"), revoke).0.ended(1, "deny");
}

#[tokio::test]
async fn an_agent_answers_over_http_and_refuses_with_retry_after() {
    let cluster = Cluster::start(1).await;
    let written = cluster.write([reader("ana").grant()]).await;
    let check = |subject: &str, token: Token| {
        let url = format!("{}/v1/check", cluster.server(0).url.as_ref().unwrap());
        let body =
            json!({"subject": subject, "action": "read", "resource": "ward/4", "at_least": token});
        http(Method::POST, url).json(&body)
    };
    for (subject, decision) in [("ana", "allow"), ("bo", "deny")] {
        let (status, body) = reply(check(subject, written.token)).await;
        assert_eq!((status, &body["decision"]), (200, &json!(decision)));
        assert!(body["position"].as_u64().unwrap() >= written.position.0);
    }
    let future = Token { position: Position(1 << 40), ..written.token };
    let refused = check("ana", future).send().await.unwrap();
    assert_eq!(refused.status(), 503);
    assert!(refused.headers().contains_key("retry-after"));
}
