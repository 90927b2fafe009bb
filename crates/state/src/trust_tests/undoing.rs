//! What root repeats after a restore stays within the identity provider's reach.

use super::*;

#[test]
fn a_provider_that_replaces_members_removes_one_whose_join_root_has_repeated() {
    for is_held in [false, true] {
        let mut node = Node::new();
        let root = Actor::root();
        node.hire(json!({"userName": "ana"}));
        let nurses = Id::random(Kind::Group);
        let empty = json!({"displayName": "nurses", "members": []});
        let empty = || Revision::of_document(Kind::Group, empty.as_object().unwrap()).unwrap();
        assert!(node.provision(&Operation::Create(nurses, empty())));

        if is_held {
            assert_eq!(node.act(&root, "", Administration::Restore {}), APPLIED);
        }
        let changes = json!([
            {"op": "join", "subject": "ana", "group": "group/nurses"},
            {"op": "grant", "subject": "group/nurses", "action": "read", "resource": "ward"},
        ]);
        assert_eq!(node.write(&root, "later", changes), APPLIED);
        if is_held {
            assert_eq!(node.act(&root, "", Administration::Release {}), APPLIED);
        }
        assert!(node.allows("ana"));
        assert!(node.provision(&Operation::Revise(nurses, empty())));
        assert_eq!(node.allows("ana"), !is_held, "only an administrator's own member stays");
    }
}

fn document(kind: Kind, attributes: Value) -> Revision {
    Revision::of_document(kind, attributes.as_object().unwrap()).unwrap()
}

fn called(name: &str) -> Revision {
    document(Kind::User, json!({"userName": name}))
}

fn grant(subject: &str) -> Value {
    json!({"op": "grant", "subject": subject, "action": "read", "resource": "ward"})
}

/// A cluster with the user ana.ruiz, whose restore has left out some of the provider's requests.
struct Undo {
    node: Node,
    /// The changes of each.
    file: Vec<Value>,
}

impl Undo {
    fn of(ana: Id, left_out: &[Operation]) -> Self {
        let [mut node, mut old] = [(); 2].map(|()| {
            let mut node = Node::new();
            assert!(node.provision(&Operation::Create(ana, called("ana.ruiz"))));
            assert_eq!(node.write(&Actor::root(), "first", json!([grant("ana.ruiz")])), APPLIED);
            node
        });
        let mut file = Vec::new();
        for operation in left_out {
            let State { directory, ledger, .. } = &old.state;
            let position = ledger.position();
            let entry = inforce_scim::LogEntry {
                arrived: position,
                position,
                unix_ms: 0,
                sender_may_change: true,
                ignores_case: true,
            };
            let judged = old.state.with_staff(|it| directory.apply(operation, ledger, it, entry));
            file.push(json!(judged.unwrap().changes));
            assert!(old.provision(operation));
        }
        let changes = file.iter().flat_map(|it| it.as_array().unwrap());
        let vacated = changes.filter(|it| it["op"] == "revoke_all");
        let vacated = vacated.map(|it| name(it["subject"].as_str().unwrap())).collect();
        node.state.directory.leave_out(&old.state.directory, &vacated, &node.state.ledger);
        assert_eq!(node.act(&Actor::root(), "", Administration::Restore {}), APPLIED);
        node.restart();
        Self { node, file }
    }

    fn repeat_and_release(mut self) -> Node {
        for (id, changes) in self.file.into_iter().enumerate() {
            assert_eq!(self.node.write(&Actor::root(), &id.to_string(), changes), APPLIED);
        }
        assert_eq!(self.node.act(&Actor::root(), "", Administration::Release {}), APPLIED);
        self.node
    }
}

#[test]
fn a_providers_lockout_reaches_a_name_that_it_gave_in_what_was_left_out() {
    let [ana, new] = [(); 2].map(|()| Id::random(Kind::User));
    let naming = [Operation::Revise(ana, called("berg")), Operation::Create(new, called("berg"))];
    for (id, naming) in [ana, new].into_iter().zip(naming) {
        let delete = Operation::Delete(id);
        for lockout in [delete.lock_out().unwrap(), delete] {
            for is_held in [true, false] {
                let mut undo = Undo::of(ana, std::slice::from_ref(&naming));
                undo.file.push(json!([grant("berg")]));
                assert!(!is_held || undo.node.provision(&lockout), "{naming:?}, {lockout:?}");
                let mut node = undo.repeat_and_release();
                assert!(is_held || (node.allows("berg") && node.provision(&lockout)));
                assert!(!node.allows("berg"), "{naming:?}, {lockout:?}");
                let is_deleted = matches!(lockout, Operation::Delete(_));
                assert_eq!(node.state.directory.subject(id).is_none(), is_deleted);
            }
        }
    }
}

#[test]
fn a_provider_removes_a_member_although_she_and_her_group_were_left_out() {
    let [ana, bo, nurses] = [Kind::User, Kind::User, Kind::Group].map(Id::random);
    let group =
        |members| document(Kind::Group, json!({"displayName": "nurses", "members": members}));
    let left_out = [
        Operation::Create(bo, called("Bo")),
        Operation::Create(nurses, group(json!([{"value": bo.to_string()}]))),
    ];
    let mut undo = Undo::of(ana, &left_out);
    undo.file.push(json!([grant("group/nurses")]));
    let mut node = undo.repeat_and_release();
    assert!(node.allows("Bo") && node.state.ledger.is_person("bo"));
    assert!(node.provision(&Operation::Revise(nurses, group(json!([])))));
    assert!(!node.allows("Bo"));
}

#[test]
fn what_root_does_not_repeat_stays_undone_and_an_unmentioned_user_can_still_be_locked_out() {
    let [ana, bo, cy] = [(); 3].map(|()| Id::random(Kind::User));
    let left_out = [
        Operation::Revise(ana, called("wrong")),
        Operation::Create(bo, called("bo")),
        Operation::Create(cy, called("cy")),
    ];
    let mut node = Undo { file: Vec::new(), ..Undo::of(ana, &left_out) }.repeat_and_release();
    let users = ["ana.ruiz", "wrong", "bo"].map(|it| node.state.directory.has_user(it));
    assert_eq!(users, [true, false, false]);
    node.hire(json!({"userName": "cy"}));
    assert_eq!(node.write(&Actor::root(), "new", json!([grant("bo"), grant("cy")])), APPLIED);
    assert_eq!([bo, cy].map(|it| node.provision(&Operation::Delete(it))), [true, false]);
    assert_eq!(["bo", "cy"].map(|it| node.allows(it)), [false, true]);
}

#[test]
#[should_panic(expected = "the provider cannot read its user")]
fn known_issue_an_undo_hides_a_new_user_whom_no_fact_mentions() {
    let [ana, bo] = [(); 2].map(|()| Id::random(Kind::User));
    let node = Undo::of(ana, &[Operation::Create(bo, called("bo"))]).repeat_and_release();
    assert!(node.state.directory.subject(bo).is_some(), "the provider cannot read its user");
}

#[test]
fn a_provider_locks_out_a_user_whom_it_renamed_and_renamed_back_in_what_was_left_out() {
    let ana = Id::random(Kind::User);
    let renames = ["berg", "ana.ruiz"].map(|it| Operation::Revise(ana, called(it)));
    let delete = Operation::Delete(ana);
    for lockout in [delete.lock_out().unwrap(), delete] {
        for repeated in [0, 2] {
            let mut undo = Undo::of(ana, &renames);
            undo.file.truncate(repeated);
            let mut node = undo.repeat_and_release();
            assert!(node.allows("ana.ruiz"));
            assert!(node.provision(&lockout), "the provider has lost its user: {lockout:?}");
            assert!(!node.allows("ana.ruiz"), "{lockout:?}");
        }
    }
}

#[test]
#[should_panic(expected = "a change of title locks her out")]
fn known_issue_an_undo_leaves_a_reactivated_user_inactive_in_the_directory() {
    let ana = Id::random(Kind::User);
    let mut undo = Undo::of(ana, &[]);
    assert!(undo.node.provision(&Operation::Delete(ana).lock_out().unwrap()));
    let mut node = undo.repeat_and_release();
    assert_eq!(node.act(&Actor::root(), "", Administration::Restore {}), APPLIED);
    let back = json!([{"op": "leave", "subject": "ana.ruiz", "group": "scim/deactivated"}]);
    let mut node = Undo { node, file: vec![back] }.repeat_and_release();
    assert!(node.allows("ana.ruiz"));
    let titled = document(Kind::User, json!({"userName": "ana.ruiz", "title": "nurse"}));
    assert!(node.provision(&Operation::Revise(ana, titled)));
    assert!(node.allows("ana.ruiz"), "a change of title locks her out");
}

#[test]
#[should_panic(expected = "the release does not know her middle name")]
fn known_issue_an_undo_carries_no_lockout_from_a_name_between_two_renames() {
    let ana = Id::random(Kind::User);
    let renames = ["middle", "berg"].map(|it| Operation::Revise(ana, called(it)));
    let Undo { mut node, file } = Undo::of(ana, &renames);
    for (id, changes) in ["one", "two"].into_iter().zip(file) {
        assert_eq!(node.write(&Actor::root(), id, changes), APPLIED);
    }
    let is_carried = |old| node.state.directory.left_out_renames().any(|it| *it[0] == name(old));
    assert!(is_carried("ana.ruiz"));
    assert!(is_carried("middle"), "the release does not know her middle name");
}
