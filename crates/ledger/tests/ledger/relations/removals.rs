//! A ledger that ends edges and sweeps them late must be indistinguishable from one that removes them.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::Instant;

use inforce_api::{Change, WriteRequest, time};
use inforce_ledger::{Fact, Hazard, Request};
use rand::prelude::*;
use serde_json::{Value, json};

use super::access::{holders, permissions};
use super::naive::Model;
use super::{Node, change, given, parts};
use crate::replica::Replica;

const USERS: [&str; 3] = ["user:ana", "user:bo", "user:cy"];
const TEAMS: [&str; 2] = ["team:1", "team:2"];
const DOCS: [&str; 3] = ["doc:1", "doc:2", "doc:3"];

/// It has mirrors of both kinds, tombstones and conditions. Only the second follows `parent`.
fn model(follows_parents: bool) -> Value {
    let sees = if follows_parents { "reads or reads/parent" } else { "reads" };
    Model::parse(&[
        "team#member: [user,team#member]",
        "doc#parent: [doc]",
        "doc#reads: [user,user+low,user:*,team#member]",
        "doc#blocked: [user,user+low,team#member]",
        &format!("doc#sees: {sees} but blocked"),
    ])
    .json()
}

struct Twins {
    random: StdRng,
    /// One that removes everything at once, and one that removes next to nothing.
    nodes: [Node; 2],
}

impl Twins {
    fn new(seed: u64) -> Self {
        let mut nodes = [Node::new(), Node::new()];
        nodes[1].ledger.limit_removals(NonZeroUsize::MIN);
        nodes.iter_mut().for_each(|node| _ = node.model(&model(false)).unwrap());
        Self { random: StdRng::seed_from_u64(seed), nodes }
    }

    fn pick(&mut self, among: &[&'static str]) -> &'static str {
        among.choose(&mut self.random).unwrap()
    }

    fn change(&mut self) -> Value {
        let [user, team, inner, doc, parent] =
            [&USERS[..], &TEAMS, &TEAMS, &DOCS, &DOCS].map(|names| self.pick(names));
        let relation = self.pick(&["reads", "reads", "blocked"]);
        let tuple = match self.random.random_range(0..9) {
            0 => format!("{user} member {team}"),
            1 if inner != team => format!("{inner}#member member {team}"),
            2 => format!("{parent} parent {doc}"),
            3 => format!("{team}#member {relation} {doc}"),
            4 => format!("user:* reads {doc}"),
            5..7 => format!("{user} {relation} {doc}+low+{}", json!({"x": self.pick(&["0", "9"])})),
            _ => format!("{user} {relation} {doc}"),
        };
        let mut write = change("write_tuple", &tuple);
        write["old_condition"] = "remove".into();
        write["tombstone"] = (relation == "blocked" && tuple.contains("blocked")).into();
        match self.random.random_range(0..12) {
            0 => return json!({"op": "revoke_all", "subject": user}),
            5 => return json!({"op": "revoke_all", "subject": self.pick(&[team, team, doc, "*"])}),
            1 => return change("delete_tuple", tuple.split('+').next().unwrap()),
            2..5 => {}
            _ => write["tombstone"] = false.into(),
        }
        if self.random.random_ratio(2, 3) {
            write["expires_at"] =
                json!(time(self.nodes[0].now_ms + self.random.random_range(1..9)));
        }
        write
    }

    fn write(&mut self) {
        let changes = Value::from_iter((0..self.random.random_range(1..8)).map(|_| self.change()));
        let parsed: Vec<Change> = serde_json::from_value(changes.clone()).unwrap();
        let request = WriteRequest::new(parsed);
        let ops = Request::new(&request, "root").changes;
        let [plain, lazy] = self.nodes.each_mut().map(|node| {
            let mut receipt = node.ledger.baseline(&ops).receipt(&ops, node.now_ms);
            // Which example a finding gives depends on the ids.
            let findings = [&mut receipt.still_allowed, &mut receipt.now_allowed]
                .map(|it| BTreeSet::from_iter(it.drain(..).map(|it| it.change)));
            let outcome = node.send(changes.clone());
            (outcome, receipt.unchanged, findings, effects(node))
        });
        assert_eq!(plain, lazy, "{changes}");
    }

    fn expire(&mut self) {
        let passed = self.random.random_range(0..4);
        let [plain, lazy] = self.nodes.each_mut().map(|node| {
            node.now_ms += passed;
            node.ledger.expire(node.ledger.position().next(), node.now_ms).unwrap();
            effects(node)
        });
        assert_eq!(plain, lazy);
    }

    fn compare(&self) {
        let [plain, lazy] = self.nodes.each_ref().map(answers);
        assert_eq!(plain, lazy);
    }
}

/// What the audit trail would record of the last position.
fn effects(node: &mut Node) -> Vec<(Fact<String>, bool)> {
    let implied = node.ledger.take_effects().implied();
    let facts = implied.spelled_out(String::as_str).unwrap().into_iter();
    // A label begins with the id of its store, which is drawn at random.
    let without_store = |fact: Fact<&str>| Fact { action: &fact.action[26..], ..fact }.owned();
    let mut facts = Vec::from_iter(facts.map(|(fact, added)| (without_store(fact), added)));
    facts.sort();
    facts
}

/// The export, the lists and every check.
fn answers(node: &Node) -> BTreeSet<String> {
    let pin = node.ledger.pin();
    let exported = pin.export(pin.store("s").unwrap()).map(|it| json!(it));
    let tuples = exported.filter(|it| it["op"] == "write_tuple").map(|mut tuple| {
        tuple["store"].take();
        tuple.to_string()
    });
    let mut answers = BTreeSet::from_iter(tuples);
    answers.extend(DOCS.iter().flat_map(|doc| holders(node, doc, "sees", 3)));
    answers.extend(USERS.iter().flat_map(|user| permissions(node, user, 3, &|| false)));
    let context = given(&json!({"y": 1}), [""; 0]);
    let cache = Replica::of(&pin);
    for question in USERS.iter().flat_map(|user| DOCS.map(|doc| format!("{user} sees {doc}"))) {
        let allowed = cache.relates(parts(&question), &context);
        assert_eq!(node.check_given(None, &question, &context), Ok(allowed), "{question}");
        answers.insert(format!("{question}: {allowed}"));
    }
    answers
}

#[test]
fn tuples_that_have_ended_show_nowhere_while_they_wait_for_the_sweep() {
    let mut unswept = 0;
    for seed in 0..60 {
        println!("seed {seed}");
        let mut twins = Twins::new(seed);
        for round in 0..60 {
            match twins.random.random_range(0..10) {
                _ if round == 30 => {
                    twins.nodes.iter_mut().for_each(|node| _ = node.model(&model(true)).unwrap());
                }
                0..3 => twins.expire(),
                3 => twins.nodes[1].restart(),
                4 | 5 if twins.nodes[1].ledger.needs_sweep() => {
                    twins.nodes[1].sweep();
                    assert!(twins.nodes[1].ledger.take_effects().is_empty());
                }
                _ => twins.write(),
            }
            twins.compare();
            unswept += usize::from(twins.nodes[1].ledger.needs_sweep());
        }
        // Whatever has ended goes with its store, and leaves no name behind.
        let [_, mut node] = twins.nodes;
        node.send(json!([{"op": "delete_store", "store": "s"}])).unwrap();
        node.settle();
        assert_eq!(node.ledger.next_expiry(), None);
        assert_eq!(node.stored_names(), 0);
    }
    assert!(unswept > 1_500, "too narrow a test: {unswept}");
}

/// The size of the delta stands for the time that a node and a cache take.
#[test]
fn a_name_in_any_number_of_tuples_and_groups_is_offboarded_by_a_few_assignments() {
    const MANY: usize = 6_000;
    let mut node = Node::new();
    node.model(&model(true)).unwrap();
    node.write(["user:ana member team:1", "user:* reads doc:0", "user:ana reads doc:own"]).unwrap();
    node.write(["team:1#member blocked doc:0"]).unwrap();
    node.write((1..MANY).map(|n| format!("team:1#member reads doc:{n}"))).unwrap();
    let join = |n| json!({"op": "join", "subject": "team/1", "group": format!("group/{n}")});
    node.send((0..MANY).map(join).collect()).unwrap();

    let again = change("write_tuple", "team:1#member reads doc:2");
    let changes = json!([{"op": "revoke_all", "subject": "team/1"}, again]);
    let request = WriteRequest::new(serde_json::from_value(changes).unwrap());
    let position = node.ledger.position().next();
    let (_, delta) = node.ledger.apply(position, 0, &Request::new(&request, "root")).unwrap();
    assert!(delta.len() < 10, "{delta:?}");
    // All but one of the tuples are removed, one of them for a tombstone.
    assert_eq!(node.ledger.take_effects().implied().facts.len(), 2 * MANY);

    // A model that subtracted `reads` would make tombstones of the tuples that are not swept yet.
    assert_eq!(node.try_model(&model(false)), Err(Hazard::Sweeping));
    let mut tombstone = change("write_tuple", "team:2#member reads doc:1");
    tombstone["tombstone"] = true.into();
    assert_eq!(node.send(json!([tombstone])), Err(Hazard::Sweeping));
    loop {
        let sees = |doc| node.check(&format!("user:ana sees doc:{doc}")).unwrap();
        assert_eq!(["0", "1", "2", "own"].map(sees), [false, false, true, true]);
        assert_eq!(node.ledger.members_of("group/7", 1).count(), 0);
        if !node.ledger.needs_sweep() {
            break;
        }
        node.sweep();
    }
    assert!(node.stored_names() < 50);
}

/// The audit trail lists them, and would otherwise fall behind by a scan for each mass expiry.
#[test]
fn listing_a_mass_expiry_takes_no_longer_beside_grants_that_are_not_due() {
    let grant = |n: u64, unix_ms| json!({"op": "grant", "subject": n.to_string(), "action": "read", "resource": "ward", "expires_at": time(unix_ms)});
    let [alone, beside_many] = [0, 100_000].map(|not_due| {
        let mut node = Node::new();
        node.ledger.limit_removals(NonZeroUsize::MIN);
        let later = (0..not_due).map(|n| grant(2 + n, 1_000));
        node.send([grant(0, 2), grant(1, 1)].into_iter().chain(later).collect()).unwrap();
        node.ledger.expire(node.ledger.position().next(), 2).unwrap();
        let effects = node.ledger.take_effects();
        let list = |_| {
            let began = Instant::now();
            assert_eq!(effects.implied().names, ["", "0", "ward", "read", "1"]);
            began.elapsed()
        };
        (0..100).map(list).min().unwrap()
    });
    assert!(beside_many < 20 * alone, "{beside_many:?} against {alone:?}");
}

#[test]
fn a_request_may_replace_only_so_many_actions_of_roles() {
    let mut node = Node::new();
    let actions = Vec::from_iter((0..10_000).map(|n| n.to_string()));
    let define = |role: u32, actions: &[String]| json!({"op": "define_role", "role": format!("role/{role}"), "actions": actions});
    (0..26).for_each(|role| _ = node.send(json!([define(role, &actions)])).unwrap());
    let empty = |roles: std::ops::Range<u32>| Value::from_iter(roles.map(|it| define(it, &[])));
    assert_eq!(node.send(empty(0..26)), Err(Hazard::TooManyActions));
    assert_eq!(node.send(Value::from_iter((0..26).map(|_| define(0, &[])))), Ok(None));
    assert_eq!(node.send(empty(0..26)), Ok(None));
}

impl Node {
    /// How many names a cache would hold.
    fn stored_names(&self) -> usize {
        Replica::of(&self.ledger.pin()).names()
    }
}

#[test]
fn an_offboarding_beside_a_labels_first_tombstone_does_the_same_whatever_its_size() {
    let exports = Twins::new(0).nodes.map(|mut node| {
        node.model(&Model::parse(&["doc#reads: [user]", "doc#owns: [user]"]).json()).unwrap();
        node.write(DOCS.map(|doc| format!("user:ana owns {doc}"))).unwrap();
        let mut tombstone = change("write_tuple", "user:bo owns doc:1");
        tombstone["tombstone"] = true.into();
        node.send(json!([{"op": "revoke_all", "subject": "ana"}, tombstone])).unwrap();
        node.settle();
        let tombstones = node.exported().into_iter().filter(|it| it["tombstone"] == true);
        BTreeSet::from_iter(tombstones.map(|it| format!("{} {}", it["user"], it["object"])))
    });
    assert_eq!(exports[0], exports[1]);
    assert_eq!(exports[0].len(), 1 + DOCS.len());
}

#[test]
fn a_departure_ends_a_hold_before_any_sweep() {
    let [_, mut node] = Twins::new(0).nodes;
    node.write(DOCS.map(|doc| format!("user:ana reads {doc}"))).unwrap();
    node.settle();
    let mut replica = Replica::of(&node.ledger.pin());

    let offboarding = serde_json::from_value(json!({"op": "revoke_all", "subject": "user:ana"}));
    let request = WriteRequest::new(vec![offboarding.unwrap()]);
    let position = node.ledger.position().next();
    let (_, delta) = node.ledger.apply(position, 0, &Request::new(&request, "root")).unwrap();
    assert!(node.ledger.needs_sweep());
    assert!(replica.apply_under_hold(["user:ana", "reads", "doc:1"], &delta, position));
}
