//! ListObjects and ListUsers.

use std::fmt;

use inforce_api::Ulid;
use inforce_model::Context;
use serde::{Deserialize, Serialize};

use crate::empty::{or_default, or_none};
use crate::tuples::TupleKeys;
use crate::{OwnedScope, TupleKey};

/// `POST /stores/{store}/list-objects`: the objects of a type on which a user has a relation.
#[derive(Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the type's comment explains its fields")]
pub struct ListObjects {
    pub user: String,
    pub relation: String,
    #[serde(rename = "type")]
    pub kind: String,
    #[serde(default, deserialize_with = "or_none", alias = "authorizationModelId")]
    pub authorization_model_id: Option<Ulid>,
    #[serde(default)]
    pub context: Context,
    #[serde(default, deserialize_with = "or_default", alias = "contextualTuples")]
    pub contextual_tuples: TupleKeys,
}

impl ListObjects {
    /// Its model, context and contextual tuples.
    pub fn scope(&self) -> OwnedScope {
        let tuples = self.contextual_tuples.tuple_keys.clone();
        OwnedScope::new(self.authorization_model_id.clone(), self.context.clone(), tuples)
    }
}

/// The reply to [`ListObjects`].
#[derive(PartialEq, Debug, Serialize, Deserialize)]
pub struct Objects {
    /// All of them, sorted.
    pub objects: Vec<String>,
}

/// `POST /stores/{store}/list-users`: the users of one kind who have a relation on an object.
#[derive(Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the type's comment explains its fields")]
pub struct ListUsers {
    #[serde(alias = "userFilters")]
    pub user_filters: [UserFilter; 1],
    pub relation: String,
    pub object: Object,
    #[serde(default, deserialize_with = "or_none", alias = "authorizationModelId")]
    pub authorization_model_id: Option<Ulid>,
    #[serde(default)]
    pub context: Context,
    #[serde(default, deserialize_with = "or_default", alias = "contextualTuples")]
    pub contextual_tuples: Vec<TupleKey>,
}

impl ListUsers {
    /// Its model, context and contextual tuples.
    pub fn scope(&self) -> OwnedScope {
        let tuples = self.contextual_tuples.clone();
        OwnedScope::new(self.authorization_model_id.clone(), self.context.clone(), tuples)
    }
}

/// A kind of user.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UserFilter {
    /// Their type.
    #[serde(rename = "type")]
    pub kind: String,
    /// Their relation, if they are usersets.
    #[serde(default, deserialize_with = "or_none")]
    pub relation: Option<String>,
}

/// The reply to [`ListUsers`].
#[derive(PartialEq, Debug, Serialize, Deserialize)]
pub struct Users {
    /// All of them, sorted.
    pub users: Vec<User>,
    /// Those whom the model excludes from a wildcard among `users`. OpenFGA has no such field.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub excluded_users: Vec<User>,
    /// Those of them whom it excludes under every spelling, since they are an identity provider's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub excluded_in_any_case: Vec<User>,
}

/// `type:id`, in parts.
#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
pub struct Object {
    /// Its type.
    #[serde(rename = "type")]
    pub kind: String,
    /// Which one of that type.
    pub id: String,
}

/// `type:id`, `type:id#relation` or `type:*`, in parts.
#[derive(PartialEq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the type's comment explains its variants")]
pub enum User {
    Object(Object),
    Userset {
        #[serde(flatten)]
        object: Object,
        relation: String,
    },
    Wildcard {
        #[serde(rename = "type")]
        kind: String,
    },
}

impl UserFilter {
    /// The user of this kind that has this id.
    pub fn user(&self, id: String) -> User {
        let object = Object { kind: self.kind.clone(), id };
        match self.relation.clone() {
            Some(relation) => User::Userset { object, relation },
            None if object.id == inforce_model::WILDCARD => User::Wildcard { kind: object.kind },
            None => User::Object(object),
        }
    }
}

impl fmt::Display for Object {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.kind, self.id)
    }
}

impl fmt::Display for User {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Object(object) => object.fmt(f),
            Self::Userset { object, relation } => write!(f, "{object}#{relation}"),
            Self::Wildcard { kind } => write!(f, "{kind}:*"),
        }
    }
}
