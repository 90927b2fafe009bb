//! What administrators ask: what a subject can do, who can reach a resource, and what names there are.
//!
//! Each answer is as of one position, which is no earlier than any write acknowledged before the
//! question. The pages of one list may be at different positions.

use inforce_protocol::Position;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Cursor, Name, PageSize, StoreName};

/// The `why` of a part of a list that a bound kept the node from reading.
pub const TOO_LONG: &str = "too_long";

/// `GET /v1/permissions`: what can this subject do?
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PermissionsQuery {
    /// A person, a service or a group.
    pub subject: Name,
    /// Lists only this action.
    pub action: Option<Name>,
    /// Leaves out what grants allow.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub only_stores: bool,
    /// The `next` of the page before.
    #[param(value_type = Option<String>)]
    pub after: Option<Cursor>,
    /// The most rows on the page: 1 to 10,000.
    #[serde(default)]
    #[param(value_type = Option<u32>, default = 100)]
    pub limit: PageSize,
}

/// `GET /v1/holders`: who can reach this resource?
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HoldersQuery {
    /// The thing acted on.
    pub resource: Name,
    /// Lists only this action.
    pub action: Option<Name>,
    /// Leaves out what grants allow.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub only_stores: bool,
    /// The `next` of the page before.
    #[param(value_type = Option<String>)]
    pub after: Option<Cursor>,
    /// The most rows on the page: 1 to 10,000.
    #[serde(default)]
    #[param(value_type = Option<u32>, default = 100)]
    pub limit: PageSize,
}

/// Checks that are allowed: by grants, with groups, roles and parents spelled out, and then in each
/// store, by its newest model. A page can be short or empty and not be the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccessPage {
    /// The position that this page is as of.
    pub position: Position,
    /// The name asked about, and its other spelling: `user:ana` and `ana` cover each other.
    pub covers: Vec<Name>,
    /// Among the grants' rows and each store's, sorted by resource for a subject and by subject for
    /// a resource, and then by action.
    pub access: Vec<Access>,
    /// What may be allowed too. A list is complete only if this is empty on all its pages.
    pub left_out: Vec<LeftOut>,
    /// The stores of this page that have older models too. Only the newest was asked, so a check
    /// that pins another may differ.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub older_models_not_asked: Vec<StoreName>,
    /// Pass this as `after` for the next page. The last page has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub next: Option<Cursor>,
    /// The subject itself, or else the nearest group of it, that is suspended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub suspended: Option<Name>,
}

/// A check that is allowed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Access {
    /// Who may act.
    pub subject: Name,
    /// What they may do.
    pub action: Name,
    /// What they may do it to.
    pub resource: Name,
    /// A grant that allows it, unless a store does. There may be others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grant: Option<HeldGrant>,
    /// The store in which it is allowed. The names are then a user, a relation and an object.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store: Option<StoreName>,
}

/// Checks in a store of which a list cannot say whether they are allowed. An absent name means any.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct LeftOut {
    /// The store.
    pub store: StoreName,
    /// The user.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub subject: Option<Name>,
    /// The relation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub action: Option<Name>,
    /// The object.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resource: Option<Name>,
    /// `too_long`, or the error of that check with no context, such as `missing_parameter hour`.
    pub why: String,
}

/// A grant as it was made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeldGrant {
    /// The subject or group that holds it.
    pub subject: Name,
    /// The action or role granted.
    pub action: Name,
    /// The resource that it was granted on.
    pub resource: Name,
    /// When it will be revoked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
}

/// `GET /v1/names`: which names start like this, and hold this text?
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct NamesQuery {
    /// What to look among.
    #[param(inline)]
    pub kind: NameKind,
    /// Compared byte for byte. An empty one matches every name.
    #[serde(default)]
    pub prefix: String,
    /// Found anywhere in the name, in upper or lower case. An empty one matches every name.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub contains: String,
    /// The `next` of the page before.
    pub after: Option<Name>,
    /// The most names on the page: 1 to 10,000.
    #[serde(default)]
    #[param(value_type = Option<u32>, default = 100)]
    pub limit: PageSize,
}

/// `POST /v1/people`: what does the identity provider call these people, and who is called this?
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PeopleRequest {
    /// The subjects to look up.
    pub subjects: Vec<Name>,
    /// Adds the first 100 people whose display name holds this, in upper or lower case.
    pub contains: Option<Name>,
}

/// Somebody who has a display name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Person {
    /// The name that applications check.
    pub subject: Name,
    /// SCIM's `displayName`. Two people may have the same.
    pub display_name: String,
}

/// What a name is used as. A name exists only while something mentions it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NameKind {
    /// Every subject, groups included.
    Subject,
    /// The subjects that have members.
    Group,
    /// Every action, roles included.
    Action,
    /// The actions that include others.
    Role,
    /// Every resource.
    Resource,
}

/// Names in byte order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NamesPage {
    /// The position that this page is as of.
    pub position: Position,
    /// The names.
    pub names: Vec<Name>,
    /// The other spellings of `prefix` and `contains`, which match too: `ana` for `user:ana`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub also_sought: Vec<String>,
    /// Pass this as `after` for the next page. The last page has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<Name>,
}
