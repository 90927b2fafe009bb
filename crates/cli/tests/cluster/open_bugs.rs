//! Open bugs of checks and connectors. Each test says what a user must see, and is expected to fail.

use std::fs;
use std::time::{Duration, Instant};

use inforce_api::{AuditQuery, Change, Grant, Timestamp, WriteRequest};
use inforce_faults::Flow;
use inforce_protocol::Position;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::backups::strike_off_unknown_servers;
use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, Worker, eventually, http, inforce, reader, reply};

/// A cluster with the store `ehr`. A chart's nurses read it, unless its patient blocks them.
async fn hospital(servers: usize) -> Cluster {
    let cluster = Cluster::start(servers).await;
    let this = json!({"this": {}});
    let user = json!({"type": "user"});
    let users = json!({"directly_related_user_types": [user]});
    let members =
        json!({"directly_related_user_types": [user, {"type": "group", "relation": "member"}]});
    let blocked = json!({"tupleToUserset": {"tupleset": {"relation": "patient"}, "computedUserset": {"relation": "blocks"}}});
    let model = json!({"schema_version": "1.1", "type_definitions": [
        {"type": "user", "relations": {"blocks": this}, "metadata": {"relations": {"blocks": users}}},
        {"type": "group", "relations": {"member": this}, "metadata": {"relations": {"member": members}}},
        {"type": "chart",
         "relations": {"patient": this, "nurse": this, "reader": {"difference":
             {"base": {"computedUserset": {"relation": "nurse"}}, "subtract": blocked}}},
         "metadata": {"relations": {"patient": users, "nurse": users}}}]});
    fs::write(cluster.dir().join("model.json"), model.to_string()).unwrap();
    cluster.run_all(&["store create ehr", "model write ehr model.json"]).await;
    cluster
}

fn change(change: &Value) -> Change {
    serde_json::from_str(&change.to_string()).unwrap()
}

/// `op` on a tuple that is given as its user, relation and object.
fn tuple(op: &str, tuple: &str) -> Change {
    let words = Vec::from_iter(tuple.split(' '));
    change(
        &json!({"op": op, "store": "ehr", "user": words[0], "relation": words[1], "object": words[2]}),
    )
}

/// What a feed sends at each start.
fn claim(relations: &[&str]) -> Change {
    change(&json!({"op": "claim_source", "source": "rota", "store": "ehr", "relations": relations}))
}

/// What its later requests start with.
fn advance(claim: Position, lsn: &str) -> Change {
    change(&json!({"op": "advance_source", "source": "rota", "claim": claim, "lsn": lsn}))
}

async fn reads_the_chart(cluster: &Cluster, name: &str) -> bool {
    let mut worker = Worker::in_store(&cluster.server(0).cache, "ehr");
    let reads = Grant::new(&format!("user:{name}"), "reader", "chart:1").unwrap();
    worker.check_waiting(&reads).await == Allow
}

#[tokio::test]
#[should_panic(expected = "the rename has lifted the block")]
async fn known_issue_a_rename_lifts_a_block_behind_a_sources_link() {
    let cluster = hospital(1).await;
    let provider = cluster.provider();
    let (mora, _) = provider.create("Users", json!({"userName": "mora"})).await;
    let claim = cluster.write([claim(&["chart#patient"])]).await.position;
    cluster.write([advance(claim, "0/1"), tuple("write_tuple", "user:mora patient chart:1")]).await;
    cluster.write([tuple("write_tuple", "user:sam nurse chart:1")]).await;
    assert!(reads_the_chart(&cluster, "sam").await);
    cluster.write([tuple("write_tuple", "user:sam blocks user:mora")]).await;
    assert!(!reads_the_chart(&cluster, "sam").await);

    let (status, reply) = provider.send(Method::PUT, &mora, json!({"userName": "okafor"})).await;
    assert!([200, 409].contains(&status), "{reply}");
    assert!(!reads_the_chart(&cluster, "sam").await, "the rename has lifted the block");
}

#[tokio::test]
#[should_panic(expected = "the release has let her back in")]
async fn known_issue_a_release_does_not_wait_for_a_feed_to_repeat_its_lost_revocation() {
    const ANA: &str = "user:ana nurse chart:1";
    let cluster = hospital(1).await;
    let claim = cluster.write([claim(&["chart#nurse"])]).await.position;
    cluster.write([advance(claim, "0/1"), tuple("write_tuple", ANA)]).await;
    cluster.run_all(&["backup monday.backup"]).await;
    cluster.write([advance(claim, "0/2"), tuple("delete_tuple", ANA)]).await;
    assert!(!reads_the_chart(&cluster, "ana").await);

    cluster.restore_from(0, "").await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    strike_off_unknown_servers(&cluster, &cluster.nodes()[0].url).await;
    let release = cluster.inforce("release").run().await;
    if release.code == Some(0) {
        assert!(!reads_the_chart(&cluster, "ana").await, "the release has let her back in");
    } else {
        release.ended(1, "rota");
    }
}

/// Whether or not the nodes take `command`, the source that owns `relation` must be able to go on.
async fn leaves_the_feed_its_claim(relation: &str, command: &str) {
    let cluster = hospital(0).await;
    let claim = claim(&["chart#nurse", relation]);
    cluster.write([claim.clone()]).await;
    cluster.inforce(command).run().await;
    if let Err(error) = cluster.client.write(&WriteRequest::new(vec![claim])).await {
        assert!(error.to_string().contains("neither supplied nor bound"), "{error}");
        panic!("the feed can never start again");
    }
}

#[tokio::test]
#[should_panic(expected = "the feed can never start again")]
async fn known_issue_supplying_a_sources_relation_stops_its_feed() {
    leaves_the_feed_its_claim("chart#patient", "store supply ehr chart#patient").await;
}

#[tokio::test]
#[should_panic(expected = "the feed can never start again")]
async fn known_issue_binding_a_sources_relation_stops_its_feed() {
    leaves_the_feed_its_claim("group#member", "store bind ehr member").await;
}

#[tokio::test]
#[should_panic(expected = "she is not locked out")]
async fn known_issue_an_invalid_creation_of_an_inactive_user_locks_nobody_out() {
    let cluster = Cluster::start(1).await;
    cluster.write([reader("pat").grant()]).await;
    let email = json!({"value": "pat@example.org", "primary": "maybe"});
    let document = json!({"userName": "pat", "active": false, "emails": [email]});
    let (status, reply) = cluster.provider().send(Method::POST, "Users", document).await;
    assert_eq!(status, 400, "{reply}");
    let answer = cluster.worker(0).check_waiting(&reader("pat")).await;
    assert_ne!(answer, Allow, "she is not locked out");
}

/// A locum's charts, which expire one after another for a minute. Each expiry takes longer to commit
/// than the next takes to fall due, so that one is always under way.
struct Expiring {
    cluster: Cluster,
    first: Timestamp,
}

impl Expiring {
    const APART: Duration = Duration::from_millis(20);

    async fn start() -> Self {
        let cluster = Cluster::start_with(|config| {
            config.servers = 1;
            config.proxied_nodes = true;
        })
        .await;
        let first = Timestamp::now();
        let expiring = |nth| {
            let Grant { subject, action, resource } = Self::chart(nth);
            Change::Grant { subject, action, resource, expires_at: Some(first + nth * Self::APART) }
        };
        cluster.write((0..3_000).map(expiring)).await;
        cluster.network.set_where(|_, _| true, Flow::Delayed(2 * Self::APART));
        Self { cluster, first }
    }

    fn chart(nth: u32) -> Grant {
        Grant::new("locum", "read", &format!("chart/{nth}")).unwrap()
    }

    /// Whether all that is due by now expires in time, so that a call that begins now may not be refused.
    async fn is_in_time(&self) -> bool {
        let passed = Timestamp::now().duration_since(self.first).unsigned_abs();
        let due = Self::chart(passed.div_duration_f64(Self::APART) as u32);
        Worker::with_grace(&self.cluster.server(0).cache).check(&due).await == Deny
    }
}

#[tokio::test]
#[should_panic(expected = "later expiries have had the plan refused")]
async fn known_issue_a_workers_plan_is_refused_while_grants_expire_one_after_another() {
    let expiring = Expiring::start().await;
    // The first ones may come from before the delay.
    for _ in 0..3 {
        eventually("a plan is answered", async || {
            let plan = inforce("plan locum read chart/ --cache");
            let plan = plan.arg(&expiring.cluster.server(0).cache).run();
            let (plan, is_in_time) = tokio::join!(plan, expiring.is_in_time());
            let is_overdue = (plan.stdout + &plan.stderr).contains("overdue");
            assert!(!(is_in_time && is_overdue), "later expiries have had the plan refused");
            plan.code == Some(0) && is_in_time
        })
        .await;
    }
}

#[tokio::test]
#[should_panic(expected = "the plan has outlasted the grace period")]
async fn known_issue_an_agents_plan_hangs_while_grants_expire_one_after_another() {
    let expiring = Expiring::start().await;
    let url = format!("{}/v1/plan", expiring.cluster.server(0).url.as_ref().unwrap());
    let question = json!({"subject": "locum", "action": "read", "type": "chart/"});
    // The first ones may come from before the delay.
    for _ in 0..3 {
        eventually("a plan is answered", async || {
            let plan = reply(http(Method::POST, url.clone()).json(&question));
            let (plan, is_in_time) =
                tokio::join!(timeout(Duration::from_secs(3), plan), expiring.is_in_time());
            plan.expect("the plan has outlasted the grace period").0 == 200 && is_in_time
        })
        .await;
    }
}

/// Whether `condition` comes to hold within 10 s.
async fn soon(mut condition: impl AsyncFnMut() -> bool) -> bool {
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(10) {
        if condition().await {
            return true;
        }
        sleep(Duration::from_millis(5)).await;
    }
    false
}

/// Revokes Ana's grant, and cuts the nodes off from each other once only the leader knows that this
/// has committed. The first server reaches only the others. A busy machine can make the cut too late.
async fn revoke_on_the_leader_alone(cluster: &Cluster) {
    cluster.write([reader("ana").grant()]).await;
    let leader = cluster.leader().await.unwrap().name.clone();
    let own = cluster.server(0);
    cluster.network.set(&own.name, &leader, Flow::Cut);
    cluster.network.set(&leader, &own.name, Flow::Cut);
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Allow);
    // The leader logs by itself when the last write was in force.
    let trail = async || cluster.client.audit(&AuditQuery::default()).await.unwrap().entries;
    eventually("the log is quiet", async || trail().await[0].in_force_by.is_some()).await;

    let index = |name: &str| cluster.nodes().iter().position(|it| it.name == name);
    let client = cluster.client.only(index(&leader).unwrap());
    let before = client.status().await.unwrap().committed;
    let late = Flow::Delayed(Duration::from_millis(150));
    cluster.network.set_where(|from, to| from == leader && index(to).is_some(), late);
    let revocation = WriteRequest::new(vec![reader("ana").revoke()]);
    let has_committed = async || client.status().await.is_ok_and(|it| it.committed > before);
    tokio::select! {
        _ = client.write(&revocation) => {}
        _ = soon(has_committed) => {}
    }
    cluster.network.set_where(|from, to| index(from).and(index(to)).is_some(), Flow::Cut);
}

/// It is played several times, since a cut that comes too late shows nothing.
#[tokio::test]
#[should_panic(expected = "the handle has gone back")]
async fn known_issue_a_handle_overrules_an_honest_neighbour_while_the_nodes_have_no_leader() {
    let ana = reader("ana");
    for _ in 0..5 {
        let cluster = Cluster::start_with(|config| {
            config.servers = 2;
            config.server.proxied = true;
            config.proxied_nodes = true;
        })
        .await;
        let own = cluster.server(0);
        let mut worker = Worker::with_fallback(&own.cache, cluster.server(1).url.as_ref().unwrap());
        revoke_on_the_leader_alone(&cluster).await;
        let mut neighbour = cluster.worker(1);
        if !soon(async || neighbour.check(&ana).await == Deny).await {
            continue;
        }
        own.freeze();
        let has_denied = soon(async || worker.check(&ana).await == Deny).await;
        own.thaw();
        let has_gone_back = has_denied && soon(async || worker.check(&ana).await == Allow).await;
        assert!(!has_gone_back, "the handle has gone back");
    }
}
