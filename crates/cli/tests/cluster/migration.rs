//! `inforce store migrate` gives nobody access, however it ends. Its source here is a stand-in.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use axum::extract::State;
use axum::http::{StatusCode, Uri};
use axum::{Json, Router};
use bytes::Bytes;
use inforce_api::{AuditQuery, Change, ProblemKind, WriteRequest};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::sync::Notify;

use crate::harness::{Cluster, Ran, eventually, inforce, reader};
use crate::import::restored_after;
use crate::openfga::key;
use crate::stores::model;

const STORE: &str = "01JQ5X8Z3M7Q2ZK5T9HCV1W8E3";
const MODEL: &str = "01JQ5X8Z3M7Q2ZK5T9HCV1W8E4";
const NEWER_MODEL: &str = "01JQ5X8Z3M7Q2ZK5T9HCV1W8E5";
const THEN: &str = "2020-01-01T00:00:00Z";

/// One store of OpenFGA.
#[derive(Default)]
struct Source {
    /// Whether the model subtracts `treats` too.
    subtracts_treats: bool,
    /// Whether a newer model has renamed a parameter that the one tuple sets.
    has_renamed_parameter: bool,
    /// Whether the model demands a condition of a block.
    blocks_need_conditions: bool,
    /// Whether it can send only one model at a time, and has more context than a request may.
    is_bulky: bool,
    tuples: Vec<&'static str>,
    /// Tuples that the pages pass over.
    unlisted: Vec<&'static str>,
    /// The operations and tuples that ReadChanges has, of which the first `old` precede the copy.
    changes: Vec<(&'static str, &'static str)>,
    old: usize,
    /// Is told of the first request for changes, which then gets no reply.
    stalled: Option<Notify>,
    /// While this is set, the changes have no end.
    is_busy: AtomicBool,
}

impl Source {
    async fn answer(
        State(this): State<Arc<Self>>,
        uri: Uri,
        body: Bytes,
    ) -> (StatusCode, Json<Value>) {
        let reply = match uri.path().rsplit('/').next().unwrap() {
            STORE => json!({"id": STORE, "name": "h", "created_at": THEN, "updated_at": THEN}),
            "authorization-models" if this.is_bulky => {
                let (id, next) = match uri.query().unwrap() {
                    "page_size=1&continuation_token=" => (NEWER_MODEL, "older"),
                    "page_size=1&continuation_token=older" => (MODEL, ""),
                    _ => return (StatusCode::PAYLOAD_TOO_LARGE, Json(Value::Null)),
                };
                let mut model = with_parameter(id, "ward");
                model["conditions"]["near"]["parameters"]["note"] =
                    json!({"type_name": "TYPE_NAME_STRING"});
                json!({"authorization_models": [model], "continuation_token": next})
            }
            "read" if this.is_bulky => {
                let tuple = |n| {
                    let mut key = key(&format!("user:ana treats patient:{n}"));
                    key["condition"] =
                        json!({"name": "near", "context": {"note": "x".repeat(10_000)}});
                    json!({"key": key, "timestamp": THEN})
                };
                json!({"tuples": Vec::from_iter((0..500).map(tuple))})
            }
            "authorization-models" if this.has_renamed_parameter => {
                let models = [(NEWER_MODEL, "unit"), (MODEL, "ward")];
                json!({"authorization_models": models.map(|(id, it)| with_parameter(id, it))})
            }
            "read" if this.has_renamed_parameter => {
                let mut key = key("user:ana treats patient:1");
                key["condition"] = json!({"name": "near", "context": {"ward": 4}});
                json!({"tuples": [{"key": key, "timestamp": THEN}]})
            }
            "authorization-models" => {
                let mut model = model(true);
                model["id"] = MODEL.into();
                if this.subtracts_treats {
                    let relations = &mut model["type_definitions"][2]["relations"];
                    let treats = json!({"computedUserset": {"relation": "treats"}});
                    relations["outsider"] =
                        json!({"difference": {"base": {"this": {}}, "subtract": treats}});
                    model["type_definitions"][2]["metadata"]["relations"]["outsider"] =
                        json!({"directly_related_user_types": [{"type": "user"}]});
                }
                if this.blocks_need_conditions {
                    model["conditions"] = with_parameter(MODEL, "ward")["conditions"].take();
                    model["type_definitions"][2]["metadata"]["relations"]["blocked"] = json!({
                        "directly_related_user_types": [
                            {"type": "user"}, {"type": "user", "wildcard": {}, "condition": "near"}]});
                }
                json!({"authorization_models": [model]})
            }
            "read" => this.read(&serde_json::from_slice::<Value>(&body).unwrap()["tuple_key"]),
            "changes" => this.changes(uri.query().unwrap()).await,
            _ => return (StatusCode::NOT_FOUND, Json(Value::Null)),
        };
        (StatusCode::OK, Json(reply))
    }

    fn read(&self, wanted: &Value) -> Value {
        let unlisted = self.unlisted.iter().filter(|_| !wanted.is_null());
        let keys = self.tuples.iter().chain(unlisted).map(|it| key(it));
        let keys = keys.filter(|it| wanted.is_null() || it == wanted);
        json!({"tuples": Vec::from_iter(keys.map(|it| json!({"key": it, "timestamp": THEN})))})
    }

    async fn changes(&self, query: &str) -> Value {
        if let Some(stalled) = &self.stalled {
            stalled.notify_one();
            std::future::pending::<()>().await;
        }
        let first = match query {
            _ if self.is_busy.load(SeqCst) => 0,
            _ if query.contains("continuation_token=end") => self.changes.len(),
            _ if query.contains("start_time=2") => self.old,
            _ => 0,
        };
        let changes = self.changes[first..].iter().map(|(operation, tuple)| {
            let operation = format!("TUPLE_OPERATION_{operation}");
            json!({"operation": operation, "tuple_key": key(tuple), "timestamp": THEN})
        });
        json!({"changes": Vec::from_iter(changes), "continuation_token": "end"})
    }

    /// The command that migrates it.
    async fn serve(self: Arc<Self>) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let routes = Router::new().fallback(Self::answer).with_state(self);
        tokio::spawn(axum::serve(listener, routes).into_future());
        format!("store migrate {STORE} --from http://{address}")
    }
}

#[tokio::test]
async fn a_history_that_lacks_its_end_neither_revives_a_tuple_nor_lifts_a_block() {
    let cluster = Cluster::start(1).await;
    let source = Source {
        tuples: vec!["user:* treats patient:2", "user:bo blocked patient:2"],
        unlisted: vec!["user:cy blocked patient:2"],
        // Dee's and Ana's tuples have since been deleted, and Bo's block has been written again.
        changes: vec![
            ("WRITE", "user:dee treats patient:1"),
            ("WRITE", "user:cy blocked patient:2"),
            ("WRITE", "user:ana treats patient:1"),
            ("DELETE", "user:bo blocked patient:2"),
        ],
        old: 2,
        ..Source::default()
    };
    cluster.inforce(&Arc::new(source).serve().await).run().await.ended(0, "caught up");
    for (user, patient) in [("ana", 1), ("dee", 1), ("bo", 2), ("cy", 2)] {
        assert!(!cluster.reads(user, patient).await, "{user}");
    }
    assert!(cluster.reads("ana", 2).await);
}

#[tokio::test]
async fn a_copy_that_a_restore_may_have_undone_in_part_is_not_said_to_have_caught_up() {
    let tuples = vec!["user:ana treats patient:1", "user:ana blocked patient:1"];
    let migrate = Arc::new(Source { tuples, ..Source::default() }).serve().await;
    // The store is created and closed, and its model is written, before the tuples.
    let migrate = inforce(&format!("{migrate} --url {}", restored_after(3).await));
    let ran = migrate.env("INFORCE_TOKEN", "t").run().await;
    ran.ended(1, "has begun a new history");
    ran.ended(1, "the unfinished copy must be deleted");
}

#[tokio::test]
async fn a_restore_ends_an_idle_migration_and_takes_no_write_for_the_lost_history() {
    let cluster = Cluster::start(0).await;
    cluster.inforce("backup monday.backup").run().await.succeeded();
    let source = Source { tuples: vec!["user:ana blocked patient:1"], ..Source::default() };
    let migrate = Arc::new(source).serve().await;
    let mut follower = cluster.inforce(&format!("{migrate} --follow")).spawn();
    // It prints nothing before it has caught up.
    follower.stdout.as_mut().unwrap().read_u8().await.unwrap();
    let lost = cluster.write([]).await.token.origin;

    cluster.restore_from(0, "").await.succeeded();
    let grant = WriteRequest::new(vec![reader("ana").grant()]);
    let refused = cluster.client.in_history(lost).write(&grant).await;
    assert_eq!(refused.unwrap_err().kind(), Some(ProblemKind::Gone));
    assert!(cluster.export().await.is_empty());
    Ran::wait(follower).await.ended(1, "has begun a new history");

    let restored = cluster.write([]).await.token.origin;
    cluster.client.in_history(restored).write(&grant).await.unwrap();
    assert_eq!(cluster.export().await.len(), 1);
}

/// What is written for a blocked nurse, in order. A command that is killed may stop anywhere in it.
async fn order_of_writes(subtracts_treats: bool) -> Vec<String> {
    let cluster = Cluster::start(0).await;
    let tuples = vec!["user:ana treats patient:1", "user:ana blocked patient:1"];
    let source = Arc::new(Source { tuples, subtracts_treats, ..Source::default() });
    cluster.inforce(&source.serve().await).run().await.ended(0, "2 tuples");
    assert_eq!(cluster.inforce("store tombstones h").run().await.succeeded(), "none\n");
    let mut entries = cluster.client.audit(&AuditQuery::default()).await.unwrap().entries;
    entries.sort_by_key(|entry| entry.position);
    let changes = entries.into_iter().flat_map(|entry| entry.changes);
    Vec::from_iter(changes.filter_map(|change| match change {
        Change::WriteTuple { tombstone: true, .. } => Some("tombstone".to_owned()),
        Change::WriteTuple { relation, .. } => Some(relation.to_string()),
        _ => None,
    }))
}

#[tokio::test]
async fn a_block_is_written_before_what_it_overrules() {
    assert_eq!(order_of_writes(false).await, ["blocked", "treats"]);
    assert_eq!(order_of_writes(true).await, ["tombstone", "blocked", "treats"]);
}

#[tokio::test]
async fn a_copy_does_not_take_the_name_of_a_store_that_is_in_use() {
    let cluster = Cluster::start(0).await;
    cluster.run_all(&["store create h"]).await;
    let migrate = Arc::new(Source::default()).serve().await;
    cluster.inforce(&migrate).run().await.ended(1, "give --name");
    cluster.inforce(&format!("{migrate} --name other")).run().await.ended(0, "caught up");
    cluster.run_all(&["export --store h", "export --store other"]).await;
}

#[tokio::test]
async fn an_interrupted_copy_is_deleted() {
    let cluster = Cluster::start(0).await;
    let source = Arc::new(Source { stalled: Some(Notify::new()), ..Source::default() });
    let command = cluster.inforce(&source.clone().serve().await).spawn();
    let pid = Pid::from_raw(command.id().unwrap().try_into().unwrap()).unwrap();
    let interrupt = async {
        source.stalled.as_ref().unwrap().notified().await;
        kill_process(pid, Signal::TERM).unwrap();
        std::future::pending().await
    };
    let ran = tokio::select! {
        ran = Ran::wait(command) => ran,
        () = interrupt => unreachable!(),
    };
    ran.ended(1, "has been deleted");
    assert_eq!(cluster.inforce("store list --json").run().await.json(), json!([]));
}

#[tokio::test]
async fn a_follower_that_is_stopped_succeeds_only_if_it_had_caught_up() {
    for (is_busy, code, said) in [(false, 0, "in force"), (true, 1, "had not caught up")] {
        let cluster = Cluster::start(0).await;
        let block = "user:ana blocked patient:1";
        let changes = vec![("WRITE", block)];
        let source = Arc::new(Source { tuples: vec![block], changes, ..Source::default() });
        let migrate = source.clone().serve().await;
        let mut follower = cluster.inforce(&format!("{migrate} --follow")).spawn();
        follower.stdout.as_mut().unwrap().read_u8().await.unwrap();
        source.is_busy.store(is_busy, SeqCst);
        let pid = Pid::from_raw(follower.id().unwrap().try_into().unwrap()).unwrap();
        kill_process(pid, Signal::TERM).unwrap();
        Ran::wait(follower).await.ended(code, said);
    }
}

/// The store was deleted so as to be migrated again, and the backup is from before that.
#[tokio::test]
async fn a_failed_copy_deletes_no_store_that_a_restore_has_brought_back() {
    let cluster = Cluster::start(0).await;
    let id = Some(STORE.parse().unwrap());
    let create = Change::CreateStore { name: "h".parse().unwrap(), id, allow_same_name: false };
    cluster.write([create.clone()]).await;
    cluster.inforce("backup monday.backup").run().await.succeeded();
    cluster.write([Change::DeleteStore { store: STORE.parse().unwrap() }]).await;
    let trial = WriteRequest { dry_run: true, ..WriteRequest::new(vec![create]) };
    eventually("the id is free", async || cluster.client.write(&trial).await.is_ok()).await;

    let source = Arc::new(Source { stalled: Some(Notify::new()), ..Source::default() });
    let command = cluster.inforce(&source.clone().serve().await).spawn();
    let pid = Pid::from_raw(command.id().unwrap().try_into().unwrap()).unwrap();
    let interrupt = async {
        source.stalled.as_ref().unwrap().notified().await;
        cluster.restore_from(0, "").await.succeeded();
        _ = kill_process(pid, Signal::TERM);
        std::future::pending().await
    };
    let ran = tokio::select! {
        ran = Ran::wait(command) => ran,
        () = interrupt => unreachable!(),
    };
    let stores = cluster.inforce("store list --json").run().await.json();
    assert_eq!(stores[0]["id"], STORE, "the restored store is gone");
    ran.ended(1, "must be deleted, if the cluster still has it");
}

fn with_parameter(id: &str, parameter: &str) -> Value {
    let users = json!({"directly_related_user_types": [{"type": "user", "condition": "near"}]});
    let patient = json!({"type": "patient", "relations": {"treats": {"this": {}}},
        "metadata": {"relations": {"treats": users}}});
    let near = json!({"name": "near", "expression": format!("{parameter} == 4"),
        "parameters": {parameter: {"type_name": "TYPE_NAME_INT"}}});
    json!({"id": id, "schema_version": "1.1", "type_definitions": [{"type": "user"}, patient],
        "conditions": {"near": near}})
}

#[tokio::test]
async fn large_models_and_much_context_are_copied() {
    let cluster = Cluster::start(0).await;
    let source = Source { is_bulky: true, ..Source::default() };
    cluster.inforce(&Arc::new(source).serve().await).run().await.ended(0, "2 models, 500 tuples");
}

#[tokio::test]
async fn a_tuple_whose_parameter_was_renamed_is_copied_under_the_model_that_has_it() {
    let cluster = Cluster::start(0).await;
    let source = Source { has_renamed_parameter: true, ..Source::default() };
    cluster.inforce(&Arc::new(source).serve().await).run().await.ended(0, "2 models, 1 tuple");
    let explain = format!("explain user:ana treats patient:1 --store {STORE} --model {MODEL}");
    cluster.inforce(&explain).run().await.ended(0, "allowed");
}

#[tokio::test]
async fn a_block_that_lacks_its_condition_is_not_left_out() {
    let cluster = Cluster::start(0).await;
    let tuples = vec!["user:ana treats patient:1", "user:* blocked patient:1"];
    let source = Source { tuples, blocks_need_conditions: true, ..Source::default() };
    let ran = cluster.inforce(&Arc::new(source).serve().await).run().await;
    ran.ended(1, "can deny, but no model admits it");
    ran.ended(1, "the unfinished copy has been deleted");
}

#[tokio::test]
async fn an_unfinished_copy_answers_nothing() {
    let cluster = Cluster::start(0).await;
    let source = Arc::new(Source { stalled: Some(Notify::new()), ..Source::default() });
    let mut command = cluster.inforce(&source.clone().serve().await).spawn();
    source.stalled.as_ref().unwrap().notified().await;
    let explain = format!("explain user:ana treats patient:1 --store {STORE}");
    let ran = cluster.inforce(&explain).run().await;
    command.kill().await.unwrap();
    ran.ended(1, "still being copied");
}
