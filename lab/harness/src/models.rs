//! Models as calls that read like OpenFGA's language, their JSON, and changes to tuples.

use inforce_api::{Change, ModelJson, Name, StoreName};
use serde_json::{Value, json};

/// The right side of a `define`.
pub(crate) enum Rule {
    /// `[user, user:*, team#member]`
    Direct(&'static [&'static str]),
    /// Another relation of the same object.
    Computed(&'static str),
    /// `relation from link`
    From(&'static str, &'static str),
    Or(Vec<Self>),
    And(Box<[Self; 2]>),
    ButNot(Box<[Self; 2]>),
}

/// A type, one of its relations, and what that means.
pub(crate) type Definition = (&'static str, &'static str, Rule);

impl Rule {
    /// `a or b or c` is one union of three, as OpenFGA's own tools would write it.
    pub(crate) fn or(self, other: Self) -> Self {
        match self {
            Self::Or(earlier) => Self::Or(earlier.into_iter().chain([other]).collect()),
            _ => Self::Or(vec![self, other]),
        }
    }

    pub(crate) fn and(self, other: Self) -> Self {
        Self::And(Box::new([self, other]))
    }

    pub(crate) fn but_not(self, other: Self) -> Self {
        Self::ButNot(Box::new([self, other]))
    }

    /// Adds to `admitted` the kinds of user that a tuple may have.
    fn json(&self, admitted: &mut Vec<Value>) -> Value {
        let mut each = |rules: &[Self]| Vec::from_iter(rules.iter().map(|it| it.json(admitted)));
        let named = |relation| json!({ "relation": relation });
        match self {
            Self::Or(rules) => json!({ "union": { "child": each(rules) } }),
            Self::And(both) => json!({ "intersection": { "child": each(&both[..]) } }),
            Self::ButNot(pair) => {
                let pair = each(&pair[..]);
                json!({ "difference": { "base": pair[0], "subtract": pair[1] } })
            }
            Self::Computed(relation) => json!({ "computedUserset": named(relation) }),
            Self::From(relation, link) => json!({
                "tupleToUserset": { "tupleset": named(link), "computedUserset": named(relation) },
            }),
            Self::Direct(kinds) => {
                admitted.extend(kinds.iter().copied().map(kind_of_user));
                json!({ "this": {} })
            }
        }
    }
}

fn kind_of_user(kind: &str) -> Value {
    match (kind.split_once('#'), kind.strip_suffix(":*")) {
        (Some((kind, relation)), _) => json!({ "type": kind, "relation": relation }),
        (_, Some(kind)) => json!({ "type": kind, "wildcard": {} }),
        _ => json!({ "type": kind }),
    }
}

/// The model that has the type `user` and these definitions, which come a type at a time.
pub(crate) fn model(definitions: &[Definition]) -> ModelJson {
    let mut types = vec![json!({ "type": "user" })];
    for of_one_type in definitions.chunk_by(|one, next| one.0 == next.0) {
        let mut defined = json!({ "type": of_one_type[0].0 });
        for (_, relation, rule) in of_one_type {
            let mut admitted = Vec::new();
            defined["relations"][relation] = rule.json(&mut admitted);
            defined["metadata"]["relations"][relation] =
                json!({ "directly_related_user_types": admitted });
        }
        types.push(defined);
    }
    let model = json!({ "schema_version": "1.1", "type_definitions": types });
    model.to_string().parse().expect("a model is an object")
}

/// Adds the tuple of this user, relation and object.
pub(crate) fn write(store: StoreName, tuple: [String; 3]) -> Change {
    Change::write_tuple(store, tuple.map(name), None)
}

/// Removes it.
pub(crate) fn delete(store: StoreName, tuple: [String; 3]) -> Change {
    let [user, relation, object] = tuple.map(name);
    Change::DeleteTuple { store, user, relation, object, strict: false }
}

fn name(text: String) -> Name {
    Name::new(text).expect("generated names are valid")
}
