//! Lists and pages where they are large. `random.rs` compares small ones with a naive evaluator.

use std::cell::Cell;

use inforce_index::relate::Scope;
use inforce_ledger::{ListError, Lister, MAX_LISTED, Selection, TupleCursor, UserIds, UserKind};
use inforce_model::{Object, User};
use serde_json::json;

use super::naive::Model;
use super::{Node, change};

const USERS: UserKind = UserKind { kind: "user", relation: None };

/// 20,000 clinicians, who are all clinicians of 20,000 patients.
fn hospital() -> Node {
    let mut node = Node::new();
    let model = Model::parse(&[
        "team#member: [user]",
        "patient#clinician: [team#member]",
        "patient#treats: [user,user:*]",
        "patient#blocked: [user]",
        "patient#first: treats and clinician but blocked",
        "patient#second: clinician and treats but blocked",
        "patient#open: treats but blocked",
    ]);
    node.model(&model.json()).unwrap();
    node.write((0..20_000).map(|nth| format!("user:{nth} member team:all"))).unwrap();
    node.write((0..20_000).map(|nth| format!("team:all#member clinician patient:{nth}"))).unwrap();
    node.write(["user:1 treats patient:1", "user:2 treats patient:1", "user:2 blocked patient:1"])
        .unwrap();
    node
}

/// Gives up after `checks` candidates.
fn list<T>(node: &Node, checks: usize, list: impl FnOnce(&mut Lister) -> T) -> T {
    let pin = node.ledger.pin();
    let made = Cell::new(0);
    list(&mut pin.lister(Scope::new("s"), &|| made.replace(made.get() + 1) >= checks).unwrap())
}

#[test]
fn an_intersection_costs_what_its_smaller_operand_does_in_either_order() {
    let node = hospital();
    for relation in ["first", "second"] {
        let objects = list(&node, 2, |it| it.objects("user:1", relation, "patient"));
        assert_eq!(objects.unwrap(), ["patient:1"]);
        let users = list(&node, 2, |it| it.users(USERS, relation, "patient:1"));
        assert_eq!(users.unwrap().allowed, ["1"]);
    }
}

#[test]
fn a_wildcard_hides_nobody_and_names_its_exceptions() {
    let mut node = hospital();
    node.write(["user:* treats patient:2", "user:2 blocked patient:2"]).unwrap();
    let users = list(&node, usize::MAX, |it| it.users(USERS, "first", "patient:2")).unwrap();
    assert_eq!((users.allowed.len(), users.excluded.len()), (19_999, 0));
    let users = list(&node, usize::MAX, |it| it.users(USERS, "open", "patient:2")).unwrap();
    assert_eq!(
        users,
        UserIds { allowed: vec!["*".into()], excluded: vec!["2".into()], ..UserIds::default() }
    );
}

#[test]
fn a_list_shows_no_suspended_user_and_is_never_cut_short() {
    let mut node = hospital();
    node.send(json!([{"op": "suspend", "subject": "1"}])).unwrap();
    assert_eq!(list(&node, 9, |it| it.objects("user:1", "open", "patient")), Ok(Vec::new()));
    assert_eq!(list(&node, 9, |it| it.users(USERS, "open", "patient:1")), Ok(UserIds::default()));

    let members = |node: &Node, checks| {
        list(node, checks, |it| it.users(USERS, "member", "team:all")).map(|it| it.allowed.len())
    };
    assert_eq!(members(&node, 19_000), Err(ListError::TooLong));
    node.write((20_000..=MAX_LISTED).map(|nth| format!("user:{nth} member team:all"))).unwrap();
    assert_eq!(members(&node, usize::MAX), Ok(MAX_LISTED));
    node.write(["user:last member team:all"]).unwrap();
    assert_eq!(members(&node, usize::MAX), Err(ListError::TooLong));
}

#[test]
fn pages_list_each_lasting_tuple_once_whatever_is_deleted_between_them() {
    let mut node = hospital();
    let user = User::parse("team:all#member").unwrap();
    let object = Object::parse("team:all").unwrap();
    let selections = [
        (Selection::All, 40_003),
        (Selection::Of { user, relation: None, kind: "patient" }, 20_000),
        (Selection::On { object, relation: Some("member"), user: None }, 20_000),
    ];
    for (selection, expected) in selections {
        let mut listed = Vec::new();
        let mut next = Some(TupleCursor::default());
        let mut deleted = Vec::new();
        while let Some(start) = next {
            let pin = node.ledger.pin();
            let start = start.to_string().parse().unwrap();
            let page;
            (page, next) = pin.tuples(pin.store("s").unwrap(), selection, start, 3_000);
            listed
                .extend(page.iter().map(|it| format!("{} {} {}", it.user, it.relation, it.object)));
            deleted.extend(listed.last().cloned());
            node.send(json!([change("delete_tuple", listed.last().unwrap())])).unwrap();
        }
        node.write(deleted).unwrap();
        assert_eq!(listed.len(), expected);
        listed.sort_unstable();
        listed.dedup();
        assert_eq!(listed.len(), expected);
    }
}
