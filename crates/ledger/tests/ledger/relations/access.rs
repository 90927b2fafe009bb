//! `permissions`, `holders` and the previews, where there are stores.

use std::cell::Cell;

use inforce_api::{AccessPage, Cursor, HoldersQuery, ImpactRequest, Name, PermissionsQuery};
use serde_json::json;

use super::Node;
use super::naive::Model;

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

/// Ana and Bo are of the team that treats patient 1, who has blocked Bo. Ana also has grants.
fn hospital() -> Node {
    let mut node = Node::new();
    let model = Model::parse(&[
        "team#member: [user]",
        "patient#treats: [user,user:*,team#member]",
        "patient#blocked: [user]",
        "patient#reader: treats but blocked",
    ]);
    node.model(&model.json()).unwrap();
    node.write([
        "user:ana member team:night",
        "user:bo member team:night",
        "team:night#member treats patient:1",
        "user:bo blocked patient:1",
    ])
    .unwrap();
    let grant = |who, on| json!({"op": "grant", "subject": who, "action": "bill", "resource": on});
    node.send(json!([grant("ana", "patient/1"), grant("user:ana", "patient:1")])).unwrap();
    node
}

pub(super) fn permissions(
    node: &Node,
    subject: &str,
    limit: usize,
    is_late: &dyn Fn() -> bool,
) -> Vec<String> {
    lines(|after| {
        let query = PermissionsQuery {
            subject: name(subject),
            action: None,
            only_stores: false,
            after,
            limit: limit.try_into().unwrap(),
        };
        node.ledger.pin().permissions(&query, is_late)
    })
}

pub(super) fn holders(node: &Node, resource: &str, action: &str, limit: usize) -> Vec<String> {
    lines(|after| {
        let query = HoldersQuery {
            resource: name(resource),
            action: Some(name(action)),
            only_stores: false,
            after,
            limit: limit.try_into().unwrap(),
        };
        node.ledger.pin().holders(&query, &|| false)
    })
}

/// The rows of all pages, and what those left out.
fn lines(page_after: impl Fn(Option<Cursor>) -> AccessPage) -> Vec<String> {
    let mut lines = Vec::new();
    let mut after = None;
    loop {
        let page = page_after(after.clone());
        lines.extend(page.access.iter().map(|row| {
            let source = row.store.as_deref().unwrap_or("grants");
            format!("{source}: {} {} {}", row.subject, row.action, row.resource)
        }));
        lines.extend(page.left_out.iter().map(|it| {
            let [who, what, on] = [&it.subject, &it.action, &it.resource].map(|it| it.as_deref());
            let check = [who, what, on].map(|it| it.unwrap_or("?")).join(" ");
            format!("{}: {check} is {}", it.store, it.why)
        }));
        let Some(next) = page.next else { return lines };
        assert!(Some(&next) > after.as_ref(), "a page made no progress");
        after = Some(next.to_string().parse().unwrap());
    }
}

const ANA: [&str; 5] = [
    "grants: ana bill patient/1",
    "grants: user:ana bill patient:1",
    "s: user:ana reader patient:1",
    "s: user:ana treats patient:1",
    "s: user:ana member team:night",
];

#[test]
fn a_list_covers_grants_and_stores_in_either_spelling() {
    let node = hospital();
    for limit in 1..=6 {
        for subject in ["ana", "user:ana"] {
            assert_eq!(permissions(&node, subject, limit, &|| false), ANA);
        }
        for resource in ["patient/1", "patient:1"] {
            let readers = ["s: team:night#member reader patient:1", "s: user:ana reader patient:1"];
            assert_eq!(holders(&node, resource, "reader", limit), readers);
            assert_eq!(holders(&node, resource, "bill", limit), ANA[..2]);
        }
        for team in ["team/night", "team:night", "team:night#member"] {
            let rows =
                ["reader", "treats"].map(|it| format!("s: team:night#member {it} patient:1"));
            assert_eq!(permissions(&node, team, limit, &|| false), rows);
        }
    }
}

#[test]
fn a_stranger_has_what_everybody_has_unless_suspended() {
    let mut node = hospital();
    node.write(["user:* treats patient:2"]).unwrap();
    let rows = ["s: user:cy reader patient:2", "s: user:cy treats patient:2"];
    assert_eq!(permissions(&node, "cy", 9, &|| false), rows);
    assert_eq!(holders(&node, "patient:2", "reader", 9), ["s: user:* reader patient:2"]);
    node.send(json!([{"op": "suspend", "subject": "cy"}])).unwrap();
    assert_eq!(permissions(&node, "cy", 9, &|| false), [""; 0]);
}

#[test]
fn a_page_that_runs_out_of_time_loses_no_row_in_silence() {
    let node = hospital();
    let mut outcomes = [0; 2];
    // Each page is late once it has asked this often.
    for patience in 0..12 {
        let listed = lines(|after| {
            let asked = Cell::new(0);
            let limit = 100.try_into().unwrap();
            let query = PermissionsQuery {
                subject: name("ana"),
                action: None,
                only_stores: false,
                after,
                limit,
            };
            node.ledger.pin().permissions(&query, &|| asked.replace(asked.get() + 1) >= patience)
        });
        let is_whole = listed == ANA;
        assert!(is_whole || listed == [ANA[0], ANA[1], "s: ? ? ? is too_long"], "{listed:?}");
        outcomes[usize::from(is_whole)] += 1;
    }
    assert!(!outcomes.contains(&0), "{outcomes:?}");
}

#[test]
fn a_list_goes_on_past_more_denied_candidates_than_a_page_takes() {
    let mut node = hospital();
    for relation in ["treats", "blocked"] {
        node.write((0..25_000).map(|nth| format!("user:{nth} {relation} patient:2"))).unwrap();
    }
    node.write(["user:zoe treats patient:2"]).unwrap();
    assert_eq!(holders(&node, "patient:2", "reader", 100), ["s: user:zoe reader patient:2"]);
}

#[test]
fn a_check_that_needs_a_context_is_named() {
    let mut node = Node::new();
    let user = json!({"type": "user", "condition": "low"});
    let parameters = json!({"x": {"type_name": "TYPE_NAME_INT"}});
    let model = json!({
        "schema_version": "1.1",
        "type_definitions": [{"type": "user"}, {
            "type": "doc",
            "relations": {"reads": {"this": {}}},
            "metadata": {"relations": {"reads": {"directly_related_user_types": [user]}}},
        }],
        "conditions": {"low": {"name": "low", "expression": "x < 5", "parameters": parameters}},
    });
    node.model(&model).unwrap();
    node.write([
        "user:ana reads doc:1+low",
        r#"user:ana reads doc:2+low+{"x":1}"#,
        r#"user:ana reads doc:3+low+{"x":9}"#,
    ])
    .unwrap();
    let expected = ["s: user:ana reads doc:1 is missing_parameter x", "s: user:ana reads doc:2"];
    assert_eq!(permissions(&node, "ana", 1, &|| false), expected);
}

#[test]
fn an_impact_counts_tuples_and_tells_a_team_from_a_person() {
    let subjects = vec![name("user:bo"), name("team:night")];
    let impact = hospital().ledger.pin().impact(&ImpactRequest { subjects });
    assert_eq!(impact.people.some, [name("bo")]);
    assert_eq!(impact.teams.some, [name("team/night")]);
    assert_eq!(impact.objects.some, [name("patient/1"), name("team/night")]);
    assert_eq!(impact.tuples, 3);
    assert_eq!(impact.unknown.total, 0);
}
