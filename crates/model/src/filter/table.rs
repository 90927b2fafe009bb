//! Where a filter's columns are in the application's database, and what type each has there.

use std::collections::BTreeMap;

#[cfg(feature = "json")]
use serde::{Deserialize, Serialize};

use super::sql::MAX_TEXT_BYTES;
use super::{Columns, ID, is_column_name};

/// By the name of a column, or by [`ID`]. One that is left out is text, under its own name.
pub type Table = BTreeMap<String, Field>;

/// One column, as the database has it. Its SQL is the programmer's, and goes into the query as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "json", derive(Serialize, Deserialize), serde(default, deny_unknown_fields))]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Field {
    /// An expression for its value, such as `charts.ward_id`. By default, the column's name.
    pub sql: Option<String>,
    /// The type of that value. By default it is text, and in Cerbos's form perhaps an integer.
    #[cfg_attr(feature = "json", serde(rename = "type"))]
    pub id_type: Option<IdType>,
    /// For a column that is `many`: what has a row for each value, such as `chart_teams t`.
    pub from: Option<String>,
    /// Which of those rows belong to the outer one, such as `t.chart_id = charts.id`.
    #[cfg_attr(feature = "json", serde(rename = "where"))]
    pub belongs: Option<String>,
}

impl Field {
    /// The value of an expression, of which each row has one.
    pub fn new(sql: impl Into<String>, id_type: IdType) -> Self {
        Self { sql: Some(sql.into()), id_type: Some(id_type), ..Self::default() }
    }
}

/// How a database keeps an id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "json", derive(Serialize, Deserialize), serde(rename_all = "lowercase"))]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub enum IdType {
    /// Any string.
    #[default]
    Text,
    /// Up to 64 bits, in decimal.
    Integer,
    /// In lower case, with hyphens.
    Uuid,
}

impl IdType {
    /// Whether some value of this type is spelled `id`. A database would read `017` as 17, which is
    /// another object's id.
    pub(super) fn can_spell(self, id: &str) -> bool {
        let fits_uuid = |(at, byte)| match at {
            8 | 13 | 18 | 23 => byte == b'-',
            _ => matches!(byte, b'0'..=b'9' | b'a'..=b'f'),
        };
        match self {
            Self::Text => true,
            Self::Integer => id.parse::<i64>().is_ok_and(|it| it.to_string() == id),
            Self::Uuid => id.len() == 36 && id.bytes().enumerate().all(fits_uuid),
        }
    }
}

/// Why a filter cannot be rendered for a table. Only the last three depend on who is asking.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages explain them")]
pub enum BadTable {
    #[error("{0:?} is neither `id` nor a column of the plan")]
    Unknown(String),
    #[error("the column {0:?} is `many`, so say `from` where its values come")]
    NeedsFrom(String),
    #[error("the column {0:?} is not `many`, so it takes no `from` and no `where`")]
    NotMany(String),
    #[error("a placeholder is `$1` (or a later number), `?` or `%s`")]
    Placeholder,
    #[error(
        "Cerbos's form cannot hold an integer of over 53 bits, as {0:?} has: render SQL instead, \
         or give the column the type `text` if that is what it is"
    )]
    Inexact(String),
    #[error(
        "Cerbos's form cannot ignore case, and {0:?} may block this user under any spelling of \
         the name: render SQL instead"
    )]
    AnyCase(String),
    #[error("the SQL would take over {} MiB: shorten the table's expressions", MAX_TEXT_BYTES >> 20)]
    TooLong,
}

/// A table that names only columns of its plan.
#[derive(Clone, Copy)]
pub(super) struct Layout<'a> {
    columns: &'a Columns,
    table: &'a Table,
}

impl<'a> Layout<'a> {
    pub(super) fn new(columns: &'a Columns, table: &'a Table) -> Result<Self, BadTable> {
        let layout = Self { columns, table };
        table.keys().try_for_each(|name| layout.find(name).map(drop))?;
        Ok(layout)
    }

    /// A column's field, and whether it is `many`.
    pub(super) fn find(self, name: &str) -> Result<(&'a Field, bool), BadTable> {
        static PLAIN: Field = Field { sql: None, id_type: None, from: None, belongs: None };
        let many = if name == ID { Some(false) } else { self.columns.get(name).map(|it| it.many) };
        let many = many.filter(|_| is_column_name(name));
        let many = many.ok_or_else(|| BadTable::Unknown(name.to_owned()))?;
        Ok((self.table.get(name).unwrap_or(&PLAIN), many))
    }
}
