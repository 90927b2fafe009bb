//! What administrators ask: what a subject can do, who can reach a resource, and what names there are.
//!
//! Each answer is as of one position, which is no earlier than any write acknowledged before the
//! question. The pages of one list may be at different positions.

use inforce_protocol::Position;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Cursor, Name, PageSize};

/// `GET /v1/permissions`: what can this subject do?
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PermissionsQuery {
    /// A person, a service or a group.
    pub subject: Name,
    /// Lists only this action.
    pub action: Option<Name>,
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
    /// The `next` of the page before.
    #[param(value_type = Option<String>)]
    pub after: Option<Cursor>,
    /// The most rows on the page: 1 to 10,000.
    #[serde(default)]
    #[param(value_type = Option<u32>, default = 100)]
    pub limit: PageSize,
}

/// Checks that are allowed, with groups, roles and parents spelled out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccessPage {
    /// The position that this page is as of.
    #[schema(value_type = u64)]
    pub position: Position,
    /// Sorted by resource for a subject and by subject for a resource, and then by action.
    pub access: Vec<Access>,
    /// Pass this as `after` for the next page. The last page has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub next: Option<Cursor>,
    /// Why a subject's list is empty, if it is because it or this group of it is suspended.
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
    /// A grant that allows it. There may be others.
    pub grant: HeldGrant,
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
    #[schema(value_type = Option<String>, format = DateTime)]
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
    #[schema(value_type = u64)]
    pub position: Position,
    /// The names.
    pub names: Vec<Name>,
    /// Pass this as `after` for the next page. The last page has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<Name>,
}
