//! Tests that whoever a provider removes is out under every spelling of their name.

mod people;
mod rights;

use inforce_api::DEACTIVATED;
use inforce_index::relate::Scope;
use inforce_ledger::{Hazard, Objection};
use inforce_model::Tuple;

use super::departures::{creation, id_of, revision};
use super::*;
use crate::provision::Progress;

impl Node {
    pub(super) fn change(&mut self, sender: &Actor, change: Value) -> Reply {
        self.write(sender, &self.state.ledger.position().to_string(), json!([change]))
    }

    fn provision_as_released(&mut self, operation: &Operation) {
        self.provision_in(command::Edition::First, operation);
    }

    fn provision_in(&mut self, edition: command::Edition, operation: &Operation) {
        let arrived = self.state.ledger.position();
        let mut entry =
            command::provision(&Actor::root(), operation, arrived, InForceStamp::default())
                .to_vec();
        entry[0] = edition as u8;
        assert!(matches!(self.run::<Answer>(&entry), Ok(Ok(_))));
    }
}

fn join(subject: &str, group: &str) -> Value {
    json!({"op": "join", "subject": subject, "group": group})
}

pub(super) fn refused(hazard: Hazard) -> Reply {
    Ok(Outcome::Refused(Objection { hazard, change: 0 }))
}

pub(super) fn group(name: &str, member: &Operation) -> Operation {
    let group = json!({"displayName": name, "members": [id_of(member).to_string()]});
    let revision = Revision::of_document(Kind::Group, group.as_object().unwrap()).unwrap();
    Operation::Create(Id::random(Kind::Group), revision)
}

pub(super) fn emptying(group: &Operation) -> Operation {
    let patch = json!({"Operations": [{"op": "remove", "path": "members"}]});
    Operation::Revise(
        id_of(group),
        Revision::of_patch(Kind::Group, patch.as_object().unwrap()).unwrap(),
    )
}

#[test]
fn each_spelling_is_deactivated_reactivated_and_deleted_with_its_user() {
    for spellings in [
        ["Ana.Ruiz", "ana.ruiz", "ANA.RUIZ", "user:Ana.ruiz"],
        ["ana", "Ana", "aNA", "user:ana"],
        ["José", "JOSÉ", "jose\u{301}", "josé"],
        ["Strauß", "STRAUSS", "strauß", "STRAUẞ"],
        ["Νίκος", "ΝΊΚΟΣ", "νίκοσ", "νίκος"],
        ["İpek.Işık", "ipek.ışık", "i\u{307}pek.işık", "İPEK.IŞIK"],
    ] {
        let mut node = Node::new();
        node.given(spellings[..3].iter().chain(&["jose"]).map(|it| on_ward("grant", it)));
        let leaves = node.hire(json!({"userName": spellings[0]}));
        assert!(!node.provision(&creation(json!({"userName": spellings[1]}))));
        node.restart();
        node.given([on_ward("grant", spellings[3])]);
        for (operation, is_allowed) in [
            (&leaves, false),
            (&revision(&leaves, json!({"active": true})), true),
            (&Operation::Delete(id_of(&leaves)), false),
            (&creation(json!({"userName": spellings[1], "active": true})), false),
        ] {
            assert!(node.provision(operation));
            assert_eq!(
                spellings.map(|it| node.allows(it)),
                [is_allowed; 4],
                "{spellings:?} {operation:?}"
            );
            assert!(node.allows("jose") && !node.state.needs_sweep());
        }
        node.given(spellings.map(|it| on_ward("grant", it)));
        assert_eq!(spellings.map(|it| node.allows(it)), [true; 4]);
    }
}

#[test]
fn a_leaver_gets_nothing_under_a_new_spelling() {
    for departure in [|it| it, |it: Operation| Operation::Delete(id_of(&it))] {
        let mut node = Node::with_patients();
        let leaves = departure(node.hire(json!({"userName": "Ana"})));
        assert!(node.provision(&leaves));
        if matches!(leaves, Operation::Delete(_)) {
            node.restart();
        }
        node.given([on_ward("grant", "ana"), on_ward("grant", "Ana")]);
        assert!(!node.allows("ana") && !node.allows("Ana"));
        for change in [on_ward("grant", "ANA"), on_ward("grant", "user:ana"), join("ANA", "nurses")]
        {
            assert_eq!(node.change(&Actor::root(), change), refused(Hazard::DeactivatedSpelling));
        }
        assert_eq!(node.change(&Actor::root(), retries::tuple("write", "aNA")), APPLIED);
        assert!(!treats(&node, "user:aNA"));
        let imported = json!([on_ward("grant", "ANA"), join("ANA", DEACTIVATED)]);
        assert_eq!(node.write(&Actor::root(), "import", imported), APPLIED);
    }
}

fn treats(node: &Node, user: &str) -> bool {
    let question = Tuple::parse(user, "treats", "patient:17").unwrap();
    node.state.ledger.pin().relates(Scope::new("s"), question, &mut ()).unwrap()
}

#[test]
fn a_tuple_under_a_leavers_new_spelling_fares_like_one_under_her_own() {
    let away = || {
        let mut node = Node::with_patients();
        let leaves = node.hire(json!({"userName": "Ana"}));
        assert!(node.provision(&leaves));
        node.given([retries::tuple("write", "ANA")]);
        node.restart();
        assert!(!treats(&node, "user:ANA"));
        (node, leaves)
    };
    let (mut node, leaves) = away();
    assert!(node.provision(&revision(&leaves, json!({"active": true}))));
    assert!(treats(&node, "user:ANA"));

    let (mut node, leaves) = away();
    assert!(node.provision(&revision(&leaves, json!({"userName": "Bea"}))));
    assert!(!["user:ANA", "user:BEA", "user:Bea", "user:bea"].iter().any(|it| treats(&node, it)));

    let newcomer = creation(json!({"userName": "ana", "active": true}));
    for is_written_again in [false, true] {
        let (mut node, leaves) = away();
        assert!(node.provision(&Operation::Delete(id_of(&leaves))));
        if is_written_again {
            node.given(["ANA", "ana"].map(|it| retries::tuple("write", it)));
        }
        assert!(!treats(&node, "user:ANA"));
        assert!(node.provision(&newcomer));
        assert_eq!(treats(&node, "user:ANA"), is_written_again && treats(&node, "user:ana"));
    }
}

#[test]
fn a_rename_takes_the_other_spellings_along_and_a_change_of_case_leaves_them_be() {
    let mut node = Node::new();
    let leaves = node.hire(json!({"userName": "Ana"}));
    node.given(["ana", "ANA", "user:ana"].map(|it| on_ward("grant", it)));
    let names = ["ana", "ANA", "user:ana", "bea", "Bea", "BEA", "user:bea", "cy", "user:cy"];
    for (operation, allowed) in [
        (revision(&leaves, json!({"userName": "Bea"})), "bea Bea user:bea"),
        (revision(&leaves, json!({"userName": "BEA"})), "bea BEA user:bea"),
        (leaves.clone(), ""),
        (revision(&leaves, json!({"userName": "Cy"})), ""),
    ] {
        assert!(node.provision(&operation));
        assert_eq!(
            Vec::from_iter(names.into_iter().filter(|it| node.allows(it))).join(" "),
            allowed
        );
    }
}

#[test]
fn a_removal_from_a_group_reaches_each_spelling_of_the_member_and_of_the_group() {
    for removal in [emptying, |it: &Operation| Operation::Delete(id_of(it))] {
        let mut node = Node::new();
        let nurses = group("Nurses", &node.hire(json!({"userName": "Ana"})));
        node.given([join("Ana", "group/nurses"), on_ward("grant", "group/nurses")]);
        assert!(!node.provision(&nurses), "it has taken over an administrator's group");
        node.given([join("group/nurses", "scim/adoptable")]);
        assert!(node.provision(&nurses));
        node.given([join("ana", "group/Nurses"), on_ward("grant", "group/Nurses")]);
        assert_eq!(
            node.change(&Actor::root(), join("ana", "group/NURSES")),
            refused(Hazard::ProvidersSpelling)
        );
        assert!(node.provision(&removal(&nurses)));
        assert!(!node.allows("ana") && !node.allows("Ana"));
    }
}

#[test]
fn no_users_spelling_locks_out_a_group_or_the_provider_or_revives_an_administrator() {
    let mut node = Node::new();
    let okta = node.appoint_provider("okta");
    node.given([join("bo", "it"), on_ward("grant", "it")]);
    let leaver = |name: &str| creation(json!({"userName": name, "active": false}));
    assert!(!node.provision_as(&okta, &leaver("IT")) && node.allows("bo"));
    assert!(node.provision_as(&okta, &leaver("Okta")) && node.provision_as(&okta, &leaver("Hr")));
    assert_eq!(node.change(&Actor::root(), join("bo", "HR")), refused(Hazard::ProvidersSpelling));

    let leaves = node.hire(json!({"userName": "maria"}));
    node.appoint("maria", json!({"change": true}));
    assert!(node.provision(&Operation::Delete(id_of(&leaves))));
    assert!(!node.provision(&creation(json!({"userName": "Maria", "active": true}))));
}

#[test]
fn old_entries_replay_as_they_did_and_the_sweep_then_locks_out_their_other_spellings() {
    let mut node = Node::new();
    let names = ["ana", "BO", "cy", "éva"];
    let grants = json!({"id": "old", "changes": names.map(|it| on_ward("grant", it))});
    let grants = serde_json::from_value(grants).unwrap();
    let mut entry = command::write(&Actor::root(), &grants, InForceStamp::default()).to_vec();
    entry[0] = command::Edition::First as u8;
    assert_eq!(node.run::<Reply>(&entry), APPLIED);
    let users = ["Ana", "Bo", "Cy", "Éva", "éva"].map(|it| creation(json!({"userName": it})));
    let earlier =
        (0..2_500).map(|n| creation(json!({"userName": format!("N{n}"), "active": false})));
    for operation in earlier.chain(users.clone()).chain([
        revision(&users[0], json!({"active": false})),
        Operation::Delete(id_of(&users[1])),
        revision(&users[2], json!({"userName": "CY"})),
        revision(&users[3], json!({"active": false})),
    ]) {
        node.provision_as_released(&operation);
    }
    assert_eq!(names.map(|it| node.allows(it)), [true; 4]);

    while node.state.needs_sweep() {
        node.run::<()>(&Command::Sweep(InForceStamp::default()).encode());
        node.restart();
    }
    assert!(node.provision(&creation(json!({"userName": "bo", "active": true}))));
    assert_eq!(names.map(|it| node.allows(it)), [false, false, true, true]);
}

#[test]
fn a_user_with_very_many_spellings_is_costly_and_is_deactivated_in_parts() {
    let mut node = Node::new();
    let spell =
        |n: u32| String::from_iter((0..14).map(|bit| if n >> bit & 1 == 0 { 'a' } else { 'A' }));
    let leaves = node.hire(json!({"userName": spell(0)}));
    let grants = (0..1 << 14).map(|n| on_ward("grant", &spell(n))).collect();
    assert_eq!(node.write(&Actor::root(), "many", grants), APPLIED);
    let entry = command::provision(
        &Actor::root(),
        &leaves,
        node.state.ledger.position(),
        InForceStamp::default(),
    );
    assert!(!node.applies_within(Cost::Brief, &entry));
    assert!(matches!(node.run::<Answer>(&entry), Ok(Ok(Progress::Partial))));
    assert!(matches!(node.run::<Answer>(&entry), Ok(Ok(Progress::Done(_)))));
    assert!((0..1 << 14).all(|n| !node.allows(&spell(n))));
}
