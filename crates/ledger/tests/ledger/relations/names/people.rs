//! Plans for the spellings of a person, and what a check of one costs.

use inforce_index::relate::Scope;
use inforce_index::{FilterQuestion, Question};
use inforce_ledger::UserKind;
use serde_json::{Value, json};

use crate::relations::Node;
use crate::relations::naive::Model;
use crate::replica::Replica;

fn with_charts() -> Node {
    let mut node = Node::new();
    let rules =
        ["chart#open: [user,user:*]", "chart#blocked: [user]", "chart#reader: open but blocked"];
    node.model(&Model::parse(&rules).json()).unwrap();
    node
}

fn add_people(node: &mut Node, names: &[String]) {
    let names = names.iter().map(|it| it.parse().unwrap()).collect();
    node.ledger.add_people(node.ledger.position().next(), names).unwrap();
}

#[test]
fn a_filter_excludes_the_rows_that_block_another_spelling_of_a_person() {
    let plan = |node: &Node, columns: Value| {
        let columns = &serde_json::from_value(columns).unwrap();
        let scope = Some(Scope::new("s"));
        let question =
            FilterQuestion { subject: "user:Bo", action: "reader", kind: "chart", columns, scope };
        json!(Replica::of(&node.ledger.pin()).plan(&question).unwrap())
    };
    let mut node = with_charts();
    node.write(["user:Bo open chart:17", "user:Bo open chart:88"]).unwrap();
    node.write(["user:BO blocked chart:88", "user:BO open chart:99"]).unwrap();
    add_people(&mut node, &["Bo".to_owned()]);
    let expected = json!({"and": [
        {"column": "id", "in": ["17", "88"]},
        {"column": "blocked", "not_in": ["BO", "Bo", "bo"]},
    ]});
    assert_eq!(plan(&node, json!({"blocked": {"link": "blocked"}})), expected);
    assert_eq!(plan(&node, json!({})), json!({"column": "id", "in": ["17"]}));
    node.send(json!([{"op": "suspend", "subject": "bO"}])).unwrap();
    assert_eq!(plan(&node, json!({})), json!(false));
}

/// The provider has `Zoë.Bo`, whom no fact mentions. A chart that is open to all blocks `ZOË.BO`.
fn with_an_unmentioned_person() -> Node {
    let mut node = with_charts();
    add_people(&mut node, &["Zoë.Bo".to_owned()]);
    node.write(["user:* open chart:17", "user:* open chart:88", "user:ZOË.BO blocked chart:17"])
        .unwrap();
    node
}

#[test]
fn a_filter_excludes_the_rows_that_block_the_providers_own_spelling() {
    let columns = &serde_json::from_value(json!({"blocked": {"link": "blocked"}})).unwrap();
    let scope = Some(Scope::new("s"));
    let question =
        FilterQuestion { subject: "user:zoë.bo", action: "reader", kind: "chart", columns, scope };
    let plan = Replica::of(&with_an_unmentioned_person().ledger.pin()).plan(&question).unwrap();
    let blocked = json!({"column": "blocked", "not_in": ["ZOË.BO", "Zoë.Bo", "zoë.bo"]});
    assert!(json!(plan)["and"].as_array().unwrap().contains(&blocked), "{}", json!(plan));
}

#[test]
fn a_list_excludes_the_providers_spelling_and_the_folded_one() {
    let pin = with_an_unmentioned_person().ledger.pin();
    let users = UserKind { kind: "user", relation: None };
    let ids =
        pin.lister(Scope::new("s"), &|| false).unwrap().users(users, "reader", "chart:17").unwrap();
    assert_eq!(ids.excluded, ["ZOË.BO", "Zoë.Bo", "zoë.bo"]);
}

#[test]
#[ignore = "it only measures"]
fn what_a_check_costs_by_the_spellings_of_its_user() {
    const USERS: usize = 50_000;
    let mut node = with_charts();
    node.write(["user:* open chart:17"]).unwrap();
    let names = |kind: &str| Vec::from_iter((0..USERS).map(|n| format!("{kind}.{n}@h.example")));
    let grant = |it| json!({"op": "grant", "subject": it, "action": "read", "resource": "ward"});
    let join = |it| json!({"op": "join", "subject": it, "group": "staff"});
    for [holder, member] in [["unmanaged"; 2], ["single"; 2], ["double", "Double"]] {
        node.send(names(holder).into_iter().map(grant).collect()).unwrap();
        node.send(names(member).into_iter().map(join).collect()).unwrap();
    }
    add_people(&mut node, &[names("single"), names("Double")].concat());
    let replica = Replica::of(&node.ledger.pin());
    let best = |questions: Vec<Question<'_>>| {
        (0..9).map(|_| replica.time_of_each(&questions)).min().unwrap()
    };
    for kind in ["unmanaged", "single", "double", "stranger", "SINGLE"] {
        let in_order = names(kind);
        let subjects = Vec::from_iter((0..USERS).map(|n| &in_order[n * 7_919 % USERS]));
        let users = Vec::from_iter(subjects.iter().map(|it| format!("user:{it}")));
        let scope = Some(Scope::new("s"));
        let in_store =
            users.iter().map(|it| Question { scope, ..Question::new(it, "reader", "chart:17") });
        let of_grants = (node.ledger.knows_subject(subjects[0]))
            .then(|| best(subjects.iter().map(|it| Question::new(it, "read", "ward")).collect()));
        println!("{kind}: {:?} in a store, {of_grants:?} of grants", best(in_store.collect()));
    }
}
