//! A model as a tree, and the slow, obvious evaluator: a fixed point over every object and relation.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use super::parts;

#[derive(Clone, Debug)]
pub(super) enum Rule {
    This,
    Computed(String),
    /// A relation, from a tupleset.
    From(String, String),
    Any(Vec<Rule>),
    All(Vec<Rule>),
    But(Box<[Rule; 2]>),
}

/// For each `type#relation`, its rule and the kinds of user that it admits.
#[derive(Clone, Debug, Default)]
pub(super) struct Model(pub(super) BTreeMap<String, (Rule, Vec<String>)>);

/// Kleene's logic, in which union is the maximum and intersection the minimum.
const NO: i8 = -1;
const UNDECIDED: i8 = 0;
const YES: i8 = 1;

impl Model {
    /// Reads lines such as `doc#viewer: [user,group#member] or viewer/parent but blocked`, where
    /// operators apply from left to right and `viewer/parent` is `viewer from parent`.
    pub(super) fn parse(lines: &[&str]) -> Self {
        let definition = |line: &&str| {
            let (name, text) = line.split_once(": ").unwrap();
            let (mut words, mut kinds) = (text.split(' '), Vec::new());
            let mut operand = |word: &str| match (word.strip_prefix('['), word.split_once('/')) {
                (Some(list), _) => {
                    kinds = list.trim_end_matches(']').split(',').map(String::from).collect();
                    Rule::This
                }
                (_, Some((relation, tupleset))) => Rule::From(relation.into(), tupleset.into()),
                _ => Rule::Computed(word.into()),
            };
            let mut rule = operand(words.next().unwrap());
            while let Some((operator, word)) = words.next().zip(words.next()) {
                rule = match (operator, [rule, operand(word)]) {
                    ("or", both) => Rule::Any(both.into()),
                    ("and", both) => Rule::All(both.into()),
                    (_, both) => Rule::But(both.into()),
                };
            }
            (name.to_owned(), (rule, kinds))
        };
        Self(lines.iter().map(definition).collect())
    }

    pub(super) fn json(&self) -> Value {
        let restriction = |text: &String| match text.split_once(['#', ':']) {
            Some((kind, "*")) => json!({"type": kind, "wildcard": {}}),
            Some((kind, relation)) => json!({"type": kind, "relation": relation}),
            None => json!({"type": text}),
        };
        let mut types = BTreeMap::from([("user", json!({"type": "user"}))]);
        for (name, (rule, kinds)) in &self.0 {
            let (kind, relation) = name.split_once('#').unwrap();
            let definition = types.entry(kind).or_insert(json!({"type": kind}));
            definition["relations"][relation] = rule.json();
            definition["metadata"]["relations"][relation]["directly_related_user_types"] =
                kinds.iter().map(restriction).collect();
        }
        json!({"schema_version": "1.1", "type_definitions": Vec::from_iter(types.values())})
    }

    pub(super) fn admits(&self, tuple: &str) -> bool {
        let [user, relation, object] = parts(tuple);
        let kind = match user.split_once('#') {
            Some((object, relation)) => definition(object, relation),
            None if user.ends_with(":*") => user.to_owned(),
            None => type_of(user).to_owned(),
        };
        self.0.get(&definition(object, relation)).is_some_and(|(_, kinds)| kinds.contains(&kind))
    }

    /// Every `object#relation` that `user` has.
    pub(super) fn allowed(
        &self,
        tuples: &BTreeSet<String>,
        objects: &[String],
        user: &str,
    ) -> BTreeSet<String> {
        let tuples = Vec::from_iter(tuples.iter().filter(|it| self.admits(it)).map(|it| parts(it)));
        let mut values = BTreeMap::new();
        for (name, object) in
            self.0.keys().flat_map(|name| objects.iter().map(move |it| (name, it)))
        {
            if let Some(relation) = name.strip_prefix(&definition(object, "")) {
                // A plain group is a set, so its cycles add nobody.
                let start = if self.is_plain(name, &self.0[name].0) { NO } else { UNDECIDED };
                values.insert(format!("{object}#{relation}"), start);
            }
        }
        // Sets first: they depend on nothing else, and rise from `NO` while the rest must not fall.
        for only_sets in [true, false] {
            loop {
                let round = Round { tuples: &tuples, values: &values, user };
                let next = BTreeMap::from_iter(values.iter().map(|(goal, &value)| {
                    let (object, relation) = goal.split_once('#').unwrap();
                    let name = definition(object, relation);
                    let (rule, _) = &self.0[&name];
                    let waits = only_sets && !self.is_plain(&name, rule);
                    let value = if waits { value } else { round.value(rule, object, relation) };
                    (goal.clone(), if goal == user { YES } else { value })
                }));
                if std::mem::replace(&mut values, next) == values {
                    break;
                }
            }
        }
        values.into_iter().filter(|&(_, value)| value == YES).map(|(goal, _)| goal).collect()
    }

    fn is_plain(&self, name: &str, rule: &Rule) -> bool {
        match rule {
            Rule::This => self.0[name].1.iter().all(|it| it == name || !it.contains(['#', ':'])),
            Rule::Any(rules) => rules.iter().all(|rule| self.is_plain(name, rule)),
            _ => false,
        }
    }
}

struct Round<'a> {
    tuples: &'a [[&'a str; 3]],
    values: &'a BTreeMap<String, i8>,
    user: &'a str,
}

impl Round<'_> {
    fn value(&self, rule: &Rule, object: &str, relation: &str) -> i8 {
        let of = |goal: &str| self.values.get(goal).copied().unwrap_or(NO);
        let best = |relation: &str, value: &dyn Fn(&str) -> i8| {
            let tuples = self.tuples.iter().filter(|it| it[1..] == [relation, object]);
            tuples.map(|it| value(it[0])).max().unwrap_or(NO)
        };
        let each = |rules: &[Rule]| {
            Vec::from_iter(rules.iter().map(|it| self.value(it, object, relation)))
        };
        let wildcard = (!self.user.contains('#')).then(|| format!("{}:*", type_of(self.user)));
        match rule {
            Rule::This => best(relation, &|user| {
                if user == self.user || Some(user) == wildcard.as_deref() { YES } else { of(user) }
            }),
            Rule::Computed(other) => of(&format!("{object}#{other}")),
            Rule::From(other, tupleset) => best(tupleset, &|link| of(&format!("{link}#{other}"))),
            Rule::Any(rules) => each(rules).into_iter().max().unwrap(),
            Rule::All(rules) => each(rules).into_iter().min().unwrap(),
            Rule::But(sides) => each(&sides[..1])[0].min(-each(&sides[1..])[0]),
        }
    }
}

impl Rule {
    fn json(&self) -> Value {
        let named = |relation| json!({"relation": relation});
        let children =
            |rules: &[Self]| json!({"child": Value::from_iter(rules.iter().map(Self::json))});
        match self {
            Self::This => json!({"this": {}}),
            Self::Computed(relation) => json!({"computedUserset": named(relation)}),
            Self::From(relation, tupleset) => {
                json!({"tupleToUserset": {"tupleset": named(tupleset), "computedUserset": named(relation)}})
            }
            Self::Any(rules) => json!({"union": children(rules)}),
            Self::All(rules) => json!({"intersection": children(rules)}),
            Self::But(sides) => {
                json!({"difference": {"base": sides[0].json(), "subtract": sides[1].json()}})
            }
        }
    }
}

fn type_of(object: &str) -> &str {
    object.split_once(':').unwrap().0
}

fn definition(object: &str, relation: &str) -> String {
    format!("{}#{relation}", type_of(object))
}
