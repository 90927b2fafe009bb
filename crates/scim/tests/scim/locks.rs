//! Neither a provider nor an administrator undoes the other's lock by the way.

use std::collections::BTreeMap;

use inforce_api::{Change, Timestamp};
use inforce_scim::{Error, Id, Kind, Operation};
use proptest::prelude::*;
use serde_json::json;

use crate::harness::{Hospital, reader};

#[test]
fn an_administrators_everyday_changes_leave_a_deactivation_in_place() {
    let mut hospital = Hospital::new();
    hospital.create(Kind::User, json!({"userName": "ana", "active": false})).unwrap();
    for op in ["suspend", "resume", "revoke_all"] {
        hospital.change(json!({"op": op, "subject": "ana"}));
    }
    hospital.write(vec![reader("ana").grant()]);
    assert!(!hospital.allows("ana"));
    hospital.change(json!({"op": "leave", "subject": "ana", "group": "scim/deactivated"}));
    assert!(hospital.allows("ana"));
}

#[test]
fn the_next_holder_of_a_name_inherits_nothing() {
    let mut hospital = Hospital::new();
    let ana = hospital.user("ana");
    let bo = hospital.user("bo");
    let expires_at = Some(Timestamp::from_second(60).unwrap());
    let [subject, action, resource] = ["bo", "read", "ward/4"].map(|name| name.parse().unwrap());
    hospital.write(vec![Change::Grant { subject, action, resource, expires_at }]);
    hospital.change(json!({"op": "join", "subject": "ana", "group": "bo"}));
    assert!(hospital.allows("ana") && hospital.allows("bo"));

    hospital.put(bo, json!({"userName": "bob"})).unwrap();
    assert!(hospital.allows("ana") && hospital.allows("bob"));
    let moved = hospital.ledger.grants_of(&"bob".parse().unwrap()).next().unwrap();
    assert_eq!(moved.expires_at, expires_at);
    hospital.apply(&Operation::Delete(ana)).unwrap();
    for name in ["ana", "bo"] {
        hospital.user(name);
        assert!(!hospital.allows(name));
    }
}

#[test]
fn a_whole_list_sent_again_does_not_bring_back_whom_an_administrator_removed() {
    let mut hospital = Hospital::new();
    let members = [json!({"value": hospital.user("ana").to_string()})];
    let document = json!({"displayName": "nurses", "members": members});
    let group = hospital.create(Kind::Group, document.clone()).unwrap();
    hospital.write(vec![reader("group/nurses").grant()]);
    hospital.change(json!({"op": "revoke_all", "subject": "ana"}));
    hospital.put(group, document).unwrap();
    assert!(!hospital.allows("ana"));
}

#[test]
fn only_a_request_that_says_active_lifts_a_deactivation_that_the_record_does_not_know() {
    let mut hospital = Hospital::new();
    let [ana, bo, cy, di] = ["ana", "bo", "cy", "di"].map(|name| hospital.user(name));
    hospital.change(json!({"op": "suspend", "subject": "scim/deactivated"}));
    for name in ["ana", "bo", "cy", "ed", "flo"] {
        hospital.write(vec![reader(name).grant()]);
        hospital.change(json!({"op": "join", "subject": name, "group": "scim/deactivated"}));
    }
    hospital.patch(ana, json!([{"op": "replace", "path": "displayName", "value": "A"}])).unwrap();
    hospital.put(bo, json!({"userName": "bo"})).unwrap();
    hospital.put(cy, json!({"userName": "cyrus"})).unwrap();
    hospital.put(di, json!({"userName": "ed"})).unwrap();
    hospital.create(Kind::User, json!({"userName": "flo"})).unwrap();
    for name in ["ana", "bo", "cyrus", "ed", "flo"] {
        assert!(!hospital.allows(name), "{name}");
    }
    assert_eq!(hospital.get(ana)["active"], false);
    hospital.put(ana, json!({"userName": "ana", "active": true})).unwrap();
    assert!(hospital.allows("ana"));
}

#[test]
fn a_user_cannot_take_a_groups_name_and_is_deactivated_even_if_their_request_tries() {
    let mut hospital = Hospital::new();
    let eve = hospital.user("eve");
    hospital.write(vec![reader("nurses").grant(), reader("eve").grant()]);
    hospital.change(json!({"op": "join", "subject": "ana", "group": "nurses"}));
    let taken = Some(Error::Taken("userName".into()));
    for active in [true, false] {
        let document = json!({"userName": "nurses", "active": active});
        assert_eq!(hospital.create(Kind::User, document).err(), taken);
    }
    assert_eq!(hospital.put(eve, json!({"userName": "nurses"})).err(), taken);

    hospital.put(eve, json!({"userName": "nurses", "active": false})).unwrap();
    assert_eq!(hospital.get(eve)["userName"], "eve");
    assert!(hospital.allows("ana") && !hospital.allows("eve"));
}

#[test]
fn a_deactivation_applies_alone_if_the_rest_of_its_body_is_malformed() {
    let mut hospital = Hospital::new();
    let [ana, bo] = ["ana", "bo"].map(|name| hospital.user(name));
    hospital.write(vec![reader("ana").grant(), reader("bo").grant()]);
    for active in [true, false] {
        let patch = json!([
            {"op": "replace", "path": "displayName", "value": 7},
            {"op": "replace", "value": {"DisplayName": 7, "active": active}},
        ]);
        assert_eq!(hospital.patch(ana, patch).is_err(), active);
        let document = json!({"userName": "bob", "Emails": "x", "active": active});
        assert_eq!(hospital.put(bo, document).is_err(), active);
        assert_eq!([hospital.allows("ana"), hospital.allows("bo")], [active; 2]);
    }
    assert_eq!(hospital.get(bo)["userName"], "bo");
}

#[test]
fn a_provider_frees_nobody_from_a_group_that_an_administrator_deactivated() {
    let mut hospital = Hospital::new();
    let members = [hospital.user("ana").to_string()];
    let document = json!({"displayName": "agency", "members": members});
    let group = hospital.create(Kind::Group, document).unwrap();
    hospital.write(vec![reader("ana").grant()]);
    hospital.change(json!({"op": "suspend", "subject": "scim/deactivated"}));
    hospital.change(json!({"op": "join", "subject": "group/agency", "group": "scim/deactivated"}));
    hospital.put(group, json!({"displayName": "locums", "members": members})).unwrap();
    assert!(!hospital.allows("ana"));
    hospital.apply(&Operation::Delete(group)).unwrap();
    assert!(!hospital.allows("ana"));
}

const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

/// What a provider can do. Numbers pick among the names, and among the resources made so far.
#[derive(Clone, Debug)]
enum Step {
    Create(Kind, usize),
    Delete(usize),
    Active(usize, bool),
    Member(usize, usize, bool),
    /// Renames, and gives a group just one member, in one request.
    Replace(usize, usize, usize),
}

fn any_step() -> impl Strategy<Value = Step> {
    let pick = || 0..NAMES.len();
    prop_oneof![
        2 => (prop::sample::select(&Kind::ALL), pick()).prop_map(|(kind, it)| Step::Create(kind, it)),
        1 => pick().prop_map(Step::Delete),
        1 => (pick(), any::<bool>()).prop_map(|(user, is)| Step::Active(user, is)),
        6 => (pick(), pick(), prop::bool::weighted(0.7)).prop_map(|(a, b, is)| Step::Member(a, b, is)),
        2 => (pick(), pick(), pick()).prop_map(|(it, name, member)| Step::Replace(it, name, member)),
    ]
}

/// A hospital, and what each resource in it was last called.
struct History {
    hospital: Hospital,
    subjects: BTreeMap<Id, String>,
    ids: Vec<Id>,
}

impl History {
    fn new() -> Self {
        let mut history =
            Self { hospital: Hospital::new(), subjects: BTreeMap::new(), ids: Vec::new() };
        (0..3).for_each(|name| {
            Kind::ALL.iter().for_each(|&kind| history.take(&Step::Create(kind, name)))
        });
        history
    }

    fn take(&mut self, step: &Step) {
        let id = |pick: usize| self.ids[self.ids.len() - 1 - pick];
        let named = |name: usize| json!({"userName": NAMES[name], "displayName": NAMES[name]});
        let renamed = match *step {
            Step::Create(kind, name) => {
                let created = self.hospital.create(kind, named(name)).ok();
                created.inspect(|&id| self.ids.push(id)).zip(Some(name))
            }
            Step::Replace(it, name, member) => {
                let mut document = named(name);
                document["members"] = json!([{"value": id(member).to_string()}]);
                self.hospital.put(id(it), document).ok().map(|()| (id(it), name))
            }
            Step::Delete(it) => self.hospital.apply(&Operation::Delete(id(it))).ok().and(None),
            Step::Active(it, active) => {
                let operations = json!([{"op": "replace", "value": {"active": active}}]);
                self.hospital.patch(id(it), operations).ok().and(None)
            }
            Step::Member(group, member, joins) => {
                let op = if joins { "add" } else { "remove" };
                let member = id(member).to_string();
                let operations = json!([{"op": op, "path": "members", "value": [member]}]);
                self.hospital.patch(id(group), operations).ok().and(None)
            }
        };
        if let Some((id, name)) = renamed {
            let prefix = if id.kind() == Kind::Group { "group/" } else { "" };
            self.subjects.insert(id, format!("{prefix}{}", NAMES[name]));
        }
    }

    /// Whether a grant of its own would be of no use to `subject`, even with no deactivation.
    fn is_suspended(&self, subject: &str) -> bool {
        let ledger = &self.hospital.ledger;
        let mut above = vec![subject.to_owned()];
        for _ in 0..2 * NAMES.len() {
            let groups: Vec<_> = above.iter().flat_map(|it| ledger.groups_of(it)).collect();
            above.extend(groups.iter().map(ToString::to_string));
            above.sort();
            above.dedup();
        }
        above.iter().any(|it| it != "scim/deactivated" && ledger.is_suspended(it))
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(500))]

    /// The lock must follow the person to a new name, and also stay on the old one.
    #[test]
    fn nothing_that_a_provider_does_frees_whom_a_suspension_reaches(
        before in prop::collection::vec(any_step(), 0..20),
        suspended in 0..NAMES.len(),
        after in prop::collection::vec(any_step(), 1..20),
    ) {
        let mut history = History::new();
        before.iter().for_each(|step| history.take(step));
        let subject = history.subjects[&history.ids[suspended]].clone();
        history.hospital.change(json!({"op": "suspend", "subject": subject}));
        for step in &after {
            let mut locked = history.subjects.clone();
            locked.retain(|_, subject| history.is_suspended(subject));
            history.take(step);
            for (id, old) in &locked {
                let now = &history.subjects[id];
                prop_assert!(history.is_suspended(old) && history.is_suspended(now), "{step:?} freed {old}");
            }
        }
    }
}

#[test]
fn deleting_a_suspended_user_adds_no_suspension_that_the_resume_would_leave() {
    let mut hospital = Hospital::new();
    let ana = hospital.user("ana");
    hospital.change(json!({"op": "suspend", "subject": "user:ana"}));
    hospital.apply(&Operation::Delete(ana)).unwrap();
    hospital.user("ana");
    assert!(hospital.ledger.locks_out("ana"));
    hospital.change(json!({"op": "resume", "subject": "user:ana"}));
    assert!(!hospital.ledger.locks_out("ana"));
}

#[test]
fn an_administrator_who_is_appointed_under_an_external_id_follows_that_users_login() {
    let mut hospital = Hospital::new();
    hospital.administrators = &["00u17"];
    let user = |name, id, active| json!({"userName": name, "externalId": id, "active": active});
    let maria = hospital.create(Kind::User, user("maria", "00u17", true)).unwrap();
    for active in [false, true] {
        hospital.put(maria, user("maria", "00u17", active)).unwrap();
        assert_eq!(hospital.ledger.locks_out("00u17"), !active);
    }

    hospital.apply(&Operation::Delete(maria)).unwrap();
    assert!(hospital.ledger.locks_out("00u17"));
    let taken = Err(Error::Taken("externalId".to_owned()));
    assert_eq!(hospital.create(Kind::User, user("eve", "00u17", false)).map(drop), taken);
    let eve = hospital.create(Kind::User, user("eve", "00u18", false)).unwrap();
    assert_eq!(hospital.put(eve, user("eve", "00u17", true)), taken);
    assert!(hospital.ledger.locks_out("00u17"));
}

#[test]
fn a_deactivation_that_drops_the_external_id_still_locks_its_administrator_out() {
    let mut hospital = Hospital::new();
    hospital.administrators = &["00u17"];
    let maria = json!({"userName": "maria", "externalId": "00u17"});
    let maria = hospital.create(Kind::User, maria).unwrap();
    hospital.put(maria, json!({"userName": "maria", "active": false})).unwrap();
    assert!(hospital.ledger.locks_out("00u17"));
}

#[test]
fn an_external_id_locks_out_no_other_user_and_nobody_but_an_administrator() {
    let mut hospital = Hospital::new();
    hospital.administrators = &["bo"];
    hospital.user("bo");
    for (name, id) in [("ana", "bo"), ("cy", "group/nurses")] {
        let user = json!({"userName": name, "externalId": id, "active": false});
        hospital.create(Kind::User, user).unwrap();
        assert!(!hospital.ledger.locks_out(id));
    }
}

#[test]
fn a_user_who_had_the_external_id_all_along_revives_no_administrator_who_has_left() {
    let user = |name, id, active| json!({"userName": name, "externalId": id, "active": active});
    for (leaver, is_deleted) in [("1234", true), ("1234", false), ("maria", true), ("maria", false)]
    {
        let mut hospital = Hospital::new();
        hospital.administrators = &["1234"];
        let leaver = hospital.create(Kind::User, user(leaver, "1234", true)).unwrap();
        let eve = hospital.create(Kind::User, user("eve", "1234", true)).unwrap();
        if is_deleted {
            hospital.apply(&Operation::Delete(leaver)).unwrap();
        } else {
            hospital.put(leaver, user("gone", "gone", false)).unwrap();
        }
        for active in [false, true] {
            hospital.put(eve, user("eve", "1234", active)).unwrap();
            assert!(hospital.ledger.locks_out("1234"));
        }
        assert!(!hospital.ledger.locks_out("eve"));
    }
}

#[test]
fn an_external_id_locks_out_no_group_that_has_an_administrators_name() {
    let mut hospital = Hospital::new();
    hospital.administrators = &["helpdesk"];
    hospital.change(json!({"op": "join", "subject": "ana", "group": "helpdesk"}));
    let eve = json!({"userName": "eve", "externalId": "helpdesk", "active": false});
    let taken = Err(Error::Taken("externalId".to_owned()));
    assert_eq!(hospital.create(Kind::User, eve).map(drop), taken);
    assert!(!hospital.ledger.locks_out("ana"));
}

/// A provider that sends only what differs would never deactivate somebody who shows as inactive.
#[test]
fn a_deactivation_by_hand_no_longer_shows_once_it_is_undone_by_hand() {
    let mut hospital = Hospital::new();
    let maria = hospital.user("maria");
    let by_hand = |hospital: &mut Hospital, op: &str| {
        let change = json!({"op": op, "subject": "maria", "group": "scim/deactivated"});
        hospital.administer(vec![serde_json::from_value(change).unwrap()]);
        hospital.get(maria)["active"].clone()
    };
    assert_eq!(by_hand(&mut hospital, "join"), false);
    hospital.patch(maria, json!([{"op": "add", "value": {"displayName": "M"}}])).unwrap();
    assert_eq!(by_hand(&mut hospital, "leave"), true);

    // What the provider itself has said stays, so that its next update locks her out again.
    assert_eq!(by_hand(&mut hospital, "join"), false);
    hospital.patch(maria, json!([{"op": "add", "value": {"active": false}}])).unwrap();
    assert_eq!(by_hand(&mut hospital, "join"), false);
    assert_eq!(by_hand(&mut hospital, "leave"), false);
}
