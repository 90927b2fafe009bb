//! Stores and their models: their ids, and what `GET /v1/stores` and `GET /v1/model` say of them.

use std::fmt;
use std::ops::Deref;
use std::str::FromStr;

use inforce_model::canonical_json;
use inforce_protocol::Position;
use jiff::Timestamp;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use utoipa::{IntoParams, ToSchema};

use crate::{HeldTuple, Name, PageSize, StoreName};

/// Crockford's base 32.
const ALPHABET: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const ULID_LENGTH: usize = 26;

/// The longest that a model may be as it is sent. Without its white space, it has a lower limit.
const MAX_SENT_BYTES: usize = 1 << 20;

/// The id of a store or a model, spelled as a ULID.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9A-HJKMNP-TV-Z]{26}$")]
pub struct Ulid(Box<str>);

/// A text that is no [`Ulid`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the id of a store or a model must be a ULID: 26 digits and capital letters")]
pub struct BadUlid;

impl From<u128> for Ulid {
    fn from(number: u128) -> Self {
        let digit = |nth| char::from(ALPHABET[(number >> (5 * nth)) as usize % ALPHABET.len()]);
        Self((0..ULID_LENGTH).rev().map(digit).collect())
    }
}

impl FromStr for Ulid {
    type Err = BadUlid;

    fn from_str(text: &str) -> Result<Self, BadUlid> {
        let is_valid = text.len() == ULID_LENGTH && text.bytes().all(|it| ALPHABET.contains(&it));
        is_valid.then(|| Self(text.into())).ok_or(BadUlid)
    }
}

impl TryFrom<String> for Ulid {
    type Error = BadUlid;

    fn try_from(text: String) -> Result<Self, BadUlid> {
        text.parse()
    }
}

impl Deref for Ulid {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Ulid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// A model in OpenFGA's JSON, on one line. Whether it is valid is judged at its position.
#[derive(Clone, Debug, PartialEq, Eq, Hash, ToSchema)]
#[schema(value_type = Object)]
pub struct ModelJson(Box<str>);

impl ModelJson {
    /// The `error` of parsing `text` as JSON, or advice if that is a model in FGA's own language.
    pub fn advise(text: &[u8], error: serde_json::Error) -> serde_json::Error {
        let is_object = text.trim_ascii_start().starts_with(b"{");
        if is_object || memchr::memmem::find(text, b"schema 1.").is_none() {
            return error;
        }
        Error::custom(
            "a model must be JSON, and this one is in FGA's own language: \
             convert it with `fga model transform --file model.fga > model.json`",
        )
    }
}

impl FromStr for ModelJson {
    type Err = serde_json::Error;

    fn from_str(json: &str) -> Result<Self, Self::Err> {
        let too_long = || Error::custom(format!("a model may take {MAX_SENT_BYTES} bytes"));
        let sent = (json.len() <= MAX_SENT_BYTES).then_some(json).ok_or_else(too_long)?;
        let fields = serde_json::from_str(sent).map_err(|it| Self::advise(sent.as_bytes(), it))?;
        let json = canonical_json(serde_json::Value::Object(fields))?;
        // A number can grow, and the audit trail must be able to read this again.
        (json.len() <= MAX_SENT_BYTES).then(|| Self(json.into())).ok_or_else(too_long)
    }
}

impl Deref for ModelJson {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl Serialize for ModelJson {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let raw: &RawValue = serde_json::from_str(self).map_err(serde::ser::Error::custom)?;
        raw.serialize(to)
    }
}

impl<'de> Deserialize<'de> for ModelJson {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Box::<RawValue>::deserialize(from)?.get().parse().map_err(Error::custom)
    }
}

/// `GET /v1/stores`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StoresQuery {
    /// Only the store that answers to this id or name.
    pub store: Option<StoreName>,
    /// The `next` of the page before.
    pub after: Option<Ulid>,
    /// The most stores to list.
    #[serde(default)]
    #[param(value_type = Option<u32>)]
    pub limit: PageSize,
}

/// Stores, in the order of their ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoresPage {
    /// The position that the page is as of.
    pub position: Position,
    /// The stores.
    pub stores: Vec<StoreInfo>,
    /// What to pass as `after`, if there are more.
    pub next: Option<Ulid>,
}

/// A family of tuples, and the models that they are read by.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoreInfo {
    /// Its id.
    pub id: Ulid,
    /// Its name.
    pub name: StoreName,
    /// Whether the name stands for this store. It does not while another has the name too, and
    /// never if another had it first.
    pub answers_to_name: bool,
    /// When it was created, by the leader's clock.
    pub created_at: Timestamp,
    /// The models that answer, the newest first.
    pub models: Vec<Ulid>,
    /// The relation that follows the directory's memberships, if one does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub groups: Option<BoundGroups>,
    /// The relations whose tuples come with each question, such as `chart#ward`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub supplied: Vec<String>,
}

/// A relation of the type `group` that has a tuple for each membership of a `group/…`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BoundGroups {
    /// The relation, such as `member`.
    pub relation: String,
    /// How the groups that the store may name start. Absent if release 0.1 bound the store, which
    /// then has a copy of all memberships to itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub prefix: Option<String>,
    /// Whether the memberships from before the binding are still being copied.
    pub is_copying: bool,
    /// Whether the store has been unbound, and the tuples are still being removed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_ending: bool,
}

/// `GET /v1/export`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExportQuery {
    /// Export the store that has this id or name, in place of the grants.
    pub store: Option<StoreName>,
    /// Leave out nothing that denies access. Unless three columns say it all, the reply is then
    /// one change to a line, between the lines `{"export":"begin"}` and `{"export":"end"}`.
    #[serde(default)]
    pub for_import: bool,
    /// In a report of the grants, put `'` before each name that a spreadsheet would run as a formula.
    #[serde(default)]
    pub for_spreadsheet: bool,
}

impl ExportQuery {
    /// The first line of changes that were exported for an import.
    pub const BEGIN: &str = r#"{"export":"begin"}"#;
    /// Their last line.
    pub const END: &str = r#"{"export":"end"}"#;
    /// The first line of a store that was not exported for an import. It is no valid change.
    pub const REPORT: &str = r#"{"op":"report"}"#;
}

/// `GET /v1/model`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ModelQuery {
    /// A store's id or name.
    pub store: StoreName,
    /// The id of a model that answers. By default, the newest.
    pub model: Option<Ulid>,
}

/// A model, as it was written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ModelInfo {
    /// Its id.
    pub id: Ulid,
    /// The model.
    pub definition: ModelJson,
}

/// `GET /v1/tuples`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TuplesQuery {
    /// A store's id or name.
    pub store: StoreName,
    /// Only the tuples on this object, such as `patient:17`.
    pub object: Option<Name>,
    /// List the tombstones, in place of the live tuples.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub tombstones: bool,
    /// The `next` of the page before.
    pub after: Option<String>,
    /// The most tuples to list.
    #[serde(default)]
    #[param(value_type = Option<u32>)]
    pub limit: PageSize,
}

/// Tuples, in no order that means anything. A page can be short or empty and not be the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TuplesPage {
    /// The tuples.
    pub tuples: Vec<ListedTuple>,
    /// What to pass as `after`, if there may be more.
    pub next: Option<String>,
}

/// A tuple, and what removing it could do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedTuple {
    /// Its store's name, or its id if it does not answer to that.
    pub store: String,
    /// The tuple.
    #[serde(flatten)]
    pub tuple: HeldTuple,
    /// Whether removing it could give somebody access, as with a block.
    pub can_deny: bool,
    /// Whether it could give somebody access.
    pub can_grant: bool,
    /// Whether it stands for a membership in the directory, and so comes and goes with that.
    pub is_bound: bool,
}
