//! Tests that a request which may be costly passes for a brief one just if it is.

use super::*;

fn join(subject: &str, group: &str) -> Value {
    json!({"op": "join", "subject": subject, "group": group})
}

fn grant(subject: &str, resource: usize) -> Value {
    json!({"op": "grant", "subject": subject, "action": "read", "resource": resource.to_string()})
}

fn tuple(user: &str, relation: &str, object: &str) -> Value {
    json!({"op": "write_tuple", "store": "s", "user": user, "relation": relation, "object": object})
}

fn patch(id: Id, operation: Value) -> Operation {
    let patch = json!({"Operations": [operation]});
    Operation::Revise(id, Revision::of_patch(id.kind(), patch.as_object().unwrap()).unwrap())
}

impl Node {
    /// Has a store in which a chart is shared with people or groups, and blocked for groups.
    fn with_store() -> Self {
        let members = json!({"type": "group", "relation": "member"});
        let direct = |types| json!({"directly_related_user_types": types});
        let relation = |name| json!({"computedUserset": {"relation": name}});
        let model = json!({"schema_version": "1.1", "type_definitions": [
            {"type": "user"},
            {"type": "group", "relations": {"member": {"this": {}}},
             "metadata": {"relations": {"member": direct(json!([{"type": "user"}, members]))}}},
            {"type": "chart", "relations": {
                "parent": {"this": {}}, "shared": {"this": {}}, "blocked": {"this": {}},
                "above": {"tupleToUserset":
                    {"tupleset": {"relation": "parent"}, "computedUserset": {"relation": "shared"}}},
                "reader": {"difference": {"base": relation("shared"), "subtract": relation("blocked")}}},
             "metadata": {"relations": {
                "parent": direct(json!([{"type": "chart"}])),
                "shared": direct(json!([{"type": "user"}, {"type": "user", "condition": "noted"}, members])),
                "blocked": direct(json!([members]))}}},
        ], "conditions": {"noted": {"name": "noted", "expression": "note != ''",
            "parameters": {"note": {"type_name": "TYPE_NAME_STRING"}}}}});
        let mut node = Self::new();
        node.given([json!({"op": "create_store", "name": "s"})]);
        node.given([json!({"op": "write_model", "store": "s", "definition": model})]);
        node
    }

    pub(super) fn given(&mut self, changes: impl IntoIterator<Item = Value>) {
        let id = self.state.ledger.position().to_string();
        assert_eq!(self.write(&Actor::root(), &id, changes.into_iter().collect()), APPLIED);
    }

    fn created(&mut self, kind: Kind, document: Value) -> Id {
        let id = Id::random(kind);
        let revision = Revision::of_document(kind, document.as_object().unwrap()).unwrap();
        assert!(self.provision(&Operation::Create(id, revision)));
        id
    }

    /// With the safeguard that the command line asks for.
    fn writes_briefly_for(&mut self, actor: &Actor, changes: Value) -> bool {
        let id = inforce_api::RequestId::random();
        let request = json!({"id": id, "changes": changes, "refuse": ["lifts_lockout"]});
        let request = serde_json::from_value(request).unwrap();
        self.applies_within(Cost::Brief, &command::write(actor, &request, InForceStamp::default()))
    }

    fn provides_briefly(&mut self, operation: &Operation) -> bool {
        let arrived = self.state.ledger.position();
        let entry = command::provision(&Actor::root(), operation, arrived, InForceStamp::default());
        self.applies_within(Cost::Brief, &entry)
    }
}

#[test]
fn an_offboarding_is_brief_whatever_its_subjects_hold() {
    let mut node = Node::with_store();
    let offboard = |subject: &str| json!({"op": "revoke_all", "subject": subject});
    node.given((0..3_000).map(|n| grant("rich", n)));
    node.given((0..3_000).map(|n| tuple("user:busy", "shared", &format!("chart:{n}"))));
    for subject in ["rich", "busy"] {
        assert!(node.writes_briefly_for(&Actor::root(), json!([offboard(subject)])), "{subject}");
        assert!(node.state.ledger.needs_sweep(), "the facts of {subject} were removed one by one");
        while node.state.ledger.needs_sweep() {
            node.reply_within(Cost::Usual, &Command::Sweep(InForceStamp::default()).encode());
        }
    }

    let ward = Vec::from_iter((0..100).map(|n| format!("nurse-{n}")));
    node.given(ward.iter().flat_map(|it| (0..30).map(|n| join(it, &format!("team-{n}")))));
    assert!(node.writes_briefly_for(&Actor::root(), ward.iter().map(|it| offboard(it)).collect()));
}

#[test]
fn a_guarded_leave_is_brief_unless_many_groups_or_tuples_are_above_it() {
    let mut node = Node::with_store();
    node.given([json!({"op": "bind_groups", "store": "s", "relation": "member"})]);
    while node.state.ledger.needs_sweep() {
        node.reply_within(Cost::Usual, &Command::Sweep(InForceStamp::default()).encode());
    }
    node.given((0..3_000).map(|n| join("hub", &n.to_string())));
    node.given((0..3_000).map(|n| tuple("group:busy#member", "shared", &format!("chart:{n}"))));
    node.given([tuple("group:agency#member", "blocked", "chart:0")]);
    for (subject, group, is_brief) in
        [("ana", "group/ward", true), ("bo", "hub", false), ("cy", "group/busy", false)]
    {
        node.given([join(subject, group)]);
        let leave = json!([{"op": "leave", "subject": subject, "group": group}]);
        assert_eq!(node.writes_briefly_for(&Actor::root(), leave), is_brief, "{group}");
    }
}

#[test]
fn a_scopes_move_is_brief_unless_much_lies_under_what_it_moves() {
    let mut node = Node::with_store();
    let maria = node.appoint("maria", json!({"change_under": ["wing", "tuples:s:*"]}));
    let parent = |resource: &str, parent| json!({"op": "set_parent", "resource": resource, "parent": parent});
    node.given(["ward", "floor", "room"].map(|it| parent(it, "wing")));
    node.given((0..6_000).map(|n| parent(&n.to_string(), "ward")));
    node.given((0..6_000).map(|n| tuple("chart:file", "parent", &format!("chart:{n}"))));
    node.given((0..11_000).map(|n| tuple(&format!("user:{n}"), "member", "group:all")));
    for (small, large) in [
        (parent("room", "floor"), parent("ward", "floor")),
        (tuple("chart:top", "parent", "chart:leaf"), tuple("chart:top", "parent", "chart:file")),
        (
            tuple("group:few#member", "member", "group:top"),
            tuple("group:all#member", "member", "group:top"),
        ),
    ] {
        assert!(node.writes_briefly_for(&maria, json!([small])), "{small}");
        assert!(!node.writes_briefly_for(&maria, json!([large])), "{large}");
        assert!(node.writes_briefly_for(&Actor::root(), json!([large])), "{large}");
    }
}

#[test]
fn a_rename_is_brief_unless_it_moves_much() {
    let mut node = Node::with_store();
    let names = ["few", "grants", "tuples", "contexts", "deep", "climber"];
    let ids = names.map(|name| node.created(Kind::User, json!({"userName": name})));
    node.given((0..100).map(|n| grant("few", n)).chain((0..600).map(|n| grant("grants", n))));
    node.given((0..600).map(|n| tuple("user:tuples", "shared", &format!("chart:{n}"))));
    node.given((0..10).map(|n| {
        let mut noted = tuple("user:contexts", "shared", &format!("chart:{n}"));
        noted["condition"] = json!({"name": "noted", "context": {"note": "x".repeat(10_000)}});
        noted
    }));
    node.given((0..3_000).map(|n| join("hub", &n.to_string())));
    node.given([join("deep", "hub"), join("new-climber", "hub")]);
    for (id, name) in ids.into_iter().zip(names) {
        let rename = json!({"op": "replace", "path": "userName", "value": format!("new-{name}")});
        assert_eq!(node.provides_briefly(&patch(id, rename)), name == "few", "{name}");
    }
}

#[test]
fn a_change_to_a_providers_group_is_brief_unless_it_visits_many_members() {
    let mut node = Node::new();
    let user = |n: usize| json!({"value": node.created(Kind::User, json!({"userName": n.to_string()})).to_string()});
    let users = Vec::from_iter((0..600).map(user));
    for (name, size) in [("small", 5), ("large", 600)] {
        let id = node.created(Kind::Group, json!({"displayName": name, "members": users[..size]}));
        let removal = json!({"op": "remove", "path": "members", "value": [users[0]]});
        assert!(node.provides_briefly(&patch(id, removal)), "{name}");
        for operation in [
            patch(id, json!({"op": "replace", "path": "displayName", "value": "other"})),
            patch(id, json!({"op": "remove", "path": "members"})),
            Operation::Delete(id),
        ] {
            assert_eq!(node.provides_briefly(&operation), name == "small", "{operation:?}");
        }
    }
    let id = node.created(Kind::Group, json!({"displayName": "by-hand"}));
    node.given((0..600).map(|n| join(&n.to_string(), "group/by-hand")));
    assert!(!node.provides_briefly(&Operation::Delete(id)));
}
