//! Graphs that somebody else has made cyclic, deep or wide, and groups whose tuples are not plain.

use inforce_api::Because;
use inforce_index::relate::{Scope, Unanswerable};
use inforce_ledger::{UserIds, UserKind};
use inforce_model::Object;
use serde_json::json;

use super::naive::Model;
use super::{Node, change, given, tuple};

const UNITS: [&str; 9] = [
    "unit#parent: [unit]",
    "unit#staff: [user] or staff/parent",
    "unit#banned: [user] or banned/parent",
    "patient#unit: [unit]",
    "patient#home: [unit]",
    "patient#treats: [user]",
    "patient#staff: staff/unit",
    "patient#reader: staff or treats",
    "patient#writer: staff or treats but banned/home",
];

const TEAMS: [&str; 4] = [
    "team#member: [user,user+low,team#member,team#member+low]",
    "doc#banned: [team#member]",
    "doc#reader: [team#member,team#member+low]",
    "doc#visitor: [user,user:*] but banned",
];

fn node(model: &[&str], tuples: &[&str]) -> Node {
    let mut node = Node::new();
    node.model(&Model::parse(model).json()).unwrap();
    node.write(tuples).unwrap();
    node
}

/// Ana treats the patient, and Bo is staff of the hospital above the patient's ward.
fn hospital() -> Node {
    let staff = ["unit:ward unit patient:1", "unit:top parent unit:ward", "user:bo staff unit:top"];
    let mut node = node(&UNITS, &staff);
    node.write(["user:ana treats patient:1"]).unwrap();
    node
}

/// Units from `first` upwards, each the parent of the one before.
fn chain(first: &str, length: usize) -> impl Iterator<Item = String> {
    let unit =
        move |nth| if nth == 0 { format!("unit:{first}") } else { format!("unit:{first}-{nth}") };
    (0..length).map(move |nth| format!("{} parent {}", unit(nth + 1), unit(nth)))
}

/// 1,100 wards within all staff, of which the last has Zoe if `x` is low.
fn teams() -> Node {
    let mut node = node(&TEAMS, &["team:staff#member reader doc:1", "user:* visitor doc:1"]);
    node.write((0..1_100).map(|nth| format!("team:{nth}#member member team:staff"))).unwrap();
    node.write(["user:zoe member team:1099+low"]).unwrap();
    node
}

impl Node {
    fn check_at(&self, question: &str, x: u32) -> Result<bool, Unanswerable> {
        self.check_given(None, question, &given(&json!({"x": x}), [""; 0]))
    }

    fn make_tombstone(&mut self, tuple: &str) {
        let mut change = change("write_tuple", tuple);
        change["tombstone"] = true.into();
        self.send(json!([change])).unwrap();
    }
}

/// There are 100! ways through these units, and most are longer than a check may go.
#[test]
fn units_that_are_all_each_others_parents_change_no_answer() {
    let mut node = hospital();
    let pairs = (0..100).flat_map(|a| (0..100).map(move |b| format!("unit:{a} parent unit:{b}")));
    node.write(pairs).unwrap();
    node.write(["unit:0 parent unit:top", "unit:top home patient:1"]).unwrap();
    node.write(["user:cy staff unit:99", "user:dee treats patient:1", "user:dee banned unit:98"])
        .unwrap();
    for relation in ["reader", "writer"] {
        let check = |user| node.check(&format!("user:{user} {relation} patient:1")).unwrap();
        assert_eq!(["ana", "bo", "cy", "stranger"].map(check), [true, true, true, false]);
        assert_eq!(check("dee"), relation == "reader");
    }
}

#[test]
fn a_cycle_through_an_exclusion_allows_nobody() {
    let model = ["doc#banned: [user,doc#reader]", "doc#reader: [user] but banned"];
    let node = node(&model, &["user:ana reader doc:1", "doc:1#reader banned doc:1"]);
    assert_eq!(node.check("user:ana reader doc:1"), Ok(false));
    assert_eq!(node.check("user:ana banned doc:1"), Ok(false));
}

#[test]
fn what_is_near_is_found_however_deep_or_wide_the_rest_is() {
    let wide = |n| Vec::from_iter((0..n).map(|nth| format!("unit:{nth} parent unit:other")));
    let error = Err(Unanswerable::TooComplex);
    for (hostile, for_stranger) in
        [(wide(5_000), Ok(false)), (wide(250_000), error), (chain("other", 100).collect(), error)]
    {
        let mut node = hospital();
        node.write(hostile).unwrap();
        node.write(["unit:other parent unit:top", "unit:home home patient:1"]).unwrap();
        node.write(chain("home", 20)).unwrap();
        for question in ["ana reader", "ana writer", "bo reader", "bo writer"] {
            assert_eq!(node.check(&format!("user:{question} patient:1")), Ok(true), "{question}");
        }
        assert_eq!(node.check("user:stranger reader patient:1"), for_stranger);
    }
}

#[test]
fn a_group_keeps_its_quick_path_and_only_a_condition_on_the_way_is_judged() {
    let mut node = teams();
    node.write(["user:ana member team:7", "user:ana member team:other+low"]).unwrap();
    let zoe = "user:zoe reader doc:1";
    assert_eq!([node.check_at(zoe, 1), node.check_at(zoe, 2)], [Ok(true), Ok(false)]);
    assert!(matches!(node.check(zoe), Err(Unanswerable::MissingParameter(_))));
    assert_eq!(node.check("user:ana reader doc:1"), Ok(true));

    node.write(["user:zoe member team:inner", "team:inner#member member team:3"]).unwrap();
    assert_eq!([node.check(zoe), node.check_at(zoe, 2)], [Ok(true), Ok(true)]);
}

#[test]
fn a_condition_that_fails_on_the_way_to_somebody_else_denies() {
    let node = node(&TEAMS, &["team:a#member reader doc:1+low", "user:ana member team:a"]);
    assert_eq!(node.check("user:bo reader doc:1"), Ok(false));
    assert!(matches!(node.check("user:ana reader doc:1"), Err(Unanswerable::MissingParameter(_))));
}

#[test]
fn a_tombstone_among_many_groups_blocks_only_whom_it_blocked_and_is_never_shown_as_live() {
    let mut node = teams();
    node.write(["team:staff#member banned doc:1", "user:ana member team:7"]).unwrap();
    node.write(["user:cy visitor doc:1"]).unwrap();
    node.make_tombstone("team:7#member member team:staff");
    node.make_tombstone("user:cy visitor doc:1");
    assert_eq!(node.check("user:ana reader doc:1"), Ok(false));
    assert_eq!(node.check("user:bo visitor doc:1"), Ok(true));

    let pin = node.ledger.pin();
    let why = pin.explain_in(Scope::new("s"), tuple("user:ana visitor doc:1")).unwrap().because;
    let Because::Excluded { tuples, tombstones, .. } = why else { panic!("{why:?}") };
    assert_eq!(Vec::from_iter(tuples.iter().map(|it| &it.user)), ["user:ana", "team:staff#member"]);
    assert_eq!(Vec::from_iter(tombstones.iter().map(|it| &it.user)), ["team:7#member"]);

    let given = given(&json!({"x": 2}), [""; 0]);
    let scope = Scope { given: Some(&given), ..Scope::new("s") };
    let mut lister = pin.lister(scope, &|| false).unwrap();
    let visitors = lister.users(UserKind { kind: "user", relation: None }, "visitor", "doc:1");
    assert_eq!(
        visitors,
        Ok(UserIds {
            allowed: vec!["*".into()],
            excluded: vec!["ana".into()],
            ..UserIds::default()
        })
    );
    assert_eq!(lister.named(Object::parse("doc:1").unwrap(), "visitor").unwrap(), ["user:*"]);
}

#[test]
fn repeated_removals_are_verified_beside_many_tuples_that_await_a_sweep() {
    let mut node = Node::new();
    node.model(&Model::parse(&["team#member: [user]", "doc#reader: [team#member]"]).json())
        .unwrap();
    let share = |n| format!("team:t{n}#member reader doc:1");
    node.write((0..20_000).map(share)).unwrap();
    let offboard = |n| json!({"op": "revoke_all", "subject": format!("team:t{n}")});
    node.send((0..20_000).map(offboard).collect()).unwrap();
    let receipt =
        node.receipt((19_950..20_000).map(|n| change("delete_tuple", &share(n))).collect());
    assert_eq!(receipt.unverified, [] as [u32; 0]);
}
