//! `POST /v1/check` and `POST /v1/checks` on an agent.

use inforce_model::{Context, ContextualTuple, Given, Links, MAX_CONTEXTUAL_TUPLES, MAX_LINKS};
use inforce_protocol::{Position, Token};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Grant, Name, Problem, bounded};

/// The most checks in one request.
pub const MAX_CHECKS: usize = 1_000;

/// May this subject do this action to this resource?
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CheckRequest {
    /// Who acts.
    pub subject: Name,
    /// What they do.
    pub action: Name,
    /// What they do it to.
    pub resource: Name,
    /// A store's id or name. Its model then answers, and the three names are a user, a relation and
    /// an object, such as `user:ana`, `viewer` and `doc:1`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store: Option<Name>,
    /// The id of one of that store's models. By default, the newest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model: Option<Name>,
    /// Values for the parameters of that model's conditions.
    #[serde(default, skip_serializing_if = "Context::is_empty")]
    pub context: Context,
    /// Tuples that count for this check alone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "bounded::list::<MAX_CONTEXTUAL_TUPLES, _, _>")]
    #[schema(max_items = 100)]
    pub contextual_tuples: Vec<ContextualTuple>,
    /// What the application's rows say, such as `{"chart:17#ward": ["ward:4"]}`. A key that is only
    /// a relation is one of the resource's.
    #[serde(default, skip_serializing_if = "Links::is_empty")]
    pub links: Links,
    /// Without a store: parents that the resource has, besides any stored ones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "bounded::list::<MAX_LINKS, _, _>")]
    #[schema(max_items = 1_000)]
    pub parents: Vec<Name>,
    /// A write's token: the check is refused unless it reflects that write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub at_least: Option<Token>,
    /// How long to wait for the cache to become current before refusing; at most 30 s is honoured.
    /// Without it, a check waits only for a lease that lapsed less than 1 s ago.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wait_ms: Option<u32>,
}

impl From<Grant> for CheckRequest {
    fn from(Grant { subject, action, resource }: Grant) -> Self {
        Self {
            subject,
            action,
            resource,
            store: None,
            model: None,
            context: Context::default(),
            contextual_tuples: Vec::new(),
            links: Links::default(),
            parents: Vec::new(),
            at_least: None,
            wait_ms: None,
        }
    }
}

/// One of many checks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Check {
    /// Who acts.
    pub subject: Name,
    /// What they do.
    pub action: Name,
    /// What they do it to.
    pub resource: Name,
    /// A store's id or name. Its model then answers, and the three names are a user, a relation and
    /// an object, such as `user:ana`, `viewer` and `doc:1`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store: Option<Name>,
    /// The id of one of that store's models. By default, the newest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model: Option<Name>,
    /// Values for the parameters of that model's conditions.
    #[serde(default, skip_serializing_if = "Context::is_empty")]
    pub context: Context,
    /// Tuples that count for this check alone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "bounded::list::<MAX_CONTEXTUAL_TUPLES, _, _>")]
    #[schema(max_items = 100)]
    pub contextual_tuples: Vec<ContextualTuple>,
    /// What the application's rows say, such as `{"chart:17#ward": ["ward:4"]}`. A key that is only
    /// a relation is one of the resource's.
    #[serde(default, skip_serializing_if = "Links::is_empty")]
    pub links: Links,
    /// Without a store: parents that the resource has, besides any stored ones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "bounded::list::<MAX_LINKS, _, _>")]
    #[schema(max_items = 1_000)]
    pub parents: Vec<Name>,
}

impl Check {
    /// What it asserts, if that goes with its having a store or none.
    pub fn given(&self) -> Result<Given, Problem> {
        let given = Given {
            context: self.context.clone(),
            contextual_tuples: self.contextual_tuples.clone(),
            links: self.links.about(&self.resource),
            parents: self.parents.iter().map(ToString::to_string).collect(),
        };
        fit(self.store.is_some(), self.model.is_some(), &given).map(|()| given)
    }
}

/// Refuses what would be ignored.
pub(crate) fn fit(has_store: bool, has_model: bool, given: &Given) -> Result<(), Problem> {
    let detail = if has_store && !given.parents.is_empty() {
        "`parents` are for grants; a store takes `links`"
    } else if !has_store && (has_model || given.needs_store()) {
        "`model`, `context`, `contextual_tuples` and `links` need a `store`"
    } else {
        return Ok(());
    };
    Err(Problem::bad_request(detail))
}

impl From<CheckRequest> for Check {
    fn from(request: CheckRequest) -> Self {
        let CheckRequest {
            subject,
            action,
            resource,
            store,
            model,
            context,
            contextual_tuples,
            links,
            parents,
            ..
        } = request;
        Self { subject, action, resource, store, model, context, contextual_tuples, links, parents }
    }
}

impl From<Grant> for Check {
    fn from(grant: Grant) -> Self {
        CheckRequest::from(grant).into()
    }
}

/// Many checks, all answered at one position or all refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChecksRequest {
    /// What to check.
    #[serde(deserialize_with = "bounded::list::<MAX_CHECKS, _, _>")]
    #[schema(max_items = 1_000)]
    pub checks: Vec<Check>,
    /// A write's token: the checks are refused unless they reflect that write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub at_least: Option<Token>,
    /// How long to wait for the cache to become current before refusing; at most 30 s is honoured.
    /// Without it, a check waits only for a lease that lapsed less than 1 s ago.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wait_ms: Option<u32>,
}

/// The [`ChecksRequest`] of a worker that falls back.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "that request explains them")]
pub struct FallbackChecks {
    #[serde(deserialize_with = "bounded::list::<MAX_CHECKS, _, _>")]
    pub checks: Vec<Check>,
    pub at_least: Option<Token>,
    pub wait_ms: Option<u32>,
    /// Whether what the first check gives counts for all, in place of their own.
    #[serde(default)]
    pub shares_given: bool,
}

/// An answer. A refusal is not one: it is an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The subject may.
    Allow,
    /// The subject may not.
    Deny,
}

impl Verdict {
    /// The verdict that says `allowed`.
    pub const fn of(allowed: bool) -> Self {
        if allowed { Self::Allow } else { Self::Deny }
    }
}

/// The answer to one check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckReply {
    /// The answer.
    pub decision: Verdict,
    /// The position that it was answered at.
    pub position: Position,
}

/// The answers to many checks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChecksReply {
    /// The answers, in the order of the checks.
    pub decisions: Vec<Verdict>,
    /// The position that all of them were answered at.
    pub position: Position,
    /// The same as a token, so that a client of several agents can pass it on as `at_least`.
    #[schema(value_type = String)]
    pub token: Token,
    /// Only for a worker that falls back: why a check has no answer there. `decisions` is then empty.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unanswerable: Option<String>,
    /// Only for a worker that falls back: the histories that the token's has replaced.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaces: Vec<String>,
}
