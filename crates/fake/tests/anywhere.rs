//! The two ways to check that need no agent on this machine. These tests pass on any system.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use inforce_api::{Grant, ProblemKind, Timestamp};
use inforce_fake::{ChangesReply, Fake, Problem, Reason, WriteRequest};
use inforce_worker::{
    Cache, CheckError, Demand, Fallback, Given, OpenError, Question, Refusal, Scope, Unanswerable,
    Via, Wait,
};
use serde_json::{Value, json};

const HOUR: Duration = Duration::from_secs(3_600);

fn write(fake: &Fake, request: Value) -> Result<ChangesReply, Problem> {
    fake.write(&serde_json::from_value(request).unwrap())
}

fn grant(subject: &str) -> Value {
    json!({"op": "grant", "subject": subject, "action": "read", "resource": "ward/4"})
}

fn allows(cache: &Cache, subject: &str) -> Result<bool, CheckError> {
    cache.check(subject, "read", "ward/4").map(|decision| decision.allowed)
}

#[test]
fn a_handle_follows_its_own_fake_and_outlives_it() {
    let fake = Fake::new().unwrap();
    let other = Fake::new().unwrap();
    let cache = fake.cache();
    assert_eq!(allows(&cache, "ana"), Ok(false));
    fake.grant("team", "read", "ward/4").unwrap();
    let join = json!({"op": "join", "subject": "ana", "group": "team"});
    let token = write(&fake, json!({"id": "1", "changes": [join]})).unwrap().write.token;
    let receipt = fake.revoke("ana", "read", "ward/4").unwrap().receipt.unwrap();
    assert_eq!(receipt.still_allowed.len(), 1);
    drop(fake);

    let demand = Demand { at_least: Some(token), ..Demand::default() };
    assert!(cache.check_with("ana", "read", "ward/4", demand).unwrap().allowed);
    let foreign = other.cache().check_with("ana", "read", "ward/4", demand);
    assert_eq!(foreign, Err(Refusal::OtherOrigin.into()));
}

#[test]
fn it_refuses_until_it_recovers_and_takes_writes_meanwhile() {
    let fake = Fake::new().unwrap();
    let cache = fake.cache();
    for reason in Reason::ALL {
        fake.refuse(reason);
        assert_eq!(allows(&cache, "ana"), Err(Refusal::Lapsed(reason).into()));
    }
    thread::scope(|scope| {
        let demand = Demand { wait: Wait::For(HOUR), ..Demand::default() };
        let waiting = scope.spawn(move || cache.check_with("ana", "read", "ward/4", demand));
        fake.grant("ana", "read", "ward/4").unwrap();
        fake.recover();
        assert!(waiting.join().unwrap().unwrap().allowed);
    });
}

#[test]
fn a_grant_expires_when_the_clock_is_advanced() {
    let fake = Fake::new().unwrap();
    let mut change = grant("ana");
    change["expires_at"] = json!(Timestamp::now() + 2 * HOUR);
    write(&fake, json!({"id": "1", "changes": [change]})).unwrap();
    fake.advance(HOUR).unwrap();
    assert_eq!(allows(&fake.cache(), "ana"), Ok(true));
    fake.advance(HOUR).unwrap();
    assert_eq!(allows(&fake.cache(), "ana"), Ok(false));
}

#[test]
fn ids_dry_runs_and_safeguards_work_as_on_a_node() {
    let fake = Fake::new().unwrap();
    let kind = |request| write(&fake, request).unwrap_err().kind;
    write(&fake, json!({"id": "1", "dry_run": true, "changes": [grant("bo")]})).unwrap();
    let first = write(&fake, json!({"id": "1", "changes": [grant("ana")]})).unwrap();
    assert_eq!(write(&fake, json!({"id": "1", "changes": [grant("ana")]})), Ok(first));
    assert_eq!(kind(json!({"id": "1", "changes": [grant("bo")]})), ProblemKind::IdReused);
    let misspelt = json!([{"op": "suspend", "subject": "anna"}, grant("bo")]);
    let guarded = json!({"id": "2", "refuse": ["unknown_subject"], "changes": misspelt});
    assert_eq!(kind(guarded), ProblemKind::UnknownSubject);
    assert_eq!(allows(&fake.cache(), "bo"), Ok(false));
}

#[test]
fn it_takes_stores_models_and_tuples() {
    let fake = Fake::new().unwrap();
    let change = |id, change| write(&fake, json!({"id": id, "changes": [change]})).unwrap();
    let doc = json!({
        "type": "doc",
        "relations": {"viewer": {"this": {}}},
        "metadata": {"relations": {"viewer": {"directly_related_user_types": [{"type": "user"}]}}},
    });
    let model = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, doc]});
    change("1", json!({"op": "create_store", "name": "docs"}));
    change("2", json!({"op": "write_model", "store": "docs", "definition": model}));
    let op = "write_tuple";
    let user = "user:ana";
    let object = "doc:1";
    change(
        "3",
        json!({"op": op, "store": "docs", "user": user, "relation": "viewer", "object": object}),
    );
    let views = |user| {
        let scope = Some(Scope::new("docs"));
        let question = Question { scope, ..Question::new(user, "viewer", object) };
        fake.cache().ask(question, Demand::default()).unwrap().allowed
    };
    assert_eq!([user, "user:bo"].map(views), [true, false]);
}

#[test]
fn it_evaluates_conditions_and_one_call_cannot_spend_without_end() {
    let fake = Fake::new().unwrap();
    let change = |id, change| write(&fake, json!({"id": id, "changes": [change]}));
    let model = |expression| {
        let kinds = json!({"directly_related_user_types": [{"type": "user", "condition": "c"}]});
        let doc = json!({"type": "doc", "relations": {"viewer": {"this": {}}}, "metadata": {"relations": {"viewer": kinds}}});
        let c = json!({"name": "c", "expression": expression, "parameters": {"x": {"type_name": "TYPE_NAME_ANY"}}});
        let model = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, doc], "conditions": {"c": c}});
        json!({"op": "write_model", "store": "docs", "definition": model})
    };
    change("1", json!({"op": "create_store", "name": "docs"})).unwrap();
    assert_eq!(change("2", model("y")).unwrap_err().kind, ProblemKind::InvalidModel);
    change("3", model("dyn(x).all(it, it == 1)")).unwrap();
    let tuple = json!({"op": "write_tuple", "store": "docs", "user": "user:ana", "relation": "viewer",
                       "object": "doc:1", "condition": {"name": "c"}});
    change("4", tuple).unwrap();
    let ask = |items: usize, checks: usize| {
        let given: Given = json!({"context": {"x": vec![1; items]}}).to_string().parse().unwrap();
        let scope = Some(Scope { given: Some(&given), ..Scope::new("docs") });
        let questions =
            vec![Question { scope, ..Question::new("user:ana", "viewer", "doc:1") }; checks];
        let mut allowed = vec![false; checks];
        fake.cache().check_many(&questions, &mut allowed, Demand::default()).map(|_| allowed[0])
    };
    assert_eq!([ask(10, 1_000), ask(5_000, 1)], [Ok(true), Ok(true)]);
    assert_eq!(ask(5_000, 1_000), Err(CheckError::Unanswerable(Unanswerable::TooComplex)));
}

#[test]
fn a_full_fake_says_so_and_keeps_its_last_state() {
    let fake = Fake::new().unwrap();
    let padding = "x".repeat(1_000);
    fake.grant("ana", "read", "ward/4").unwrap();
    let changes = Vec::from_iter((0..23_000).map(|nth| {
        let name = format!("{nth}{padding}");
        Grant::new(&name, &name, &name).unwrap().grant()
    }));
    let problem = fake.write(&WriteRequest::new(changes)).unwrap_err();
    assert!(problem.detail.contains("64 MiB"), "{problem}");
    assert_eq!(fake.revoke("nobody", "read", "ward/4"), Err(problem));
    assert_eq!(allows(&fake.cache(), "ana"), Ok(true));
}

#[test]
fn with_no_local_cache_an_agent_answers_over_http() {
    let agent = TcpListener::bind("127.0.0.1:0").unwrap();
    let urls = vec![format!("http://{}", agent.local_addr().unwrap())];
    let token = Fake::new().unwrap().grant("ana", "read", "ward/4").unwrap().write.token;
    thread::spawn(move || answer_once(&agent, &json!({"decisions": ["allow"], "token": token})));

    let cache = Cache::open("no/such/cache");
    let expected = if cfg!(target_os = "linux") {
        Refusal::NoCache
    } else {
        Refusal::Unreadable(OpenError::NotLinux)
    };
    assert_eq!(cache.status(), Err(expected));
    let fallback = Fallback { urls, timeout: Some(HOUR), ..Fallback::default() };
    let decision = cache.with_fallback(&fallback).unwrap().check("ana", "read", "ward/4").unwrap();
    assert_eq!((decision.allowed, decision.via), (true, Via::Neighbour));
}

/// No agent runs on other systems. The SDKs' conformance suite asks a real one.
fn answer_once(listener: &TcpListener, reply: &Value) {
    let mut socket = BufReader::new(listener.accept().unwrap().0);
    socket.by_ref().lines().find(|line| line.as_ref().unwrap().is_empty());
    serde_json::Deserializer::from_reader(&mut socket).into_iter::<Value>().next();
    write!(socket.get_mut(), "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{reply}").unwrap();
}
