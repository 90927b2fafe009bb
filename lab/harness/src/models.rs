//! Builds models in OpenFGA's JSON from calls that read like its language, and changes to tuples.

use inforce_api::{Change, ModelJson, Name, StoreName};
use serde_json::{Map, Value, json};

/// The right side of a `define`.
pub(crate) struct Rule {
    rewrite: Value,
    /// The kinds of user that a tuple may have.
    admits: Vec<Value>,
}

/// `[user, user:*, team#member]`
pub(crate) fn direct(kinds: &[&str]) -> Rule {
    let admit = |kind: &&str| match (kind.split_once('#'), kind.strip_suffix(":*")) {
        (Some((kind, relation)), _) => json!({ "type": kind, "relation": relation }),
        (_, Some(kind)) => json!({ "type": kind, "wildcard": {} }),
        _ => json!({ "type": kind }),
    };
    Rule { rewrite: json!({ "this": {} }), admits: kinds.iter().map(admit).collect() }
}

/// Another relation of the same object.
pub(crate) fn computed(relation: &str) -> Rule {
    Rule { rewrite: json!({ "computedUserset": { "relation": relation } }), admits: vec![] }
}

/// `relation from link`
pub(crate) fn from(relation: &str, link: &str) -> Rule {
    let both =
        json!({ "tupleset": { "relation": link }, "computedUserset": { "relation": relation } });
    Rule { rewrite: json!({ "tupleToUserset": both }), admits: vec![] }
}

impl Rule {
    pub(crate) fn or(self, other: Self) -> Self {
        self.chain("union", other)
    }

    pub(crate) fn and(self, other: Self) -> Self {
        self.chain("intersection", other)
    }

    pub(crate) fn but_not(self, other: Self) -> Self {
        let rewrite = json!({ "difference": { "base": self.rewrite, "subtract": other.rewrite } });
        Self { rewrite, admits: [self.admits, other.admits].concat() }
    }

    /// `a or b or c` is one union of three, as OpenFGA's own tools would write it.
    fn chain(self, operator: &str, other: Self) -> Self {
        let earlier = self.rewrite[operator]["child"].as_array().cloned();
        let children = [earlier.unwrap_or(vec![self.rewrite]), vec![other.rewrite]].concat();
        let admits = [self.admits, other.admits].concat();
        Self { rewrite: json!({ operator: { "child": children } }), admits }
    }
}

/// A model of these types, each with its relations.
pub(crate) fn model<const N: usize>(types: [(&str, Vec<(&str, Rule)>); N]) -> ModelJson {
    let types = types.map(|(name, rules)| {
        let (mut relations, mut metadata) = (Map::new(), Map::new());
        for (relation, Rule { rewrite, admits }) in rules {
            relations.insert(relation.into(), rewrite);
            metadata.insert(relation.into(), json!({ "directly_related_user_types": admits }));
        }
        json!({ "type": name, "relations": relations, "metadata": { "relations": metadata } })
    });
    let model = json!({ "schema_version": "1.1", "type_definitions": types.as_slice() });
    model.to_string().parse().expect("a model is an object")
}

/// Adds the tuple of this user, relation and object.
pub(crate) fn write(store: StoreName, tuple: [String; 3]) -> Change {
    let [user, relation, object] = tuple.map(name);
    Change::WriteTuple {
        condition: None,
        store,
        user,
        relation,
        object,
        model: None,
        expires_at: None,
        strict: false,
    }
}

/// Removes it.
pub(crate) fn delete(store: StoreName, tuple: [String; 3]) -> Change {
    let [user, relation, object] = tuple.map(name);
    Change::DeleteTuple { store, user, relation, object, strict: false }
}

fn name(text: String) -> Name {
    Name::new(text).expect("generated names are valid")
}
