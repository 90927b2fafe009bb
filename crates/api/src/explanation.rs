//! The reply of `GET /v1/explain`: why a check is allowed or denied.

use inforce_model::{Given, Links};
use inforce_protocol::Position;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Grant, HeldGrant, Name, Problem, StoreName, Timestamp, TupleCondition, Ulid, Verdict};

/// `GET /v1/explain`: a check, of grants or under a model.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExplainQuery {
    /// Who acts. With a `store`, a user such as `user:ana`.
    pub subject: Name,
    /// What they do. With a `store`, a relation.
    pub action: Name,
    /// What they do it to. With a `store`, an object such as `patient:17`.
    pub resource: Name,
    /// The id or name of the store whose tuples answer, in place of the grants.
    pub store: Option<StoreName>,
    /// The id of one of its models. By default, the newest.
    pub model: Option<Ulid>,
    /// A JSON object, for the conditions of tuples.
    pub context: Option<String>,
    /// What the resource's row says, such as `ward=ward:4`, or `ward=` for none. Put spaces between several.
    pub links: Option<String>,
}

/// Reads `[OBJECT#]RELATION=[USER]`. An object's id may have an equals sign, but no `#`.
pub fn parse_link(text: &str) -> Result<(String, Option<String>), &'static str> {
    let names_object = text.split('=').next().is_some_and(|it| it.contains(':'));
    let relation = text.find('#').filter(|_| names_object).unwrap_or(0);
    let end = relation + text[relation..].find('=').ok_or("give a link as RELATION=USER")?;
    let user = Some(&text[end + 1..]).filter(|it| !it.is_empty());
    Ok((text[..end].to_owned(), user.map(str::to_owned)))
}

impl ExplainQuery {
    /// Its context and its links.
    pub fn given(&self) -> Result<Given, Problem> {
        let context =
            self.context.as_deref().unwrap_or("{}").parse().map_err(Problem::bad_request)?;
        let mut links = Links::default();
        for link in self.links.iter().flat_map(|it| it.split_whitespace()) {
            let (relation, user) = parse_link(link).map_err(Problem::bad_request)?;
            links.add(&relation, user);
        }
        if self.store.is_none() && !links.is_empty() {
            return Err(Problem::bad_request("`links` need a `store`"));
        }
        Ok(Given { context, links: links.about(&self.resource), ..Given::default() })
    }

    /// Its 3 names.
    pub fn names(&self) -> Grant {
        let Self { subject, action, resource, .. } = self.clone();
        Grant { subject, action, resource }
    }
}

impl From<Grant> for ExplainQuery {
    fn from(Grant { subject, action, resource }: Grant) -> Self {
        Self { subject, action, resource, store: None, model: None, context: None, links: None }
    }
}

/// `GET /v1/explain`: why is this check allowed or denied?
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// The position that this is as of.
    pub position: Position,
    /// What a check at that position answers.
    pub decision: Verdict,
    /// Why.
    pub because: Because,
    /// This is a check of grants in a cluster that has had a model, and a store may answer otherwise.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stores_not_asked: bool,
}

/// The reason for a decision. No list here repeats the name that it starts from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Because {
    /// A grant reaches the subject.
    Granted {
        /// The grant.
        grant: HeldGrant,
        /// The chain of groups from the subject up to the grant's.
        groups: Vec<Name>,
        /// The chain of roles from the action up to the grant's.
        roles: Vec<Name>,
        /// The chain of parents from the resource up to the grant's.
        parents: Vec<Name>,
    },
    /// The subject is locked out, whatever it holds.
    Suspended {
        /// The subject itself, or one of its groups, spelled as the `suspend` spelled it.
        suspended: Name,
        /// The chain of groups from the subject up to that one.
        groups: Vec<Name>,
    },
    /// No grant reaches the subject. The lists say where one was looked for.
    NotGranted {
        /// Every group that the subject is in.
        groups: Vec<Name>,
        /// Every role that includes the action.
        roles: Vec<Name>,
        /// Everything that the resource is under.
        parents: Vec<Name>,
    },
    /// Under a model, some tuples prove it.
    Related {
        /// The model that answered.
        model: Ulid,
        /// The tuples, with each chain running from the user to the object. At most 256.
        tuples: Vec<HeldTuple>,
    },
    /// Under a model, a `but not` denies it.
    Excluded {
        /// The model that answered.
        model: Ulid,
        /// The relation that has the exclusion, as `object#relation`.
        by: String,
        /// The tuples that prove what it subtracts, and then those that lead to it. At most 256.
        tuples: Vec<HeldTuple>,
        /// The removed tuples that complete that proof. They grant nothing, and still block.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        tombstones: Vec<HeldTuple>,
    },
    /// Under a model, no tuples prove it.
    NotRelated {
        /// The model that answered.
        model: Ulid,
        /// Where a tuple was looked for in vain, as `object#relation`. At most 256.
        lacks: Vec<String>,
    },
}

/// A tuple as it was written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeldTuple {
    /// A user, a userset or a wildcard.
    pub user: String,
    /// What that is to the object.
    pub relation: String,
    /// The object.
    pub object: String,
    /// When it will be deleted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
    /// The condition under which it counts.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "condition")]
    #[schema(value_type = Option<Object>)]
    pub condition: Option<TupleCondition>,
}

/// A context is read from JSON text, which a tagged enum such as [`Because`] no longer has.
fn condition<'de, D: Deserializer<'de>>(from: D) -> Result<Option<TupleCondition>, D::Error> {
    let text = serde_json::Value::deserialize(from)?.to_string();
    serde_json::from_str(&text).map_err(serde::de::Error::custom)
}
