//! Supplied relations, links and filters, case by case.

use inforce_api::{Given, Safeguard, WriteVerdict};
use inforce_index::FilterQuestion;
use inforce_index::relate::{Scope, Unanswerable};
use inforce_ledger::{Hazard, ListError, Op};
use inforce_model::filter::{Columns, MAX_IDS};
use inforce_model::{ColumnFault, Parameter};
use serde_json::{Value, json};

use super::access::permissions;
use super::naive::Model;
use super::{Node, change, given};
use crate::replica::Replica;

const HOSPITAL: [&str; 9] = [
    "team#member: [user,team#member]",
    "ward#nurse: [user,team#member]",
    "ward#barred: [user]",
    "chart#ward: [ward]",
    "chart#public: [user:*]",
    "chart#treats: [user,team#member]",
    "chart#blocked: [user] or barred/ward",
    "chart#can_read: treats or nurse/ward but blocked",
    "chart#night: [user+low]",
];

fn hospital() -> Node {
    let mut node = Node::new();
    node.model(&Model::parse(&HOSPITAL).json()).unwrap();
    node.write([
        "user:ana member team:day",
        "team:day#member nurse ward:4",
        "user:ana nurse ward:9",
        "user:ana treats chart:88",
        "user:ana treats chart:17",
        "user:ana blocked chart:203",
        "user:ana barred ward:13",
    ])
    .unwrap();
    node
}

impl Node {
    fn supply(&mut self, op: &str, relation: &str) -> Result<(), Hazard> {
        self.send(json!([{"op": op, "store": "s", "relation": relation}])).map(drop)
    }

    fn opens(&self, chart: &str, links: Value) -> Result<bool, Unanswerable> {
        let mut given: Given = json!({"links": links}).to_string().parse().unwrap();
        given.links = given.links.about(chart);
        self.check_given(None, &format!("user:ana can_read {chart}"), &given)
    }

    fn plan(&self, subject: &str, columns: Value) -> Result<Value, Unanswerable> {
        let columns: &Columns = &serde_json::from_value(columns).unwrap();
        let scope = Some(Scope::new("s"));
        let question =
            FilterQuestion { subject, action: "can_read", kind: "chart", columns, scope };
        Replica::of(&self.ledger.pin()).plan(&question).map(|it| json!(it))
    }
}

fn missing(relation: &str) -> Unanswerable {
    Unanswerable::MissingLink(Parameter::new(relation))
}

#[test]
fn a_filter_stops_at_the_columns_and_a_suspension_empties_it() {
    let mut node = hospital();
    let ward = || json!({"ward": {"link": "ward"}});
    let expected = json!({"and": [
        {"or": [{"column": "id", "in": ["17", "88"]}, {"column": "ward", "in": ["4", "9"]}]},
        {"column": "id", "not_in": ["203"]},
        {"column": "ward", "not_in": ["13"]},
    ]});
    assert_eq!(node.plan("user:ana", ward()), Ok(expected));
    assert_eq!(node.plan("user:ana", json!({})), Ok(json!({"column": "id", "in": ["17", "88"]})));
    assert_eq!(node.plan("user:new", ward()), Ok(json!(false)));
    node.send(json!([{"op": "suspend", "subject": "ana"}])).unwrap();
    assert_eq!(node.plan("user:ana", ward()), Ok(json!(false)));
}

#[test]
fn a_column_that_does_not_fit_is_an_error_for_everybody() {
    use ColumnFault::{Kind, Link, Name, NotPlain, Via};
    let node = hospital();
    for (name, column, fault) in [
        ("id", json!({"link": "ward"}), Name),
        ("a\"b", json!({"link": "ward"}), Name),
        ("c", json!({}), Link),
        ("c", json!({"link": "wart"}), Link),
        ("c", json!({"link": "can_read"}), Link),
        ("c", json!({"link": "public"}), NotPlain),
        ("c", json!({"link": "night"}), NotPlain),
        ("c", json!({"link": "treats"}), Kind),
        ("c", json!({"link": "ward", "kind": "team"}), Kind),
        ("c", json!({"link": "ward", "via": "c"}), Via),
        ("c", json!({"link": "barred", "via": "wards"}), Via),
    ] {
        let columns = json!({name: column, "wards": {"link": "ward", "many": true}});
        let expected = Unanswerable::InvalidColumn(Parameter::new(name), fault);
        assert_eq!(node.plan("user:new", columns), Err(expected));
    }
    let one_kind = json!({"doctor": {"link": "treats", "kind": "user"}});
    assert_eq!(node.plan("user:new", one_kind), Err(missing("chart#treats")));
}

#[test]
fn a_forgotten_link_is_an_error_and_never_hides_a_block() {
    let mut node = hospital();
    node.supply("supply", "chart#ward").unwrap();
    for _ in 0..2 {
        assert_eq!(node.opens("chart:17", json!({"ward": "ward:13"})), Ok(false));
        assert_eq!(node.opens("chart:17", json!({"ward": null})), Ok(true));
        assert_eq!(node.opens("chart:1", json!({"chart:1#ward": ["ward:4"]})), Ok(true));
        assert_eq!(node.opens("chart:203", json!({})), Ok(false));
        for links in [json!({}), json!({"chart:18#ward": "ward:4"})] {
            assert_eq!(node.opens("chart:17", links), Err(missing("chart#ward")));
        }
        assert_eq!(node.plan("user:new", json!({})), Err(missing("chart#ward")));
        assert_eq!(node.write(["ward:4 ward chart:1"]), Err(Hazard::Supplied));
        let contextual = given(&json!({}), ["ward:4 ward chart:1"]);
        let answer = node.check_given(None, "user:ana can_read chart:1", &contextual);
        assert_eq!(answer, Err(Unanswerable::InvalidTuple));
        node.restart();
    }
    for links in [
        json!({"wart": []}),
        json!({"ward": "4"}),
        json!({"ward": "team:4"}),
        json!({"public": "user:*"}),
    ] {
        assert!(matches!(node.opens("chart:17", links), Err(Unanswerable::InvalidLink(_))));
    }
}

#[test]
fn a_forgotten_link_is_noticed_among_more_parents_than_a_check_follows_one_by_one() {
    let mut node = Node::new();
    let lines = ["ward#barred: [user]", "chart#ward: [ward]", "chart#blocked: barred/ward"];
    node.model(&Model::parse(&lines).json()).unwrap();
    node.supply("supply", "ward#barred").unwrap();
    node.write((0..40).map(|ward| format!("ward:{ward} ward chart:1"))).unwrap();
    let mut given = Given::default();
    (0..39).for_each(|ward| given.links.add(&format!("ward:{ward}#barred"), [""; 0]));
    assert_eq!(
        node.check_given(None, "user:ana blocked chart:1", &given),
        Err(missing("ward#barred"))
    );
}

#[test]
fn a_forgotten_link_is_noticed_in_a_plain_group_that_the_user_has_no_way_up_to() {
    let mut node = Node::new();
    let lines = ["team#member: [user,team#member]", "chart#blocked: [team#member]"];
    node.model(&Model::parse(&lines).json()).unwrap();
    node.supply("supply", "team#member").unwrap();
    node.write((0..40).map(|team| format!("team:{team}#member blocked chart:1"))).unwrap();
    assert_eq!(
        node.check_given(None, "user:ana blocked chart:1", &Given::default()),
        Err(missing("team#member"))
    );
}

#[test]
fn links_count_in_place_of_stored_tuples() {
    let mut node = hospital();
    node.write(["ward:4 ward chart:1"]).unwrap();
    assert_eq!(node.opens("chart:1", json!({})), Ok(true));
    assert_eq!(node.opens("chart:1", json!({"ward": "ward:5"})), Ok(false));
    assert_eq!(node.opens("chart:1", json!({"team:day#member": []})), Ok(false));
}

#[test]
fn only_an_empty_relation_that_fits_in_a_column_is_supplied() {
    let mut node = hospital();
    for relation in ["ward", "chart#wart", "chart#can_read", "chart#public", "chart#night"] {
        assert_eq!(node.supply("supply", relation), Err(Hazard::CannotSupply), "{relation}");
    }
    assert_eq!(node.supply("supply", "chart#treats"), Err(Hazard::HasTuples));
    node.send(json!(
        ["17", "88"].map(|it| change("delete_tuple", &format!("user:ana treats chart:{it}")))
    ))
    .unwrap();
    node.supply("supply", "chart#treats").unwrap();

    let with = |kinds: &str| {
        let line = format!("chart#treats: [{kinds}]");
        Model::parse(&[&HOSPITAL[..], &[&line]].concat()).json()
    };
    assert_eq!(node.model(&with("user,user:*")), Err(Hazard::CannotSupply));
    node.model(&with("user,ward#nurse")).unwrap();
    assert_eq!(node.write(["ward:4#nurse treats chart:1"]), Err(Hazard::Supplied));
    node.supply("unsupply", "chart#treats").unwrap();
    node.write(["ward:4#nurse treats chart:1"]).unwrap();
    assert_eq!(node.opens("chart:1", json!({})), Ok(true));
}

#[test]
fn the_nodes_say_what_they_cannot_see_and_an_export_keeps_the_declaration() {
    let mut node = hospital();
    node.supply("supply", "chart#ward").unwrap();
    let pin = node.ledger.pin();
    let mut lister = pin.lister(Scope::new("s"), &|| false).unwrap();
    let listed = lister.objects("user:ana", "can_read", "chart");
    assert_eq!(listed, Err(ListError::Unanswerable(missing("chart#ward"))));
    assert_eq!(lister.objects("user:ana", "treats", "chart").unwrap(), ["chart:17", "chart:88"]);
    let lines = permissions(&node, "ana", 100, &|| false).join("\n");
    assert!(lines.contains("can_read") && lines.contains("missing_link chart#ward"), "{lines}");

    let unsupply = [Op::Supply { store: "s", relation: "chart#ward", is_supplied: false }];
    let objection =
        node.ledger.objection(&unsupply, &[Safeguard::LiftsLockout], |_| false, |_| false);
    assert_eq!(objection.map(|it| it.hazard), Some(Hazard::LiftsBlock));

    let mut copy = Node { ledger: inforce_ledger::Ledger::new().unwrap(), now_ms: 0, sweeps: 0 };
    pin.export(pin.store("s").unwrap()).for_each(|it| _ = copy.send(json!([it])).unwrap());
    assert_eq!(copy.opens("chart:17", json!({})), Err(missing("chart#ward")));
}

#[test]
fn a_filter_is_whole_or_an_error() {
    let mut node = hospital();
    node.write((0..MAX_IDS).map(|chart| format!("user:bo treats chart:{chart}"))).unwrap();
    assert_eq!(node.plan("user:bo", json!({})).unwrap()["in"].as_array().unwrap().len(), MAX_IDS);
    node.write(["user:bo treats chart:more"]).unwrap();
    assert_eq!(node.plan("user:bo", json!({})), Err(Unanswerable::FilterTooLarge));
}

#[test]
fn lifting_a_block_that_reaches_only_rows_is_never_verified() {
    let mut node = hospital();
    let barred = "ward#barred: [user,team#member]";
    node.model(&Model::parse(&[&HOSPITAL[..], &[barred]].concat()).json()).unwrap();
    node.write(["team:night#member barred ward:9", "user:ana member team:night"]).unwrap();
    node.supply("supply", "chart#ward").unwrap();
    for _ in 0..2 {
        for (tuple, lifts) in [
            ("user:ana barred ward:13", true),
            ("user:ana member team:night", true),
            // A chart that she treats may be of the ward that she leaves.
            ("user:ana member team:day", false),
            ("user:ana nurse ward:9", false),
        ] {
            let receipt = node.receipt(json!([change("delete_tuple", tuple)]));
            assert_eq!(receipt.verdict(), WriteVerdict::Unverified, "{tuple}");
            assert_eq!(receipt.now_allowed.len(), usize::from(lifts), "{tuple}");
            assert!(lifts || receipt.unseen.len() == 1, "{tuple}");
            node.write([tuple]).unwrap();
        }
        node.restart();
    }
}

/// Java gives native code no more than this.
#[test]
fn the_deepest_model_fits_a_small_stack() {
    for (depth, is_planned) in [(60, true), (300, false)] {
        let chain = (0..depth).map(|nth| format!("chart#r{nth}: [user] but r{}", nth + 1));
        let mut lines = Vec::from_iter(chain);
        lines.extend([format!("chart#r{depth}: [user]"), "chart#can_read: r0".into()]);
        let mut node = Node::new();
        node.model(&Model::parse(&Vec::from_iter(lines.iter().map(String::as_str))).json())
            .unwrap();
        node.write(["user:ana r0 chart:1"]).unwrap();
        let replica = Replica::of(&node.ledger.pin());
        let plan = || {
            let columns = &Columns::new();
            let scope = Some(Scope::new("s"));
            replica.plan(&FilterQuestion {
                subject: "user:ana",
                action: "can_read",
                kind: "chart",
                columns,
                scope,
            })
        };
        let planned = std::thread::scope(|scope| {
            std::thread::Builder::new()
                .stack_size(256 << 10)
                .spawn_scoped(scope, plan)
                .unwrap()
                .join()
        });
        assert_eq!(planned.unwrap().err(), (!is_planned).then_some(Unanswerable::TooComplex));
    }
}

#[test]
fn a_plan_of_grants_copies_no_more_ids_than_it_may_have() {
    let mut node = Node::new();
    let grant = |it| json!({"op": "grant", "subject": "ana", "action": "read", "resource": format!("c/{it}")});
    for thousand in 0..20 {
        node.send((0..1_000).map(|it| grant(1_000 * thousand + it)).collect()).unwrap();
    }
    let columns = Value::from_iter((0..32).map(|it| (format!("p{it}"), json!({"kind": "c/"}))));
    let columns: &Columns = &serde_json::from_value(columns).unwrap();
    let question =
        FilterQuestion { subject: "ana", action: "read", kind: "c/", columns, scope: None };
    let replica = Replica::of(&node.ledger.pin());
    let heap = allocation_counter::measure(|| {
        assert_eq!(replica.plan(&question), Err(Unanswerable::FilterTooLarge));
    });
    assert!(heap.count_total < 2 * MAX_IDS as u64, "{heap:?}");
}

#[test]
fn half_a_copy_lifts_no_block_on_access_that_comes_from_a_link() {
    let mut node = Node::new();
    let model =
        ["chart#author: [user]", "chart#blocked: [user]", "chart#can_read: author but blocked"];
    node.model(&Model::parse(&model).json()).unwrap();
    node.supply("supply", "chart#author").unwrap();
    node.write(["user:ana blocked chart:1"]).unwrap();
    let opens = |node: &Node| node.opens("chart:1", json!({"author": ["user:ana"]}));
    assert_eq!(opens(&node), Ok(false));

    let pin = node.ledger.pin();
    let mut copy = Node { ledger: inforce_ledger::Ledger::new().unwrap(), now_ms: 0, sweeps: 0 };
    let answers = Vec::from_iter(pin.copy_of_store(pin.store("s").unwrap()).map(|line| {
        copy.send(json!([line])).unwrap();
        copy.restart();
        let lists = copy.ledger.pin().lister(Scope::new("s"), &|| false).is_ok();
        assert_eq!(lists, opens(&copy).is_ok());
        opens(&copy)
    }));
    assert_eq!(copy.send(json!([{"op": "close_store", "store": "s"}])), Err(Hazard::CannotClose));
    assert_eq!(answers.last(), Some(&Ok(false)));
    assert!(!answers.contains(&Ok(true)), "half a copy lifts the block: {answers:?}");
}
