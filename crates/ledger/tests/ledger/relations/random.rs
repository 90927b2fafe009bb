//! Random histories of models and tuples. Every answer, under every model, must be the naive one.

use std::collections::BTreeSet;

use inforce_api::Ulid;
use inforce_index::relate::Unanswerable;
use inforce_ledger::Hazard;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::naive::{Model, Rule};
use super::{Node, change, parts};

const TYPES: [&str; 2] = ["a", "b"];
const RELATIONS: [&str; 4] = ["p", "q", "r", "s"];
const IDS: [&str; 3] = ["1", "2", "3"];

struct History {
    random: StdRng,
    node: Node,
    models: Vec<(Ulid, Model)>,
    tuples: BTreeSet<String>,
}

impl History {
    fn pick(&mut self, among: &[&'static str]) -> &'static str {
        among.choose(&mut self.random).unwrap()
    }

    /// Refers only to earlier relations of the same object, so that most models are valid.
    fn rule(&mut self, earlier: &[&'static str], depth: u32) -> Rule {
        match self.random.random_range(0..if depth == 0 { 4 } else { 9 }) {
            2 => Rule::Computed(self.pick(earlier).into()),
            3 => Rule::From(self.pick(&RELATIONS).into(), "p".into()),
            4..6 => Rule::Any((0..3).map(|_| self.rule(earlier, depth - 1)).collect()),
            6 => Rule::All((0..2).map(|_| self.rule(earlier, depth - 1)).collect()),
            7..9 => Rule::But([(); 2].map(|()| self.rule(earlier, depth - 1)).into()),
            _ => Rule::This,
        }
    }

    fn write_model(&mut self) {
        let mut model = Model::default();
        for kind in TYPES {
            model.0.insert(format!("{kind}#p"), (Rule::This, TYPES.map(String::from).into()));
            for nth in 1..RELATIONS.len() {
                let name = format!("{kind}#{}", RELATIONS[nth]);
                let other = format!("{}#{}", self.pick(&TYPES), self.pick(&RELATIONS));
                let rule = self.rule(&RELATIONS[..nth], nth as u32 - 1);
                let optional = ["user:*", "a", &name, &other].map(String::from).into_iter();
                let kinds =
                    optional.filter(|_| self.random.random_ratio(2, 5)).chain(["user".into()]);
                let is_assignable = format!("{rule:?}").contains("This");
                model.0.insert(name, (rule, kinds.filter(|_| is_assignable).collect()));
            }
        }
        match self.node.model(&model.json()) {
            Ok(id) => self.models.push((id, model)),
            Err(Hazard::InvalidModel) => self.write_model(),
            Err(other) => panic!("{other:?}"),
        }
    }

    fn object(&mut self) -> String {
        format!("{}:{}", self.pick(&TYPES), self.pick(&IDS))
    }

    fn user(&mut self) -> String {
        match self.random.random_range(0..8) {
            0 => "user:*".into(),
            1..3 => self.object(),
            3..6 => format!("{}#{}", self.object(), self.pick(&RELATIONS)),
            _ => format!("user:{}", self.pick(&IDS)),
        }
    }

    fn write_or_delete(&mut self) {
        if self.random.random_ratio(1, 20)
            && let Some(tuple) = self.tuples.iter().choose(&mut self.random).cloned()
        {
            self.node.send(json!([change("delete_tuple", &tuple)])).unwrap();
            self.tuples.remove(&tuple);
        }
        let tuple = format!("{} {} {}", self.user(), self.pick(&RELATIONS), self.object());
        let [user, relation, object] = parts(&tuple);
        let is_valid =
            self.models.last().unwrap().1.admits(&tuple) && user != format!("{object}#{relation}");
        assert_eq!(self.node.write([&tuple]).is_ok(), is_valid, "{tuple}");
        self.tuples.extend(is_valid.then_some(tuple));
    }

    /// Counts the allows, the denials and the checks that were too complex.
    fn compare(&mut self, counts: &mut [usize; 3]) {
        let objects =
            TYPES.map(|kind| ["1", "2", "3", "new"].map(|id| format!("{kind}:{id}"))).concat();
        for user in [self.user(), self.user(), self.user(), "user:new".into(), "a:new#q".into()] {
            for (id, model) in &self.models {
                let allowed = model.allowed(&self.tuples, &objects, &user);
                for (object, relation) in objects.iter().flat_map(|it| RELATIONS.map(|r| (it, r))) {
                    let question = format!("{user} {relation} {object}");
                    let expected = allowed.contains(&format!("{object}#{relation}"));
                    match self.node.check_pinned(Some(id), &question) {
                        Err(Unanswerable::TooComplex) => counts[2] += 1,
                        answer => {
                            assert_eq!(
                                answer,
                                Ok(expected),
                                "{question}\n{model:?}\n{:?}",
                                self.tuples
                            );
                            counts[usize::from(!expected)] += 1;
                        }
                    }
                }
            }
        }
    }
}

#[test]
fn random_models_agree_with_a_naive_evaluator() {
    let (mut counts, mut sweeps) = ([0; 3], 0);
    for seed in 0..150 {
        let (random, node) = (StdRng::seed_from_u64(seed), Node::new());
        let mut history = History { random, node, models: Vec::new(), tuples: BTreeSet::new() };
        for round in 0..3 {
            history.write_model();
            (0..50).for_each(|_| history.write_or_delete());
            if round == seed % 3 {
                history.node.restart();
            }
            history.compare(&mut counts);
        }
        sweeps += history.node.sweeps;
    }
    let [allowed, denied, too_complex] = counts;
    println!("{allowed} allowed, {denied} denied, {too_complex} too complex, {sweeps} copies");
    assert!(
        allowed > denied / 20 && too_complex < denied / 100 && sweeps > 10,
        "too narrow a test"
    );
}
