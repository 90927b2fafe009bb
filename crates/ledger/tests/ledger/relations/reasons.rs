//! Explanations and receipts under a model, and stores that follow the directory.

use std::collections::BTreeSet;

use inforce_api::Safeguard::{LiftsLockout, UnknownSubject};
use inforce_api::{Because, Change, Finding, HeldTuple, Receipt, WriteRequest};
use inforce_index::relate::Scope;
use inforce_ledger::{Hazard, Request};
use serde_json::{Value, json};

use super::naive::Model;
use super::{Node, change, tuple};

const HOSPITAL: [&str; 8] = [
    "group#member: [user,group#member]",
    "patient#treats: [user,group#member]",
    "patient#clinician: [user:*,group#member]",
    "patient#blocked: [user,group#member]",
    "patient#reader: treats and clinician but blocked",
    "chart#patient: [patient]",
    "chart#author: [user]",
    "chart#reader: author or reader/patient",
];

fn hospital(tuples: &[&str]) -> Node {
    let mut node = Node::new();
    node.model(&Model::parse(&HOSPITAL).json()).unwrap();
    node.write(tuples).unwrap();
    node
}

fn spelled(tuples: &[HeldTuple]) -> Vec<String> {
    tuples.iter().map(|it| format!("{} {} {}", it.user, it.relation, it.object)).collect()
}

fn words(because: &Because) -> String {
    match because {
        Because::Related { tuples, .. } => spelled(tuples).join(", "),
        Because::Excluded { by, tuples, .. } => format!("{by}: {}", spelled(tuples).join(", ")),
        Because::NotRelated { lacks, .. } => format!("lacks {}", lacks.join(", ")),
        Because::Suspended { suspended, .. } => format!("{suspended} is suspended"),
        other => panic!("{other:?}"),
    }
}

impl Node {
    pub(super) fn explain(&self, question: &str) -> String {
        words(&self.ledger.pin().explain_in(Scope::new("s"), tuple(question)).unwrap().because)
    }

    /// A proof, or that of an exclusion, has only stored tuples, and leads to the question's object.
    pub(super) fn check_reason(
        &self,
        model: &str,
        question: &str,
        live: &BTreeSet<String>,
        buried: &BTreeSet<String>,
    ) {
        let scope = Scope { model: Some(model), ..Scope::new("s") };
        let asked = tuple(question);
        let because = self.ledger.pin().explain_in(scope, asked).unwrap().because;
        let (tuples, tombstones) = match &because {
            Because::Related { tuples, .. } => (tuples, &Vec::new()),
            Because::Excluded { tuples, tombstones, .. } => (tuples, tombstones),
            _ => return,
        };
        assert!(spelled(tuples).iter().all(|it| live.contains(it)), "{question}: {because:?}");
        assert!(
            spelled(tombstones).iter().all(|it| buried.contains(it)),
            "{question}: {because:?}"
        );
        let starts = |it: &HeldTuple| it.user == asked.user.to_string() || it.user == "user:*";
        let ends = |it: &HeldTuple| it.object == asked.object.to_string();
        let proof = || tuples.iter().chain(tombstones);
        // A userset is in itself without a tuple.
        let is_whole = asked.user.relation.is_some() || (proof().any(starts) && proof().any(ends));
        assert!(is_whole, "{question}: {because:?}");
    }

    pub(super) fn receipt(&mut self, changes: Value) -> Receipt {
        let request =
            WriteRequest::new(serde_json::from_value::<Vec<Change>>(changes.clone()).unwrap());
        let ops = Request::new(&request, "root").changes;
        let receipt = self.ledger.baseline(&ops).receipt(&ops, self.now_ms);
        self.send(changes).unwrap();
        receipt
    }

    /// All that the receipt of one change warns of.
    fn warnings(&mut self, change: Value) -> Vec<String> {
        let receipt = self.receipt(json!([change]));
        assert_eq!(receipt.unchecked, [0; 0]);
        let lists = [
            ("allowed", receipt.still_allowed),
            ("denied", receipt.still_denied),
            ("lifted", receipt.now_allowed),
        ];
        let line =
            |list, it: Finding| format!("{list} {}", it.because.as_ref().map_or("?".into(), words));
        lists
            .into_iter()
            .flat_map(|(list, all)| all.into_iter().map(move |it| line(list, it)))
            .collect()
    }

    fn bind(&mut self) {
        self.send(json!([{"op": "bind_groups", "store": "s", "relation": "member"}])).unwrap();
    }
}

fn membership(op: &str, subject: &str, group: &str) -> Value {
    json!({"op": op, "subject": subject, "group": group})
}

#[test]
fn a_reason_is_a_proof_or_the_exclusion_or_what_is_lacking() {
    let mut node = hospital(&[
        "user:ana member group:ward",
        "group:ward#member member group:nurses",
        "group:nurses#member clinician patient:1",
        "patient:1 patient chart:1",
    ]);
    let chart = "user:ana reader chart:1";
    assert_eq!(node.explain(chart), "lacks chart:1#author, patient:1#treats");
    assert_eq!(node.explain("user:new reader chart:new"), "lacks chart:new#author");
    node.write(["user:ana treats patient:1"]).unwrap();
    assert_eq!(
        node.explain(chart),
        "user:ana treats patient:1, user:ana member group:ward, group:ward#member member group:nurses, \
         group:nurses#member clinician patient:1, patient:1 patient chart:1"
    );
    node.write(["group:ward#member blocked patient:1"]).unwrap();
    assert_eq!(
        node.explain(chart),
        "patient:1#reader: user:ana member group:ward, group:ward#member blocked patient:1, patient:1 patient chart:1"
    );
    node.send(json!([membership("join", "ana", "firm"), {"op": "suspend", "subject": "firm"}]))
        .unwrap();
    assert_eq!(node.explain(chart), "firm is suspended");
}

#[test]
fn a_receipt_says_what_a_tuple_left_as_it_was_and_what_its_removal_gave() {
    let mut node = hospital(&["user:ana member group:ward"]);
    let [write, delete] = ["write_tuple", "delete_tuple"].map(|op| move |tuple| change(op, tuple));
    let treats = "user:ana treats patient:1";
    let block = "user:ana blocked patient:1";
    assert_eq!(node.warnings(write(treats)), ["denied lacks patient:1#clinician"]);
    node.write(["user:* clinician patient:1", "group:ward#member treats patient:1"]).unwrap();
    let by_ward = "user:ana member group:ward, group:ward#member treats patient:1";
    let found = node.warnings(delete(treats));
    assert!(found.len() == 1 && found[0].starts_with(&format!("allowed {by_ward}")), "{found:?}");
    assert_eq!(node.warnings(write(block)), [""; 0]);
    assert_eq!(node.warnings(write(treats)), [format!("denied patient:1#reader: {block}")]);
    assert_eq!(
        node.warnings(delete(block)),
        [format!("lifted {treats}, user:* clinician patient:1")]
    );
    assert_eq!(node.warnings(delete(block)), [""; 0]);

    // A membership of a blocked group becomes a tombstone, so only the wildcard gives her anything.
    node.write(["group:ward#member blocked patient:2"]).unwrap();
    let found = node.warnings(json!({"op": "revoke_all", "subject": "ana"}));
    assert_eq!(found, ["allowed user:* clinician patient:1"]);
    assert_eq!(node.warnings(delete("user:ana member group:ward")), ["lifted ?"]);
    node.send(json!([{"op": "suspend", "subject": "ana"}])).unwrap();
    assert_eq!(node.warnings(write(treats)), ["denied ana is suspended"]);
}

#[test]
fn a_receipt_sees_the_links_of_its_own_request_and_says_where_it_stopped() {
    let mut node = hospital(&[
        "user:ana treats patient:1",
        "user:* clinician patient:1",
        "user:ana author chart:1",
    ]);
    let changes = [
        change("delete_tuple", "user:ana author chart:1"),
        change("write_tuple", "patient:1 patient chart:1"),
    ];
    assert_eq!(node.receipt(changes.into()).still_allowed.len(), 1);
    let burst = (0..20_000).map(|n| change("write_tuple", &format!("user:{n} treats patient:2")));
    let Receipt { changed, still_denied, unchecked, .. } = node.receipt(burst.collect());
    assert_eq!((changed, still_denied.len() + unchecked.len()), (20_000, 20_000));
    assert!(still_denied.len() > 500 && unchecked.len() > 10_000, "{}", still_denied.len());
    println!("{} of 20,000 were checked", still_denied.len());
}

#[test]
fn a_bound_relation_follows_old_and_new_memberships() {
    let mut node = hospital(&["group:all#member treats patient:1"]);
    let old = (0..12_000).map(|n| membership("join", &format!("u{n}"), "group/Ward 4"));
    node.send(
        old.chain([
            membership("join", "group/Ward 4", "group/all"),
            membership("join", "cy", "all"),
        ])
        .collect(),
    )
    .unwrap();
    let unfit = json!([{"op": "bind_groups", "store": "s", "relation": "owner"}]);
    assert_eq!(node.send(unfit), Err(Hazard::CannotBind));
    node.bind();
    node.send(json!([
        membership("leave", "u11000", "group/Ward 4"),
        membership("join", "new", "group/all")
    ]))
    .unwrap();
    while node.ledger.needs_sweep() {
        node.sweep();
        node.restart();
    }
    let treats =
        |node: &Node, user: &str| node.check(&format!("user:{user} treats patient:1")).unwrap();
    assert_eq!(Vec::from_iter((0..12_000).filter(|n| !treats(&node, &format!("u{n}")))), [11_000]);
    assert!(node.sweeps > 2 && treats(&node, "new") && !treats(&node, "cy"));
    node.send(json!([membership("leave", "group/Ward 4", "group/all")])).unwrap();
    assert!(!treats(&node, "u1"));
}

/// `agency` is blocked, and `ward` and `staff` only could be.
fn bound_hospital() -> Node {
    let mut node = hospital(&[
        "user:* clinician patient:1",
        "user:ana treats patient:9",
        "group:agency#member blocked patient:1",
        "group:agency#member treats patient:2",
        "group:ward#member treats patient:3",
        "group:staff#member treats patient:4",
    ]);
    node.bind();
    let joins = [
        ("ana", "group/nights"),
        ("ana", "group/ward"),
        ("group/nights", "group/agency"),
        ("group/agency", "group/staff"),
    ];
    node.send(joins.map(|(member, group)| membership("join", member, group)).into()).unwrap();
    node
}

fn revoke_all(subject: &str) -> Value {
    json!({"op": "revoke_all", "subject": subject})
}

#[test]
fn a_safeguard_refuses_a_leave_of_a_group_whose_own_relation_subtracts_its_members() {
    let mut node = Node::new();
    let model = ["group#member: [user,group#member]", "group#auditor: [user:*] but member"];
    node.model(&Model::parse(&model).json()).unwrap();
    node.bind();
    node.write(["user:* auditor group:ward"]).unwrap();
    node.send(json!([membership("join", "ana", "group/ward")])).unwrap();
    assert_eq!(node.check("user:ana auditor group:ward"), Ok(false));
    let leave = [inforce_ledger::Op::Leave { subject: "ana", group: "group/ward" }];
    let objection = node.ledger.objection(&leave, &[LiftsLockout], |_| false, |_| false);
    assert_eq!(objection.map(|it| it.hazard), Some(Hazard::LiftsBlock));
}

#[test]
fn safeguards_refuse_a_leave_that_lifts_a_block_and_the_suspension_of_an_unknown_name() {
    let mut node = bound_hospital();
    let firms = ["firm#member: [user]", "chart#owner: [firm]"];
    node.model(&Model::parse(&[&HOSPITAL[..], &firms].concat()).json()).unwrap();
    node.write(["user:bo member firm:x", "firm:x owner chart:1"]).unwrap();
    let suspend = |subject| json!({"op": "suspend", "subject": subject});
    let cases = [
        (membership("leave", "ana", "group/nights"), Some(Hazard::LiftsBlock)),
        (membership("leave", "group/nights", "group/agency"), Some(Hazard::LiftsBlock)),
        (membership("leave", "bo", "group/nights"), None),
        (membership("leave", "ana", "group/ward"), None),
        (suspend("firm:x"), None),
        (suspend("user:nobody"), Some(Hazard::UnknownSubject)),
        (suspend("group/ward"), None),
        (suspend("bo"), None),
    ];
    for (change, hazard) in cases {
        let request = WriteRequest::new(vec![serde_json::from_value(change.clone()).unwrap()]);
        let ops = Request::new(&request, "root").changes;
        let both = [UnknownSubject, LiftsLockout];
        let objection = node.ledger.objection(&ops, &both, |_| false, |_| false);
        assert_eq!(objection.map(|it| it.hazard), hazard, "{change}");
    }
    let receipt = node.receipt(json!([suspend("firm/x")]));
    assert_eq!(node.check("user:bo member firm:x"), Ok(true));
    assert_eq!((receipt.people_reached, receipt.reached_nobody), (Some(0), vec![0]));
}

#[test]
fn a_receipt_is_not_silent_about_a_permission_that_another_relation_subtracts() {
    let mut node = Node::new();
    let model = ["doc#viewer: [user,user:*]", "doc#may_ask: [user:*] but viewer"];
    node.model(&Model::parse(&model).json()).unwrap();
    node.write(["user:ana viewer doc:1", "user:bo viewer doc:2", "user:* viewer doc:2"]).unwrap();
    let delete = |tuple| change("delete_tuple", tuple);
    let changes = json!([revoke_all("ana"), delete("user:bo viewer doc:2")]);
    assert_eq!(node.receipt(changes).unchecked, [0, 1]);
    assert_eq!(node.check("user:ana viewer doc:1"), Ok(false));
    assert_eq!(node.warnings(delete("user:ana viewer doc:1")), ["lifted ?"]);
}

#[test]
fn the_receipt_of_a_model_that_ignores_a_block_says_so() {
    let model = |kinds: &str| {
        let lines = [&format!("doc#blocked: [{kinds}]"), "doc#reader: [user:*] but blocked"];
        json!({"op": "write_model", "store": "s", "definition": Model::parse(&lines).json()})
    };
    for (kinds, lifts) in [("user", false), ("user:*", true), ("user,user+low", false)] {
        let mut node = Node::new();
        node.send(json!([model("user,user+low,user:*")])).unwrap();
        node.write([r#"user:ana blocked doc:1+low+{"x":0}"#, "user:* reader doc:1"]).unwrap();
        let receipt = node.receipt(json!([model(kinds)]));
        assert_eq!(receipt.now_allowed.len(), usize::from(lifts), "{kinds}");
        assert_eq!(receipt.unverified == [0], lifts, "{kinds}");
        assert_eq!(receipt.unchecked, [0]);
        assert_eq!(node.check("user:ana reader doc:1"), Ok(lifts));
    }
}
