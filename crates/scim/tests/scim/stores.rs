//! What the provider's deletions and renames do under a model in which a permission also denies.

use inforce_index::relate::Scope;
use inforce_ledger::MAX_COPIED_AHEAD;
use inforce_model::Tuple;
use inforce_scim::{Id, Kind, MAX_UNLISTED, Operation};
use serde_json::{Value, json};

use crate::harness::Hospital;

/// Whether somebody may prescribe, and whether they may verify.
const PRESCRIBES: [bool; 2] = [true, false];
const VERIFIES: [bool; 2] = [false, true];
const NEITHER: [bool; 2] = [false, false];

/// Everybody may verify, unless they may prescribe. Nobody is a prescriber yet.
fn pharmacy(is_bound: bool) -> Hospital {
    let this = json!({"this": {}});
    let kinds = json!([{"type": "user"}, {"type": "group", "relation": "member"}]);
    let people = json!({"directly_related_user_types": kinds});
    let everybody = json!({"directly_related_user_types": [{"type": "user", "wildcard": {}}]});
    let prescriber = json!({"computedUserset": {"relation": "prescriber"}});
    let verifier = json!({"difference": {"base": this, "subtract": prescriber}});
    let model = json!({"schema_version": "1.1", "type_definitions": [
        {"type": "user"},
        {"type": "group", "relations": {"member": this}, "metadata": {"relations": {"member": people}}},
        {"type": "ward",
         "relations": {"prescriber": this, "verifier": verifier},
         "metadata": {"relations": {"prescriber": people, "verifier": everybody}}},
    ]});
    let mut hospital = Hospital::new();
    hospital.change(json!({"op": "create_store", "name": "s"}));
    hospital.change(json!({"op": "write_model", "store": "s", "definition": model}));
    if is_bound {
        hospital.change(json!({"op": "bind_groups", "store": "s", "relation": "member"}));
    }
    hospital.change(tuple("user:*", "verifier", "ward:4"));
    hospital
}

fn tuple(user: &str, relation: &str, object: &str) -> Value {
    json!({"op": "write_tuple", "store": "s", "user": user, "relation": relation, "object": object})
}

impl Hospital {
    fn duties(&self, user: &str) -> [bool; 2] {
        let user = format!("user:{user}");
        ["prescriber", "verifier"].map(|relation| {
            let question = Tuple::parse(&user, relation, "ward:4").unwrap();
            self.ledger.pin().relates(Scope::new("s"), question, &mut ()).unwrap()
        })
    }

    fn group_of(&mut self, name: &str, member: Id) -> Id {
        let members = json!([{"value": member.to_string()}]);
        self.create(Kind::Group, json!({"displayName": name, "members": members})).unwrap()
    }

    fn rename_to(&mut self, id: Id, attribute: &str, name: &str) {
        self.patch(id, json!([{"op": "replace", "path": attribute, "value": name}])).unwrap();
    }
}

#[test]
fn a_deleted_users_namesake_inherits_the_block_and_not_the_permission() {
    let mut hospital = pharmacy(false);
    let doctor = hospital.user("jsmith");
    hospital.change(tuple("user:jsmith", "prescriber", "ward:4"));
    assert_eq!(hospital.duties("jsmith"), PRESCRIBES);
    hospital.apply(&Operation::Delete(doctor)).unwrap();
    let porter = hospital.user("jsmith");
    assert_eq!(hospital.duties("jsmith"), NEITHER);

    // A rename neither sheds the tombstone nor revives it.
    hospital.rename_to(porter, "userName", "john");
    hospital.user("jsmith");
    assert_eq!([hospital.duties("john"), hospital.duties("jsmith")], [NEITHER, VERIFIES]);
}

#[test]
fn a_deleted_group_gives_nothing_to_its_members_or_to_a_namesakes() {
    for is_bound in [true, false] {
        let mut hospital = pharmacy(is_bound);
        let ana = hospital.user("ana");
        let locums = hospital.group_of("locums", ana);
        if !is_bound {
            hospital.change(tuple("user:ana", "member", "group:locums"));
        }
        hospital.change(tuple("group:locums#member", "prescriber", "ward:4"));
        assert_eq!(hospital.duties("ana"), PRESCRIBES);
        hospital.apply(&Operation::Delete(locums)).unwrap();
        assert_eq!([hospital.duties("ana"), hospital.duties("cy")], [NEITHER, VERIFIES]);

        // Nor does a grant to the next group of that name reach the members of the last.
        let bo = hospital.user("bo");
        hospital.group_of("locums", bo);
        assert_eq!(hospital.duties("bo"), if is_bound { NEITHER } else { VERIFIES });
        hospital.change(tuple("group:locums#member", "prescriber", "ward:4"));
        assert_eq!(hospital.duties("ana"), NEITHER);
    }
}

/// Half of its members are the provider's, and an administrator has put the others there.
fn huge_group(hospital: &mut Hospital) -> Id {
    let group = hospital.create(Kind::Group, json!({"displayName": "staff"})).unwrap();
    let users = Vec::from_iter((0..=MAX_UNLISTED).map(|n| hospital.user(&n.to_string())));
    let members = Value::from_iter(users.iter().map(|it| json!({"value": it.to_string()})));
    hospital.patch(group, json!([{"op": "add", "path": "members", "value": members}])).unwrap();
    let join = |n| json!({"op": "join", "subject": format!("locum-{n}"), "group": "group/staff"});
    hospital.write(serde_json::from_value((0..=MAX_UNLISTED).map(join).collect()).unwrap());
    hospital.change(tuple("group:staff#member", "prescriber", "ward:4"));
    hospital.written.clear();
    group
}

#[test]
fn a_huge_group_is_deleted_in_parts_which_lift_no_block() {
    let mut hospital = pharmacy(true);
    let staff = huge_group(&mut hospital);
    hospital.apply(&Operation::Delete(staff)).unwrap();
    assert_eq!(hospital.written.len(), 4);
    assert!(hospital.written.iter().all(|part| part.len() <= MAX_UNLISTED + 1));
    assert_eq!(hospital.ledger.members_of("group/staff", 1).next(), None);
    for n in [0, MAX_UNLISTED] {
        let duties = [n.to_string(), format!("locum-{n}")].map(|user| hospital.duties(&user));
        assert_eq!(duties, [NEITHER; 2]);
    }
}

#[test]
fn a_huge_groups_members_are_replaced_in_parts() {
    let mut hospital = pharmacy(true);
    let staff = huge_group(&mut hospital);
    let members = json!([{"value": hospital.user("ana").to_string()}]);
    hospital.put(staff, json!({"displayName": "staff", "members": members})).unwrap();
    assert!(hospital.written.iter().all(|part| part.len() <= MAX_UNLISTED + 1));
    assert_eq!(hospital.get(staff)["members"].as_array().unwrap().len(), 1);
    let last = MAX_UNLISTED.to_string();
    let duties = ["ana", "locum-0", "0", &last].map(|user| hospital.duties(user));
    assert_eq!(duties, [PRESCRIBES, PRESCRIBES, NEITHER, NEITHER]);
}

#[test]
fn a_renamed_group_keeps_the_tombstone_of_a_removed_member() {
    let mut hospital = pharmacy(true);
    let ana = hospital.user("ana");
    let locums = hospital.group_of("locums", ana);
    hospital.change(json!({"op": "join", "subject": "group/locums", "group": "group/doctors"}));
    hospital.change(tuple("group:doctors#member", "prescriber", "ward:4"));
    hospital.change(json!({"op": "revoke_all", "subject": "ana"}));
    for name in ["Night locums", "agency"] {
        hospital.rename_to(locums, "displayName", name);
        assert_eq!(hospital.duties("ana"), NEITHER, "{name}");
    }
}

/// No request may write such a tuple, so the store's export could not be imported.
#[test]
fn a_group_that_takes_its_parents_name_is_not_put_in_itself() {
    let mut hospital = pharmacy(false);
    let ana = hospital.user("ana");
    let locums = hospital.group_of("locums", ana);
    hospital.change(tuple("group:locums#member", "member", "group:doctors"));
    hospital.change(json!({"op": "join", "subject": "group/doctors", "group": "scim/adoptable"}));
    hospital.rename_to(locums, "displayName", "doctors");
    assert_eq!(hospital.ledger.pin().tuples_on("group/doctors").count(), 0);
}

#[test]
fn a_member_who_would_copy_too_much_ahead_must_wait_but_a_deactivation_does_not() {
    let mut hospital = pharmacy(true);
    let ana = hospital.user("ana");
    let join = |n| json!({"op": "join", "subject": "group/all", "group": format!("group/{n}")});
    hospital.write(serde_json::from_value((0..MAX_COPIED_AHEAD).map(join).collect()).unwrap());
    hospital.change(json!({"op": "join", "subject": "ana", "group": "group/all"}));
    let group = json!({"displayName": "night", "members": [{"value": ana.to_string()}]});
    assert_eq!(hospital.create(Kind::Group, group).unwrap_err().status(), 503);
    hospital.put(ana, json!({"userName": "anna", "active": false})).unwrap();
    assert!(hospital.ledger.locks_out("ana"));
}

#[test]
fn the_tuples_on_a_huge_group_are_offboarded_in_parts() {
    let mut hospital = pharmacy(false);
    let group = hospital.create(Kind::Group, json!({"displayName": "staff"})).unwrap();
    let member = |n| tuple(&format!("user:{n}"), "member", "group:staff");
    hospital.write(serde_json::from_value((0..2 * MAX_UNLISTED).map(member).collect()).unwrap());
    hospital.written.clear();
    hospital.apply(&Operation::Delete(group)).unwrap();
    assert!(hospital.written.iter().all(|part| part.len() <= MAX_UNLISTED + 1));
    let pin = hospital.ledger.pin();
    assert_eq!(pin.tuples_on("group/staff").count(), 0);
    assert_eq!(pin.tombstones_on("group/staff").count(), 2 * MAX_UNLISTED);
}

#[test]
fn a_rename_moves_no_tuple_of_a_source_and_sheds_none_of_its_blocks() {
    let mut hospital = pharmacy(false);
    let ana = hospital.create(Kind::User, json!({"userName": "ana"})).unwrap();
    let night = hospital.group_of("night", ana);
    hospital.change(tuple("user:ana", "prescriber", "ward:4"));
    hospital.change(tuple("group:night#member", "prescriber", "ward:4"));
    let op = inforce_ledger::SourceOp::Claim {
        store: "s",
        relations: vec!["ward#prescriber"],
        mapping: None,
    };
    hospital.ledger.follow_sources(Some(&inforce_ledger::Op::Source { source: "rota", op }));

    hospital.rename_to(ana, "userName", "anna");
    assert_eq!(hospital.duties("anna"), NEITHER);
    hospital.change(json!({"op": "resume", "subject": "anna"}));
    assert_eq!(hospital.duties("anna"), VERIFIES);
    let renaming = json!([{"op": "replace", "path": "displayName", "value": "late"}]);
    assert!(hospital.patch(night, renaming).unwrap_err().to_string().contains("a source's rows"));
}
