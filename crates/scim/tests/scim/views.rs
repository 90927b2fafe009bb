//! What a read shows, and what it costs.

use inforce_api::{Problem, ProblemKind};
use inforce_scim::{Kind, View};
use serde_json::{Value, json};

use crate::harness::Hospital;

/// A thousandth of the members, in a thousandth of an administrator's budget.
#[test]
fn a_group_of_a_million_members_can_be_read_within_a_budget() {
    let mut hospital = Hospital::new();
    let users = Vec::from_iter((0..1_000).map(|it| hospital.user(&it.to_string())));
    let members = Vec::from_iter(users.iter().map(|id| json!({"value": id.to_string()})));
    let [staff, empty] = [("staff", members), ("empty", Vec::new())].map(|(name, members)| {
        hospital.create(Kind::Group, json!({"displayName": name, "members": members})).unwrap()
    });
    let directory = &hospital.directory;
    let projections = [
        json!({}),
        json!({"attributes": "members.value"}),
        json!({"excludedAttributes": "members"}),
    ];
    for projection in projections {
        let projection = serde_json::from_value(projection).unwrap();
        let mut view = View { base: "https://node".into(), projection, reserve: |_| Ok(()) };
        for id in [staff, empty, users[0]] {
            view.reserve = |_| Ok(());
            let document = view.get(directory, id).unwrap();
            view.reserve = |bytes| match bytes {
                ..256_000 => Ok(()),
                _ => Err(Problem::new(ProblemKind::Overloaded, "too much")),
            };
            let text = view.get_text(directory, id).unwrap();
            assert_eq!(serde_json::from_slice::<Value>(&text).unwrap(), document);
            assert_eq!(text.len(), document.to_string().len(), "an attribute is there twice");
        }
    }
}
