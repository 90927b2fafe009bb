//! What random models do not show: lock-outs, limits, copies, deletion and refusals.

use inforce_api::{NameKind, NamesQuery, WriteRequest};
use inforce_index::relate::{self, Scope, Unanswerable};
use inforce_index::{Question, Writer};
use inforce_ledger::{Hazard, MAX_MODELS, Objection, Outcome, Request};
use inforce_protocol::{Incarnation, Moment, Origin, Position};
use serde_json::{Value, json};

use super::naive::Model;
use super::{Node, change, tuple};

const HOSPITAL: [&str; 5] = [
    "team#member: [user,team#member]",
    "patient#blocked: [user,team#member]",
    "patient#reader: [user,user:*,team#member] but blocked",
    "chart#patient: [patient]",
    "chart#reader: [user] or reader/patient",
];

fn model(lines: &[&str]) -> Value {
    Model::parse(lines).json()
}

fn hospital(tuples: &[&str]) -> Node {
    let mut node = Node::new();
    node.model(&model(&HOSPITAL)).unwrap();
    node.write(tuples).unwrap();
    node
}

fn names(node: &Node, kind: NameKind) -> Vec<String> {
    let query: NamesQuery = serde_json::from_value(json!({"kind": kind})).unwrap();
    node.ledger.pin().names(&query).names.iter().map(ToString::to_string).collect()
}

#[test]
fn no_offboarding_lifts_a_block() {
    let mut node = hospital(&[
        "user:* reader patient:1",
        "user:ana blocked patient:1",
        "user:bo member team:night",
        "team:night#member blocked patient:1",
        "user:ana reader chart:9",
    ]);
    let offboard = |subject| json!({"op": "revoke_all", "subject": subject});
    let written_too =
        ["user:cy blocked patient:1", "user:cy reader chart:9"].map(|it| change("write_tuple", it));
    let offboardings = ["ana", "bo", "cy", "*", "team/night"].map(offboard);
    node.send([&written_too[..], &offboardings].concat().into()).unwrap();
    for user in ["ana", "bo", "cy"] {
        assert_eq!(node.check(&format!("user:{user} reader patient:1")), Ok(false));
        assert_eq!(node.check(&format!("user:{user} reader chart:9")), Ok(false));
    }
    assert_eq!(node.check("user:stranger reader patient:1"), Ok(true));
}

#[test]
fn a_suspended_firm_is_denied_whatever_the_model_says() {
    let mut node = hospital(&["user:* reader patient:1", "user:ana blocked patient:2"]);
    let join = json!({"op": "join", "subject": "ana", "group": "firm"});
    node.send(json!([join, {"op": "suspend", "subject": "firm"}])).unwrap();
    assert_eq!(node.check("user:ana reader patient:1"), Ok(false));
    assert_eq!(node.check("user:ana blocked patient:2"), Ok(false));
    assert_eq!(node.check("user:bo reader patient:1"), Ok(true));
    assert_eq!(names(&node, NameKind::Subject), ["ana", "firm"]);
    assert_eq!(names(&node, NameKind::Action), [""; 0]);
}

#[test]
fn an_unfit_change_is_refused_with_all_its_request() {
    let mut node = hospital(&["user:ana reader chart:1"]);
    let strict = |op, tuple| {
        let mut change = change(op, tuple);
        change["strict"] = true.into();
        change
    };
    let cases = [
        (change("write_tuple", "ana reader chart:1"), Hazard::MalformedTuple),
        (change("write_tuple", "user:ana owner chart:1"), Hazard::UnknownRelation),
        (change("write_tuple", "user:* reader chart:1"), Hazard::UserNotAdmitted),
        (change("write_tuple", "team:x#member member team:x"), Hazard::ImplicitTuple),
        (strict("write_tuple", "user:ana reader chart:1"), Hazard::TupleExists),
        (strict("delete_tuple", "user:ana reader chart:2"), Hazard::NoTuple),
        (json!({"op": "delete_store", "store": "s"}), Hazard::NotAlone),
    ];
    for (unfit, hazard) in cases {
        assert_eq!(
            node.send(json!([change("write_tuple", "user:bo reader chart:1"), unfit])),
            Err(hazard)
        );
    }
    assert_eq!(node.check("user:bo reader chart:1"), Ok(false));
    assert_eq!(node.send(json!([{"op": "create_store", "name": "s"}])), Err(Hazard::NameTaken));
    assert_eq!(node.check("user:bo owner chart:1"), Err(Unanswerable::UnknownRelation));
    assert_eq!(node.check("robot:bo reader chart:1"), Err(Unanswerable::UnknownUser));
}

#[test]
fn a_tuple_expires_at_both_its_ends_even_after_a_restart() {
    let mut node = hospital(&["user:ana reader patient:1", "user:bo member team:x"]);
    let expiring = ["patient:1 patient chart:1", "team:x#member member team:y"].map(|tuple| {
        let mut change = change("write_tuple", tuple);
        change["expires_at"] = "1970-01-01T00:00:01Z".into();
        change
    });
    node.send(expiring.into()).unwrap();
    node.restart();
    for (now_ms, allowed) in [(999, true), (1_000, false)] {
        node.ledger.expire(node.ledger.position().next(), now_ms).unwrap();
        assert_eq!(node.check("user:ana reader chart:1"), Ok(allowed));
        assert_eq!(node.check("user:bo member team:y"), Ok(allowed));
    }
}

#[test]
fn a_model_waits_for_a_copy_that_spans_entries_restarts_and_writes() {
    let mut node = Node::new();
    let before = ["folder#banned: [user]", "doc#parent: [folder]", "doc#reader: [user:*]"];
    node.model(&model(&before)).unwrap();
    node.write((0..50_000).map(|n| format!("folder:1 parent doc:{n}"))).unwrap();
    node.write((0..50_002).map(|n| format!("user:* reader doc:{n}"))).unwrap();
    node.write(["user:ana banned folder:1"]).unwrap();
    let after = model(&[before[0], before[1], "doc#reader: [user:*] but banned/parent"]);
    for step in 0..3 {
        assert_eq!(node.try_model(&after), Err(Hazard::Copying));
        assert_eq!(node.check("user:ana reader doc:7"), Ok(true));
        node.sweep();
        node.restart();
        if step == 0 {
            node.send(json!([change("delete_tuple", "folder:1 parent doc:0")])).unwrap();
            node.write(["folder:1 parent doc:50000"]).unwrap();
        }
    }
    node.model(&after).unwrap();
    let readable = (0..50_002).filter(|n| node.check(&format!("user:ana reader doc:{n}")).unwrap());
    assert_eq!(Vec::from_iter(readable), [0, 50_001]);
}

#[test]
fn a_deleted_store_stops_at_once_and_leaves_nothing_behind() {
    let mut node = hospital(&["patient:1 patient chart:1", "user:* reader patient:1"]);
    node.write((0..30_000).map(|n| format!("user:{n} reader chart:1"))).unwrap();
    let id = node.ledger.pin().store("s").unwrap().info().id;
    node.send(json!([{"op": "delete_store", "store": "s"}])).unwrap();
    assert_eq!(node.check("user:1 reader chart:1"), Err(Unanswerable::NoStore));
    let again = json!([{"op": "create_store", "name": "s", "id": id}]);
    assert_eq!(node.send(again.clone()), Err(Hazard::IdTaken));
    while node.ledger.needs_sweep() {
        node.sweep();
        node.restart();
    }
    assert_eq!(node.sweeps, 8, "7 for the tuples, and 1 for the model");
    let mut left = Vec::new();
    node.ledger.pin().write_cache_snapshot(&mut left).unwrap();
    assert!(left.len() < 100, "{} bytes", left.len());
    node.send(again).unwrap();
    node.model(&model(&HOSPITAL)).unwrap();
    assert_eq!(node.check("user:1 reader chart:1"), Ok(false));
}

#[test]
fn only_the_newest_models_answer_and_the_newest_cannot_be_retired() {
    let mut node = Node::new();
    assert_eq!(node.check("user:a reader chart:1"), Err(Unanswerable::NoModel));
    let ids = Vec::from_iter((0..=MAX_MODELS).map(|_| node.model(&model(&HOSPITAL)).unwrap()));
    assert!(ids.is_sorted());
    let retire = |model| json!([{"op": "retire_model", "store": "s", "model": model}]);
    assert_eq!(node.send(retire(&ids[MAX_MODELS])), Err(Hazard::NewestModel));
    node.send(retire(&ids[2])).unwrap();
    let is_retired = |&nth: &usize| {
        node.check_pinned(Some(&ids[nth]), "user:a reader chart:1") == Err(Unanswerable::NoModel)
    };
    assert_eq!(Vec::from_iter((0..ids.len()).filter(is_retired)), [0, 2]);
}

#[test]
fn a_block_that_is_too_deep_to_reach_is_an_error_and_never_an_allow() {
    let mut node = Node::new();
    node.model(&model(&[
        "doc#parent: [doc]",
        "doc#banned: [user] or banned/parent",
        "doc#reader: [user:*] but banned",
    ]))
    .unwrap();
    node.write((0..30).map(|n| format!("doc:{} parent doc:{n}", n + 1))).unwrap();
    node.write(["user:* reader doc:0", "user:* reader doc:10", "user:ana banned doc:30"]).unwrap();
    assert_eq!(node.check("user:ana reader doc:0"), Err(Unanswerable::TooComplex));
    assert_eq!(node.check("user:ana reader doc:1"), Ok(false));
    assert_eq!(node.check("user:ana reader doc:10"), Ok(false));
    assert_eq!(node.check("user:bo reader doc:10"), Ok(true));
    let parents = |count| (0..count).map(|n| format!("doc:wide-{n} parent doc:10"));
    node.write(parents(2_000)).unwrap();
    assert_eq!(node.check("user:bo reader doc:10"), Ok(true));
    node.write(parents(250_000)).unwrap();
    assert_eq!(node.check("user:bo reader doc:10"), Err(Unanswerable::TooComplex));
}

#[test]
fn the_steps_of_a_check_and_of_a_call_are_bounded_however_few_their_visits() {
    let mut node = Node::new();
    let mut wide = model(&["team#member: [user,user:*]", "doc#reader: [team#member]"]);
    let types = wide["type_definitions"].as_array_mut().unwrap();
    let team = types.iter_mut().find(|it| it["type"] == "team").unwrap();
    team["relations"]["member"] = json!({"union": {"child": vec![json!({"this": {}}); 3_000]}});
    node.model(&wide).unwrap();
    node.write((0..100).map(|n| format!("team:{n}#member reader doc:{}", n.min(1)))).unwrap();
    assert_eq!(node.check("user:ana reader doc:0"), Ok(false));
    assert_eq!(node.check("user:ana reader doc:1"), Err(Unanswerable::TooComplex));

    let mut snapshot = Vec::new();
    let mut cache = Writer::create(None, Origin(0), Incarnation([0; 16])).unwrap();
    node.ledger.pin().write_cache_snapshot(&mut snapshot).unwrap();
    cache.load(&snapshot[..], Position(1)).unwrap();
    cache.gate().set_deadline(Moment(u64::MAX));
    let is_answered = |resource, count| {
        let scope = Some(Scope::new("s"));
        let question = Question { subject: "user:ana", action: "reader", resource, scope };
        cache.reader().check(&vec![question; count], &mut vec![false; count]).is_ok()
    };
    assert!(is_answered("doc:0", 10) && is_answered("doc:2", 200_000));
    assert!(!is_answered("doc:0", 100));
}

#[test]
fn thousands_of_groups_take_no_allocation_and_little_stack() {
    let mut node = hospital(&["patient:1 patient chart:1", "user:ana member team:0"]);
    node.write((0..500).map(|n| format!("team:{n}#member member team:{}", n + 1))).unwrap();
    node.write((500..5_500).map(|n| format!("team:{n}#member reader patient:1"))).unwrap();
    node.write((0..3_000).map(|n| format!("user:busy member team:x{n}"))).unwrap();
    node.write(["team:x2999#member reader patient:2"]).unwrap();
    let mut snapshot = Vec::new();
    let mut cache = Writer::create(None, Origin(0), Incarnation([0; 16])).unwrap();
    node.ledger.pin().write_cache_snapshot(&mut snapshot).unwrap();
    cache.load(&snapshot[..], Position(1)).unwrap();
    let checks = move || {
        let check = |it| relate::check(&cache.view(), Scope::new("s"), it, &mut ());
        let questions =
            ["user:ana reader chart:1", "user:bo reader chart:1", "user:busy reader patient:2"]
                .map(tuple);
        let heap = allocation_counter::measure(|| {
            assert_eq!(questions.map(check), [true, false, true].map(Ok))
        });
        assert_eq!(heap.count_total, 0);
    };
    std::thread::Builder::new().stack_size(128 << 10).spawn(checks).unwrap().join().unwrap();
}

#[test]
fn an_id_that_the_log_gives_never_replaces_one_that_was_chosen() {
    let mut node = Node::new();
    let create = serde_json::from_value(json!([{"op": "create_store", "name": "given"}])).unwrap();
    let request = WriteRequest::new(create);
    let position = node.ledger.position().next().next();
    let request = Request::new(&request, "root");
    node.send(json!([{"op": "create_store", "name": "chosen", "id": request.created(position)}]))
        .unwrap();
    let (outcome, _) = node.ledger.apply(position, 0, &request).unwrap();
    assert_eq!(outcome, Outcome::Refused(Objection { hazard: Hazard::IdTaken, change: 0 }));
}

#[test]
fn a_scoped_request_crowds_no_object_with_usersets_or_links() {
    for tuple in ["team:N#member reader patient:1", "patient:N patient chart:1"] {
        let nth = |op, n: u32| change(op, &tuple.replace('N', &n.to_string()));
        let mut node = hospital(&[]);
        node.send((0..100).map(|n| nth("write_tuple", n)).collect()).unwrap();
        let passes = |end, more: &[Value]| {
            let changes = (0..end).map(|n| nth("write_tuple", n)).chain(more.to_vec()).collect();
            let request = WriteRequest::new(serde_json::from_value(changes).unwrap());
            node.ledger.check_crowding(&Request::new(&request, "desk").changes).is_ok()
        };
        let users = (0..200).map(|n| change("write_tuple", &format!("user:{n} reader patient:1")));
        assert!(passes(128, &Vec::from_iter(users)) && !passes(129, &[]));
        assert!(passes(129, &[nth("delete_tuple", 0)]));
    }
}
