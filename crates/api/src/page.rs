//! Pagination: page sizes and cursors.

use std::fmt;
use std::str::FromStr;

use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::{Name, Ulid};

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

/// Where a page ended. It is made of names, so it works on any node and never goes stale.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Cursor {
    /// The store that the list has come to. Grants come before any.
    pub store: Option<Ulid>,
    /// The last check that was looked at there, if any was.
    pub row: Option<RowKey>,
    /// A position from the time of this paging, if the list is long. A node may go on with the
    /// candidates that it has found at that position or a later one.
    pub since: Option<Position>,
}

/// The names of a row, in the order that a list is sorted by.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowKey {
    /// The resource in a subject's list, and the subject in a resource's.
    pub other: Name,
    /// The action.
    pub action: Name,
    /// The name that the list is about, as the row spells it.
    pub own: Name,
}

/// A string that no page returned.
#[derive(Debug, thiserror::Error)]
#[error("not a cursor: pass the `next` of the page before unchanged")]
pub struct BadCursor;

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.since.iter().try_for_each(|since| write!(f, "{}~", since.0))?;
        write!(f, "{}.", self.store.as_deref().unwrap_or_default())?;
        let Some(RowKey { other, action, own }) = &self.row else { return Ok(()) };
        write!(f, "{}.{other}{}.{action}{own}", other.len(), action.len())
    }
}

impl FromStr for Cursor {
    type Err = BadCursor;

    fn from_str(text: &str) -> Result<Self, BadCursor> {
        let (store, row) = text.split_once('.').ok_or(BadCursor)?;
        let (since, store) = match store.split_once('~') {
            Some((since, store)) => (Some(Position(since.parse().map_err(|_| BadCursor)?)), store),
            None => (None, store),
        };
        let store = (!store.is_empty()).then(|| store.parse().map_err(|_| BadCursor));
        let row = (!row.is_empty()).then(|| RowKey::parse(row).ok_or(BadCursor));
        Ok(Self { store: store.transpose()?, row: row.transpose()?, since })
    }
}

impl RowKey {
    fn parse(text: &str) -> Option<Self> {
        let (other, rest) = counted(text)?;
        let (action, own) = counted(rest)?;
        Some(Self { other, action, own: own.parse().ok()? })
    }
}

/// The name that follows its length and a dot, and the rest of `text`.
fn counted(text: &str) -> Option<(Name, &str)> {
    let (length, names) = text.split_once('.')?;
    let (name, rest) = names.split_at_checked(length.parse().ok()?)?;
    Some((name.parse().ok()?, rest))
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
