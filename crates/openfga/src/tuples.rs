//! Write, Read and ReadChanges.

use std::collections::HashSet;

use inforce_api::{
    BadText, Change, MAX_CHANGES, OldCondition, PageSize, StoreName, Timestamp, Ulid,
};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::empty::{or_default, or_none, page_size};
use crate::{Code, Failure};

/// A user, a relation, an object and perhaps a condition.
pub type TupleKey = inforce_model::ContextualTuple;

/// Contextual tuples, as most requests wrap them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TupleKeys {
    #[serde(default, deserialize_with = "or_default", alias = "tupleKeys")]
    pub(crate) tuple_keys: Vec<TupleKey>,
}

/// `POST /stores/{store}/write`. Ignoring a misspelled field could drop a revocation.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Write {
    #[serde(default, deserialize_with = "or_default")]
    writes: Writes,
    #[serde(default, deserialize_with = "or_default")]
    deletes: Writes,
    #[serde(default, deserialize_with = "or_none", alias = "authorizationModelId")]
    authorization_model_id: Option<Ulid>,
    /// The path names the store.
    #[serde(rename = "store_id", alias = "storeId")]
    _store_id: Option<IgnoredAny>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Writes {
    #[serde(default, deserialize_with = "or_default", alias = "tupleKeys")]
    tuple_keys: Vec<TupleKey>,
    #[serde(default, deserialize_with = "or_default", alias = "on_missing")]
    #[serde(alias = "onMissing", alias = "onDuplicate")]
    on_duplicate: OnClash,
}

/// What to do about a tuple that is already as the request would make it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum OnClash {
    #[default]
    #[serde(alias = "")]
    Error,
    Ignore,
}

impl Write {
    /// The same changes to `store`, as the log takes them.
    pub fn into_changes(self, store: &StoreName) -> Result<Vec<Change>, Failure> {
        self.validate()?;
        let model = self.authorization_model_id.as_ref();
        let parts = [(Operation::Delete, self.deletes), (Operation::Write, self.writes)];
        let changes = parts.into_iter().flat_map(|(operation, part)| {
            let strict = part.on_duplicate == OnClash::Error;
            part.tuple_keys
                .into_iter()
                .map(move |key| operation.on(key, store, model, strict, OldCondition::Keep))
        });
        Ok(changes.collect::<Result<_, _>>()?)
    }

    fn validate(&self) -> Result<(), Failure> {
        let mut seen = HashSet::new();
        for TupleKey { user, relation, object, .. } in
            self.deletes.tuple_keys.iter().chain(&self.writes.tuple_keys)
        {
            if !seen.insert([user, relation, object]) {
                let twice = format!("the request has {user:?} {relation:?} {object:?} twice");
                return Err(Code::CannotAllowDuplicateTuplesInOneRequest.because(twice));
            }
        }
        match seen.len() {
            0 => Err(Code::InvalidWriteInput.because("there is no tuple to write or delete")),
            1..=MAX_CHANGES => Ok(()),
            _ => {
                Err(Code::ExceededEntityLimit.because(format!("the limit is {MAX_CHANGES} tuples")))
            }
        }
    }
}

/// What is done to a tuple.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain themselves")]
pub enum Operation {
    #[serde(rename = "TUPLE_OPERATION_WRITE")]
    Write,
    #[serde(rename = "TUPLE_OPERATION_DELETE")]
    Delete,
}

impl Operation {
    /// The change that does this to `key`. [`Change::WriteTuple`] explains the rest.
    pub fn on(
        self,
        TupleKey { user, relation, object, condition }: TupleKey,
        store: &StoreName,
        model: Option<&Ulid>,
        strict: bool,
        old_condition: OldCondition,
    ) -> Result<Change, BadText> {
        let user = user.try_into()?;
        let relation = relation.try_into()?;
        let object = object.try_into()?;
        let store = store.clone();
        let model = model.cloned();
        let expires_at = None;
        Ok(match self {
            Self::Write => Change::WriteTuple {
                store,
                user,
                relation,
                object,
                model,
                expires_at,
                strict,
                condition,
                old_condition,
                tombstone: false,
            },
            Self::Delete => Change::DeleteTuple { store, user, relation, object, strict },
        })
    }
}

/// `POST /stores/{store}/read`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Read {
    /// What the tuples must match. Without it, all are listed.
    #[serde(default, deserialize_with = "or_default", alias = "tupleKey")]
    pub tuple_key: Pattern,
    /// The most tuples to list.
    #[serde(default, deserialize_with = "page_size", alias = "pageSize")]
    pub page_size: PageSize,
    /// That of the page before.
    #[serde(default, deserialize_with = "or_default", alias = "continuationToken")]
    pub continuation_token: String,
}

/// The parts of a tuple that are known. The object may be only a type and a colon.
#[derive(Debug, Default, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the type's comment explains its fields")]
pub struct Pattern {
    #[serde(default, deserialize_with = "or_none")]
    pub user: Option<String>,
    #[serde(default, deserialize_with = "or_none")]
    pub relation: Option<String>,
    #[serde(default, deserialize_with = "or_none")]
    pub object: Option<String>,
}

/// The reply to [`Read`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Tuples {
    /// There may be few or none, though more pages follow.
    pub tuples: Vec<StampedTuple>,
    /// Empty after the last page.
    #[serde(default)]
    pub continuation_token: String,
}

/// A tuple in a store.
#[derive(Debug, Serialize, Deserialize)]
pub struct StampedTuple {
    /// The tuple.
    pub key: TupleKey,
    /// The SDKs demand a time. We keep none for a tuple, and give that of its store's creation.
    pub timestamp: Timestamp,
}

/// `GET /stores/{store}/changes`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadChanges {
    /// Only the tuples whose objects have this type.
    #[serde(default, deserialize_with = "or_none", rename = "type")]
    pub kind: Option<String>,
    /// The most changes to list.
    #[serde(default, deserialize_with = "page_size", alias = "pageSize")]
    pub page_size: PageSize,
    /// That of the page before.
    #[serde(default, deserialize_with = "or_none", alias = "continuationToken")]
    pub continuation_token: Option<String>,
    /// Where to begin, if there is no token.
    #[serde(default, deserialize_with = "or_none", alias = "startTime")]
    pub start_time: Option<Timestamp>,
}

/// The reply to [`ReadChanges`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Changes {
    /// The oldest first.
    pub changes: Vec<TupleChange>,
    /// Where to go on, now or later.
    #[serde(default)]
    pub continuation_token: String,
}

/// A tuple was written or deleted at some time.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the type's comment explains its fields")]
pub struct TupleChange {
    pub tuple_key: TupleKey,
    pub operation: Operation,
    pub timestamp: Timestamp,
}
