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

/// For each `type#relation`, its rule and the kinds of user that it admits. A kind may end in one of
/// the [`CONDITIONS`], as in `user:*+low`.
#[derive(Clone, Debug, Default)]
pub(super) struct Model(pub(super) BTreeMap<String, (Rule, Vec<String>)>);

/// Kleene's logic, in which union is the maximum and intersection the minimum.
pub(super) const NO: i8 = -1;
pub(super) const UNDECIDED: i8 = 0;
pub(super) const YES: i8 = 1;

/// Each condition's name, its integer parameters and its expression.
const CONDITIONS: [(&str, &[&str], &str); 2] =
    [("low", &["x"], "x < 2"), ("divides", &["x", "y"], "x % y == 0")];

/// What those come to. An error is `UNDECIDED`.
pub(super) fn condition(name: &str, own: &Value, asked: &Value) -> i8 {
    let [x, y] = ["x", "y"].map(|key| own.get(key).or(asked.get(key)).and_then(Value::as_i64));
    match (name, x, y) {
        ("low", Some(x), _) => {
            if x < 2 {
                YES
            } else {
                NO
            }
        }
        ("divides", Some(x), Some(y @ 1..)) => {
            if x % y == 0 {
                YES
            } else {
                NO
            }
        }
        _ => UNDECIDED,
    }
}

impl Model {
    /// Reads lines such as `doc#viewer: [user,group#member] or viewer/parent but blocked`, where
    /// operators apply from left to right and `viewer/parent` is `viewer from parent`.
    pub(super) fn parse(lines: &[&str]) -> Self {
        let definition = |line: &&str| {
            let (name, text) = line.split_once(": ").unwrap();
            let mut words = text.split(' ');
            let mut kinds = Vec::new();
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
        let restriction = |text: &String| {
            let (text, condition) = text.split_once('+').unwrap_or((text, ""));
            match text.split_once(['#', ':']) {
                Some((kind, "*")) => json!({"type": kind, "wildcard": {}, "condition": condition}),
                Some((kind, relation)) => {
                    json!({"type": kind, "relation": relation, "condition": condition})
                }
                None => json!({"type": text, "condition": condition}),
            }
        };
        let conditions = CONDITIONS.map(|(name, parameters, expression)| {
            let typed = parameters.iter().map(|&it| (it, json!({"type_name": "TYPE_NAME_INT"})));
            (name, json!({"name": name, "expression": expression, "parameters": Value::from_iter(typed)}))
        });
        let mut types = BTreeMap::from([("user", json!({"type": "user"}))]);
        for (name, (rule, kinds)) in &self.0 {
            let (kind, relation) = name.split_once('#').unwrap();
            let definition = types.entry(kind).or_insert(json!({"type": kind}));
            definition["relations"][relation] = rule.json();
            definition["metadata"]["relations"][relation]["directly_related_user_types"] =
                kinds.iter().map(restriction).collect();
        }
        let types = Vec::from_iter(types.values());
        let conditions = Value::from_iter(conditions);
        json!({"schema_version": "1.1", "type_definitions": types, "conditions": conditions})
    }

    pub(super) fn admits(&self, tuple: &str) -> bool {
        let condition = tuple.split('+').nth(1).unwrap_or_default();
        self.conditions_for(tuple).any(|it| it == condition)
    }

    /// Whether it admits the tuple's kind of user there, with whatever condition.
    pub(super) fn has_label(&self, tuple: &str) -> bool {
        self.conditions_for(tuple).next().is_some()
    }

    /// The conditions that it admits on the tuple. An empty name stands for none.
    fn conditions_for(&self, tuple: &str) -> impl Iterator<Item = &str> {
        let [user, relation, object] = parts(tuple.split('+').next().unwrap());
        let kind = match user.split_once('#') {
            Some((object, relation)) => definition(object, relation),
            None if user.ends_with(":*") => user.to_owned(),
            None => type_of(user).to_owned(),
        };
        let kinds = self.0.get(&definition(object, relation)).into_iter().flat_map(|it| &it.1);
        let kinds = kinds.map(|it| it.split_once('+').unwrap_or((it, "")));
        kinds.filter(move |it| it.0 == kind).map(|it| it.1)
    }

    /// Every `object#relation` that `user` has.
    pub(super) fn allowed(
        &self,
        tuples: &BTreeSet<String>,
        tombstones: &BTreeSet<String>,
        objects: &[String],
        user: &str,
    ) -> BTreeSet<String> {
        let value = |tuple| if tombstones.contains(tuple) { UNDECIDED } else { YES };
        let tuples = tuples.iter().filter(|it| self.admits(it)).map(|it| (parts(it), value(it)));
        let values = self.values(&Vec::from_iter(tuples), objects, user);
        values.into_iter().filter(|&(_, value)| value == YES).map(|(goal, _)| goal).collect()
    }

    /// The value of every `object#relation` for `user`, from tuples and those of their conditions.
    pub(super) fn values(
        &self,
        tuples: &[([&str; 3], i8)],
        objects: &[String],
        user: &str,
    ) -> Values {
        let goals = objects.iter().flat_map(|object| {
            let relations = self.0.keys().filter_map(|it| it.strip_prefix(&definition(object, "")));
            relations.map(move |relation| format!("{object}#{relation}"))
        });
        let all = |value| Values::from_iter(goals.clone().map(|goal| (goal, value)));
        // The well-founded model: with what is subtracted held still, the rest rises from `NO`.
        fixed_point(all(UNDECIDED), |assumed| {
            fixed_point(all(NO), |values| self.next(&Round { tuples, values, assumed, user }))
        })
    }

    fn next(&self, round: &Round<'_>) -> Values {
        let next = round.values.keys().map(|goal| {
            let (object, relation) = goal.split_once('#').unwrap();
            let (rule, _) = &self.0[&definition(object, relation)];
            (
                goal.clone(),
                if goal == round.user { YES } else { round.value(rule, object, relation) },
            )
        });
        next.collect()
    }
}

/// By `object#relation`.
type Values = BTreeMap<String, i8>;

fn fixed_point(mut values: Values, next: impl Fn(&Values) -> Values) -> Values {
    loop {
        let next = next(&values);
        if next == values {
            return values;
        }
        values = next;
    }
}

struct Round<'a> {
    tuples: &'a [([&'a str; 3], i8)],
    values: &'a Values,
    /// What exclusions subtract.
    assumed: &'a Values,
    user: &'a str,
}

impl Round<'_> {
    fn value(&self, rule: &Rule, object: &str, relation: &str) -> i8 {
        let of = |goal: &str| self.values.get(goal).copied().unwrap_or(NO);
        let best = |relation: &str, value: &dyn Fn(&str) -> i8| {
            let tuples = self.tuples.iter().filter(|it| it.0[1..] == [relation, object]);
            tuples.map(|&([user, ..], holds)| holds.min(value(user))).max().unwrap_or(NO)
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
            Rule::But(sides) => {
                let subtracted =
                    Round { values: self.assumed, ..*self }.value(&sides[1], object, relation);
                self.value(&sides[0], object, relation).min(-subtracted)
            }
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
