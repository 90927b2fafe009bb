//! Judging a model before it is written, and going back from one that was.

use inforce_api::{Affected, ModelDiff, RelationChange, WriteVerdict};
use inforce_index::relate::Unanswerable;
use inforce_ledger::{Hazard, Pin};
use inforce_model::Plan;
use serde_json::{Value, json};

use super::Node;
use super::naive::Model;

const HOSPITAL: [&str; 6] = [
    "group#member: [user,group#member]",
    "ward#staff: [user,group#member]",
    "chart#ward: [ward]",
    "chart#treats: [user,user:*]",
    "chart#blocked: [user]",
    "chart#reader: treats but blocked",
];

fn model(lines: &[&str]) -> Value {
    Model::parse(&[&HOSPITAL, lines].concat()).json()
}

fn hospital(tuples: &[&str]) -> Node {
    let mut node = Node::new();
    node.model(&model(&[])).unwrap();
    node.write(tuples).unwrap();
    node
}

impl Node {
    pub(super) fn diff(&self, model: &Value, work: usize) -> ModelDiff {
        let plan = Plan::compile(&model.to_string()).unwrap();
        self.ledger.pin().diff_model("s", &plan, work, &|| false).unwrap()
    }
}

fn examples(affected: &Affected) -> Vec<String> {
    let mut all =
        Vec::from_iter(affected.examples.iter().map(|it| format!("{} {}", it.user, it.object)));
    all.sort();
    all
}

#[test]
fn it_says_who_gains_through_a_link_that_no_written_model_follows() {
    let mut node = hospital(&[
        "user:ana member group:night",
        "user:bo member group:night",
        "user:cy member group:night",
        "group:night#member staff ward:4",
        "ward:4 ward chart:1",
        "ward:4 ward chart:2",
        "user:ana treats chart:1",
        "user:bo blocked chart:1",
        "user:di treats chart:3",
    ]);
    node.send(json!([{"op": "suspend", "subject": "cy"}])).unwrap();
    let diff = node.diff(&model(&["chart#reader: staff/ward but blocked"]), Pin::DIFF_WORK);
    let [reader] = &diff.relations[..] else { panic!("{diff:?}") };
    assert_eq!((&*reader.relation, reader.change), ("chart#reader", RelationChange::Changed));
    assert_eq!(examples(&reader.gained), ["user:ana chart:2", "user:bo chart:2"]);
    assert_eq!(examples(&reader.lost), ["user:di chart:3"]);
    assert!(!diff.is_sampled && diff.orphans.is_empty() && diff.unchanged.len() == 5);
}

#[test]
fn it_counts_the_orphans_and_says_which_would_stop_blocking() {
    let node =
        hospital(&["user:* treats chart:1", "user:bo blocked chart:1", "user:ana treats chart:2"]);
    let proposed = model(&["chart#blocked: [group#member]", "chart#treats: [user+low,user:*]"]);
    let diff = node.diff(&proposed, Pin::DIFF_WORK);
    let orphans = diff.orphans.iter().map(|it| (&*it.kind, it.tuples, it.stops_blocking));
    assert_eq!(
        Vec::from_iter(orphans),
        [("chart#blocked@user", 1, true), ("chart#treats@user", 1, false)]
    );
    assert_eq!(diff.orphans[0].examples[0].user, "user:bo");
    let reader = diff.relations.iter().find(|it| it.relation == "chart#reader").unwrap();
    assert_eq!(examples(&reader.gained), ["user:bo chart:1"]);
    assert_eq!(examples(&reader.lost), ["user:ana chart:2"]);
}

#[test]
fn it_says_when_it_sampled_and_one_auditor_does_not_use_up_the_sample() {
    let mut node = hospital(&[]);
    node.write((0..20_000).map(|nth| format!("user:auditor treats chart:{nth}"))).unwrap();
    node.write((0..100).map(|nth| format!("user:{nth} treats chart:{nth}"))).unwrap();
    let proposed = model(&["chart#reader: treats and blocked"]);
    let whole = node.diff(&proposed, Pin::DIFF_WORK);
    assert_eq!((whole.is_sampled, whole.relations[0].lost.checks), (false, 20_100));
    let sample = node.diff(&proposed, 10_000);
    let reader = &sample.relations[0];
    assert_eq!((sample.is_sampled, reader.users - reader.users_compared), (true, 1));
    assert_eq!(reader.lost.users, 101);
}

#[test]
fn costly_checks_count_as_work_and_so_does_time() {
    let mut node = hospital(&[]);
    let teams = ["group#staff: [user]", "group#away: [user]", "group#member: staff but away"];
    let reading = |reader| model(&[&teams[..], &[reader]].concat());
    node.model(&reading("chart#reader: staff/ward")).unwrap();
    node.write((0..200).map(|nth| format!("user:{nth} staff group:{nth}"))).unwrap();
    node.write((0..200).map(|nth| format!("group:{nth}#member staff ward:4"))).unwrap();
    node.write((0..10).map(|nth| format!("ward:4 ward chart:{nth}"))).unwrap();
    let proposed = reading("chart#reader: staff/ward or treats");
    assert!(!node.diff(&proposed, Pin::DIFF_WORK).is_sampled);
    assert!(node.diff(&proposed, 30_000).is_sampled, "only the walks fit into that");

    let plan = Plan::compile(&proposed.to_string()).unwrap();
    let late = node.ledger.pin().diff_model("s", &plan, Pin::DIFF_WORK, &|| true).unwrap();
    assert_eq!((late.is_sampled, late.relations[0].users_compared), (true, 0));
}

#[test]
fn it_names_the_supplied_links_that_it_cannot_follow() {
    let mut node = hospital(&["user:ana staff ward:4"]);
    node.send(json!([{"op": "supply", "store": "s", "relation": "chart#ward"}])).unwrap();
    let diff = node.diff(&model(&["chart#reader: treats or staff/ward"]), Pin::DIFF_WORK);
    assert_eq!(diff.relations[0].left_out, ["chart#ward"]);
}

#[test]
fn a_rollback_restores_the_earlier_model_and_retires_the_bad_one_at_one_position() {
    let mut node = hospital(&["user:ana treats chart:1", "user:ana blocked chart:1"]);
    let good = node.ledger.pin().store("s").unwrap().model(None).unwrap().id();
    let roll_back = |model| json!([{"op": "roll_back_model", "store": "s", "model": model}]);
    assert_eq!(node.send(roll_back(good.clone())), Err(Hazard::CannotRollBack));
    let bad = node.model(&model(&["chart#reader: treats"])).unwrap();
    assert_eq!(node.check("user:ana reader chart:1"), Ok(true));
    assert_eq!(node.send(roll_back(good.clone())), Err(Hazard::CannotRollBack));

    assert_eq!(node.receipt(roll_back(bad.clone())).verdict(), WriteVerdict::Verified);
    for _ in 0..2 {
        assert_eq!(node.check("user:ana reader chart:1"), Ok(false));
        assert_eq!(node.check_pinned(Some(&good), "user:ana reader chart:1"), Ok(false));
        let pinned = node.check_pinned(Some(&bad), "user:ana reader chart:1");
        assert_eq!(pinned, Err(Unanswerable::NoModel));
        node.restart();
    }
    assert_eq!(node.send(roll_back(bad)), Err(Hazard::CannotRollBack));
}

#[test]
fn a_rollback_that_lifts_a_block_is_unverified() {
    let mut node = hospital(&["user:ana treats chart:1", "user:ana blocked chart:1"]);
    node.model(&model(&["chart#reader: treats"])).unwrap();
    let strict = node.model(&model(&[])).unwrap();
    let receipt = node.receipt(json!([{"op": "roll_back_model", "store": "s", "model": strict}]));
    assert_eq!((receipt.verdict(), receipt.now_allowed.len()), (WriteVerdict::Unverified, 1));
}
