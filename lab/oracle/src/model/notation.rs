//! A model as text: OpenFGA's JSON for the product, and its language for whoever reads a failure.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use serde_json::{Value, json};

use super::{Admission, Definition, Expression, Model, Rule, UserKind};
use crate::names::Type;

impl Model {
    pub(crate) fn json(&self) -> Value {
        let mut types = BTreeMap::from([(Type::User, json!({"type": "user"}))]);
        for (key, Definition { rule, admits }) in &self.definitions {
            let relation: &str = key.relation.into();
            let kind = types.entry(key.kind).or_insert(json!({"type": key.kind.to_string()}));
            kind["relations"][relation] = rule.json();
            kind["metadata"]["relations"][relation]["directly_related_user_types"] =
                admits.iter().map(|it| it.json()).collect();
        }
        json!({
            "schema_version": "1.1",
            "type_definitions": Value::from_iter(types.into_values()),
            "conditions": {"on_shift": self.condition.json()},
        })
    }
}

impl Rule {
    fn json(&self) -> Value {
        let named = |relation: &dyn Display| json!({"relation": relation.to_string()});
        match self {
            Self::This => json!({"this": {}}),
            Self::Computed(relation) => json!({"computedUserset": named(relation)}),
            Self::FromUnit(relation) => json!({
                "tupleToUserset": {"tupleset": named(&"unit"), "computedUserset": named(relation)}
            }),
            Self::Or(sides) => json!({"union": {"child": sides.each_ref().map(Self::json)}}),
            Self::And(sides) => {
                json!({"intersection": {"child": sides.each_ref().map(Self::json)}})
            }
            Self::ButNot(sides) => {
                json!({"difference": {"base": sides[0].json(), "subtract": sides[1].json()}})
            }
        }
    }

    fn text(&self, this: &str) -> String {
        let (operator, sides) = match self {
            Self::This => return format!("[{this}]"),
            Self::Computed(relation) => return relation.to_string(),
            Self::FromUnit(relation) => return format!("{relation} from unit"),
            Self::Or(sides) => ("or", sides),
            Self::And(sides) => ("and", sides),
            Self::ButNot(sides) => ("but not", sides),
        };
        format!("({} {operator} {})", sides[0].text(this), sides[1].text(this))
    }
}

impl Admission {
    fn json(self) -> Value {
        let mut admission = match self.user {
            UserKind::One(kind) => json!({"type": kind.to_string()}),
            UserKind::Members(kind) => json!({"type": kind.to_string(), "relation": "member"}),
            UserKind::Everybody => json!({"type": "user", "wildcard": {}}),
        };
        if self.is_conditional {
            admission["condition"] = "on_shift".into();
        }
        admission
    }

    fn text(self) -> String {
        let condition = if self.is_conditional { " with on_shift" } else { "" };
        match self.user {
            UserKind::One(kind) => format!("{kind}{condition}"),
            UserKind::Members(kind) => format!("{kind}#member{condition}"),
            UserKind::Everybody => format!("user:*{condition}"),
        }
    }
}

impl Expression {
    fn text(self) -> &'static str {
        match self {
            Self::Plain => "hour < until",
            Self::Timestamp => "timestamp(at).getHours() < until",
            Self::Renamed => "hour < end",
            Self::Malformed => "hour < until && duration('6months') > duration('1s')",
        }
    }

    fn json(self) -> Value {
        let int = json!({"type_name": "TYPE_NAME_INT"});
        let parameters = match self {
            Self::Plain | Self::Malformed => json!({"hour": int, "until": int}),
            Self::Timestamp => json!({"at": {"type_name": "TYPE_NAME_STRING"}, "until": int}),
            Self::Renamed => json!({"hour": int, "end": int}),
        };
        json!({"name": "on_shift", "expression": self.text(), "parameters": parameters})
    }
}

impl Display for Model {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (key, Definition { rule, admits }) in &self.definitions {
            let this = Vec::from_iter(admits.iter().map(|it| it.text())).join(", ");
            write!(f, "\n        {}#{}: {}", key.kind, key.relation, rule.text(&this))?;
        }
        write!(f, "\n        on_shift: {}", self.condition.text())
    }
}
