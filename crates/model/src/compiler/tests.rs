//! What the compiler refuses, and what it marks.

use serde_json::{Value, json};

use super::*;

/// A model of `user` and `doc`, with these relations of `doc` and the users that each admits.
fn compile(relations: &[(&str, Value, &[&str])]) -> Result<Plan, BadModel> {
    let restriction = |text: &&str| match text.split_once(['#', ':']) {
        Some((kind, "*")) => json!({"type": kind, "wildcard": {}}),
        Some((kind, relation)) => json!({"type": kind, "relation": relation}),
        None => json!({"type": text}),
    };
    let mut doc = json!({"type": "doc"});
    for (name, rewrite, users) in relations {
        doc["relations"][name] = rewrite.clone();
        doc["metadata"]["relations"][name]["directly_related_user_types"] =
            users.iter().map(restriction).collect();
    }
    let types = json!([{"type": "user", "relations": null, "metadata": null}, doc]);
    Plan::compile(&json!({"schema_version": "1.1", "type_definitions": types}).to_string())
}

fn this() -> Value {
    json!({"this": {}})
}

fn computed(relation: &str) -> Value {
    json!({"computedUserset": {"relation": relation}})
}

fn from(relation: &str, tupleset: &str) -> Value {
    let [relation, tupleset] = [relation, tupleset].map(|it| json!({"relation": it}));
    json!({"tupleToUserset": {"tupleset": tupleset, "computedUserset": relation}})
}

fn but(base: Value, subtract: Value) -> Value {
    json!({"difference": {"base": base, "subtract": subtract}})
}

#[test]
fn an_invalid_relation_is_named_with_its_fault() {
    let union = |children: Value| json!({"union": {"child": children}});
    let cases: [(_, &[&str], _); 12] = [
        (this(), &[], "needs `directly_related_user_types`"),
        (computed("owner"), &["user"], "takes no tuples"),
        (this(), &["robot"], "\"robot\", which is not defined"),
        (this(), &["doc#nothing"], "\"doc#nothing\", which is not defined"),
        (this(), &["doc#x"], "can never hold"),
        (from("x", "parent"), &[], "can never hold"),
        (computed("nothing"), &[], "its type does not define"),
        (union(json!([this(), computed("x")])), &["user"], "a cycle"),
        (union(json!([this()])), &["user"], "fewer than 2"),
        (from("nothing", "parent"), &[], "no type of `parent` defines"),
        (from("owner", "owner"), &[], "only tuples of plain objects"),
        (json!({"this": {}, "computedUserset": {"relation": "owner"}}), &["user"], "exactly one"),
    ];
    for (rewrite, users, fault) in cases {
        let fixed = [("owner", this(), &["user:*"][..]), ("parent", this(), &["doc"])];
        let error = compile(&[&fixed[..], &[("x", rewrite, users)]].concat()).unwrap_err();
        assert!(error.0.contains(fault), "{error}");
    }
    assert!(compile(&[("self", this(), &["user"])]).unwrap_err().0.contains("reserved"));
}

#[test]
fn a_label_can_deny_only_under_an_odd_number_of_exclusions() {
    let plan = compile(&[
        ("parent", this(), &["doc"]),
        ("team", this(), &["user"]),
        ("pardoned", this(), &["user"]),
        ("blocked", but(this(), computed("pardoned")), &["doc#team"]),
        ("reader", but(this(), from("blocked", "parent")), &["user"]),
    ]);
    let labels = plan.unwrap().labels;
    let marked = |mark: fn(&Label) -> bool| {
        Vec::from_iter(labels.iter().filter(|it| mark(it)).map(|it| it.name.as_str()))
    };
    // `blocked` can be checked by itself, and then a pardon denies.
    let denying = ["doc#blocked@doc#team", "doc#pardoned@user", "doc#parent@doc", "doc#team@user"];
    assert_eq!(marked(|it| it.can_deny), denying);
    assert_eq!(marked(|it| it.is_mirrored), ["doc#parent@doc"]);
}

#[test]
fn a_relation_subtracts_only_the_second_of_two_others() {
    let plan = compile(&[
        ("blocked", this(), &["user"]),
        ("treats", this(), &["user"]),
        ("reader", but(computed("treats"), computed("blocked")), &[]),
    ]);
    let plan = plan.unwrap();
    let is_subtracted = |label| {
        let readers = plan.readers(plan.label(label).unwrap(), None);
        readers.relations.iter().any(|reader| reader.subtracts)
    };
    assert_eq!(["doc#treats@user", "doc#blocked@user"].map(is_subtracted), [false, true]);
}

#[test]
fn deep_nesting_is_refused_without_overflowing_the_stack() {
    let deep = (0..100).fold(this(), |inner, _| but(inner, this()));
    assert!(compile(&[("x", deep, &["user"])]).unwrap_err().0.contains("recursion limit"));
}
