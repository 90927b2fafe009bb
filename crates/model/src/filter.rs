//! Filters: which rows of an application's table a subject may act on, and their renderings.
//!
//! A filter speaks of the row's own [`ID`] and of the [`Column`]s that its question declared. It
//! holds for a row exactly if a check would allow it, given those columns as its links.

#[cfg(feature = "json")]
mod cerbos;
mod folding;
#[cfg(feature = "json")]
mod json;
mod sql;
mod table;

use std::collections::BTreeMap;

#[cfg(feature = "json")]
use serde::{Deserialize, Serialize};

pub use self::sql::{Dialect, Parameter, Placeholder, Sql};
pub use self::table::{BadTable, Field, IdType, Table};
use crate::fold_case;

/// What a filter calls the row's own id. No column may have this name.
pub const ID: &str = "id";

/// The most columns of one question.
pub const MAX_COLUMNS: usize = 32;
/// The most ids of one filter.
pub const MAX_IDS: usize = 100_000;
/// The most tuples and steps that planning one may read.
pub const MAX_READS: usize = 1_000_000;

/// By their names, which are up to 63 letters, digits and underscores.
pub type Columns = BTreeMap<String, Column>;

/// A column of the application's rows that holds the ids of other objects.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "json", derive(Serialize, Deserialize), serde(default, deny_unknown_fields))]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Column {
    /// The relation whose tuples it holds, in place of any that the store has. Grants need none.
    #[cfg_attr(feature = "json", serde(skip_serializing_if = "Option::is_none"))]
    pub link: Option<String>,
    /// The kind of user that it holds, such as `group#member`, if the relation admits several. For
    /// grants, the prefix that makes a parent's name of its value, such as `ward/`.
    #[cfg_attr(feature = "json", serde(skip_serializing_if = "Option::is_none"))]
    pub kind: Option<String>,
    /// Whether a row may have several values, in an array or a join table.
    #[cfg_attr(feature = "json", serde(skip_serializing_if = "std::ops::Not::not"))]
    pub many: bool,
    /// The column from whose object the link starts, if not from the row. That may not be `many`.
    #[cfg_attr(feature = "json", serde(skip_serializing_if = "Option::is_none"))]
    pub via: Option<String>,
}

impl Column {
    /// Holds the one user that each row has in `relation`, if it has any.
    pub fn link(relation: impl Into<String>) -> Self {
        Self { link: Some(relation.into()), ..Self::default() }
    }

    /// For grants: holds the name of each row's parent, without this `prefix`.
    pub fn parent(prefix: impl Into<String>) -> Self {
        Self { kind: Some(prefix.into()), ..Self::default() }
    }
}

/// A condition on a row. No list in it is empty, and ids are in byte order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Filter {
    /// No row.
    #[default]
    Nothing,
    /// All of these hold.
    And(Vec<Filter>),
    /// One of these holds.
    Or(Vec<Filter>),
    /// Some value of the column is listed.
    In { column: String, ids: Vec<String> },
    /// No value of the column is listed. That is so if it has none. With `any_case`, a value
    /// counts as listed if it [folds](fold_case) as an id does.
    NotIn { column: String, ids: Vec<String>, any_case: bool },
}

impl Filter {
    /// Whether it holds for the row that has these `values` in each column.
    pub fn holds<'v, V: IntoIterator<Item = &'v str>>(&self, values: &impl Fn(&str) -> V) -> bool {
        let lists = |column, ids: &[String]| {
            values(column).into_iter().any(|it| ids.binary_search_by(|id| (**id).cmp(it)).is_ok())
        };
        match self {
            Self::Nothing => false,
            Self::And(all) => all.iter().all(|it| it.holds(values)),
            Self::Or(any) => any.iter().any(|it| it.holds(values)),
            Self::In { column, ids } => lists(column, ids),
            Self::NotIn { column, ids, any_case: false } => !lists(column, ids),
            Self::NotIn { column, ids, any_case: true } => !values(column)
                .into_iter()
                .map(fold_case)
                .any(|it| ids.iter().any(|id| fold_case(id) == it)),
        }
    }

    /// How many ids it lists.
    pub fn id_count(&self) -> usize {
        match self {
            Self::Nothing => 0,
            Self::And(parts) | Self::Or(parts) => parts.iter().map(Self::id_count).sum(),
            Self::In { ids, .. } | Self::NotIn { ids, .. } => ids.len(),
        }
    }
}

/// Such a name needs no escaping in any language that a filter is rendered in.
pub fn is_column_name(name: &str) -> bool {
    (1..64).contains(&name.len()) && name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_')
}
