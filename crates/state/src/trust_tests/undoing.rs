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
        Self::after(ana, |_| (), left_out)
    }

    fn after(ana: Id, prepare: impl Fn(&mut Node), left_out: &[Operation]) -> Self {
        let [mut node, mut old] = [(); 2].map(|()| {
            let mut node = Node::new();
            assert!(node.provision(&Operation::Create(ana, called("ana.ruiz"))));
            prepare(&mut node);
            assert_eq!(node.write(&Actor::root(), "first", json!([grant("ana.ruiz")])), APPLIED);
            node
        });
        let mut file = Vec::new();
        let mut omission = inforce_scim::Omission::after(&old.state.directory);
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
            let mut changes = judged.unwrap().changes;
            assert!(old.provision(operation));
            changes.extend(omission.follow(&old.state.directory));
            file.push(json!(changes));
        }
        node.state.directory.leave_out(omission, &node.state.ledger);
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
fn an_undo_keeps_a_new_user_whom_no_fact_mentions() {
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
fn an_undo_shows_a_reactivated_user_as_active_in_the_directory() {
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
fn a_user_has_the_last_name_that_root_has_repeated_and_is_locked_out_under_each() {
    let [ana, bo] = [(); 2].map(|()| Id::random(Kind::User));
    for (id, first) in [
        (ana, Operation::Revise(ana, called("middle"))),
        (bo, Operation::Create(bo, called("middle"))),
    ] {
        let without_first = if id == ana { "ana.ruiz" } else { "berg" };
        for (mistake, expected) in [(1, "middle"), (0, without_first)] {
            let mut undo = Undo::of(ana, &[first.clone(), Operation::Revise(id, called("berg"))]);
            undo.file[mistake] = json!([grant(expected), grant("berg")]);
            let mut node = undo.repeat_and_release();
            assert!(node.state.directory.is_named(id, expected), "{first:?}, {mistake}");
            assert!(node.provision(&Operation::Delete(id).lock_out().unwrap()));
            assert_eq!([expected, "berg"].map(|it| node.allows(it)), [false; 2]);
        }
    }
}

#[test]
fn an_undo_keeps_a_rename_of_case_alone() {
    let ana = Id::random(Kind::User);
    let node = Undo::of(ana, &[Operation::Revise(ana, called("Ana.Ruiz"))]).repeat_and_release();
    assert_eq!(node.state.directory.subject(ana), Some(&name("Ana.Ruiz")));
}

#[test]
fn a_user_who_was_deleted_by_mistake_and_created_again_goes_by_her_new_id() {
    let [ana, again, nurses] = [Kind::User, Kind::User, Kind::Group].map(Id::random);
    let left_out = [Operation::Delete(ana), Operation::Create(again, called("ana.ruiz"))];
    let prepare =
        |it: &mut Node| assert!(it.provision(&Operation::Create(nurses, listing(&[ana]))));
    let mut undo = Undo::after(ana, prepare, &left_out);
    undo.file.remove(0);
    let mut node = undo.repeat_and_release();
    assert!(node.allows("ana.ruiz") && is_nurse(&node, "ana.ruiz"));
    assert!(node.provision(&Operation::Revise(nurses, listing(&[]))));
    assert!(node.provision(&Operation::Delete(again).lock_out().unwrap()));
    assert!(!node.allows("ana.ruiz") && !is_nurse(&node, "ana.ruiz"));
}

fn listing(members: &[Id]) -> Revision {
    let members = Vec::from_iter(members.iter().map(|it| json!({"value": it.to_string()})));
    document(Kind::Group, json!({"displayName": "nurses", "members": members}))
}

fn is_nurse(node: &Node, subject: &str) -> bool {
    node.state.ledger.is_member(subject, "group/nurses")
}

#[test]
fn after_an_undo_a_full_list_brings_back_only_whom_the_provider_itself_had_removed() {
    let [ana, nurses] = [Kind::User, Kind::Group].map(Id::random);
    let leave = || json!([{"op": "leave", "subject": "ana.ruiz", "group": "group/nurses"}]);
    for by_hand in ["never", "before", "in the file"] {
        for by_provider in [false, true] {
            let prepare = |node: &mut Node| {
                assert!(node.provision(&Operation::Create(nurses, listing(&[ana]))));
                assert!(
                    by_hand != "before" || node.write(&Actor::root(), "out", leave()) == APPLIED
                );
            };
            let removal = by_provider.then(|| Operation::Revise(nurses, listing(&[])));
            let left_out = removal.into_iter().chain([Operation::Revise(ana, called("berg"))]);
            let mut undo = Undo::after(ana, prepare, &Vec::from_iter(left_out));
            let later = json!([{"op": "leave", "subject": "berg", "group": "group/nurses"}]);
            undo.file.extend((by_hand == "in the file").then_some(later));
            let mut node = undo.repeat_and_release();
            assert!(node.provision(&Operation::Revise(nurses, listing(&[ana]))));
            assert_eq!(is_nurse(&node, "berg"), by_provider || by_hand == "never", "{by_hand}");
        }
    }
}
