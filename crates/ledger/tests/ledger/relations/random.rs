//! Random histories of models and tuples. Every answer, under every model, must be the naive one.

mod filters;

use std::collections::{BTreeMap, BTreeSet};

use inforce_api::Ulid;
use inforce_index::relate::{Scope, Unanswerable};
use inforce_ledger::{Hazard, ListError, Selection, TupleCursor, UserKind};
use inforce_model::Tuple;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::access::{holders, permissions};
use super::naive::{Model, NO, Rule, UNDECIDED, YES, condition};
use super::{Node, change, given, parts};

const TYPES: [&str; 2] = ["a", "b"];
const RELATIONS: [&str; 4] = ["p", "q", "r", "s"];
const IDS: [&str; 3] = ["1", "2", "3"];

struct History {
    random: StdRng,
    node: Node,
    models: Vec<(Ulid, Model)>,
    tuples: BTreeSet<String>,
    /// Those of the `tuples` that are tombstones, without their conditions.
    tombstones: BTreeSet<String>,
    has_conditions: bool,
}

impl History {
    fn new(seed: u64, has_conditions: bool) -> Self {
        let random = StdRng::seed_from_u64(seed);
        let node = Node::new();
        Self {
            random,
            node,
            models: Vec::new(),
            tuples: BTreeSet::new(),
            tombstones: BTreeSet::new(),
            has_conditions,
        }
    }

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
        if self.has_conditions {
            model.0.values_mut().for_each(|(_, kinds)| self.add_conditions(kinds));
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
            self.tombstones.remove(&tuple);
        }
        let tuple = format!("{} {} {}", self.user(), self.pick(&RELATIONS), self.object());
        let [user, relation, object] = parts(&tuple);
        let is_valid =
            self.models.last().unwrap().1.admits(&tuple) && user != format!("{object}#{relation}");
        assert_eq!(self.node.write([&tuple]).is_ok(), is_valid, "{tuple}");
        if is_valid {
            self.tombstones.remove(&tuple);
            self.tuples.insert(tuple);
        }
    }

    /// Writes a userset or a link, if the newest model admits it.
    fn tangle(&mut self) {
        let tuple = match self.pick(&RELATIONS) {
            "p" => format!("{} p {}", self.object(), self.object()),
            relation => {
                format!("{}#{} {relation} {}", self.object(), self.pick(&RELATIONS), self.object())
            }
        };
        if self.node.write([&tuple]).is_ok() {
            self.tombstones.remove(&tuple);
            self.tuples.insert(tuple);
        }
    }

    /// Makes tombstones of some of the tuples that the newest model admits.
    fn bury(&mut self) {
        let admitted = self.tuples.iter().filter(|it| self.models.last().unwrap().1.admits(it));
        for tuple in admitted.filter(|_| self.random.random_ratio(1, 5)) {
            let mut change = change("write_tuple", tuple);
            change["tombstone"] = true.into();
            self.node.send(json!([change])).unwrap();
            self.tombstones.insert(key(tuple).to_owned());
        }
    }

    fn live(&self) -> BTreeSet<String> {
        &self.tuples - &self.tombstones
    }

    /// Counts the allows, the denials and the checks that were too complex.
    fn compare(&mut self, counts: &mut [usize; 3]) {
        let objects =
            TYPES.map(|kind| ["1", "2", "3", "new"].map(|id| format!("{kind}:{id}"))).concat();
        let live = self.live();
        for user in [self.user(), self.user(), self.user(), "user:new".into(), "a:new#q".into()] {
            for (id, model) in &self.models {
                let allowed = model.allowed(&self.tuples, &self.tombstones, &objects, &user);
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
                            self.node.check_reason(id, &question, &live, &self.tombstones);
                        }
                    }
                }
            }
        }
    }
}

/// Lists and pages. Each method says how many entries it has compared.
impl History {
    fn compare_lists(&mut self) -> usize {
        let objects =
            TYPES.map(|kind| ["1", "2", "3", "new"].map(|id| format!("{kind}:{id}"))).concat();
        let kinds = [("user", None), ("a", None), (self.pick(&TYPES), Some(self.pick(&RELATIONS)))];
        let (id, model) = self.models.choose(&mut self.random).unwrap();
        let pin = self.node.ledger.pin();
        let mut lister =
            pin.lister(Scope { model: Some(id), ..Scope::new("s") }, &|| false).unwrap();
        let mut compared = 0;
        for (kind, userset) in kinds {
            let allowed = BTreeMap::from_iter(["1", "2", "3", "new"].map(|id| {
                let user = format!(
                    "{kind}:{id}{}",
                    userset.map(|it| format!("#{it}")).unwrap_or_default()
                );
                (id, (model.allowed(&self.tuples, &self.tombstones, &objects, &user), user))
            }));
            for (object, relation) in objects.iter().flat_map(|it| RELATIONS.map(|r| (it, r))) {
                let users = lister.users(UserKind { kind, relation: userset }, relation, object);
                for (&id, (goals, user)) in &allowed {
                    let expected = goals.contains(&format!("{object}#{relation}"));
                    let has = |ids: &[String], id: &str| ids.iter().any(|it| it == id);
                    let by_object =
                        lister.objects(user, relation, &object[..1]).map(|it| has(&it, object));
                    let by_user = users.as_ref().map_err(|&why| why).map(|users| {
                        has(&users.allowed, id)
                            || has(&users.allowed, "*") && !has(&users.excluded, id)
                    });
                    for listed in [by_object, by_user] {
                        if listed != Err(ListError::Unanswerable(Unanswerable::TooComplex)) {
                            let question = format!("{user} {relation} {object}");
                            assert_eq!(
                                listed,
                                Ok(expected),
                                "{question}\n{model:?}\n{:?}",
                                self.tuples
                            );
                            compared += usize::from(expected);
                        }
                    }
                }
            }
        }
        compared
    }

    fn compare_pages(&mut self) -> usize {
        let Some(example) = self.tuples.iter().choose(&mut self.random).cloned() else { return 0 };
        let [user, relation, object] = parts(&example);
        let Tuple { user: who, object: what, .. } = super::tuple(&example);
        let selections = [
            (Selection::All, [""; 3]),
            (Selection::On { object: what, relation: None, user: None }, ["", "", object]),
            (
                Selection::On { object: what, relation: Some(relation), user: None },
                ["", relation, object],
            ),
            (Selection::On { object: what, relation: None, user: Some(who) }, [user, "", object]),
            (Selection::Of { user: who, relation: None, kind: what.kind }, [user, "", what.kind]),
        ];
        let pin = self.node.ledger.pin();
        let mut compared = 0;
        for (selection, [user, relation, object]) in selections {
            let mut listed = Vec::new();
            let mut next = Some(TupleCursor::default());
            while let Some(start) = next {
                let page;
                (page, next) = pin.tuples(pin.store("s").unwrap(), selection, start, 2);
                listed.extend(
                    page.iter().map(|it| format!("{} {} {}", it.user, it.relation, it.object)),
                );
            }
            listed.sort_unstable();
            let is_selected = |tuple: &&String| {
                let [its_user, its_relation, its_object] = parts(tuple);
                ["", its_user].contains(&user)
                    && ["", its_relation].contains(&relation)
                    && its_object.starts_with(object)
            };
            assert_eq!(listed, Vec::from_iter(self.live().iter().filter(is_selected).cloned()));
            compared += listed.len();
        }
        compared
    }
}

/// The same with conditions. A tuple's text then ends in its condition and its context.
impl History {
    fn add_conditions(&mut self, kinds: &mut Vec<String>) {
        let choices: [&[&str]; 6] =
            [&[""], &[""], &["+divides"], &["+low"], &["", "+low"], &["+low", "+divides"]];
        for kind in std::mem::take(kinds) {
            kinds.extend(
                choices.choose(&mut self.random).unwrap().iter().map(|it| format!("{kind}{it}")),
            );
        }
    }

    fn context(&mut self, keys: &[&'static str], chance: f64) -> Value {
        let mut value = || self.random.random_bool(chance).then(|| self.random.random_range(0..4));
        Value::from_iter(keys.iter().filter_map(|&key| Some((key, value()?))))
    }

    /// Mostly the user of a tuple that has a condition, since only somebody's own way can fail.
    fn busy_user(&mut self) -> String {
        let conditional = self.tuples.iter().filter(|it| it.contains('+')).choose(&mut self.random);
        match conditional.filter(|_| self.random.random_ratio(7, 8)) {
            Some(tuple) => parts(key(tuple))[0].to_owned(),
            None => self.user(),
        }
    }

    fn conditional_tuple(&mut self) -> String {
        let tuple = format!("{} {} {}", self.user(), self.pick(&RELATIONS), self.object());
        match self.random.random_range(0..4) {
            0 => format!("{tuple}+low+{}", self.context(&["x"], 0.25)),
            1 => format!("{tuple}+divides+{}", self.context(&["x", "y"], 0.25)),
            _ => tuple,
        }
    }

    /// Writes and deletes a few tuples in one request, in which the last change to each wins.
    fn change_conditional(&mut self) {
        let mut changes = Vec::new();
        for _ in 0..8 {
            let mut tuple = self.conditional_tuple();
            if self.random.random_ratio(1, 3)
                && let Some(old) = self.tuples.iter().choose(&mut self.random)
            {
                tuple = tuple.replacen(key(&tuple), key(old), 1);
            }
            let [user, relation, object] = parts(key(&tuple));
            if self.random.random_ratio(1, 10) {
                changes.push(change("delete_tuple", key(&tuple)));
                self.tombstones.remove(key(&tuple));
                self.tuples.retain(|it| key(it) != key(&tuple));
            } else if self.models.last().unwrap().1.admits(&tuple)
                && user != format!("{object}#{relation}")
            {
                let mut write = change("write_tuple", &tuple);
                write["old_condition"] = "remove".into();
                changes.push(write);
                self.tombstones.remove(key(&tuple));
                self.tuples.retain(|it| key(it) != key(&tuple));
                self.tuples.insert(tuple);
            } else {
                assert!(self.node.write([&tuple]).is_err(), "{tuple}");
            }
        }
        self.node.send(changes.into()).unwrap();
    }

    /// Counts the allows, the denials, the failed conditions and the checks that were too complex.
    fn compare_given(&mut self, (id, model): &(Ulid, Model), counts: &mut [usize; 4]) {
        let objects =
            TYPES.map(|kind| ["1", "2", "3", "new"].map(|id| format!("{kind}:{id}"))).concat();
        // Only contextual tuples mention the names `new`.
        let (from, to) = *[(":3", ":3"), (":3", ":new")].choose(&mut self.random).unwrap();
        let user = self.busy_user().replace(from, to);
        let context = self.context(&["x", "y"], 0.15);
        let extra = Vec::from_iter((0..self.random.random_range(0..3) * 10).map(|_| {
            self.conditional_tuple()
                .replace(&format!("a{from}"), &format!("a{to}"))
                .replace(&format!("user{from}"), &format!("user{to}"))
        }));
        let extra =
            BTreeMap::from_iter(extra.iter().filter(|it| model.admits(it)).map(|it| (key(it), it)));
        let stored = self.tuples.iter().filter(|it| !extra.contains_key(key(it)));
        let tuples =
            Vec::from_iter(stored.filter(|it| model.has_label(it)).chain(extra.values().copied()));
        let holds = |tuple: &str| match tuple.split('+').collect::<Vec<_>>()[..] {
            _ if !model.admits(tuple) => UNDECIDED,
            [_, name, own] => condition(name, &own.parse().unwrap(), &context),
            _ => YES,
        };
        let displaces = |tuple: &str| {
            let stored = self.tuples.iter().find(|it| key(it) == key(tuple));
            stored.is_some_and(|it| model.has_label(it) && holds(it) != NO)
        };
        let [exact, if_true, if_false] = [UNDECIDED, YES, NO].map(|failed| {
            let judged = tuples.iter().map(|tuple| {
                let value = match holds(tuple) {
                    UNDECIDED if model.admits(tuple) => failed,
                    NO if displaces(tuple) => UNDECIDED,
                    value => value,
                };
                let is_buried =
                    self.tombstones.contains(key(tuple)) && !extra.contains_key(key(tuple));
                (parts(key(tuple)), if is_buried { value.min(UNDECIDED) } else { value })
            });
            model.values(&Vec::from_iter(judged), &objects, &user)
        });
        let given = given(&context, extra.values());
        for (goal, &value) in &exact {
            let (object, relation) = goal.split_once('#').unwrap();
            let answer =
                self.node.check_given(Some(id), &format!("{user} {relation} {object}"), &given);
            let (is_right, count) = match answer {
                Ok(true) => (value == YES, 0),
                // Nor may a denial hide an error that could have gone either way.
                Ok(false) => (![value, if_true[goal], if_false[goal]].contains(&YES), 1),
                Err(Unanswerable::MissingParameter(_) | Unanswerable::ConditionFailed) => {
                    (value == UNDECIDED, 2)
                }
                Err(why) => (why == Unanswerable::TooComplex, 3),
            };
            assert!(
                is_right,
                "{user} {goal}: {answer:?} for {value}\n{context}\n{model:?}\n{tuples:?}"
            );
            counts[count] += 1;
        }
    }
}

fn key(tuple: &str) -> &str {
    tuple.split('+').next().unwrap()
}

/// Few objects and many usersets and links, so that most checks meet several cycles at once.
#[test]
fn random_tangles_agree_with_a_naive_evaluator() {
    let mut counts = [0; 3];
    for seed in 0..150 {
        let mut history = History::new(seed, false);
        history.write_model();
        for _ in 0..3 {
            (0..100).for_each(|_| history.tangle());
            (0..8).for_each(|_| history.write_or_delete());
            if seed % 2 == 1 {
                history.bury();
            }
            history.compare(&mut counts);
        }
    }
    let [allowed, denied, too_complex] = counts;
    println!("{allowed} allowed, {denied} denied, {too_complex} too complex");
    assert!(allowed > denied / 20 && too_complex == 0);
}

#[test]
fn random_conditions_and_contextual_tuples_agree_with_a_naive_evaluator() {
    let mut counts = [0; 4];
    for seed in 0..150 {
        let mut history = History::new(seed, true);
        for round in 0..3 {
            // The first model of every third history has no condition, and admits no later one.
            history.has_conditions = round > 0 || seed % 3 > 0;
            history.write_model();
            (0..60).for_each(|_| history.change_conditional());
            if seed % 2 == 1 {
                history.bury();
            }
            if round == seed % 3 {
                history.node.restart();
            }
            for model in history.models.clone() {
                (0..4).for_each(|_| history.compare_given(&model, &mut counts));
            }
        }
    }
    let [allowed, denied, failed, too_complex] = counts;
    println!("{allowed} allowed, {denied} denied, {failed} failed, {too_complex} too complex");
    assert!(allowed.min(failed) > denied / 30 && too_complex < denied / 100, "too narrow a test");
}

#[test]
fn random_models_agree_with_a_naive_evaluator() {
    let mut counts = [0; 3];
    let mut sweeps = 0;
    for seed in 0..150 {
        let mut history = History::new(seed, false);
        for round in 0..3 {
            history.write_model();
            (0..50).for_each(|_| history.write_or_delete());
            if seed % 2 == 1 {
                history.bury();
            }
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

#[test]
fn random_lists_and_pages_agree_with_a_naive_evaluator() {
    let mut listed = 0;
    let mut paged = 0;
    for seed in 0..100 {
        let mut history = History::new(seed, false);
        for _ in 0..3 {
            history.write_model();
            (0..50).for_each(|_| history.write_or_delete());
            if seed % 2 == 1 {
                history.bury();
            }
            listed += history.compare_lists();
            paged += history.compare_pages();
        }
    }
    println!("{listed} entries of lists, {paged} of pages");
    assert!(listed.min(paged) > 5_000, "too narrow a test");
}

#[test]
fn random_permissions_and_holders_agree_with_a_naive_evaluator() {
    let objects = TYPES.map(|kind| IDS.map(|id| format!("{kind}:{id}"))).concat();
    let mut compared = 0;
    for seed in 0..1_000 {
        let mut history = History::new(seed, false);
        history.write_model();
        (0..80).for_each(|_| history.write_or_delete());
        if seed % 2 == 1 {
            history.bury();
        }
        let user = history.user();
        let History { node, models, tuples, tombstones, .. } = &history;
        let allowed = models[0].1.allowed(tuples, tombstones, &objects, &user);
        let of_user = permissions(node, &user, 3, &|| false);
        for (object, relation) in objects.iter().flat_map(|it| RELATIONS.map(|r| (it, r))) {
            let row = format!("s: {user} {relation} {object}");
            let is_own = user.starts_with(&format!("{object}#"));
            let expected = allowed.contains(&format!("{object}#{relation}")) && !is_own;
            let says = |lines: &[String], row: &str| {
                let is_left_out = lines.contains(&format!("{row} is too_complex"));
                (!is_left_out).then(|| lines.iter().any(|line| line == row))
            };
            assert_ne!(says(&of_user, &row), Some(!expected), "seed {seed}: {row}");
            let of_object = holders(node, object, relation, 3);
            let wildcard = says(&of_object, &format!("s: user:* {relation} {object}"));
            let may_stand_in = expected && user.starts_with("user:") && wildcard != Some(false);
            let is_right = may_stand_in || says(&of_object, &row) != Some(!expected);
            assert!(is_right, "seed {seed}: {row}");
            compared += usize::from(expected);
        }
    }
    assert!(compared > 300, "too narrow a test: {compared}");
}

/// A user whom no tuple below a relation names is not counted beside the wildcard.
#[test]
fn random_diffs_agree_with_checks_under_the_model_once_it_is_written() {
    let mut totals = [0; 3];
    for seed in 0..200 {
        let has_conditions = seed % 4 > 1;
        let mut history = History::new(seed, has_conditions);
        let mut twin = History::new(seed + 1_000, has_conditions);
        history.write_model();
        twin.write_model();
        let change =
            if has_conditions { History::change_conditional } else { History::write_or_delete };
        (0..80).for_each(|_| change(&mut history));
        if seed % 2 == 1 {
            history.bury();
        }
        let proposed = twin.models[0].1.json();
        let diff = history.node.diff(&proposed, inforce_ledger::Pin::DIFF_WORK);
        let ids = [history.models[0].0.clone(), history.node.model(&proposed).unwrap()];
        let kinds = TYPES.into_iter().chain(["user"]);
        let users = Vec::from_iter(kinds.flat_map(|kind| IDS.map(|id| format!("{kind}:{id}"))));
        for (kind, relation) in TYPES.into_iter().flat_map(|kind| RELATIONS.map(|it| (kind, it))) {
            let outcomes = |user: &str| {
                IDS.map(|id| {
                    let question = format!("{user} {relation} {kind}:{id}");
                    match ids
                        .each_ref()
                        .map(|it| history.node.check_pinned(Some(it), &question).ok())
                    {
                        [Some(false), Some(true)] => Some(0),
                        [Some(true), Some(false)] => Some(1),
                        [None, _] | [_, None] => Some(2),
                        _ => None,
                    }
                })
            };
            let everybody = outcomes("user:*");
            let [mut least, mut most] = [[0; 3]; 2];
            for user in users.iter().map(String::as_str).chain(["user:*"]) {
                let own = outcomes(user);
                let is_sure = user == "user:*" || !user.starts_with("user:") || own != everybody;
                for outcome in own.into_iter().flatten() {
                    least[outcome] += u64::from(is_sure);
                    most[outcome] += 1;
                }
            }
            let name = format!("{kind}#{relation}");
            let Some(found) = diff.relations.iter().find(|it| it.relation == name) else {
                assert_eq!(most[..2], [0, 0], "seed {seed}: {name} is said to be unchanged");
                continue;
            };
            for (nth, counted) in [&found.gained, &found.lost, &found.undecided].iter().enumerate()
            {
                let range = least[nth]..=most[nth];
                assert!(
                    range.contains(&counted.checks),
                    "seed {seed}: {range:?} of {nth}, {found:?}"
                );
                totals[nth] += counted.checks;
            }
        }
        assert!(!diff.is_sampled);
    }
    assert!(totals.iter().all(|&it| it > 200), "too narrow a test: {totals:?}");
}
