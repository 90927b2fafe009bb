//! Check and BatchCheck.

use std::collections::{BTreeMap, BTreeSet};

use inforce_api::{MAX_CHECKS, Ulid};
use inforce_index::relate::Scope;
use inforce_model::{Context, Given};
use serde::{Deserialize, Serialize};

use crate::empty::{or_default, or_none};
use crate::tuples::TupleKeys;
use crate::{Code, Failure, TupleKey};

/// Which model answers a question, and what the caller asserts.
#[derive(Clone, Debug, Default)]
pub struct OwnedScope {
    model: Option<Ulid>,
    given: Given,
}

impl OwnedScope {
    pub(crate) fn new(model: Option<Ulid>, context: Context, tuples: Vec<TupleKey>) -> Self {
        Self { model, given: Given { context, contextual_tuples: tuples, ..Given::default() } }
    }

    /// The same as a [`Scope`] of `store`.
    pub fn within<'a>(&'a self, store: &'a str) -> Scope<'a> {
        let given = Some(&self.given).filter(|given| !given.is_empty());
        Scope { store, model: self.model.as_deref(), given }
    }
}

/// `POST /stores/{store}/check`, or one check of a batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    #[serde(alias = "tupleKey")]
    tuple_key: Asked,
    #[serde(default, deserialize_with = "or_none", alias = "authorizationModelId")]
    authorization_model_id: Option<Ulid>,
    #[serde(default, skip_serializing)]
    context: Context,
    #[serde(
        default,
        deserialize_with = "or_default",
        skip_serializing,
        alias = "contextualTuples"
    )]
    contextual_tuples: TupleKeys,
    #[serde(default, deserialize_with = "or_default", skip_serializing, alias = "correlationId")]
    correlation_id: String,
}

/// As in OpenFGA, any other field is ignored.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Asked {
    user: String,
    relation: String,
    object: String,
}

impl Check {
    /// The tuple that it asks about, and in what scope.
    pub fn into_question(self) -> (TupleKey, OwnedScope) {
        let model = self.authorization_model_id;
        let tuples = self.contextual_tuples.tuple_keys;
        let Asked { user, relation, object } = self.tuple_key;
        (
            TupleKey { user, relation, object, condition: None },
            OwnedScope::new(model, self.context, tuples),
        )
    }
}

/// The answer to a check.
#[derive(Debug, Serialize)]
pub struct Allowed {
    /// Whether the user has the relation on the object.
    pub allowed: bool,
}

/// `POST /stores/{store}/batch-check`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchCheck {
    checks: Vec<Check>,
    #[serde(default, deserialize_with = "or_none", alias = "authorizationModelId")]
    authorization_model_id: Option<Ulid>,
}

impl BatchCheck {
    /// Each check, after the id by which the reply will refer to it.
    pub fn into_checks(self) -> Result<Vec<(String, Check)>, Failure> {
        let ids = BTreeSet::from_iter(self.checks.iter().map(|check| &*check.correlation_id));
        if !(1..=MAX_CHECKS).contains(&self.checks.len()) {
            let limit = format!("a batch has 1 to {MAX_CHECKS} checks");
            return Err(Code::ValidationError.because(limit));
        }
        if ids.len() < self.checks.len() || ids.contains("") {
            let rule = "each check needs a `correlation_id` of its own";
            return Err(Code::ValidationError.because(rule));
        }
        let named = |mut check: Check| {
            check.authorization_model_id.clone_from(&self.authorization_model_id);
            (std::mem::take(&mut check.correlation_id), check)
        };
        Ok(self.checks.into_iter().map(named).collect())
    }
}

/// The answers to a batch.
#[derive(PartialEq, Debug, Default, Serialize)]
pub struct BatchReply {
    result: BTreeMap<String, Answer>,
}

#[derive(PartialEq, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
enum Answer {
    Allowed(bool),
    Error { input_error: Code, message: String },
}

impl BatchReply {
    /// Adds the outcome of one check, unless that is a failure of the whole batch.
    pub fn add(&mut self, id: String, outcome: Result<bool, Failure>) -> Result<(), Failure> {
        use Code::{AuthorizationModelResolutionTooComplex, InvalidTuple, ValidationError};
        let answer = match outcome {
            Ok(allowed) => Answer::Allowed(allowed),
            Err(Failure {
                code:
                    code @ (AuthorizationModelResolutionTooComplex | InvalidTuple | ValidationError),
                message,
                ..
            }) => Answer::Error { input_error: code, message },
            Err(failure) => return Err(failure),
        };
        self.result.insert(id, answer);
        Ok(())
    }
}
