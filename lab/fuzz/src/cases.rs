//! Requests that once broke their budget, written out so that they outlive changes to the generator.

use inforce_api::{
    Change, DEACTIVATED, Grant, MAX_CHANGES, MAX_PEOPLE, MAX_ROLE_ACTIONS, MAX_SCOPES, Safeguard,
    WriteRequest,
};
use inforce_rights::{Actor, Credential};
use inforce_scim::{Directory, Kind, Operation};
use inforce_standalone::Entry;
use serde_json::{Value, json};

use crate::requests::{Family, appointment, patch};
use crate::runner::Runner;
use crate::stores::send;

const USERS: Family = Family { kind: Kind::User, length: 1 };
const LONG_USERS: Family = Family { length: 1_018, ..USERS };
const GROUPS: Family = Family { kind: Kind::Group, length: 1 };
const LONG_GROUPS: Family = Family { length: 1_018, ..GROUPS };

fn write(runner: &mut Runner, changes: impl Iterator<Item = Change>) {
    assert!(runner.write("root's write", &Actor::root(), &WriteRequest::new(changes.collect())));
}

fn grant_on(resource: usize) -> Grant {
    Grant { subject: USERS.name(0), action: USERS.name(0), resource: USERS.name(resource) }
}

fn replace(path: &str, value: impl Into<Value>) -> Value {
    json!({"op": "replace", "path": path, "value": value.into()})
}

#[test]
fn an_entry_of_long_roles_with_many_actions_applies_cheaply() {
    let mut runner = Runner::new();
    let actions = Vec::from_iter((0..MAX_ROLE_ACTIONS).map(|n| USERS.name(n)));
    let define = |n| Change::DefineRole { role: LONG_USERS.name(n), actions: actions.clone() };
    write(&mut runner, (0..30).map(define));
}

#[test]
fn an_act_does_not_copy_every_administrators_rights() {
    let mut runner = Runner::new();
    let scopes = Vec::from_iter((0..MAX_SCOPES).map(|n| LONG_USERS.name(n)));
    for n in 0..500 {
        assert!(runner.act("an appointment", appointment(&USERS.name(n), &scopes)));
    }
}

#[test]
fn a_rename_that_would_write_over_64_mib_is_refused_but_its_deactivation_is_not() {
    let mut runner = Runner::new();
    assert!(runner.provision("a new user", &USERS.create(0)));
    let join = |n| Change::Join { subject: USERS.name(0), group: GROUPS.name(n) };
    write(&mut runner, (0..70_000).map(join));
    let rename = replace("userName", LONG_USERS.scim_name(0));
    let renaming = patch(USERS.id(0), std::slice::from_ref(&rename)).unwrap();
    assert!(!runner.rename("a rename", &renaming));
    let firing = patch(USERS.id(0), &[rename, replace("active", false)]).unwrap();
    assert!(runner.rename("a rename and a deactivation", &firing));
    assert!(runner.node.ledger().is_member(&USERS.name(0), DEACTIVATED));
}

#[test]
fn removing_members_who_are_none_costs_nothing_for_their_names() {
    let mut runner = Runner::new();
    assert!(runner.provision("a new group", &LONG_GROUPS.create(0)));
    (0..10_000).for_each(|n| assert!(runner.provision("a new user", &LONG_USERS.create(n))));
    let members = Vec::from_iter((0..10_000).map(|n| LONG_USERS.id(n).to_string()));
    let remove = json!({"op": "remove", "path": "members", "value": members});
    let operation = patch(LONG_GROUPS.id(0), &[remove]).unwrap();
    assert!(runner.provision("removing strangers", &operation));
}

#[test]
fn a_name_that_many_users_have_as_their_external_id_is_quick_to_look_up() {
    let mut runner = Runner::new();
    (1..5_000).for_each(|n| assert!(runner.provision("a new user", &USERS.create(n))));
    let join = |subject, group| Change::Join { subject, group };
    write(&mut runner, (0..5_000).map(|n| join(GROUPS.name(n), USERS.name(0))));
    write(&mut runner, (0..5_000).map(|_| join(USERS.name(0), DEACTIVATED.parse().unwrap())));
    // No snapshot holds the index of names, so reading one must build it.
    let snapshot = postcard::to_stdvec(runner.node.directory()).unwrap();
    assert!(postcard::from_bytes::<Directory>(&snapshot).unwrap().has_user(&USERS.name(7)));
}

#[test]
fn a_group_is_deleted_however_many_members_it_has() {
    let mut runner = Runner::new();
    assert!(runner.provision("a new group", &GROUPS.create(0)));
    let join = |n| Change::Join { subject: USERS.name(n), group: GROUPS.name(0) };
    write(&mut runner, (0..MAX_CHANGES).map(join));
    let delete = Operation::Delete(GROUPS.id(0));
    assert!(runner.provision("a deletion", &delete));
    assert!(runner.node.ledger().members_of(&GROUPS.name(0), 1).next().is_none());
}

#[test]
fn emptying_a_large_subject_again_and_again_lists_its_grants_once() {
    let mut runner = Runner::new();
    write(&mut runner, (0..4_000).map(|n| grant_on(n).grant()));
    write(&mut runner, (0..4_000).map(|_| Change::RevokeAll { subject: USERS.name(0) }));
}

#[test]
fn a_scoped_request_follows_each_link_of_a_long_chain_once() {
    let mut runner = Runner::new();
    let name = USERS.name(1);
    let link = |n| Change::SetParent { resource: USERS.name(n + 1), parent: USERS.name(n) };
    write(&mut runner, (0..10_000).map(link));
    assert!(runner.act("an appointment", appointment(&name, &[USERS.name(0)])));
    let actor = Actor { name, credential: Credential::Provider { expires_unix_ms: u64::MAX } };
    let request = WriteRequest::new((0..10_000).map(|n| grant_on(n).revoke()).collect());
    assert!(runner.write("revocations all along it", &actor, &request));
}

/// Without its allowance, this short rename is over the budget.
#[test]
#[should_panic(expected = "}: a rename")]
fn the_budget_can_fail() {
    let mut runner = Runner::new();
    assert!(runner.provision("a new user", &USERS.create(0)));
    let join = |n| Change::Join { subject: USERS.name(0), group: GROUPS.name(n) };
    write(&mut runner, (0..70_000).map(join));
    let rename = patch(USERS.id(0), &[replace("userName", LONG_USERS.scim_name(0))]).unwrap();
    runner.provision("a rename", &rename);
}

#[test]
fn a_request_of_offboardings_that_all_leave_tombstones_applies_cheaply() {
    let mut runner = Runner::new();
    let this = json!({"this": {}});
    let users = json!({"directly_related_user_types": [{"type": "user"}]});
    let subtract = json!({"computedUserset": {"relation": "blocked"}});
    let doc = json!({
        "type": "doc",
        "relations": {"blocked": this, "reader": {"difference": {"base": this, "subtract": subtract}}},
        "metadata": {"relations": {"blocked": users, "reader": users}},
    });
    let definition = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, doc]});
    assert!(send(&mut runner, "a store", [json!({"op": "create_store", "name": "s"})]));
    let model = json!({"op": "write_model", "store": "s", "definition": definition});
    assert!(send(&mut runner, "a model", [model]));
    let block = |op, n| json!({"op": op, "store": "s", "user": format!("user:{n}"), "relation": "blocked", "object": "doc:1"});
    let offboard = |n| json!({"op": "revoke_all", "subject": format!("user:{n}")});
    assert!(send(&mut runner, "blocks", (0..MAX_CHANGES).map(|n| block("write_tuple", n))));
    assert!(send(&mut runner, "offboardings", (0..MAX_CHANGES).map(offboard)));
    assert!(send(&mut runner, "clearings", (0..MAX_CHANGES).map(|n| block("delete_tuple", n))));
}

/// A walk allocates, so this counts walks, whatever the speed of the machine.
#[test]
fn an_offboarding_starts_no_walk_from_a_group_with_nothing_above_it() {
    const COUNT: usize = 50_000;
    let mut runner = Runner::new();
    let join = |n| Change::Join { subject: USERS.name(0), group: GROUPS.name(n) };
    write(&mut runner, (0..COUNT).map(join));
    let request = WriteRequest::new(vec![Change::RevokeAll { subject: USERS.name(0) }]);
    let entry = Entry::Write(&Actor::root(), &request).encode();
    let used = allocation_counter::measure(|| assert!(!runner.node.apply(&entry).delta.is_empty()));
    assert!(used.count_total < COUNT as u64 / 10, "{} allocations", used.count_total);
}

/// It changes nothing, and so can be sent again and again.
#[test]
fn a_safeguard_refuses_an_offboarding_from_very_many_groups_before_it_reads_them_all() {
    let mut runner = Runner::new();
    let join = |n| Change::Join { subject: USERS.name(0), group: GROUPS.name(n) };
    for first in [0, MAX_CHANGES, 2 * MAX_CHANGES] {
        write(&mut runner, (first..first + MAX_CHANGES).map(join));
    }
    let changes = vec![
        Change::RevokeAll { subject: USERS.name(0) },
        Change::Leave { subject: USERS.name(1), group: GROUPS.name(0) },
    ];
    let request =
        WriteRequest { refuse: [Safeguard::LiftsLockout].into(), ..WriteRequest::new(changes) };
    assert!(!runner.write("a guarded offboarding", &Actor::root(), &request));
}

#[test]
fn the_most_people_are_added_within_the_budget() {
    let mut runner = Runner::new();
    let family = Family { length: 80, ..USERS };
    let users = Vec::from_iter((0..MAX_PEOPLE).map(|n| family.scim_name(n).to_uppercase()));
    write(
        &mut runner,
        (0..MAX_PEOPLE).map(|n| Grant { subject: family.name(n), ..grant_on(0) }.grant()),
    );
    for what in ["new people", "the same people"] {
        assert!(send(&mut runner, what, [json!({"op": "add_people", "users": users})]));
    }
}
