//! Tests that an administrator's rights are a person's, and never those of a name's next holder.

use super::*;
use crate::command::Edition;

/// An administrator's name, her user, and what changes that user so that the name is free.
fn cases() -> [(&'static str, Value, Value); 3] {
    [
        ("Rita", json!({"userName": "Rita"}), json!({"userName": "rita"})),
        ("RITA", json!({"userName": "rita"}), json!({"displayName": "Rita"})),
        (
            "emp-9",
            json!({"userName": "sam", "externalId": "emp-9"}),
            json!({"externalId": "emp-1009"}),
        ),
    ]
}

#[test]
fn the_next_holder_of_a_name_revives_no_administrator() {
    for ((who, user, change), is_appointed_first) in
        cases().into_iter().flat_map(|it| [(it.clone(), true), (it, false)])
    {
        let mut node = Node::new();
        let hired = creation(user.clone());
        let root = Actor::root();
        assert!(is_appointed_first || node.provision(&hired));
        assert_eq!(node.identify(&root, who, json!("outside")), APPLIED);
        assert!(!is_appointed_first || node.provision(&hired));
        let token = node.issue(&root, who).unwrap();
        assert!(node.provision(&revision(&hired, change)));
        assert!(node.has_rights(&token), "{who}");

        assert!(node.provision(&Operation::Delete(id_of(&hired))));
        node.restart();
        assert!(!node.has_rights(&token), "{who}");
        node.provision(&creation(user));
        node.identify(&root, who, json!("outside")).unwrap_err();
        assert!(!node.has_rights(&token), "{who} is back");
    }
}

#[test]
fn nobody_signs_in_as_an_administrator_whose_name_she_has_taken_over() {
    let mut node = Node::new();
    let sam = node.hire(json!({"userName": "sam", "externalId": "emp-9"}));
    let signed_in = node.appoint("emp-9", json!({"change": true}));
    assert!(node.provision(&revision(&sam, json!({"externalId": "emp-1009"}))));
    node.hire(json!({"userName": "newcomer", "externalId": "emp-9"}));
    assert!(!node.has_rights(&signed_in));
}

#[test]
fn an_administrator_in_another_case_is_locked_out_with_her_user() {
    let mut node = Node::new();
    let leaves = node.hire(json!({"userName": "Lena"}));
    assert_eq!(node.identify(&Actor::root(), "LENA", json!("outside")), APPLIED);
    let token = node.issue(&Actor::root(), "LENA").unwrap();
    for (op, has_rights) in [("suspend", false), ("resume", true)] {
        node.given([json!({"op": op, "subject": "lena"})]);
        assert_eq!(node.has_rights(&token), has_rights);
    }
    assert!(node.provision(&leaves));
    assert!(!node.has_rights(&token));
}

#[test]
fn no_provider_is_appointed_under_a_spelling_of_a_users_name() {
    let mut node = Node::new();
    node.hire(json!({"userName": "Okta"}));
    node.appoint_as(&Actor::root(), "okta", json!({"provision": true}), json!("outside"))
        .unwrap_err();
}

#[test]
fn the_next_holder_of_a_name_revives_no_administrator_of_the_last_release() {
    for is_deleted_before in [true, false] {
        let mut node = Node::new();
        let user = json!({"userName": "sam", "externalId": "emp-9"});
        let hired = creation(user.clone());
        node.provision_in(Edition::Second, &hired);
        let act = Act::new(Actor::root(), appointment("emp-9", json!({"change": true})), None);
        let mut entry = Command::Act(act.into(), InForceStamp::default(), None).encode().to_vec();
        entry[0] = Edition::Second as u8;
        assert_eq!(node.run::<Reply>(&entry), APPLIED);
        let edition = if is_deleted_before { Edition::Second } else { Edition::Third };
        node.provision_in(edition, &revision(&hired, json!({"externalId": "emp-1009"})));
        node.provision_in(edition, &Operation::Delete(id_of(&hired)));
        assert!(node.provision(&creation(json!({"userName": "newcomer", "externalId": "emp-9"}))));
        assert!(node.state.applied_rights().locks_out("emp-9"));
    }
}
