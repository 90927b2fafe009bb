//! What a caller may add to a tuple or to a check: a condition, a context, tuples and links.

#[cfg(feature = "json")]
mod json;

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

#[cfg(feature = "json")]
use serde::{Deserialize, Serialize};

#[cfg(feature = "json")]
pub use self::json::canonical_json;

/// The longest JSON of a context. It is OpenFGA's default too.
pub const MAX_CONTEXT_BYTES: usize = 32 << 10;
/// The most contextual tuples of a check. It is OpenFGA's limit too.
pub const MAX_CONTEXTUAL_TUPLES: usize = 100;
/// The most links of a check, or parents. Each relation counts as one more.
pub const MAX_LINKS: usize = 1_000;

/// Values for the parameters of conditions: a JSON object, on one line and with its keys in order.
// Clones share it, since each item of a batch may have the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "schema", schema(value_type = Object, as = ConditionContext))]
pub struct Context(Option<Arc<str>>);

impl Context {
    /// The JSON of a context that has no values.
    pub const EMPTY: &str = "{}";

    /// Whether it has no values.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }
}

impl Deref for Context {
    type Target = str;

    fn deref(&self) -> &str {
        self.0.as_deref().unwrap_or(Self::EMPTY)
    }
}

/// Makes a tuple count only while one of the model's conditions holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "json", derive(Serialize, Deserialize), serde(deny_unknown_fields))]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct TupleCondition {
    /// Which condition.
    pub name: String,
    /// Values for some of its parameters. They override those of a check.
    #[cfg_attr(feature = "json", serde(default, skip_serializing_if = "Context::is_empty"))]
    pub context: Context,
}

/// A tuple that counts for one check only, in place of any stored one with the same three names.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "json", derive(Serialize, Deserialize), serde(deny_unknown_fields))]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct ContextualTuple {
    /// `type:id`, `type:id#relation` or `type:*`.
    pub user: String,
    /// A relation of the object's type that admits this user.
    pub relation: String,
    /// `type:id`.
    pub object: String,
    /// As for a stored tuple.
    #[cfg_attr(feature = "json", serde(default, skip_serializing_if = "Option::is_none"))]
    pub condition: Option<TupleCondition>,
}

/// All the users that some objects have in some relations, such as `{"chart:17#ward": ["ward:4"]}`.
/// They count in place of any stored tuples. An empty list says that there is none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "json", derive(Serialize))]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Links(BTreeMap<String, Vec<String>>);

impl Links {
    /// Adds `users` to those of `relation`, which is spelled `type:id#relation`.
    pub fn add(&mut self, relation: &str, users: impl IntoIterator<Item: Into<String>>) {
        self.0.entry(relation.to_owned()).or_default().extend(users.into_iter().map(Into::into));
    }

    /// The same links, in which a relation that names no object has been given this one.
    #[must_use]
    pub fn about(&self, object: &str) -> Self {
        let mut links = Self::default();
        for (relation, users) in self.iter() {
            let is_bare = !relation.contains('#');
            links.add(
                &if is_bare { [object, "#", relation].concat() } else { relation.into() },
                users,
            );
        }
        links
    }

    /// The users of `relation`, if it speaks of that.
    pub fn get(&self, relation: &str) -> Option<&[String]> {
        self.0.get(relation).map(Vec::as_slice)
    }

    /// Each relation, and its users.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &[String])> {
        self.0.iter().map(|(relation, users)| (relation.as_str(), users.as_slice()))
    }

    /// What it counts towards [`MAX_LINKS`].
    pub fn len(&self) -> usize {
        self.0.values().map(|users| 1 + users.len()).sum()
    }

    /// Whether it speaks of no relation.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// What the caller of a check asserts. Nothing vouches for it, or for how fresh it is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "json", derive(Serialize, Deserialize), serde(default, deny_unknown_fields))]
pub struct Given {
    /// Values for the parameters that a tuple's own context leaves open.
    pub context: Context,
    /// At most [`MAX_CONTEXTUAL_TUPLES`].
    pub contextual_tuples: Vec<ContextualTuple>,
    /// What the application's own rows say.
    #[cfg_attr(feature = "json", serde(skip_serializing_if = "Links::is_empty"))]
    pub links: Links,
    /// For a check of grants: parents that its resource has, besides any stored ones.
    #[cfg_attr(feature = "json", serde(skip_serializing_if = "Vec::is_empty"))]
    pub parents: Vec<String>,
}

impl Given {
    /// Whether it asserts nothing.
    pub fn is_empty(&self) -> bool {
        !self.needs_store() && self.parents.is_empty()
    }

    /// Whether it asserts anything that only a model can read.
    pub fn needs_store(&self) -> bool {
        !(self.context.is_empty() && self.contextual_tuples.is_empty() && self.links.is_empty())
    }
}
