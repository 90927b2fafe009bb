//! Objects that name thousands of usersets or links, and users who are in thousands.

use inforce_api::Verdict;
use inforce_index::relate::{Scope, Unanswerable};
use inforce_index::{Question, Writer};
use inforce_protocol::{Incarnation, Moment, Origin, Position};

use super::naive::Model;
use super::{Node, tuple};

const TEAMS: [&str; 8] = [
    "team#staff: [user]",
    "team#locum: [user]",
    "team#away: [user]",
    "team#member: staff or locum but away",
    "notice#team: [team]",
    "notice#reader: [team#member] or member/team",
    "notice#banned: [team#member]",
    "notice#visitor: [user:*] but banned",
];

const TENANTS: [&str; 3] =
    ["team#member: [user]", "post#holder: [user,team#member]", "right#has: [post#holder]"];

const TENANT: [&str; 3] =
    ["post:N#holder has right:sign", "team:N#member holder post:N", "user:nN member team:N"];

/// Has each of `tuples` with every number below `count` for its `N`.
fn node(model: &[&str], count: usize, tuples: &[&str]) -> Node {
    let mut node = Node::new();
    node.model(&Model::parse(model).json()).unwrap();
    for tuple in tuples {
        node.write((0..count).map(|n| tuple.replace('N', &n.to_string()))).unwrap();
    }
    node
}

fn cache_of(node: &Node) -> Writer {
    let mut snapshot = Vec::new();
    let mut cache = Writer::create(None, Origin(0), Incarnation([0; 16])).unwrap();
    node.ledger.pin().write_cache_snapshot(&mut snapshot).unwrap();
    cache.load(&snapshot[..], Position(1)).unwrap();
    cache.gate().set_deadline(Moment(u64::MAX));
    cache
}

#[track_caller]
fn expect(node: &Node, question: &str, allowed: bool) {
    assert_eq!(node.check(question), Ok(allowed), "{question}");
    let why = node.ledger.pin().explain_in(Scope::new("s"), tuple(question)).unwrap();
    assert_eq!(why.decision, Verdict::of(allowed), "{question}");
}

/// No check could visit so many, so it has to skip them.
#[test]
fn teams_that_only_list_people_may_be_any_number() {
    let shares =
        ["team:N#member reader notice:1", "team:N team notice:2", "team:N#member banned notice:3"];
    let mut node = node(&TEAMS, 200_000, &shares);
    node.write(["user:ana locum team:199999", "user:* visitor notice:3"]).unwrap();
    node.write(["user:bo staff team:199998", "user:bo away team:199998"]).unwrap();
    for notice in ["notice:1", "notice:2"] {
        for (user, allowed) in [
            ("user:ana", true),
            ("user:bo", false),
            ("user:stranger", false),
            ("team:199997#staff", true),
            ("team:199997#member", true),
            ("team:other#member", false),
        ] {
            expect(&node, &format!("{user} reader {notice}"), allowed);
        }
    }
    expect(&node, "user:ana visitor notice:3", false);
    expect(&node, "user:bo visitor notice:3", true);
}

#[test]
fn a_right_may_reach_a_team_in_each_of_50_000_tenants() {
    let node = node(&TENANTS, 50_000, &TENANT);
    for (user, allowed) in [("n0", true), ("n49999", true), ("stranger", false)] {
        expect(&node, &format!("user:{user} has right:sign"), allowed);
    }
}

#[test]
fn a_user_in_5_000_teams_gets_an_answer_about_5_000_others() {
    for member in ["[user]", "[user,team#member]", "[user,team#member] or lead", "[user] or lead"] {
        let member = format!("team#member: {member}");
        let model = ["team#lead: [user]", &member, "notice#reader: [team#member]"];
        let tuples = ["user:ana member team:hers-N", "team:N#member reader notice:1"];
        let mut node = node(&model, 5_000, &tuples);
        expect(&node, "user:ana reader notice:1", false);
        node.write(["user:ana member team:4999"]).unwrap();
        expect(&node, "user:ana reader notice:1", true);
    }
}

#[test]
fn one_call_answers_50_wide_checks_and_not_thousands() {
    let cache = cache_of(&node(&TENANTS, 5_000, &TENANT));
    let scope = Some(Scope::new("s"));
    let question = Question { scope, ..Question::new("user:stranger", "has", "right:sign") };
    let ask = |count| cache.reader().check(&vec![question; count], &mut vec![false; count]);
    assert!(ask(50).is_ok());
    assert!(ask(1_000).is_err());
}

#[test]
fn a_check_that_must_visit_hundreds_of_thousands_is_an_error() {
    let node = node(&TENANTS, 250_000, &TENANT[..2]);
    assert_eq!(node.check("user:stranger has right:sign"), Err(Unanswerable::TooComplex));
}
