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
