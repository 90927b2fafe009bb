//! Which names a provider may take, and whose they are after a restore.

use inforce_api::{ADOPTABLE, Change};
use inforce_scim::{Error, Id, Kind, Operation, Revision};
use proptest::prelude::*;
use serde_json::json;

use crate::harness::{Hospital, reader};

fn join(subject: &str, group: &str) -> Change {
    Change::Join { subject: subject.parse().unwrap(), group: group.parse().unwrap() }
}

fn not_handed_over(name: &str) -> Option<Error> {
    Some(Error::NotHandedOver(name.to_owned()))
}

#[test]
fn a_user_adopts_a_persons_name_but_not_that_of_a_group_that_is_empty() {
    let mut hospital = Hospital::new();
    let eve = hospital.user("eve");
    hospital.administer(["ana", "nights", "days"].map(|name| reader(name).grant()).into());
    hospital.administer(vec![join("bo", "nights"), join("days", "days")]);
    hospital.change(json!({"op": "revoke_all", "subject": "bo"}));
    for name in ["nights", "days"] {
        let document = json!({"userName": name, "active": false});
        assert_eq!(hospital.create(Kind::User, document).err(), not_handed_over(name));
        assert_eq!(hospital.put(eve, json!({"userName": name})).err(), not_handed_over(name));
        assert!(hospital.allows(name));
    }
    hospital.create(Kind::User, json!({"userName": "ana", "active": false})).unwrap();
    assert!(!hospital.allows("ana"));
    hospital.administer(vec![join("nights", ADOPTABLE)]);
    hospital.user("nights");
}

#[test]
fn a_group_takes_a_name_in_use_only_once_it_is_handed_over() {
    let mut hospital = Hospital::new();
    let members = [hospital.user("eve").to_string()];
    let document = |name| json!({"displayName": name, "members": members});
    let own = hospital.create(Kind::Group, document("own")).unwrap();
    hospital.administer(vec![reader("group/rights").grant(), join("ana", "group/people")]);
    for name in ["rights", "people"] {
        let refusal = not_handed_over(&format!("group/{name}"));
        assert_eq!(hospital.create(Kind::Group, document(name)).err(), refusal);
        assert_eq!(hospital.put(own, document(name)).err(), refusal);
    }
    assert!(!hospital.allows("eve"));
    hospital.administer(vec![join("group/rights", ADOPTABLE)]);
    hospital.create(Kind::Group, document("rights")).unwrap();
    assert!(hospital.allows("eve"));
}

#[test]
fn after_a_restore_and_a_replay_by_hand_a_group_puts_nobody_under_a_name_that_it_gave_up() {
    for is_deleted in [false, true] {
        let [ana, nurses] = [Kind::User, Kind::Group].map(Id::random);
        let [mut old, mut restored] = [Hospital::new(), Hospital::new()];
        for (id, document) in
            [(ana, json!({"userName": "ana"})), (nurses, json!({"displayName": "nurses"}))]
        {
            let revision = Revision::of_document(id.kind(), document.as_object().unwrap()).unwrap();
            for hospital in [&mut old, &mut restored] {
                hospital.apply(&Operation::Create(id, revision.clone())).unwrap();
            }
        }
        let stripped = Change::RevokeAll { subject: "group/nurses".parse().unwrap() };
        restored.administer(vec![stripped]);
        assert_eq!(restored.get(nurses)["displayName"], "nurses");

        old.written.clear();
        match is_deleted {
            true => old.apply(&Operation::Delete(nurses)).unwrap(),
            false => old.put(nurses, json!({"displayName": "students", "members": []})).unwrap(),
        }
        old.create(Kind::Group, json!({"displayName": "nurses"})).unwrap();
        old.write(vec![reader("group/nurses").grant()]);
        restored.administer(old.written.concat());

        let joining =
            json!([{"op": "add", "path": "members", "value": [{"value": ana.to_string()}]}]);
        assert_eq!(restored.patch(nurses, joining), Err(Error::NotFound));
        assert!(!restored.allows("ana"));
    }
}

const NAMES: [&str; 3] = ["a", "b", "c"];

/// A provider's own record of one person.
#[derive(Clone, Copy)]
struct Person {
    id: Id,
    name: &'static str,
    active: bool,
}

/// Hires whoever takes a free name. Otherwise fires, deletes or renames its holder.
fn step(
    hospital: &mut Hospital,
    people: &mut Vec<Person>,
    (what, name, other): (u8, usize, usize),
) {
    let holder = |name: usize| people.iter().position(|it| it.name == NAMES[name]);
    match (holder(name), what) {
        (None, _) => {
            people.push(Person { id: hospital.user(NAMES[name]), name: NAMES[name], active: true });
            hospital.write(vec![reader(NAMES[name]).grant()]);
        }
        (Some(at), 0) => {
            people[at].active = false;
            hospital
                .patch(people[at].id, json!([{"op": "add", "value": {"active": false}}]))
                .unwrap();
        }
        (Some(at), 1) => hospital.apply(&Operation::Delete(people.remove(at).id)).unwrap(),
        (Some(at), _) if holder(other).is_none() => {
            people[at].name = NAMES[other];
            hospital.put(people[at].id, json!({"userName": NAMES[other]})).unwrap();
        }
        _ => {}
    }
}

proptest! {
    #[test]
    fn after_a_restore_and_a_replay_by_hand_no_update_lets_in_anybody_who_was_fired(
        steps in prop::collection::vec((0..4u8, 0..3usize, 0..3usize), 1..12),
    ) {
let mut old = Hospital::new();
let mut restored = Hospital::new();
let mut people = Vec::new();
        for name in &NAMES[..2] {
let id = Id::random(Kind::User);
let document = json!({"userName": name, "active": true});
            let revision = Revision::of_document(Kind::User, document.as_object().unwrap()).unwrap();
            for hospital in [&mut old, &mut restored] {
                hospital.apply(&Operation::Create(id, revision.clone())).unwrap();
                hospital.write(vec![reader(name).grant()]);
            }
            people.push(Person { id, name, active: true });
        }
        old.written.clear();
        steps.into_iter().for_each(|it| step(&mut old, &mut people, it));
        restored.administer(old.written.concat());

        for Person { id, name, active } in people {
            _ = restored.patch(id, json!([{"op": "add", "value": {"active": active}}]));
            _ = restored.put(id, json!({"userName": name, "active": active}));
            for name in NAMES {
                prop_assert_eq!(restored.allows(name), old.allows(name), "{}", name);
            }
        }
    }
}

#[test]
fn no_user_has_a_name_that_their_deactivation_would_miss() {
    let mut hospital = Hospital::new();
    let slashed = json!({"userName": "LARKSPUR/ana"});
    assert_eq!(hospital.create(Kind::User, slashed.clone()).err(), Some(Error::Slash));
    let ana = hospital.user("ana");
    hospital.administer(vec![reader("ana").grant()]);
    assert_eq!(hospital.put(ana, slashed), Err(Error::Slash));
    hospital.put(ana, json!({"userName": "LARKSPUR/ana", "active": false})).unwrap();
    assert!(!hospital.allows("ana"));
}

#[test]
fn no_user_gets_a_name_with_a_space_at_either_end() {
    for name in ["pad ", " pad", "pad\u{a0}"] {
        let mut hospital = Hospital::new();
        let padded = json!({"userName": name});
        assert_eq!(hospital.create(Kind::User, padded.clone()).map_err(|it| it.status()), Err(400));
        let ana = hospital.user("Ana Ruiz");
        hospital.administer(vec![reader("Ana Ruiz").grant()]);
        assert_eq!(hospital.put(ana, padded).map_err(|it| it.status()), Err(400));
        hospital.put(ana, json!({"userName": name, "active": false})).unwrap();
        assert!(!hospital.allows("Ana Ruiz"));
    }
}

#[test]
fn a_padded_name_from_an_old_entry_replays_and_its_user_can_still_be_updated() {
    let mut hospital = Hospital::new();
    let pad = Id::random(Kind::User);
    let edits = json!([["userName", {"Set": "pad "}]]);
    let logged = json!({"is_whole": true, "edits": edits, "clears_members": true, "members": []});
    hospital.apply(&Operation::Create(pad, serde_json::from_value(logged).unwrap())).unwrap();
    hospital.administer(vec![reader("pad ").grant()]);
    for active in [false, true] {
        hospital.put(pad, json!({"userName": "pad ", "active": active})).unwrap();
        assert_eq!(hospital.allows("pad "), active);
    }
}
