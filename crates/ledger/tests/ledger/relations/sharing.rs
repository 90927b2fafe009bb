//! Many stores read one copy of the memberships, each by its own relation and under its own prefix.

use inforce_api::{Because, WriteVerdict};
use inforce_index::FilterQuestion;
use inforce_index::relate::Scope;
use inforce_index::relate::Unanswerable::{self, HiddenGroup};
use inforce_ledger::{Hazard, ListError, Op, Request, Selection, TupleCursor, UserKind};
use inforce_model::Object;
use serde_json::{Value, json};

use super::bindings::{join, leave};
use super::naive::Model;
use super::{Node, change, given, tuple};
use crate::replica::Replica;

/// A model in which groups have `relation`.
fn menus(relation: &str) -> Value {
    let lines = [
        format!("group#{relation}: [user,user+low,group#{relation}]"),
        format!("menu#cook: [user,group#{relation}]"),
        format!("menu#barred: [group#{relation}]"),
        "menu#editor: cook but barred".to_owned(),
    ];
    Model::parse(&lines.each_ref().map(String::as_str)).json()
}

fn in_store(store: &str, op: &str, tuple: &str) -> Value {
    let mut change = change(op, tuple);
    change["store"] = store.into();
    change
}

impl Node {
    /// Adds a store in which the café's staff cook, and those whom it has banned are barred.
    fn add_cafe(&mut self, store: &str, relation: &str) {
        self.send(json!([{"op": "create_store", "name": store}])).unwrap();
        self.send(json!([{"op": "write_model", "store": store, "definition": menus(relation)}]))
            .unwrap();
        let tuples = [
            format!("group:cafe-staff#{relation} cook menu:1"),
            format!("group:cafe-banned#{relation} barred menu:1"),
        ];
        self.send(tuples.iter().map(|it| in_store(store, "write_tuple", it)).collect()).unwrap();
    }

    fn bind_under(&mut self, store: &str, relation: &str, groups: &str) -> Result<(), Hazard> {
        let bind =
            json!({"op": "bind_groups", "store": store, "relation": relation, "groups": groups});
        self.send(json!([bind])).map(drop)
    }

    fn asks(&self, store: &str, question: &str) -> Result<bool, Unanswerable> {
        self.ledger.pin().relates(Scope::new(store), tuple(question), &mut ())
    }

    fn editors(&self, store: &str) -> Vec<&'static str> {
        let edits = |user: &&str| self.asks(store, &format!("user:{user} editor menu:1")).unwrap();
        ["ana", "bo", "cy"].into_iter().filter(edits).collect()
    }

    fn filter(
        &self,
        [subject, action, kind]: [&str; 3],
        columns: Value,
    ) -> Result<Value, Unanswerable> {
        let columns = &serde_json::from_value(columns).unwrap();
        let question =
            FilterQuestion { subject, action, kind, columns, scope: Some(Scope::new("cafe")) };
        Replica::of(&self.ledger.pin()).plan(&question).map(|it| json!(it))
    }
}

/// Ana and Bo are the café's staff, and Bo is banned as one of the agency's people.
fn staffed() -> Node {
    let mut node = Node::new();
    let joins = [
        ("ana", "group/cafe-staff"),
        ("bo", "group/cafe-staff"),
        ("bo", "group/agency"),
        ("group/agency", "group/cafe-banned"),
    ];
    node.send(joins.map(|(member, group)| join(member, group)).into()).unwrap();
    node.add_cafe("cafe", "in");
    node
}

#[test]
fn a_join_writes_as_much_for_a_hundred_bound_stores_as_for_one() {
    let mut node = staffed();
    let mut growths = Vec::new();
    for nth in 0..100 {
        let store = format!("cafe-{nth}");
        node.add_cafe(&store, "member");
        node.bind_under(&store, "member", "group/").unwrap();
        assert_eq!(node.ledger.needs_sweep(), nth == 0);
        node.settle();
        assert_eq!(node.editors(&store), ["ana"]);
        let before = node.ledger.size();
        node.send(json!([join("cy", "group/cafe-staff")])).unwrap();
        growths.push(node.ledger.size() - before);
        assert_eq!(node.editors("cafe-0"), ["ana", "cy"]);
        let receipt = node.receipt(json!([leave("cy", "group/cafe-staff")]));
        assert_eq!(receipt.verdict(), WriteVerdict::Verified);
    }
    assert_eq!(growths, [growths[0]; 100]);
}

#[test]
fn one_store_comes_and_goes_at_one_position_and_the_copy_ends_with_the_last() {
    let mut node = staffed();
    node.add_cafe("bar", "member");
    let unbound = node.ledger.size();
    node.bind_under("cafe", "in", "group/").unwrap();
    node.settle();
    for _ in 0..2 {
        node.bind_under("bar", "member", "group/cafe-").unwrap();
        node.restart();
        assert_eq!([node.editors("cafe"), node.editors("bar")], [["ana"]; 2]);
        node.send(json!([{"op": "bind_groups", "store": "bar"}])).unwrap();
        assert!(node.editors("bar").is_empty() && !node.ledger.needs_sweep());
    }
    node.send(json!([{"op": "bind_groups", "store": "cafe"}])).unwrap();
    node.settle();
    assert_eq!(node.ledger.size(), unbound);
}

#[test]
fn a_store_spells_the_shared_tuples_with_its_own_relation_and_keeps_its_conditions() {
    let mut node = staffed();
    node.bind_under("cafe", "in", "group/").unwrap();
    node.settle();
    let pin = node.ledger.pin();
    let explained = pin.explain_in(Scope::new("cafe"), tuple("user:bo editor menu:1")).unwrap();
    let Because::Excluded { tuples, .. } = explained.because else { panic!("{explained:?}") };
    let spelled = Vec::from_iter(tuples.iter().map(|it| format!("{} {}", it.user, it.relation)));
    assert_eq!(spelled, ["user:bo in", "group:agency#in in", "group:cafe-banned#in barred"]);

    let object = Object::parse("group:cafe-staff").unwrap();
    let on = Selection::On { object, relation: Some("in"), user: None };
    let (first, next) = pin.tuples(pin.store("cafe").unwrap(), on, TupleCursor::default(), 1);
    let (second, end) = pin.tuples(pin.store("cafe").unwrap(), on, next.unwrap(), 1);
    assert_eq!((&*first[0].user, &*second[0].user, end.is_none()), ("user:ana", "user:bo", true));

    let asks = |x: u32| {
        let given = given(&json!({"x": x}), ["user:cy in group:cafe-staff+low"]);
        let scope = Scope { given: Some(&given), ..Scope::new("cafe") };
        pin.relates(scope, tuple("user:cy editor menu:1"), &mut ())
    };
    assert_eq!([asks(0), asks(1_000)], [Ok(true), Ok(false)]);
}

#[test]
fn a_prefix_hides_the_names_of_other_groups_and_never_their_blocks() {
    let mut node = staffed();
    assert_eq!(node.bind_under("cafe", "in", "cafe-"), Err(Hazard::CannotBind));
    node.bind_under("cafe", "in", "group/cafe-").unwrap();
    node.settle();
    node.restart();
    assert_eq!(node.editors("cafe"), ["ana"]);
    for question in
        ["user:bo in group:agency", "user:bo in group:none", "group:agency#in cook menu:1"]
    {
        assert_eq!(node.asks("cafe", question), Err(HiddenGroup));
    }
    let pin = node.ledger.pin();
    let given = given(&json!({}), ["group:agency#in barred menu:2"]);
    let scope = Scope { given: Some(&given), ..Scope::new("cafe") };
    assert_eq!(pin.relates(scope, tuple("user:bo editor menu:2"), &mut ()), Err(HiddenGroup));

    let mut lister = pin.lister(Scope::new("cafe"), &|| false).unwrap();
    assert_eq!(
        lister.objects("user:bo", "in", "group").unwrap(),
        ["group:cafe-banned", "group:cafe-staff"]
    );
    let users = UserKind { kind: "user", relation: None };
    assert_eq!(
        lister.users(users, "in", "group:agency"),
        Err(ListError::Unanswerable(HiddenGroup))
    );
    let (listed, _) =
        pin.tuples(pin.store("cafe").unwrap(), Selection::All, TupleCursor::default(), 99);
    assert!(listed.len() == 4 && !format!("{listed:?}").contains("agency"), "{listed:?}");
    assert_eq!(node.receipt(json!([leave("bo", "group/agency")])).now_allowed.len(), 1);
}

#[test]
fn a_filter_names_a_hidden_group_only_if_the_store_does_and_fails_where_a_block_could_be_lost() {
    let mut node = staffed();
    node.bind_under("cafe", "in", "group/cafe-").unwrap();
    node.settle();
    let groups = json!({"column": "id", "in": ["cafe-banned", "cafe-staff"]});
    assert_eq!(node.filter(["user:bo", "in", "group"], json!({})), Ok(groups));
    let barred = |node: &Node| {
        let filter =
            node.filter(["user:bo", "editor", "menu"], json!({"barred": {"link": "barred"}}));
        filter.map(|it| it["and"][1]["not_in"].clone())
    };
    assert_eq!(barred(&node), Err(HiddenGroup), "a row may have the agency, though no tuple does");
    let blocks = ["group:agency#in barred menu:2", "group:cafe-banned#in barred menu:1"];
    node.send(json!([in_store("cafe", "write_tuple", blocks[0])])).unwrap();
    assert_eq!(barred(&node), Ok(json!(["agency", "cafe-banned", "cafe-staff"])));
    node.send(blocks.map(|it| in_store("cafe", "delete_tuple", it)).into()).unwrap();
    node.send(json!([{"op": "supply", "store": "cafe", "relation": "menu#barred"}])).unwrap();
    assert_eq!(barred(&node), Err(HiddenGroup));
}

#[test]
fn a_store_that_follows_its_members_waits_until_the_shared_tuples_are_mirrored() {
    let mut node = staffed();
    node.bind_under("cafe", "in", "group/").unwrap();
    node.settle();
    let model = ["user#boss: [user]", "group#member: [user]", "group#overseer: boss/member"];
    node.model(&Model::parse(&model).json()).unwrap();
    node.write(["user:cy boss user:ana"]).unwrap();
    assert_eq!(node.bind_under("s", "member", "group/"), Err(Hazard::Copying));
    node.settle();
    node.bind_under("s", "member", "group/").unwrap();
    assert_eq!(node.check("user:cy overseer group:cafe-staff"), Ok(true));
}

#[test]
fn stores_that_the_first_release_bound_keep_tombstones_of_their_own_beside_the_shared_ones() {
    let mut node = staffed();
    for store in ["old", "older"] {
        node.add_cafe(store, "member");
        let changes = vec![Op::BindGroups { store, relation: Some("member") }];
        let request =
            Request { id: store, actor: "root", reason: None, preconditions: Vec::new(), changes };
        node.ledger.apply(node.ledger.position().next(), 0, &request).unwrap();
    }
    node.add_cafe("bar", "member");
    let third = [Op::BindGroups { store: "bar", relation: Some("member") }];
    let objection = node.ledger.objection(&third, &[], |_| false, |_| false);
    assert_eq!(objection.map(|it| it.hazard), Some(Hazard::CannotBind));
    for (store, relation) in [("bar", "member"), ("cafe", "in"), ("old", "member")] {
        node.bind_under(store, relation, "group/").unwrap();
    }
    assert_eq!(node.bind_under("old", "member", "group/cafe-"), Err(Hazard::HasTuples));
    node.settle();
    node.send(json!([{"op": "revoke_all", "subject": "bo"}, join("bo", "group/cafe-staff")]))
        .unwrap();
    let lets_bo_in =
        |node: &Node| ["old", "older", "bar", "cafe"].map(|it| node.editors(it).contains(&"bo"));
    for (store, expected) in
        [("old", [true, false, false, false]), ("bar", [true, false, true, true])]
    {
        node.send(json!([in_store(store, "delete_tuple", "user:bo member group:agency")])).unwrap();
        node.restart();
        assert_eq!(lets_bo_in(&node), expected);
    }
}

#[test]
fn a_binding_of_all_groups_repeats_the_one_that_0_2_logged() {
    let fingerprint = |op| {
        let changes = vec![op];
        Request { id: "bind", actor: "root", reason: None, preconditions: Vec::new(), changes }
            .fingerprint()
    };
    let of = |change: Value| {
        fingerprint(Op::from(&*Box::leak(Box::new(
            serde_json::from_value::<inforce_api::Change>(change).unwrap(),
        ))))
    };
    let old = fingerprint(Op::BindGroups { store: "menus", relation: Some("member") });
    let mut bind = json!({"op": "bind_groups", "store": "menus", "relation": "member"});
    assert_eq!(of(bind.clone()), old);
    bind["groups"] = "group/cooks".into();
    assert_ne!(of(bind), old);
}
