//! Conditions and contextual tuples, case by case.

use std::process::Command;

use inforce_api::{Change, ProblemKind, time};
use inforce_index::relate::{Scope, Unanswerable};
use inforce_index::{ReadError, Space, Writer};
use inforce_ledger::{Hazard, MAX_CONDITION_BYTES, type_check};
use inforce_model::Parameter;
use rustix::process::{Resource, Rlimit, setrlimit};
use serde_json::{Value, json};

use super::naive::Model;
use super::{Node, change, given, tuple};
use crate::replica::Replica;

const NONE: [&str; 0] = [];

fn model() -> Value {
    let model = Model::parse(&[
        "team#member: [user,team#member]",
        "doc#reads: [user,user+low,user+divides,user:*+low,team#member+low]",
        "doc#blocked: [user,user+low]",
        "doc#sees: reads but blocked",
        "doc#edits: [user+low]",
    ]);
    model.json()
}

fn node(tuples: &[&str]) -> Node {
    let mut node = Node::new();
    node.model(&model()).unwrap();
    node.write(tuples).unwrap();
    node
}

/// The same model, in which `low` takes one string and is true if that ends in `!`.
fn node_with_texts() -> Node {
    let mut node = Node::new();
    let mut model = model();
    let parameters = json!({"x": {"type_name": "TYPE_NAME_STRING"}});
    model["conditions"]["low"] =
        json!({"name": "low", "expression": "x.endsWith('!')", "parameters": parameters});
    node.model(&model).unwrap();
    node
}

fn ask(node: &Node, question: &str, context: Value) -> Result<bool, Unanswerable> {
    node.check_given(None, question, &given(&context, NONE))
}

fn missing(name: &str) -> Result<bool, Unanswerable> {
    Err(Unanswerable::MissingParameter(Parameter::new(name)))
}

#[test]
fn a_tuples_context_overrides_the_checks_and_every_parameter_is_needed() {
    let node = node(&[r#"user:ana reads doc:1+divides+{"y":2}"#]);
    let reads = |context| ask(&node, "user:ana reads doc:1", context);
    assert_eq!(reads(json!({"x": 4, "other": [1]})), Ok(true));
    assert_eq!(reads(json!({"x": 3, "y": 3})), Ok(false));
    assert_eq!(reads(json!({"y": 1})), missing("x"));
    assert_eq!(reads(json!({"x": 0.5})), Err(Unanswerable::MistypedParameter(Parameter::new("x"))));
    assert_eq!(node.check("user:bo reads doc:1"), Ok(false));
}

#[test]
fn a_block_whose_condition_fails_is_never_lifted() {
    let node =
        node(&["user:ana reads doc:1", "user:ana blocked doc:1+low", "user:bo blocked doc:1+low"]);
    assert_eq!(ask(&node, "user:ana sees doc:1", json!({"x": 1})), Ok(false));
    assert_eq!(ask(&node, "user:ana sees doc:1", json!({"x": 2})), Ok(true));
    assert_eq!(node.check("user:ana sees doc:1"), missing("x"));
    assert_eq!(node.check("user:bo sees doc:1"), Ok(false));
}

#[test]
fn a_condition_that_fails_on_an_overdue_tuple_is_blamed_on_the_expiry() {
    const DUE_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: u64 = 3_600_000;
    let mut node = node(&["user:ana reads doc:1", "user:bo reads doc:2+low"]);
    for tuple in ["user:ana blocked doc:1+low", "user:* reads doc:2+low"] {
        let mut change = change("write_tuple", tuple);
        change["expires_at"] = json!(time(DUE_MS));
        node.send(json!([change])).unwrap();
    }
    let replica = Replica::of(&node.ledger.pin());
    let sees = |user, doc| {
        replica.try_relates([user, "sees", doc], &given(&json!({}), NONE)).map_err(|it| match it {
            ReadError::Unanswerable(_, why) => Some(why),
            ReadError::ExpiryOverdue => None,
            other => panic!("{other}"),
        })
    };
    let lacks_x = missing("x").map_err(Some);
    replica.set_overdue(DUE_MS - HOUR_MS);
    assert_eq!([sees("user:ana", "doc:1"), sees("user:ana", "doc:2")], [lacks_x; 2]);
    replica.set_overdue(DUE_MS + HOUR_MS);
    assert_eq!([sees("user:ana", "doc:1"), sees("user:ana", "doc:2")], [Err(None); 2]);
    // The expiry will not mend this one.
    assert_eq!(sees("user:bo", "doc:2"), lacks_x);
}

#[test]
fn a_tuple_whose_condition_does_not_fit_changes_nothing() {
    let mut node = node(&[]);
    for (tuple, hazard) in [
        ("user:ana edits doc:1", Hazard::NeedsCondition),
        ("user:ana edits doc:1+divides", Hazard::ConditionNotAdmitted),
        ("user:ana edits doc:1+", Hazard::ConditionNotAdmitted),
        ("user:ana member team:1+low", Hazard::ConditionNotAdmitted),
        (r#"user:ana edits doc:1+low+{"y":1}"#, Hazard::UnknownParameter),
        (r#"user:ana edits doc:1+low+{"x":"one"}"#, Hazard::MistypedParameter),
        ("team:1 edits doc:1+low", Hazard::UserNotAdmitted),
    ] {
        assert_eq!(node.write(["user:bo reads doc:1", tuple]), Err(hazard), "{tuple}");
        let answer = node.check_given(None, "user:bo reads doc:1", &given(&json!({}), [tuple]));
        assert_eq!(answer, Err(Unanswerable::InvalidTuple), "{tuple}");
    }
    assert_eq!(node.check("user:bo reads doc:1"), Ok(false));
}

#[test]
fn renaming_a_parameter_neither_widens_a_grant_nor_lifts_a_block() {
    let mut node = node(&[
        r#"user:ana reads doc:1+low+{"x":9}"#,
        "user:bo reads doc:1",
        r#"user:bo blocked doc:1+low+{"x":0}"#,
    ]);
    let mut model = model();
    let parameters = json!({"z": {"type_name": "TYPE_NAME_INT"}});
    model["conditions"]["low"] =
        json!({"name": "low", "expression": "z < 2", "parameters": parameters});
    node.model(&model).unwrap();
    let undeclared = Err(Unanswerable::UndeclaredParameter(Parameter::new("x")));
    assert_eq!(ask(&node, "user:ana sees doc:1", json!({"z": 0})), undeclared);
    assert_eq!(ask(&node, "user:bo sees doc:1", json!({"z": 9})), undeclared);
    node.write([r#"user:ana reads doc:1+low+{"z":9}"#]).unwrap();
    assert_eq!(ask(&node, "user:ana sees doc:1", json!({"z": 0})), Ok(false));
}

#[test]
fn a_tuple_whose_condition_is_no_longer_admitted_still_blocks_and_grants_nothing() {
    let mut node = node(&[
        r#"user:ana reads doc:1+low+{"x":0}"#,
        "user:bo reads doc:1",
        r#"user:bo blocked doc:1+low+{"x":0}"#,
        "user:cy reads doc:1",
        "user:cy blocked doc:1",
        "user:di reads doc:1",
    ]);
    let lines = ["doc#reads: [user]", "doc#blocked: [user+divides]", "doc#sees: reads but blocked"];
    node.model(&Model::parse(&lines).json()).unwrap();
    let sees = |user| node.check(&format!("user:{user} sees doc:1")).unwrap();
    assert_eq!(["ana", "bo", "cy", "di"].map(sees), [false, false, false, true]);
    let reason = node.explain("user:cy sees doc:1");
    assert!(reason.contains("user:cy blocked doc:1"), "{reason}");
}

#[test]
fn a_rewritten_tuple_never_loses_its_condition_unasked() {
    let bare = "user:ana reads doc:1";
    let low = "user:ana reads doc:1+low";
    let lower = r#"user:ana reads doc:1+low+{"x":0}"#;
    for (old, new, old_condition, expected) in [
        (low, bare, None, Err(Hazard::DropsCondition)),
        (low, bare, Some("remove"), Ok(())),
        (low, lower, None, Ok(())),
        (bare, low, None, Ok(())),
        (low, low, Some("keep"), Ok(())),
        (bare, bare, Some("keep"), Ok(())),
        (low, bare, Some("keep"), Err(Hazard::OtherCondition)),
        (low, lower, Some("keep"), Err(Hazard::OtherCondition)),
        (bare, low, Some("keep"), Err(Hazard::OtherCondition)),
    ] {
        let mut write = change("write_tuple", new);
        write["old_condition"] = json!(old_condition);
        let apart = node(&[old]).send(json!([write]));
        let together = node(&[]).send(json!([change("write_tuple", old), write]));
        assert_eq!([apart.map(drop), together.map(drop)], [expected; 2], "{write} over {old}");
        node(&[old]).send(json!([change("delete_tuple", bare), write])).unwrap();
    }

    let mut node = node(&[]);
    let mut expiring = change("write_tuple", "user:ana member team:1");
    let mut duplicate = expiring.clone();
    expiring["expires_at"] = json!(time(5));
    duplicate["old_condition"] = "keep".into();
    node.send(json!([expiring])).unwrap();
    assert_eq!(node.send(json!([duplicate])).map(drop), Err(Hazard::OtherCondition));
}

#[test]
fn contextual_tuples_count_once_and_lift_no_suspension() {
    let mut node = node(&[r#"team:1#member reads doc:1+low+{"x":0}"#, "user:ana member team:9"]);
    let joins = given(&json!({}), ["user:ana member team:2", "team:2#member member team:1"]);
    assert_eq!(node.check_given(None, "user:ana sees doc:1", &joins), Ok(true));
    assert_eq!(node.check("user:ana sees doc:1"), Ok(false));
    node.send(json!([{"op": "suspend", "subject": "ana"}])).unwrap();
    assert_eq!(node.check_given(None, "user:ana sees doc:1", &joins), Ok(false));

    let many = given(&json!({}), (0..101).map(|n| format!("user:{n} reads doc:1")));
    let twice = given(&json!({}), ["user:bo reads doc:1", "user:bo reads doc:1+low"]);
    for given in [many, twice] {
        assert_eq!(
            node.check_given(None, "user:bo sees doc:1", &given),
            Err(Unanswerable::InvalidTuple)
        );
    }
}

#[test]
fn a_false_contextual_tuple_hides_a_stored_grant_but_no_block() {
    let node = node(&["user:ana reads doc:1", "user:ana blocked doc:1", "user:bo reads doc:1"]);
    let sees = |user, relation| {
        let hiding = given(&json!({"x": 9}), [format!("user:{user} {relation} doc:1+low")]);
        node.check_given(None, &format!("user:{user} sees doc:1"), &hiding).unwrap()
    };
    assert_eq!(
        [sees("ana", "blocked"), sees("bo", "reads"), sees("bo", "blocked")],
        [false, false, true]
    );
}

#[test]
fn a_long_context_survives_a_restart_and_is_read_back() {
    let mut node = node_with_texts();
    let text = "é☃".repeat(6_000) + "!";
    node.write([format!("user:ana reads doc:1+low+{}", json!({"x": text}))]).unwrap();
    node.restart();
    assert_eq!(node.check("user:ana reads doc:1"), Ok(true));
    let condition = node.ledger.pin().tuples_of("ana").next().unwrap().condition.unwrap();
    assert_eq!((&*condition.name, &*condition.context), ("low", &*json!({"x": text}).to_string()));

    let context = json!({"x": "x".repeat(32_000)});
    let tuples =
        (0..=MAX_CONDITION_BYTES / 32_000).map(|n| format!("user:{n} reads doc:1+low+{context}"));
    assert_eq!(node.write(tuples), Err(Hazard::TooManyConditions));
}

#[test]
fn whatever_removes_a_tuple_removes_its_context() {
    let mut node = node_with_texts();
    let empty = names(&node);
    let tuple = format!("user:ana reads doc:1+low+{}", json!({"x": "x".repeat(3_000)}));
    let mut expiring = change("write_tuple", &tuple);
    expiring["expires_at"] = json!(time(5));
    let removals = [
        change("delete_tuple", "user:ana reads doc:1"),
        json!({"op": "revoke_all", "subject": "ana"}),
        expiring,
    ];
    for removal in removals {
        node.write([&tuple]).unwrap();
        node.send(json!([removal])).unwrap();
        node.ledger.expire(node.ledger.position().next(), 5).unwrap();
        assert_eq!(names(&node), empty, "{removal}");
    }
    node.write([&tuple]).unwrap();
    node.send(json!([{"op": "delete_store", "store": "s"}])).unwrap();
    while node.ledger.needs_sweep() {
        node.sweep();
    }
    assert_eq!(names(&node), 0);
}

#[test]
fn an_expiry_or_a_sweep_removes_no_more_context_than_a_request_may_carry() {
    const TUPLES: usize = 4_096;
    let mut node = node_with_texts();
    let context = json!({"x": "x".repeat(32_000)});
    let mut write = change("write_tuple", &format!("user:ana reads doc:1+low+{context}"));
    write["expires_at"] = json!(time(5));
    for first in (0..TUPLES).step_by(128) {
        let writes = (first..first + 128).map(|n| {
            write["object"] = format!("doc:{n}").into();
            write.clone()
        });
        node.send(writes.collect()).unwrap();
    }
    // Each tuple has one name among the actions, for its terms. Their pieces are shared.
    let most = inforce_api::MAX_REQUEST_BYTES / 32_000;
    let before = names(&node);
    node.ledger.expire(node.ledger.position().next(), 5).unwrap();
    assert!((1..=most).contains(&(before - names(&node))));

    node.send(json!([{"op": "delete_store", "store": "s"}])).unwrap();
    let before = names(&node);
    node.sweep();
    assert!((1..=most).contains(&(before - names(&node))));
    while node.ledger.needs_sweep() {
        node.sweep();
    }
    assert_eq!(names(&node), 0);
}

/// How many names a cache would hold among the actions.
fn names(node: &Node) -> usize {
    let mut bytes = Vec::new();
    let pin = node.ledger.pin();
    pin.write_cache_snapshot(&mut bytes).unwrap();
    let mut cache = Writer::in_process(inforce_protocol::Origin(1)).unwrap();
    cache.load(&bytes[..], pin.position()).unwrap();
    let view = cache.view();
    (0..view.id_limit(Space::Action))
        .filter_map(|id| view.name(Space::Action, inforce_index::Id(id)))
        .count()
}

#[test]
fn a_check_that_meets_no_condition_allocates_nothing() {
    let node =
        node(&["user:ana reads doc:1", "user:ana reads doc:2+low", "user:bo blocked doc:1+low"]);
    let pin = node.ledger.pin();
    let given = given(&json!({"x": 1}), NONE);
    let scope = Scope { given: Some(&given), ..Scope::new("s") };
    let check = |question| pin.relates(scope, tuple(question), &mut ());
    let questions = ["user:ana sees doc:1", "user:cy sees doc:1"].map(tuple);
    let heap = allocation_counter::measure(|| {
        assert_eq!(questions.map(|it| pin.relates(scope, it, &mut ())), [Ok(true), Ok(false)]);
    });
    assert_eq!(heap.count_total, 0);
    assert_eq!(check("user:ana sees doc:2"), Ok(true));
}

#[test]
fn judging_a_context_builds_none_of_the_values_that_may_be_anything() {
    let mut node = Node::new();
    let mut model = model();
    model["conditions"]["low"]["parameters"]["x"]["type_name"] = "TYPE_NAME_ANY".into();
    node.model(&model).unwrap();
    let tuple = format!("user:ana reads doc:1+low+{}", json!({"x": vec![[0]; 8_000]}));
    let write = serde_json::from_value(change("write_tuple", &tuple)).unwrap();
    let request = inforce_api::WriteRequest::new(vec![write]);
    let changes = inforce_ledger::Request::new(&request, "root").changes;
    let heap = allocation_counter::measure(|| {
        assert!(node.ledger.objection(&changes, &[], |_| false, |_| false).is_none());
    });
    assert!(heap.count_total < 100, "{heap:?}");
}

#[test]
fn a_model_is_vetted_for_the_types_of_its_conditions() {
    let mut model = model();
    let vetted = |model: &Value| {
        let change = json!({"op": "write_model", "store": "s", "definition": model});
        type_check(&[serde_json::from_value::<Change>(change).unwrap()]).map_err(|it| it.detail)
    };
    assert_eq!(vetted(&model), Ok(()));
    model["conditions"]["low"]["expression"] = "x < 'two'".into();
    assert!(vetted(&model).unwrap_err().contains("`low`"));
    model["conditions"]["low"]["parameters"]["x"]["type_name"] = "TYPE_NAME_LIST".into();
    assert_eq!(Node::new().try_model(&model), Err(Hazard::InvalidModel));
}

/// The limit belongs to the whole process, so the test runs itself as a child.
#[test]
fn a_model_that_cannot_be_vetted_for_want_of_a_thread_is_not_called_invalid() {
    const CHILD: &str = "INFORCE_TEST_STARVES";
    /// Less than the stack of the thread that checks conditions.
    const SPARE_BYTES: u64 = 32 << 20;
    if std::env::var_os(CHILD).is_none() {
        let mut child = Command::new(std::env::current_exe().unwrap());
        let child = child.arg("for_want_of_a_thread").env(CHILD, "1").output().unwrap();
        let said = String::from_utf8_lossy(&child.stdout);
        return assert!(said.contains("ok. 1 passed"), "{said}");
    }
    let change = json!({"op": "write_model", "store": "s", "definition": model()});
    let changes = [serde_json::from_value::<Change>(change).unwrap()];
    let sizes = std::fs::read_to_string("/proc/self/statm").unwrap();
    let pages: u64 = sizes.split(' ').next().unwrap().parse().unwrap();
    let limit = Some(pages * rustix::param::page_size() as u64 + SPARE_BYTES);
    setrlimit(Resource::As, Rlimit { current: limit, maximum: limit }).unwrap();
    assert_eq!(type_check(&changes).map_err(|it| it.kind), Err(ProblemKind::Unavailable));
}

#[test]
fn an_export_names_a_model_that_admits_each_condition_and_drops_no_block() {
    let mut node = node(&[r#"user:ana blocked doc:1+low+{"x":0}"#, "user:ana member team:1"]);
    node.model(&Model::parse(&["doc#blocked: [user]", "doc#sees: [user] but blocked"]).json())
        .unwrap();
    node.write(["user:ana sees doc:1"]).unwrap();
    let import = |node: &Node| {
        let pin = node.ledger.pin();
        let mut other = Node::new();
        other.send(json!([{"op": "delete_store", "store": "s"}])).unwrap();
        pin.export(pin.store("s").unwrap()).try_for_each(|it| other.send(json!([it])).map(drop))
    };
    assert_eq!(import(&node), Ok(()));

    node.model(&Model::parse(&["doc#sees: [user]"]).json()).unwrap();
    for model in &node.ledger.pin().store("s").unwrap().info().models[1..] {
        node.send(json!([{"op": "retire_model", "store": "s", "model": model}])).unwrap();
    }
    assert_eq!(import(&node), Err(Hazard::UnknownRelation));
    node.send(json!([change("delete_tuple", "user:ana blocked doc:1")])).unwrap();
    assert_eq!(import(&node), Ok(()));
}
