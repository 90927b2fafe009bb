//! Plans for the spellings of a person, and what a check of one costs.

use inforce_index::relate::Scope;
use inforce_index::{FilterQuestion, Question};
use inforce_ledger::UserKind;
use inforce_model::Tuple;
use inforce_model::filter::Filter;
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
        {"column": "blocked", "not_in": ["BO", "Bo", "bo"], "any_case": true},
    ]});
    assert_eq!(plan(&node, json!({"blocked": {"link": "blocked"}})), expected);
    assert_eq!(plan(&node, json!({})), json!({"column": "id", "in": ["17"]}));
    node.send(json!([{"op": "suspend", "subject": "bO"}])).unwrap();
    assert_eq!(plan(&node, json!({})), json!(false));
}

#[test]
fn a_link_that_is_removed_is_judged_for_the_other_spellings_of_its_userset() {
    let mut node = Node::new();
    let rules = [
        "ward#staff: [user]",
        "chart#ward: [ward]",
        "chart#treats: [user]",
        "chart#reader: treats or staff/ward",
    ];
    node.model(&Model::parse(&rules).json()).unwrap();
    node.write(["user:Bo staff ward:4", "ward:4 ward chart:1", "user:BO treats chart:1"]).unwrap();
    add_people(&mut node, &["Bo".to_owned()]);
    let discharge = json!([{
        "op": "delete_tuple", "store": "s", "user": "ward:4", "relation": "ward", "object": "chart:1",
    }]);
    let receipt = node.receipt(discharge);
    assert_eq!(&*receipt.still_allowed[0].check.as_ref().unwrap().subject, "user:BO");
}

/// The provider has `Zoë.Bo`, whom no fact mentions. A chart that is open to all blocks `ZOË.BO`.
fn with_an_unmentioned_person() -> Node {
    let mut node = with_charts();
    add_people(&mut node, &["Zoë.Bo".to_owned()]);
    node.write(["user:* open chart:17", "user:* open chart:88", "user:ZOË.BO blocked chart:17"])
        .unwrap();
    node
}

/// Whether the filter of `zoë.bo` selects chart 88 if its row blocks `blocked`, and whether a check allows it.
fn selects_and_allows(blocked: &str) -> [bool; 2] {
    let pin = with_an_unmentioned_person().ledger.pin();
    let columns = &serde_json::from_value(json!({"blocked": {"link": "blocked"}})).unwrap();
    let scope = Some(Scope::new("s"));
    let question =
        FilterQuestion { subject: "user:zoë.bo", action: "reader", kind: "chart", columns, scope };
    let plan: Filter =
        serde_json::from_value(json!(Replica::of(&pin).plan(&question).unwrap())).unwrap();
    let links = json!({"links": {"chart:88#blocked": [format!("user:{blocked}")]}});
    let given = links.to_string().parse().unwrap();
    let scope = Scope { given: Some(&given), ..Scope::new("s") };
    let check = Tuple::parse("user:zoë.bo", "reader", "chart:88").unwrap();
    [
        plan.holds(&|column| [if column == "id" { "88" } else { blocked }]),
        pin.relates(scope, check, &mut ()).unwrap(),
    ]
}

#[test]
fn a_filter_excludes_the_rows_that_block_a_spelling_which_no_fact_mentions() {
    for hers in ["ZOË.BO", "Zoë.Bo", "zoë.bo", "zOë.bO", "zoË.Bo", "Zoe\u{308}.bo"] {
        assert_eq!(selects_and_allows(hers), [false; 2], "{hers}");
    }
    assert_eq!(selects_and_allows("Zoe.Bo"), [true; 2]);
}

#[test]
fn a_filter_excludes_mixed_case_beyond_ascii() {
    let mut node = with_charts();
    add_people(&mut node, &["Иван".to_owned()]);
    node.write(["user:* open chart:17"]).unwrap();
    let columns = &serde_json::from_value(json!({"blocked": {"link": "blocked"}})).unwrap();
    let scope = Some(Scope::new("s"));
    let question =
        FilterQuestion {
            subject: "user:Иван", action: "reader", kind: "chart", columns, scope
        };
    let plan = Replica::of(&node.ledger.pin()).plan(&question).unwrap();
    let selects = |blocked| plan.holds(&|column| [if column == "id" { "17" } else { blocked }]);
    assert_eq!(["иван", "ИВАН", "Ян"].map(selects), [false, false, true]);
    assert!(!selects("ИВан"), "the filter selects a row that blocks her");
}

#[test]
fn only_a_persons_own_name_is_excluded_in_any_case() {
    let mut node = Node::new();
    let rules = [
        "user#deputy: [user]",
        "chart#open: [user:*]",
        "chart#blocked: [user]",
        "chart#deputy: deputy/blocked",
        "chart#barred: blocked or deputy",
        "chart#reader: open but barred",
    ];
    node.model(&Model::parse(&rules).json()).unwrap();
    add_people(&mut node, &["ana".to_owned()]);
    node.write(["user:* open chart:17", "user:ana deputy user:bo"]).unwrap();
    let columns = &serde_json::from_value(json!({"blocked": {"link": "blocked"}})).unwrap();
    let scope = Some(Scope::new("s"));
    let question =
        FilterQuestion { subject: "user:ana", action: "reader", kind: "chart", columns, scope };
    let plan = Replica::of(&node.ledger.pin()).plan(&question).unwrap();
    let selects = |blocked| plan.holds(&|column| [if column == "id" { "17" } else { blocked }]);
    assert_eq!(["ana", "aNa", "bo", "Bo"].map(selects), [false, false, false, true]);
}

#[test]
fn a_list_excludes_the_providers_spelling_and_the_folded_one() {
    let pin = with_an_unmentioned_person().ledger.pin();
    let users = UserKind { kind: "user", relation: None };
    let ids =
        pin.lister(Scope::new("s"), &|| false).unwrap().users(users, "reader", "chart:17").unwrap();
    assert_eq!(ids.excluded, ["ZOË.BO", "Zoë.Bo", "zoë.bo"]);
    assert_eq!(ids.excluded_in_any_case, ["zoë.bo"]);
}

#[test]
fn a_lists_wildcard_stands_for_no_blocked_spelling_of_somebody_who_has_another_way_in() {
    let rules = [
        "chart#open: [user:*]",
        "chart#blocked: [user]",
        "chart#on_call: [user]",
        "chart#reader: open but blocked or on_call",
    ];
    for (name, excluded) in [("Ana", &["ana"][..]), ("ana", &[])] {
        let mut node = Node::new();
        node.model(&Model::parse(&rules).json()).unwrap();
        add_people(&mut node, &[name.to_owned(), "bo".to_owned()]);
        node.write(["user:* open chart:1", "user:bo on_call chart:1"]).unwrap();
        node.write(["blocked", "on_call"].map(|it| format!("user:{name} {it} chart:1"))).unwrap();
        assert_eq!(node.check("user:aNA reader chart:1"), Ok(false));
        let pin = node.ledger.pin();
        let mut lister = pin.lister(Scope::new("s"), &|| false).unwrap();
        let ids =
            lister.users(UserKind { kind: "user", relation: None }, "reader", "chart:1").unwrap();
        assert_eq!(ids.allowed, ["*", name, "bo"]);
        assert_eq!(ids.excluded, excluded);
        assert_eq!(ids.excluded_in_any_case, ["ana"]);
    }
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
