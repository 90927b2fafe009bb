//! What administrators ask: what a subject can do, who can reach a resource, and why.
//!
//! Each answer is as of one position, which is no earlier than any write acknowledged before the
//! question. The pages of one list may be at different positions.

use std::fmt;
use std::str::FromStr;

use inforce_protocol::Position;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Name, Verdict};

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

/// `GET /v1/explain`: why is this check allowed or denied?
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// The position that this is as of.
    #[schema(value_type = u64)]
    pub position: Position,
    /// What a check at that position answers.
    pub decision: Verdict,
    /// Why.
    pub because: Because,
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
        /// The subject itself, or one of its groups.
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
}

/// `GET /v1/names`: which names start like this?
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

/// How many rows a page may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "usize")]
pub struct PageSize(usize);

/// A size that no page may have.
#[derive(Debug, thiserror::Error)]
#[error("a page holds 1 to {} rows", PageSize::MAX.0)]
pub struct BadPageSize;

impl PageSize {
    /// The largest page.
    pub const MAX: Self = Self(10_000);

    /// The number of rows.
    pub const fn get(self) -> usize {
        self.0
    }
}

impl Default for PageSize {
    fn default() -> Self {
        Self(100)
    }
}

impl TryFrom<usize> for PageSize {
    type Error = BadPageSize;

    fn try_from(rows: usize) -> Result<Self, BadPageSize> {
        (1..=Self::MAX.0).contains(&rows).then_some(Self(rows)).ok_or(BadPageSize)
    }
}

/// The last row of a page. It is made of names, so it works on any node and never goes stale.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Cursor {
    /// The subject or resource that the list is sorted by.
    pub name: Name,
    /// The row's action.
    pub action: Name,
}

/// A string that no page returned.
#[derive(Debug, thiserror::Error)]
#[error("not a cursor: pass the `next` of the page before unchanged")]
pub struct BadCursor;

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}{}", self.name.len(), self.name, self.action)
    }
}

impl FromStr for Cursor {
    type Err = BadCursor;

    fn from_str(text: &str) -> Result<Self, BadCursor> {
        let parse = || {
            let (length, names) = text.split_once('.')?;
            let (name, action) = names.split_at_checked(length.parse().ok()?)?;
            Some(Self { name: name.parse().ok()?, action: action.parse().ok()? })
        };
        parse().ok_or(BadCursor)
    }
}

impl TryFrom<String> for Cursor {
    type Error = BadCursor;

    fn try_from(text: String) -> Result<Self, BadCursor> {
        text.parse()
    }
}

impl From<Cursor> for String {
    fn from(cursor: Cursor) -> Self {
        cursor.to_string()
    }
}
