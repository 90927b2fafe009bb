//! Pagination: page sizes and cursors.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Name;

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
