//! Tests that whatever denies a provider's user reaches every spelling, and that nothing grants more.

mod old_names;

use inforce_api::{Change, Given, Receipt, Verdict, WriteVerdict};
use inforce_index::relate::Scope;
use inforce_ledger::{Request, UserKind};
use inforce_model::Tuple;

use super::*;
use crate::command::Edition;

impl Node {
    /// Everybody reads an open chart, unless they are blocked. The groups are the directory's.
    fn with_charts() -> Self {
        let mut node = Self::new();
        charts().into_iter().for_each(|it| node.given([it]));
        node.sweep();
        node
    }

    fn sweep(&mut self) {
        while self.state.needs_sweep() {
            self.run::<()>(&Command::Sweep(InForceStamp::default()).encode());
        }
    }

    fn reads(&self, user: &str) -> bool {
        self.reads_given(user, "chart:17", &json!([]))
    }

    fn reads_given(&self, user: &str, chart: &str, tuples: &Value) -> bool {
        let given: Given = serde_json::from_value(json!({"contextual_tuples": tuples})).unwrap();
        let scope = Scope { given: Some(&given), ..Scope::new("s") };
        let user = format!("user:{user}");
        let question = Tuple::parse(&user, "reader", chart).unwrap();
        let pin = self.state.ledger.pin();
        let is_allowed = pin.relates(scope, question, &mut ()).unwrap();
        if given.is_empty() {
            assert_eq!(pin.explain_in(scope, question).unwrap().decision, Verdict::of(is_allowed));
        }
        is_allowed
    }

    fn receipt(&self, changes: impl IntoIterator<Item = Value>) -> Receipt {
        let changes = serde_json::from_value(Value::from_iter(changes)).unwrap();
        let request = WriteRequest::new(changes);
        let request = Request::new(&request, "root");
        self.state.baseline(&request).receipt(&request.changes, self.now_ms)
    }

    fn is_verified(&self, change: Value) -> bool {
        self.receipt([change]).verdict() == WriteVerdict::Verified
    }

    fn write_in(&mut self, edition: Edition, change: Value) {
        let request = WriteRequest::new(vec![serde_json::from_value(change).unwrap()]);
        let mut entry = command::write(&Actor::root(), &request, InForceStamp::default()).to_vec();
        entry[0] = edition as u8;
        assert_eq!(self.run::<Reply>(&entry), APPLIED);
    }
}

fn charts() -> [Value; 4] {
    let user = json!({"type": "user"});
    let members = json!({"type": "group", "relation": "member"});
    let admits = |kinds: Value| json!({"directly_related_user_types": kinds});
    let computed = |relation: &str| json!({"computedUserset": {"relation": relation}});
    let reader = json!({"difference": {"base": computed("open"), "subtract": computed("blocked")}});
    let types = json!([
        user,
        {"type": "group", "relations": {"member": {"this": {}}},
         "metadata": {"relations": {"member": admits(json!([user, members]))}}},
        {"type": "chart", "relations": {"open": {"this": {}}, "blocked": {"this": {}}, "reader": reader},
         "metadata": {"relations": {
            "open": admits(json!([user, {"type": "user", "wildcard": {}}, members])),
            "blocked": admits(json!([user, members])),
         }}},
    ]);
    [
        json!({"op": "create_store", "name": "s"}),
        json!({"op": "write_model", "store": "s", "definition": {"schema_version": "1.1", "type_definitions": types}}),
        json!({"op": "bind_groups", "store": "s", "relation": "member"}),
        write("user:*", "open", "chart:17"),
    ]
}

fn key(user: &str, relation: &str, object: &str) -> Value {
    json!({"user": user, "relation": relation, "object": object})
}

fn write(user: &str, relation: &str, object: &str) -> Value {
    json!({"op": "write_tuple", "store": "s", "user": user, "relation": relation, "object": object})
}

fn delete(user: &str, relation: &str, object: &str) -> Value {
    json!({"op": "delete_tuple", "store": "s", "user": user, "relation": relation, "object": object})
}

fn of(op: &str, subject: &str) -> Value {
    json!({"op": op, "subject": subject})
}

fn leave(subject: &str, group: &str) -> Value {
    json!({"op": "leave", "subject": subject, "group": group})
}

const NAMES: [[&str; 3]; 4] = [
    ["Ana.Ruiz", "ana.ruiz", "ANA.RUIZ"],
    ["ana", "Ana", "aNA"],
    ["Jana.Weiß", "jana.weiß", "JANA.WEISS"],
    ["Ece.Aydın", "ece.aydın", "ECE.AYDIN"],
];

#[test]
fn a_deactivation_reaches_spellings_that_no_fact_mentions() {
    for names in NAMES {
        let mut node = Node::with_charts();
        let leaves = node.hire(json!({"userName": names[0]}));
        let brought = |node: &Node, name: &str| {
            let tuple = key(&format!("user:{name}"), "open", "chart:18");
            node.reads_given(name, "chart:18", &json!([tuple]))
        };
        let back = revision(&leaves, json!({"active": true}));
        let deletion = Operation::Delete(id_of(&leaves));
        for (operation, is_in) in [(leaves, false), (back, true), (deletion, false)] {
            assert!(node.provision(&operation));
            node.restart();
            assert_eq!(names.map(|it| [node.reads(it), brought(&node, it)]), [[is_in; 2]; 3]);
        }
    }
}

#[test]
fn a_suspension_of_any_spelling_or_of_its_group_reaches_them_all() {
    for names in NAMES {
        for (suspended, member) in names.into_iter().flat_map(|it| [(it, names[0]), ("firm", it)]) {
            let mut node = Node::with_charts();
            node.given([on_ward("grant", names[1])]);
            node.hire(json!({"userName": names[0]}));
            node.given([join(member, "firm")]);
            assert!(node.is_verified(of("suspend", suspended)), "{suspended}");
            for (op, is_in) in [("suspend", false), ("resume", true)] {
                node.given([of(op, suspended)]);
                assert_eq!(names.map(|it| node.reads(it)), [is_in; 3], "{op} {suspended}");
                assert_eq!(names.map(|it| node.allows(it)), [false, is_in, false]);
            }
        }
    }
}

#[test]
fn a_block_reaches_every_spelling_and_a_tuple_grants_to_only_its_own() {
    for names @ [own, ..] in NAMES {
        for other in names {
            let user = &format!("user:{other}");
            let mut node = Node::with_charts();
            node.hire(json!({"userName": own}));
            node.given([
                write(user, "open", "chart:18"),
                write("group:a#member", "open", "chart:19"),
            ]);
            node.given([join(other, "group/a"), write("group:b#member", "blocked", "chart:17")]);
            for chart in ["chart:18", "chart:19"] {
                let readers = names.map(|it| node.reads_given(it, chart, &json!([])));
                assert_eq!(readers, names.map(|it| it == other));
            }
            let brought = json!([key(user, "blocked", "chart:17")]);
            assert_eq!(names.map(|it| node.reads_given(it, "chart:17", &brought)), [false; 3]);
            for [block, lifting] in [
                [write(user, "blocked", "chart:17"), delete(user, "blocked", "chart:17")],
                [join("group/a", "group/b"), delete("group:b#member", "blocked", "chart:17")],
            ] {
                node.given([block]);
                assert_eq!(names.map(|it| node.reads(it)), [false; 3], "{other}");
                node.given([lifting]);
                assert_eq!(names.map(|it| node.reads(it)), [true; 3], "{other}");
            }
        }
    }
}

#[test]
fn a_change_of_case_lifts_no_block() {
    let mut node = Node::with_charts();
    let leaves = node.hire(json!({"userName": "ana"}));
    node.given([write("user:ana", "blocked", "chart:17"), on_ward("grant", "aNa")]);
    assert!(node.provision(&revision(&leaves, json!({"userName": "Ana"}))));
    assert_eq!(["ana", "Ana", "ANA", "bo"].map(|it| node.reads(it)), [false, false, false, true]);

    let pin = node.state.ledger.pin();
    let mut lister = pin.lister(Scope::new("s"), &|| false).unwrap();
    let users = lister.users(UserKind { kind: "user", relation: None }, "reader", "chart:17");
    assert_eq!(users.unwrap().excluded, ["Ana", "aNa", "ana"]);
}

#[test]
fn names_that_no_provider_manages_are_compared_byte_for_byte() {
    let mut node = Node::with_charts();
    node.hire(json!({"userName": "ana"}));
    node.given([
        write("user:Bo", "blocked", "chart:17"),
        of("suspend", "cy"),
        on_ward("grant", "Cy"),
    ]);
    assert_eq!(["Bo", "bo", "cy", "Cy"].map(|it| node.reads(it)), [false, true, false, true]);
    assert!(node.allows("Cy"));
}

#[test]
fn a_spelling_whose_name_has_gone_passes_nothing_to_the_next_holder_of_its_id() {
    let mut node = Node::with_charts();
    node.hire(json!({"userName": "ana"}));
    node.given([on_ward("grant", "ana"), on_ward("grant", "Ana")]);
    node.given([on_ward("revoke", "Ana")]);
    node.given([on_ward("grant", "bo")]);
    for [suspended, other] in [["bo", "ana"], ["ana", "bo"]] {
        node.given([of("suspend", suspended), of("resume", other)]);
        assert!(node.allows(other) && !node.allows(suspended));
    }
}

#[test]
fn leaving_the_deactivated_by_hand_lets_a_person_with_capitals_back_in() {
    let mut node = Node::with_charts();
    let leaves = node.hire(json!({"userName": "Ana"}));
    assert!(node.provision(&leaves));
    node.given([leave("Ana", DEACTIVATED)]);
    assert_eq!(["Ana", "ana"].map(|it| node.reads(it)), [true; 2]);
}

#[test]
fn a_removal_is_not_verified_while_another_spelling_keeps_the_same_access() {
    let mut node = Node::with_charts();
    node.hire(json!({"userName": "Tom"}));
    for [own, other, is_verified] in [["Tom", "tom", "no"], ["Bo", "bo", "yes"]] {
        let [user, other_user] = [own, other].map(|it| format!("user:{it}"));
        node.given([join(own, "icu"), join(other, "night"), join("night", "icu")]);
        node.given([on_ward("grant", own), on_ward("grant", other)]);
        node.given([&user, &other_user].map(|it| write(it, "open", "chart:18")));
        for removal in
            [leave(own, "icu"), on_ward("revoke", own), delete(&user, "open", "chart:18")]
        {
            assert_eq!(node.is_verified(removal.clone()), is_verified == "yes", "{removal}");
        }
    }
}

#[test]
fn a_long_request_is_searched_for_other_cases_too() {
    let mut node = Node::new();
    let names = Vec::from_iter((0..1_100).map(|n| format!("temp-{n}")).chain(["Pat".to_owned()]));
    node.given(names.iter().map(|it| join(it, "canteen")).chain([on_ward("grant", "pat")]));
    assert_eq!(node.receipt(names.iter().map(|it| of("suspend", it))).unverified, [1_100]);
}

#[test]
fn a_copy_denies_the_spellings_that_its_source_denies() {
    let mut node = Node::with_charts();
    for name in ["Ana", "Bo", "Cy", "Eve", "Flo"] {
        node.hire(json!({"userName": name}));
    }
    node.given([
        write("user:eve", "blocked", "chart:17"),
        of("suspend", "flo"),
        write("user:Ana", "blocked", "chart:17"),
        of("suspend", "Bo"),
        join("Cy", "group/b"),
    ]);
    node.given([write("group:b#member", "blocked", "chart:17")]);
    let pin = node.state.ledger.pin();
    let mut copy = Node::new();
    for line in Vec::<Change>::from_iter(pin.copy_of_store(pin.store("s").unwrap())) {
        copy.given([json!(line)]);
        copy.sweep();
    }
    assert_eq!(["ana", "bo", "cy", "di"].map(|it| copy.reads(it)), [false, false, false, true]);
    let unmentioned = ["Eve", "Flo", "aNA", "bO", "cY"];
    assert_eq!(unmentioned.map(|it| copy.reads(it)), [false; 5]);
    copy.hire(json!({"userName": "Ana"}));
}

#[test]
fn no_copy_makes_one_person_of_a_user_and_a_group() {
    let mut node = Node::new();
    node.given([join("bo", "icu")]);
    node.appoint_provider("entra");
    for (user, is_refused) in [("ICU", true), ("ENTRA", true), ("a/b", true), ("Bo", false)] {
        let change = Change::AddPeople { users: vec![user.parse().unwrap()] };
        let request = WriteRequest::new(vec![change]);
        let entry = command::write(&Actor::root(), &request, InForceStamp::default());
        assert_eq!(node.run::<Reply>(&entry) != APPLIED, is_refused, "{user}");
        node.restart();
        assert_eq!(node.state.ledger.is_person(user), !is_refused, "{user}");
    }
}

#[test]
fn the_users_of_the_last_release_become_people_only_by_the_sweep() {
    let mut node = Node::new();
    let [store, model, _, open] = charts();
    for change in
        [store, model, open, of("suspend", "Ana"), write("user:Bo", "blocked", "chart:17")]
    {
        node.write_in(Edition::Second, change);
    }
    let users = ["Ana", "Bo", "Cy", "Di", "Eve"].map(|it| creation(json!({"userName": it})));
    let earlier = (0..2_500).map(|n| creation(json!({"userName": format!("N{n}")})));
    for operation in earlier
        .chain(users.clone())
        .chain([Operation::Delete(id_of(&users[2])), revision(&users[3], json!({"active": false}))])
    {
        node.provision_in(Edition::Second, &operation);
    }
    node.write_in(Edition::Second, leave("Di", DEACTIVATED));
    let names = ["ANA", "BO", "CY", "Di", "di", "EVE"];
    assert_eq!(names.map(|it| node.reads(it)), [true, true, true, true, false, true]);

    let mut records = 0;
    while node.state.needs_sweep() {
        let sweep = Command::Sweep(InForceStamp::default()).encode();
        let stamp = Stamp { run_id: 1, unix_ms: node.now_ms, lead_ms: 0, steady_ms: node.now_ms };
        let body = Body::Proposed { stamp, command: Some(sweep.to_vec().into()) };
        let entry = Committed { position: node.state.ledger.position().next(), term: 1, body };
        let mut consequences = Consequences::default();
        node.state.apply(&entry, &mut consequences).unwrap();
        records += consequences.news.len();
        node.restart();
    }
    assert_eq!(records, 3, "the trail has the time of 2 pages of users, and of 1 of leavers");
    assert_eq!(names.map(|it| node.reads(it)), [false, false, false, true, false, true]);
    assert!((0..2_500).all(|n| node.state.ledger.is_person(&format!("n{n}"))));
}

#[test]
fn a_block_follows_whoever_the_provider_takes_out_of_its_group() {
    let in_one_request =
        |it: &Operation| revision_of_group(it, json!({"displayName": "firm", "members": []}));
    for (removal, name) in [(emptying as fn(&_) -> _, "agency"), (in_one_request, "firm")] {
        for blocked in ["agency", "outsiders"] {
            let mut node = Node::with_charts();
            let ana = node.hire(json!({"userName": "Ana"}));
            let [agency, nurses] = ["agency", "nurses"].map(|it| group(it, &ana));
            assert!(node.provision(&agency) && node.provision(&nurses));
            node.given([join("group/agency", "group/outsiders")]);
            node.given([write(&format!("group:{blocked}#member"), "blocked", "chart:17")]);
            node.given([write("group:agency#member", "open", "chart:18")]);
            assert!(node.provision(&removal(&agency)) && node.provision(&emptying(&nurses)));
            assert_eq!(["Ana", "ana"].map(|it| node.reads(it)), [false; 2], "{blocked} {name}");
            assert!(!node.reads_given("Ana", "chart:18", &json!([])));

            // A group that had no block leaves nothing behind.
            node.given([write("group:nurses#member", "blocked", "chart:17")]);
            node.given([delete("user:Ana", "member", &format!("group:{name}"))]);
            assert!(node.reads("Ana"));
        }
    }
}

fn revision_of_group(group: &Operation, document: Value) -> Operation {
    let revision = Revision::of_replacement(Kind::Group, document.as_object().unwrap());
    Operation::Revise(id_of(group), revision.unwrap())
}

#[test]
fn a_rename_that_merges_spellings_keeps_the_longer_grant_and_the_longer_block() {
    for [lasting, brief] in [["ANA", "Ana"], ["Ana", "ANA"], ["Bea", "Ana"]] {
        let mut node = Node::with_charts();
        let leaves = node.hire(json!({"userName": "Ana"}));
        let facts =
            |name| [on_ward("grant", name), write(&format!("user:{name}"), "blocked", "chart:17")];
        let expires_at = json!(inforce_api::time(node.now_ms + 1_000));
        node.given(facts(lasting));
        node.given(facts(brief).map(|mut it| {
            it["expires_at"] = expires_at.clone();
            it
        }));
        assert!(node.provision(&revision(&leaves, json!({"userName": "Bea"}))));
        assert_eq!(node.state.ledger.next_expiry(), None, "{lasting} {brief}");
        assert!(node.allows("Bea") && !node.reads("Bea"));
    }
}

#[test]
fn a_rename_lifts_no_block_that_a_row_has() {
    let mut node = Node::with_charts();
    let [ana, bo, cy, di] = ["ana", "bo", "cy", "di"].map(|it| node.hire(json!({"userName": it})));
    let groups = [group("agency", &bo), group("locums", &cy)];
    node.given([json!({"op": "supply", "store": "s", "relation": "chart#blocked"})]);
    for operation in groups.iter().cloned().chain([
        emptying(&groups[1]),
        revision(&ana, json!({"userName": "anna"})),
        revision(&di, json!({"userName": "Di"})),
        revision_of_group(&groups[0], json!({"displayName": "firm"})),
        revision_of_group(&groups[1], json!({"displayName": "Locums"})),
    ]) {
        assert!(node.provision(&operation));
    }
    let blocked = ["user:ana", "group:agency#member", "group:locums#member"];
    let given: Given = json!({"links": {"chart:17#blocked": blocked}}).to_string().parse().unwrap();
    let reads = |user| {
        let scope = Scope { given: Some(&given), ..Scope::new("s") };
        let question = Tuple::parse(user, "reader", "chart:17").unwrap();
        node.state.ledger.pin().relates(scope, question, &mut ()).unwrap()
    };
    assert_eq!(
        ["user:anna", "user:bo", "user:cy", "user:Di"].map(reads),
        [false, false, false, true]
    );
}

#[test]
fn no_change_under_a_renamed_users_or_groups_old_name_is_verified() {
    let delete = |user: &str, relation, object: &str| {
        let mut change = write(user, relation, object);
        change["op"] = "delete_tuple".into();
        change
    };
    let changes = |user: &str, group: &str| {
        [
            json!({"op": "leave", "subject": "bo", "group": format!("group/{group}")}),
            write(&format!("user:{user}"), "blocked", "chart:1"),
            delete(&format!("user:{user}"), "open", "chart:1"),
            write(&format!("group:{group}#member"), "blocked", "chart:17"),
            delete(&format!("group:{group}#member"), "open", "chart:2"),
            on_ward("revoke", &format!("group/{group}")),
            of("revoke_all", &format!("group/{group}")),
        ]
    };
    let mut node = Node::with_charts();
    let [rosa, bo] = ["rosa", "bo"].map(|it| node.hire(json!({"userName": it})));
    let agency = group("agency", &bo);
    assert!(node.provision(&agency));
    node.given([
        write("user:rosa", "open", "chart:1"),
        write("group:agency#member", "open", "chart:2"),
        on_ward("grant", "group/agency"),
    ]);
    assert!(node.provision(&revision(&rosa, json!({"userName": "berg"}))));
    assert!(node.provision(&revision_of_group(&agency, json!({"displayName": "firm"}))));
    node.restart();
    for (user, group, is_theirs) in [("rosa", "agency", false), ("berg", "firm", true)] {
        for change in changes(user, group).into_iter().flat_map(|it| [it.clone(), it]) {
            assert_eq!(node.is_verified(change.clone()), is_theirs, "{change}");
            node.given([change]);
        }
    }
}

#[test]
fn a_copy_keeps_the_longer_of_a_persons_blocks() {
    let mut node = Node::with_charts();
    node.hire(json!({"userName": "Ana"}));
    let mut brief = write("user:Ana", "blocked", "chart:17");
    brief["expires_at"] = json!(inforce_api::time(node.now_ms + 1_000));
    node.given([brief, write("user:ANA", "blocked", "chart:17")]);
    let pin = node.state.ledger.pin();
    let mut copy = Node::new();
    for line in Vec::<Change>::from_iter(pin.copy_of_store(pin.store("s").unwrap())) {
        copy.given([json!(line)]);
        copy.sweep();
    }
    // The brief block ends.
    copy.given([delete("user:Ana", "blocked", "chart:17")]);
    assert_eq!(copy.state.ledger.next_expiry(), None);
    assert_eq!(["Ana", "ana", "ANA"].map(|it| copy.reads(it)), [false; 3]);
}

#[test]
fn a_rename_moves_the_tombstone_of_a_typed_spelling() {
    let mut node = Node::with_charts();
    let ana = node.hire(json!({"userName": "ana"}));
    node.given([write("group:b#member", "blocked", "chart:17"), join("user:ana", "group/b")]);
    node.given([of("revoke_all", "user:ana")]);
    assert!(!node.reads("ana"));
    assert!(node.provision(&revision(&ana, json!({"userName": "anna"}))));
    assert!(!node.reads("anna"), "the rename lifted her block");
}

#[test]
fn a_removal_from_a_group_that_rows_could_block_leaves_a_tombstone() {
    let mut node = Node::with_charts();
    let nurses = group("nurses", &node.hire(json!({"userName": "ana"})));
    node.given([json!({"op": "supply", "store": "s", "relation": "chart#blocked"})]);
    assert!(node.provision(&nurses) && node.provision(&emptying(&nurses)));
    let links = json!({"links": {"chart:17#blocked": ["group:nurses#member"]}});
    let given: Given = links.to_string().parse().unwrap();
    let scope = Scope { given: Some(&given), ..Scope::new("s") };
    let question = Tuple::parse("user:ana", "reader", "chart:17").unwrap();
    let reads = |node: &Node| node.state.ledger.pin().relates(scope, question, &mut ()).unwrap();
    assert!(!reads(&node), "the row may have blocked her while she was a nurse");
    node.given([delete("user:ana", "member", "group:nurses")]);
    assert!(reads(&node));
}

#[test]
fn a_removal_from_a_group_in_a_team_leaves_a_tombstone_only_if_the_team_is_blocked() {
    for is_blocked in [false, true] {
        let [store, mut model, binding, open] = charts();
        let types = model["definition"]["type_definitions"].as_array_mut().unwrap();
        types.push(types[1].clone());
        types[3]["type"] = json!("team");
        let teams = json!({"type": "team", "relation": "member"});
        for (nth, relation) in [(2, "blocked"), (3, "member")] {
            let kinds = &mut types[nth]["metadata"]["relations"][relation];
            kinds["directly_related_user_types"].as_array_mut().unwrap().push(teams.clone());
        }
        let mut node = Node::new();
        [store, model, binding, open].into_iter().for_each(|it| node.given([it]));
        node.sweep();
        let nurses = group("nurses", &node.hire(json!({"userName": "ana"})));
        assert!(node.provision(&nurses));
        let team = if is_blocked { "team:wing#member" } else { "team:other#member" };
        node.given([
            write("group:nurses#member", "member", "team:ward"),
            write("team:ward#member", "member", "team:wing"),
            write(team, "blocked", "chart:17"),
        ]);
        assert!(node.provision(&emptying(&nurses)));
        assert_eq!(node.reads("ana"), !is_blocked);
        node.given([write("group:nurses#member", "blocked", "chart:17")]);
        assert_eq!(node.reads("ana"), !is_blocked);
    }
}

#[test]
fn a_rename_lifts_no_block_that_a_patient_has_put_on_others() {
    for new_name in ["pat.jones", "Pat"] {
        let [store, mut model, _, open] = charts();
        let types = &mut model["definition"]["type_definitions"];
        let users = json!({"directly_related_user_types": [{"type": "user"}]});
        for (nth, relation) in [(0, "blocked"), (2, "patient")] {
            types[nth]["relations"][relation] = json!({"this": {}});
            types[nth]["metadata"]["relations"][relation] = users.clone();
        }
        types[2]["relations"]["reader"]["difference"]["subtract"] = json!({"tupleToUserset":
            {"tupleset": {"relation": "patient"}, "computedUserset": {"relation": "blocked"}}});
        let supply = json!({"op": "supply", "store": "s", "relation": "chart#patient"});
        let block = write("user:eva", "blocked", "user:pat");
        let mut node = Node::new();
        [store, model, supply, open, block].into_iter().for_each(|it| node.given([it]));
        let pat = node.hire(json!({"userName": "pat"}));
        assert!(node.provision(&revision(&pat, json!({"userName": new_name}))));
        let links = json!({"links": {"chart:17#patient": ["user:pat"]}});
        let given: Given = links.to_string().parse().unwrap();
        let scope = Scope { given: Some(&given), ..Scope::new("s") };
        let reads = |user| {
            let question = Tuple::parse(user, "reader", "chart:17").unwrap();
            node.state.ledger.pin().relates(scope, question, &mut ()).unwrap()
        };
        assert_eq!(["user:eva", "user:bo"].map(reads), [false, true], "{new_name}");
    }
}
