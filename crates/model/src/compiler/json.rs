//! The parts of a model's JSON that have a meaning. The rest, such as modules, is only stored.
//!
//! This is the JSON of a protocol buffer: a field has two spellings, and may be null if it is empty.

use std::collections::BTreeMap;

use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer};

#[derive(Deserialize)]
pub(super) struct Model {
    #[serde(alias = "schemaVersion")]
    pub(super) schema_version: String,
    #[serde(alias = "typeDefinitions")]
    pub(super) type_definitions: Vec<Type>,
    #[serde(default, deserialize_with = "or_default")]
    pub(super) conditions: BTreeMap<String, Condition>,
}

#[derive(Deserialize)]
pub(super) struct Type {
    #[serde(rename = "type")]
    pub(super) name: String,
    #[serde(default, deserialize_with = "or_default")]
    pub(super) relations: BTreeMap<String, Rewrite>,
    #[serde(default, deserialize_with = "or_default")]
    metadata: Metadata,
}

impl Type {
    /// The kinds of user that a tuple of this relation may have.
    pub(super) fn restrictions(&self, relation: &str) -> &[Restriction] {
        let metadata = self.metadata.relations.get(relation).and_then(Option::as_ref);
        metadata.map_or(&[], |it| &it.directly_related_user_types)
    }
}

#[derive(Default, Deserialize)]
struct Metadata {
    #[serde(default, deserialize_with = "or_default")]
    relations: BTreeMap<String, Option<RelationMetadata>>,
}

#[derive(Deserialize)]
struct RelationMetadata {
    #[serde(default, deserialize_with = "or_default", alias = "directlyRelatedUserTypes")]
    directly_related_user_types: Vec<Restriction>,
}

#[derive(Deserialize)]
pub(super) struct Restriction {
    #[serde(rename = "type")]
    pub(super) kind: String,
    #[serde(default, deserialize_with = "or_default")]
    pub(super) relation: String,
    pub(super) wildcard: Option<IgnoredAny>,
    #[serde(default, deserialize_with = "or_default")]
    pub(super) condition: String,
}

/// A relation's definition, as it was written.
#[derive(Deserialize)]
#[serde(try_from = "OneOf")]
#[expect(missing_docs, reason = "they are OpenFGA's operators")]
pub enum Rewrite {
    This,
    Computed(String),
    From { tupleset: String, relation: String },
    Union(Vec<Rewrite>),
    Intersection(Vec<Rewrite>),
    Difference(Box<[Rewrite; 2]>),
}

/// A misspelled field must not pass for an absent one: that could drop an exclusion.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OneOf {
    this: Option<IgnoredAny>,
    #[serde(alias = "computedUserset")]
    computed_userset: Option<Reference>,
    #[serde(alias = "tupleToUserset")]
    tuple_to_userset: Option<TupleToUserset>,
    union: Option<Children>,
    intersection: Option<Children>,
    difference: Option<Box<Difference>>,
}

#[derive(Deserialize)]
struct Reference {
    relation: String,
}

#[derive(Deserialize)]
struct TupleToUserset {
    tupleset: Reference,
    #[serde(alias = "computedUserset")]
    computed_userset: Reference,
}

#[derive(Deserialize)]
struct Children {
    child: Vec<Rewrite>,
}

#[derive(Deserialize)]
struct Difference {
    base: Rewrite,
    subtract: Rewrite,
}

impl TryFrom<OneOf> for Rewrite {
    type Error = &'static str;

    fn try_from(fields: OneOf) -> Result<Self, Self::Error> {
        let given = [
            fields.this.map(|_| Self::This),
            fields.computed_userset.map(|it| Self::Computed(it.relation)),
            fields.tuple_to_userset.map(|it| Self::From {
                tupleset: it.tupleset.relation,
                relation: it.computed_userset.relation,
            }),
            fields.union.map(|it| Self::Union(it.child)),
            fields.intersection.map(|it| Self::Intersection(it.child)),
            fields.difference.map(|it| Self::Difference(Box::new([it.base, it.subtract]))),
        ];
        let mut given = given.into_iter().flatten();
        given.next().filter(|_| given.next().is_none()).ok_or(
            "a relation must be exactly one of `this`, `computedUserset`, `tupleToUserset`, \
             `union`, `intersection` and `difference`",
        )
    }
}

#[derive(Deserialize)]
pub(super) struct Condition {
    pub(super) name: String,
    pub(super) expression: String,
    #[serde(default, deserialize_with = "or_default")]
    pub(super) parameters: BTreeMap<String, ParameterType>,
}

#[derive(Deserialize)]
pub(super) struct ParameterType {
    #[serde(alias = "typeName")]
    pub(super) type_name: String,
    #[serde(default, deserialize_with = "or_default", alias = "genericTypes")]
    pub(super) generic_types: Vec<ParameterType>,
}

fn or_default<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(
    from: D,
) -> Result<T, D::Error> {
    Option::deserialize(from).map(Option::unwrap_or_default)
}
