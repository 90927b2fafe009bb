//! Tests what becomes of the names that a provider's users and groups have given up.

use super::*;

/// Whether a row that blocks the agency lets in somebody who joins it after two renames.
fn a_newcomer_escapes_the_old_name(mut node: Node) -> bool {
    let [ana, bo] = ["ana", "bo"].map(|it| node.hire(json!({"userName": it})));
    let agency = group("agency", &ana);
    node.given([json!({"op": "supply", "store": "s", "relation": "chart#blocked"})]);
    let members = json!([{"value": id_of(&bo).to_string()}]);
    for operation in [
        agency.clone(),
        revision_of_group(&agency, json!({"displayName": "firm"})),
        revision_of_group(&agency, json!({"displayName": "company"})),
        revision_of_group(&agency, json!({"displayName": "company", "members": members})),
    ] {
        assert!(node.provision(&operation));
    }
    node.given([write("group:agency#member", "open", "chart:18")]);
    let links =
        json!({"links": {"chart:17#blocked": ["group:agency#member"], "chart:18#blocked": []}});
    let given: Given = links.to_string().parse().unwrap();
    let scope = Scope { given: Some(&given), ..Scope::new("s") };
    let reads = |chart| {
        let question = Tuple::parse("user:bo", "reader", chart).unwrap();
        node.state.ledger.pin().relates(scope, question, &mut ()).unwrap()
    };
    assert!(!reads("chart:18"), "the old name grants nothing");
    reads("chart:17")
}

#[test]
fn a_row_that_blocks_a_groups_old_name_blocks_its_new_members() {
    assert!(!a_newcomer_escapes_the_old_name(Node::with_charts()));
}

fn with_flat_groups() -> Node {
    let [store, mut model, binding, open] = charts();
    let member = &mut model["definition"]["type_definitions"][1]["metadata"]["relations"]["member"];
    member["directly_related_user_types"] = json!([{"type": "user"}]);
    let mut node = Node::new();
    [store, model, binding, open].into_iter().for_each(|it| node.given([it]));
    node.sweep();
    node
}

#[test]
fn an_old_name_blocks_new_members_even_if_groups_cannot_nest() {
    assert!(!a_newcomer_escapes_the_old_name(with_flat_groups()), "the row lets the newcomer in");
}

/// The agency is `group/0` at first, and counts up with each of its `renames`.
fn with_a_flat_group_renamed(renames: usize) -> Node {
    let mut node = with_flat_groups();
    node.given([json!({"op": "supply", "store": "s", "relation": "chart#blocked"})]);
    let agency = group("0", &node.hire(json!({"userName": "ana"})));
    assert!(node.provision(&agency));
    for nth in 1..=renames {
        assert!(
            node.provision(&revision_of_group(&agency, json!({"displayName": nth.to_string()})))
        );
    }
    node
}

fn reads_row_that_blocks(node: &Node, user: &str, group: &str) -> bool {
    let links = json!({"links": {"chart:17#blocked": [format!("group:{group}#member")]}});
    let given: Given = links.to_string().parse().unwrap();
    let scope = Scope { given: Some(&given), ..Scope::new("s") };
    let question = Tuple::parse(user, "reader", "chart:17").unwrap();
    node.state.ledger.pin().relates(scope, question, &mut ()).unwrap()
}

#[test]
fn it_blocks_whom_an_administrator_adds_also_in_a_copy_until_its_tombstone_is_deleted() {
    let mut node = with_a_flat_group_renamed(2);
    node.restart();
    let pin = node.state.ledger.pin();
    let mut copy = Node::new();
    for line in Vec::<Change>::from_iter(pin.copy_of_store(pin.store("s").unwrap())) {
        copy.given([json!(line)]);
        copy.sweep();
    }
    for node in [&mut node, &mut copy] {
        assert!(node.is_verified(join("bo", "group/2")));
        node.given([join("bo", "group/2")]);
        let reads = ["0", "1", "2", "3"].map(|it| reads_row_that_blocks(node, "user:bo", it));
        assert_eq!(reads, [false, false, false, true]);
        node.given([delete("group:2#member", "member", "group:0")]);
        node.given([join("cy", "group/2")]);
        assert_eq!(["0", "1"].map(|it| reads_row_that_blocks(node, "user:cy", it)), [true, false]);
    }
}

#[test]
fn whoever_joins_a_flat_group_with_too_many_old_names_is_suspended() {
    for (renames, is_suspended) in [(16, false), (17, true)] {
        let mut node = with_a_flat_group_renamed(renames);
        node.given([join("bo", &format!("group/{renames}"))]);
        assert!(!reads_row_that_blocks(&node, "user:bo", "0"));
        assert_eq!(
            ["ana", "bo"].map(|it| node.state.ledger.is_suspended(it)),
            [false, is_suspended]
        );
    }
}

/// The facts that an application keeps for `user` and `group`.
fn synced(user: &str, group: &str) -> [Value; 5] {
    [
        write(&format!("user:{user}"), "open", "chart:1"),
        on_ward("grant", user),
        join(user, "group/own"),
        write(&format!("group:{group}#member"), "open", "chart:2"),
        on_ward("grant", &format!("group/{group}")),
    ]
}

/// Each way to take those away.
fn removals(user: &str, group: &str) -> [Value; 10] {
    [
        delete(&format!("user:{user}"), "open", "chart:1"),
        write(&format!("user:{user}"), "blocked", "chart:1"),
        on_ward("revoke", user),
        leave(user, "group/own"),
        of("suspend", user),
        of("revoke_all", user),
        delete(&format!("group:{group}#member"), "open", "chart:2"),
        write(&format!("group:{group}#member"), "blocked", "chart:2"),
        on_ward("revoke", &format!("group/{group}")),
        of("revoke_all", &format!("group/{group}")),
    ]
}

#[test]
fn neither_stale_facts_nor_an_appointment_make_an_old_name_somebodys() {
    for old in ["rosa", "ROSA"] {
        let mut node = Node::with_charts();
        let rosa = node.hire(json!({"userName": "rosa"}));
        node.appoint("rosa", json!({"change": true}));
        let agency = group("agency", &rosa);
        assert!(node.provision(&agency));
        node.given(synced(old, "agency"));
        assert!(node.provision(&revision(&rosa, json!({"userName": "berg"}))));
        assert!(node.provision(&revision_of_group(&agency, json!({"displayName": "firm"}))));
        node.given(synced(old, "agency"));
        for change in removals(old, "agency") {
            assert_eq!(node.receipt([change.clone()]).reached_nobody, [0], "{change}");
        }
    }
}

#[test]
fn a_deactivated_user_and_an_empty_group_are_somebody_in_a_request_of_any_size() {
    for user in ["rosa", "ROSA"] {
        let mut node = Node::with_charts();
        let [rosa, bo] = ["rosa", "bo"].map(|it| node.hire(json!({"userName": it})));
        assert!(node.provision(&group("agency", &bo)) && node.provision(&group("new", &bo)));
        node.given([leave("bo", "group/agency"), leave("bo", "group/new")]);
        assert!(node.is_verified(write("group:new#member", "blocked", "chart:17")));
        node.given(synced(user, "agency"));
        assert!(node.provision(&revision(&rosa, json!({"active": false}))));
        for change in removals(user, "agency") {
            assert!(node.is_verified(change.clone()), "{change}");
            let others = (0..1_100).map(|nth| on_ward("grant", &format!("nurse-{nth}")));
            assert_eq!(node.receipt(others.chain([change])).reached_nobody, [0; 0]);
        }
    }
}

#[test]
fn a_stale_manager_is_no_member_of_an_old_name() {
    let [store, mut model, _, open] = charts();
    let groups = &mut model["definition"]["type_definitions"][1];
    groups["relations"]["manager"] = json!({"this": {}});
    groups["metadata"]["relations"]["manager"] =
        json!({"directly_related_user_types": [{"type": "user"}]});
    let mut node = Node::new();
    [store, model, open].into_iter().for_each(|it| node.given([it]));
    let agency = group("agency", &node.hire(json!({"userName": "ana"})));
    assert!(node.provision(&agency));
    assert!(node.provision(&revision_of_group(&agency, json!({"displayName": "firm"}))));
    for (relation, is_a_group) in [("manager", false), ("member", true)] {
        node.given([write("user:bo", relation, "group:agency")]);
        assert_eq!(
            node.is_verified(write("group:agency#member", "blocked", "chart:17")),
            is_a_group
        );
    }
}

#[test]
fn whoever_joins_in_the_request_that_renames_a_group_is_blocked_under_each_old_name() {
    let mut node = with_flat_groups();
    node.given([json!({"op": "supply", "store": "s", "relation": "chart#blocked"})]);
    let [ana, bo] = ["ana", "bo"].map(|it| node.hire(json!({"userName": it})));
    let agency = group("0", &ana);
    assert!(node.provision(&agency));
    let members = json!([{"value": id_of(&bo).to_string()}]);
    for new in [json!({"displayName": "1"}), json!({"displayName": "2", "members": members})] {
        assert!(node.provision(&revision_of_group(&agency, new)));
    }
    let reads = ["0", "1", "2", "3"].map(|it| reads_row_that_blocks(&node, "user:bo", it));
    assert_eq!(reads, [false, false, false, true]);
}

#[test]
fn a_removal_answers_for_the_sessions_under_each_name_that_its_user_has_had() {
    let mut node = Node::with_charts();
    let [ana, bo] = ["Ana.Mora", "bo"].map(|it| node.hire(json!({"userName": it})));
    for (user, name) in [(&ana, "ana.diaz"), (&bo, "bob"), (&ana, "ana.ruiz")] {
        assert!(node.provision(&revision(user, json!({"userName": name}))));
    }
    let hash = |name| inforce_protocol::SubjectHash::of(name).short();
    assert_eq!(
        node.state.ledger.pin().session_subjects(&["ana.ruiz".to_owned()]),
        ["ana.mora", "ana.diaz", "ana.ruiz"].map(hash).into()
    );
}

#[test]
fn a_name_that_was_deactivated_by_hand_is_given_up_once_a_provider_has_renamed_its_user() {
    let mut node = Node::with_charts();
    let lock = json!({"op": "join", "subject": "rosa", "group": inforce_api::DEACTIVATED});
    node.given([on_ward("grant", "rosa"), lock]);
    assert!(node.is_verified(on_ward("revoke", "rosa")));
    let rosa = node.hire(json!({"userName": "rosa", "active": false}));
    assert!(node.provision(&revision(&rosa, json!({"userName": "berg"}))));
    node.given([on_ward("grant", "rosa")]);
    assert_eq!(node.receipt([on_ward("revoke", "rosa")]).reached_nobody, [0]);
}
