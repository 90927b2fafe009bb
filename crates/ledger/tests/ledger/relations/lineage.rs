//! What an administrator with a scope may leave above an object.

use inforce_api::WriteRequest;
use inforce_ledger::LineageError::{self, TooDeep, TooManyGroups, TooManyMoved, TooWide};
use inforce_ledger::Request;
use serde_json::Value;

use super::naive::Model;
use super::{Node, change};

const READS: &str = "user:doctor reader patient:1";

fn hospital() -> Node {
    let model = [
        "group#member: [user,group#member]",
        "unit#parent: [unit]",
        "unit#banned: [user,group#member,unit#banned] or banned/parent",
        "patient#home: [unit]",
        "patient#treats: [user]",
        "patient#reader: treats but banned/home",
    ];
    let mut node = Node::new();
    node.model(&Model::parse(&model).json()).unwrap();
    node.write(["unit:0 home patient:1", "user:doctor treats patient:1"]).unwrap();
    node
}

impl Node {
    fn write_in_scope(
        &mut self,
        tuples: impl IntoIterator<Item = String>,
    ) -> Result<(), LineageError> {
        let changes = Value::from_iter(tuples.into_iter().map(|it| change("write_tuple", &it)));
        let request = WriteRequest::new(serde_json::from_value(changes.clone()).unwrap());
        let ops = Request::new(&request, "desk").changes;
        self.ledger.check_lineage(&ops)?;
        self.ledger.check_nesting(&ops)?;
        self.send(changes).unwrap();
        Ok(())
    }
}

fn parent(above: usize, below: usize) -> String {
    format!("unit:{above} parent unit:{below}")
}

#[test]
fn a_chain_stops_growing_before_any_check_below_it_is_too_deep() {
    let userset = |above, below| format!("unit:{above}#banned banned unit:{below}");
    for link in [parent, userset] {
        assert_eq!(hospital().write_in_scope((0..30).map(|n| link(n + 1, n))), Err(TooDeep));
        let mut node = hospital();
        let refused = (0..30).find(|&n| node.write_in_scope([link(n + 1, n)]).is_err());
        assert_eq!((refused, node.check(READS)), (Some(19), Ok(true)));
    }
}

#[test]
fn neither_short_cuts_nor_a_cycle_hide_a_chain() {
    let chain = || (0..30).map(|n| parent(n + 1, n));
    let short_cuts = (2..=30).map(|n| parent(n, 0));
    assert_eq!(hospital().write_in_scope(chain().chain(short_cuts)), Err(TooDeep));
    let ring = (0..30).flat_map(|n| [parent(n + 1, n), parent(n, n + 1), parent(n + 1, 0)]);
    assert_eq!(hospital().write_in_scope(ring), Err(TooDeep));
    assert_eq!(hospital().write_in_scope([parent(1, 0), parent(0, 1)]), Ok(()));
}

#[test]
fn a_tree_stops_growing_before_any_check_below_it_is_too_wide() {
    let mut node = hospital();
    node.write_in_scope((1..=100).map(|n| parent(n, 0))).unwrap();
    let widen = |n| (0..200).map(move |k| parent(n * 1_000 + k, n));
    assert_eq!(node.write_in_scope(widen(1)), Ok(()));
    assert_eq!(node.write_in_scope(widen(2)), Err(TooWide));
}

#[test]
fn plain_groups_nest_to_any_depth() {
    let nested = (0..300).map(|n| format!("group:{}#member member group:{n}", n + 1));
    let mut node = hospital();
    node.write_in_scope(nested.chain(["group:0#member banned unit:0".to_owned()])).unwrap();
    assert_eq!(node.check(READS), Ok(true));
}

/// None of her new groups has anything to do with the patient.
#[test]
fn a_scope_puts_nobody_in_more_groups_than_a_check_collects() {
    let nested = (0..2_000).map(|n| format!("group:{}#member member group:{}", n + 1, n / 20));
    let mut node = hospital();
    node.write_in_scope(nested.chain(["group:0#member banned unit:0".to_owned()])).unwrap();
    assert_eq!(node.check(READS), Ok(true));

    let join = |n| change("write_tuple", &format!("user:doctor member group:club-{n}"));
    let joins = Value::from_iter((0..1_025).map(join));
    let request = WriteRequest::new(serde_json::from_value(joins.clone()).unwrap());
    let changes = Request::new(&request, "desk").changes;
    if node.ledger.check_crowding(&changes).is_ok()
        && node.ledger.check_lineage(&changes).is_ok()
        && node.ledger.check_nesting(&changes).is_ok()
        && node.ledger.check_ancestry(&changes).is_ok()
    {
        node.send(joins).unwrap();
    }
    assert_eq!(node.check(READS), Ok(true), "a scope made her check fail");
}

fn nest(inner: &str, outer: usize) -> String {
    format!("group:{inner}#member member group:{outer}")
}

#[test]
fn groups_count_however_they_are_reached_and_in_whichever_order() {
    let join = |group: &str| format!("user:doctor member group:{group}");
    let mut node = hospital();
    node.write_in_scope((0..400).map(|n| nest("a", n))).unwrap();
    node.write_in_scope((400..800).map(|n| nest("b", n))).unwrap();
    node.write_in_scope([join("a"), join("team"), "group:team#member member group:c".into()])
        .unwrap();
    assert_eq!(node.write_in_scope([join("b")]), Err(TooManyGroups));
    assert_eq!(node.write_in_scope(["group:c#member member group:b".into()]), Err(TooManyGroups));
    // It has no member yet, but a provider could give it one.
    assert_eq!(node.write_in_scope((0..400).map(|n| nest("b", n))), Err(TooManyGroups));

    // What her groups share counts once, and what the request removes does not count.
    node.write_in_scope((0..400).map(|n| nest("c", n))).unwrap();
    let leave = |group| change("delete_tuple", &join(group));
    let moves = Value::from([leave("a"), leave("team"), change("write_tuple", &join("b"))]);
    let request = WriteRequest::new(serde_json::from_value(moves).unwrap());
    assert_eq!(node.ledger.check_nesting(&Request::new(&request, "desk").changes), Ok(()));
}

#[test]
fn few_groups_with_too_many_ways_between_them_are_refused() {
    let mut node = hospital();
    let layer = |inner: usize| (200..330).map(move |outer| nest(&inner.to_string(), outer));
    node.write_in_scope((0..130).flat_map(layer)).unwrap();
    assert_eq!(node.write_in_scope((0..130).map(|n| nest("a", n))), Err(TooManyGroups));
}

#[test]
fn tuples_that_no_check_collects_are_not_groups() {
    let treats = (2..2_000).map(|n| format!("user:doctor treats patient:{n}"));
    assert_eq!(hospital().write_in_scope(treats), Ok(()));
}

#[test]
fn a_request_that_admission_takes_for_a_cheap_one_moves_few_objects() {
    let model = [
        "user#deputy: [user]",
        "unit#parent: [unit]",
        "unit#head: [user]",
        "unit#staff: deputy/head or staff/parent",
    ];
    let mut node = Node::new();
    node.model(&Model::parse(&model).json()).unwrap();
    node.write_in_scope((1..=5_000).map(|n| parent(0, n))).unwrap();
    assert_eq!(node.write_in_scope(["user:ana head unit:0".to_owned()]), Err(TooManyMoved));
    assert_eq!(node.write_in_scope(["user:ana head unit:1".to_owned()]), Ok(()));
    assert_eq!(node.write_in_scope([parent(9_999, 0)]), Ok(()));
}
