//! Receipts and dry runs: a write says what it did, and whether the person is really locked out.

use inforce_api::{Change, Safeguard, WriteRequest, WriteVerdict};
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, eventually, reader, reply};

impl Cluster {
    /// The status and body of the reply to a write, without what depends on when it was sent.
    async fn receipt(&self, node: usize, request: &Value) -> (u16, Value) {
        let (status, mut body) =
            reply(self.http(node, Method::POST, "/v1/changes").json(request)).await;
        let timing = ["position", "token", "waited_ms", "timing", "caches", "fenced", "dry_run"];
        body.as_object_mut().unwrap().retain(|field, _| !timing.contains(&field.as_str()));
        (status, body)
    }
}

fn dry(request: &Value) -> Value {
    let mut request = request.clone();
    request["dry_run"] = true.into();
    request
}

#[tokio::test]
async fn the_command_line_says_when_the_person_keeps_the_chart() {
    let cluster = Cluster::start(1).await;
    let mut worker = cluster.worker(0);
    let run = async |line| cluster.inforce(line).run().await;
    cluster
        .run_all(&["grant ana read ward/4", "grant nurses read ward/4", "join ana nurses"])
        .await;

    run("revoke anna read ward/4")
        .await
        .ended(3, "warning: revoke anna read ward/4: removed nothing");
    run("revoke zoe read ward/4").await.ended(3, "warning: revoke zoe read ward/4: reached nobody");

    run("revoke ana read ward/4 --dry-run").await.ended(3, "nothing was applied");
    assert!(cluster.export().await.contains(&"ana,read,ward/4".to_owned()));
    let path = "by the grant nurses read ward/4\n  ana is in nurses";
    run("revoke ana read ward/4").await.ended(3, path);
    assert_eq!(worker.check(&reader("ana")).await, Allow);
    let left = run("leave ana nurses").await;
    assert_eq!((left.code, left.stderr.as_str()), (Some(0), ""));
    assert_eq!(worker.check(&reader("ana")).await, Deny);

    let (user, _) = cluster.provider().create("Users", json!({"userName": "bo"})).await;
    cluster.write([reader("bo").grant()]).await;
    let rename = cluster.http(0, Method::PUT, &format!("/scim/v2/{user}"));
    assert_eq!(reply(rename.json(&json!({"userName": "bob"}))).await.0, 200);
    let missed = run("suspend bo --allow-unknown").await;
    missed.ended(3, "locks out 0 people");
    missed.ended(3, "reached nobody");
    assert_eq!(worker.check(&reader("bob")).await, Allow);

    cluster
        .run_all(&["join bob nurses", "join cy days", "join days nurses", "join bob days"])
        .await;
    run("suspend nurses").await.ended(0, "locks out 2 people");
    run("grant cy read ward/5").await.ended(0, "stays locked out, since nurses is suspended");
}

#[tokio::test]
async fn a_dry_run_a_write_and_its_retries_get_one_receipt_from_every_node() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 0;
        config.node_args = vec!["--snapshot-every=20".to_owned()];
    })
    .await;
    cluster
        .run_all(&["grant ana read ward/4", "grant nurses read ward/4", "join ana nurses"])
        .await;
    let request = json!({"id": "one", "changes": [reader("ana").revoke(), reader("bo").revoke()]});
    let because = json!({
        "kind": "granted", "grant": reader("nurses"), "groups": ["nurses"], "roles": [], "parents": []
    });
    let expected = json!({
        "verdict": "access_remains",
        "changed": 1, "unchanged": [1], "still_denied": [], "reached_nobody": [1], "unchecked": [],
        "unverified": [1],
        "still_allowed": [{"change": 0, "check": reader("ana"), "because": because}],
    });
    // A dry run uses up no id, not even for other changes.
    assert_eq!(cluster.receipt(0, &dry(&json!({"id": "one", "changes": []}))).await.0, 200);
    for node in 0..3 {
        assert_eq!(cluster.receipt(node, &dry(&request)).await, (200, expected.clone()));
    }
    let mut applied = expected.clone();
    applied["holds"] = json!({"closed": 0, "unconfirmed": 0, "servers_unheard": 0});
    assert_eq!(cluster.receipt(1, &request).await, (200, applied.clone()));
    cluster.run_all(&["leave ana nurses"]).await;
    for node in 0..3 {
        assert_eq!(cluster.receipt(node, &request).await, (200, applied.clone()));
        assert_eq!(cluster.receipt(node, &dry(&request)).await, (200, expected.clone()));
    }

    // A node that starts from a later snapshot must not make a receipt up from today's state.
    eventually("a node has forgotten the receipt", async || {
        for number in 0..50 {
            cluster.write([reader(number).grant()]).await;
        }
        cluster.nodes()[2].kill();
        cluster.nodes()[2].start().unwrap();
        cluster.client.only(2).write(&WriteRequest::new(Vec::new())).await.unwrap();
        let (status, receipt) = cluster.receipt(2, &request).await;
        let forgotten = json!({"verdict": "unverified", "receipt_unavailable": true});
        assert!(status == 200 && [&applied, &forgotten].contains(&&receipt));
        receipt != applied
    })
    .await;
}

#[tokio::test]
async fn a_dry_run_is_refused_as_the_write_is_and_misses_no_acknowledged_write() {
    let cluster = Cluster::start(0).await;
    for round in 0..30 {
        let [grant, revoke] = [reader(round).grant(), reader(round).revoke()].map(|it| vec![it]);
        cluster.client.only(round).write(&WriteRequest::new(grant)).await.unwrap();
        let request = WriteRequest { dry_run: true, ..WriteRequest::new(revoke) };
        let reply = cluster.client.only(round + 1).write_with_receipt(&request).await.unwrap();
        assert!(reply.dry_run && reply.receipt.unwrap().changed == 1);
    }
    assert_eq!(cluster.export().await.len(), 30);

    let absent = json!({"must": "exist", "subject": "ana", "action": "read", "resource": "ward/4"});
    let suspend = json!({"op": "suspend", "subject": "nobody"});
    let refused = [
        (412, json!({"id": "1", "preconditions": [absent], "changes": []})),
        (409, json!({"id": "2", "refuse": ["unknown_subject"], "changes": [suspend]})),
        (409, json!({"id": "2", "changes": []})),
    ];
    for (status, request) in refused {
        let tried = cluster.receipt(0, &dry(&request)).await;
        assert_eq!((tried.0, cluster.receipt(1, &request).await), (status, tried));
    }
    let follow = cluster.http(0, Method::POST, "/v1/changes/follow");
    assert_eq!(reply(follow.json(&dry(&json!({"id": "3", "changes": [suspend]})))).await.0, 400);
}

#[tokio::test]
async fn a_receipt_tells_nothing_to_an_administrator_who_may_not_read() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 0;
    })
    .await;
    let setup = ["grant oncology read ward/4", "join ana oncology", "join bo firm", "suspend firm"];
    cluster.run_all(&setup).await;
    let token = cluster.appoint("maria", "--change-under ward/4").await;
    let maria = cluster.client_with(&token);
    let cases = [
        // Ana keeps the access, Cy never had it, and Bo is locked out. No reply may show that.
        (reader("ana").revoke(), WriteVerdict::Unverified),
        (reader("cy").revoke(), WriteVerdict::Unverified),
        (reader("bo").grant(), WriteVerdict::Verified),
    ];
    for (change, verdict) in cases {
        let request = WriteRequest::new(vec![change]);
        let tried = maria.write(&WriteRequest { dry_run: true, ..request.clone() }).await;
        assert!(tried.as_ref().unwrap_err().to_string().contains("`read`"), "{tried:?}");
        let reply = maria.write_with_receipt(&request).await.unwrap();
        assert_eq!((reply.verdict, reply.receipt, reply.redacted), (verdict, None, true));
    }
    let outside = vec![Change::Suspend { subject: reader("ana").subject }];
    let refusal = maria.write(&WriteRequest::new(outside)).await.unwrap_err().to_string();
    assert!(refusal.contains("not within the resources"), "{refusal}");
}

#[tokio::test]
async fn lifting_a_block_is_verified_only_with_the_waiver_which_excuses_nothing_else() {
    let cluster = Cluster::start(0).await;
    let block = "user:ana blocked patient:1";
    cluster.hospital(&["user:ana treats patient:1", block]).await;
    let run = async |line: String| cluster.inforce(&format!("{line} --store h")).run().await;
    for line in [format!("revoke {block}"), format!("grant {block} --expires 1h")] {
        run(format!("{line} --dry-run")).await.ended(3, "needs --lift-lockout");
        let reply = run(format!("{line} --lift-lockout --json")).await.json();
        assert_eq!((&reply["verdict"], &reply["unverified"]), (&json!("verified"), &Value::Null));
        assert_eq!(reply["now_allowed"][0]["change"], 0);
    }
    let misspelt = "grant user:anna blocked patient:1 --expires 1h --lift-lockout";
    run(misspelt.to_owned()).await.ended(3, "reached nobody");
}

#[tokio::test]
async fn without_a_receipt_a_join_needs_the_waiver_once_a_bound_model_subtracts_twice() {
    let cluster = Cluster::start(0).await;
    cluster.hospital(&[]).await;
    cluster.run_all(&["store bind h member"]).await;
    let rota = cluster.client_with(&cluster.appoint("rota", "--change").await);
    let join = json!([{"op": "join", "subject": "ana", "group": "group/locums"}]);
    let verdict = async |waive: &[Safeguard]| {
        let mut request = WriteRequest::new(serde_json::from_value(join.clone()).unwrap());
        request.waive.extend(waive);
        rota.write_with_receipt(&request).await.unwrap().verdict
    };
    assert_eq!(verdict(&[]).await, WriteVerdict::Verified);

    let mut model = crate::stores::model(true);
    let computed = |relation| json!({"computedUserset": {"relation": relation}});
    model["type_definitions"][2]["relations"]["shut_out"] =
        json!({"difference": {"base": computed("treats"), "subtract": computed("reader")}});
    std::fs::write(cluster.dir().join("twice.json"), model.to_string()).unwrap();
    cluster.run_all(&["model write h twice.json"]).await;
    assert_eq!(verdict(&[]).await, WriteVerdict::Unverified);
    assert_eq!(verdict(&[Safeguard::LiftsLockout]).await, WriteVerdict::Verified);
}
