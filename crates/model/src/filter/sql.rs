//! Renders a filter as a condition for SQL's `WHERE`. No id is ever part of its text.
//!
//! Each list of ids is one parameter, since PostgreSQL takes only 65,535. A value matches an id only
//! if it is spelled so byte for byte, whatever its column's collation or affinity. An index serves
//! only the database's own comparison, so a list that selects rows is tested both ways. A list that
//! keeps rows out is tested only exactly, since a value that either test missed would let its row in.
//! One that does so in any case compares both sides in small letters, by no locale, and then
//! [folds](Folding) a value that is not ASCII.

use std::fmt::Write;
use std::str::FromStr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::folding::Folding;
use super::table::Layout;
use super::{BadTable, Columns, Field, Filter, ID, IdType, Table};
use crate::fold_case;

/// The text repeats a column's expression for each list, so a short table can make a huge one.
pub(super) const MAX_TEXT_BYTES: usize = 16 << 20;

const SQLITE_LIST: &str = "(SELECT value FROM json_each(?))";

/// A database's SQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    /// Each parameter is a [`Parameter::Array`].
    Postgresql,
    /// Each parameter is a [`Parameter::Json`].
    Sqlite,
}

/// How a driver marks a parameter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placeholder {
    /// `$1`, `$2` and so on, from this number.
    Numbered(u16),
    /// `?`.
    QuestionMark,
    /// `%s`.
    Percent,
}

impl FromStr for Placeholder {
    type Err = BadTable;

    fn from_str(first: &str) -> Result<Self, BadTable> {
        match first {
            "?" => Ok(Self::QuestionMark),
            "%s" => Ok(Self::Percent),
            _ => (first.strip_prefix('$').and_then(|number| number.parse().ok()))
                .filter(|&number| number > 0)
                .map(Self::Numbered)
                .ok_or(BadTable::Placeholder),
        }
    }
}

/// A condition in parentheses, and the values of its placeholders.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "json", derive(serde::Serialize, serde::Deserialize))]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Sql {
    /// The condition.
    pub text: String,
    /// In the order of the placeholders.
    pub params: Vec<Parameter>,
}

/// A list of ids, in the form that a database binds.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "json", derive(serde::Serialize, serde::Deserialize), serde(untagged))]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema), schema(as = SqlParameter))]
pub enum Parameter {
    /// To be bound as `text[]`, whatever the column's type.
    Array(Vec<String>),
    /// The same in JSON, to be bound as one string.
    Json(String),
}

impl Filter {
    /// The condition for a `table` with the `columns` that the filter was planned for. By default
    /// the placeholders are `$1` for PostgreSQL, and `?` for SQLite.
    pub fn sql(
        &self,
        dialect: Dialect,
        columns: &Columns,
        table: &Table,
        placeholder: Option<Placeholder>,
    ) -> Result<Sql, BadTable> {
        let layout = Layout::new(columns, table)?;
        for name in columns.keys().map(String::as_str).chain([ID]) {
            // Joining the values into the outer query would let one of them escape another's block.
            match layout.find(name)? {
                (Field { from: None, .. }, true) => return Err(BadTable::NeedsFrom(name.into())),
                (Field { from: None, belongs: None, .. }, false) | (_, true) => {}
                (_, false) => return Err(BadTable::NotMany(name.into())),
            }
        }
        let placeholder = placeholder.unwrap_or(match dialect {
            Dialect::Postgresql => Placeholder::Numbered(1),
            Dialect::Sqlite => Placeholder::QuestionMark,
        });
        let mut writer = Writer { dialect, layout, placeholder, sql: Sql::default() };
        writer.write(self)?;
        if dialect == Dialect::Postgresql && *self != Self::Nothing {
            writer.make_unique();
        }
        Ok(writer.sql)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Test {
    In,
    NotIn,
    NotInAnyCase,
}

struct Writer<'a> {
    dialect: Dialect,
    layout: Layout<'a>,
    placeholder: Placeholder,
    sql: Sql,
}

impl Writer<'_> {
    fn write(&mut self, filter: &Filter) -> Result<(), BadTable> {
        self.sql.text.push('(');
        match filter {
            Filter::Nothing => self.sql.text.push_str("1 = 0"),
            Filter::And(parts) => self.join(parts, " AND ")?,
            Filter::Or(parts) => self.join(parts, " OR ")?,
            Filter::In { column, ids } => self.list(column, ids, Test::In)?,
            Filter::NotIn { column, ids, any_case: false } => {
                self.list(column, ids, Test::NotIn)?
            }
            Filter::NotIn { column, ids, any_case: true } => {
                self.list(column, ids, Test::NotInAnyCase)?
            }
        }
        self.sql.text.push(')');
        Ok(())
    }

    fn join(&mut self, parts: &[Filter], operator: &str) -> Result<(), BadTable> {
        parts.iter().enumerate().try_for_each(|(nth, part)| {
            self.sql.text.push_str(if nth == 0 { "" } else { operator });
            self.write(part)
        })
    }

    fn list(&mut self, column: &str, ids: &[String], kind: Test) -> Result<(), BadTable> {
        let (Field { sql, id_type, from, belongs }, _) = self.layout.find(column)?;
        let id_type = id_type.unwrap_or_default();
        let value = match (sql, self.dialect) {
            (Some(sql), _) => format!("({sql})"),
            (None, Dialect::Postgresql) => format!("\"{column}\""),
            // SQLite takes a name in double quotes for a string, if no column has it.
            (None, Dialect::Sqlite) => format!("`{column}`"),
        };
        let folds = kind == Test::NotInAnyCase && id_type == IdType::Text;
        let mut test = match folds {
            true => self.dialect.test_in_any_case(),
            false => self.dialect.test(id_type, kind == Test::In),
        };
        let mut lists = folds.then(|| self.dialect.lists_in_any_case(ids)).into_iter().flatten();
        if let Some(from) = from {
            let not = if kind == Test::In { "" } else { "NOT " };
            _ = write!(self.sql.text, "{not}EXISTS (SELECT 1 FROM {from} WHERE ");
            belongs.iter().for_each(|it| _ = write!(self.sql.text, "({it}) AND "));
            test = format!("{not}({test}))");
        }
        for symbol in test.chars() {
            match symbol {
                '@' => self.sql.text.push_str(&value),
                '?' => self.bind(lists.next().unwrap_or_else(|| self.dialect.ids(id_type, ids))),
                _ => self.sql.text.push(symbol),
            }
            if self.sql.text.len() > MAX_TEXT_BYTES {
                return Err(BadTable::TooLong);
            }
        }
        Ok(())
    }

    fn bind(&mut self, list: Parameter) {
        let Sql { text, params } = &mut self.sql;
        match self.placeholder {
            Placeholder::Numbered(first) => {
                _ = write!(text, "${}", usize::from(first) + params.len())
            }
            Placeholder::QuestionMark => text.push('?'),
            Placeholder::Percent => text.push_str("%s"),
        }
        params.push(list);
    }

    /// Drivers prepare a statement that they see again, and PostgreSQL may then keep one plan for
    /// somebody who sees 5 rows and somebody who sees them all. See journal/filters.md.
    fn make_unique(&mut self) {
        static RENDERED: AtomicU64 = AtomicU64::new(0);
        self.sql.text.insert_str(1, &format!("/* {} */ ", RENDERED.fetch_add(1, Relaxed)));
    }
}

impl Dialect {
    /// Whether the value `@` is among the ids `?` or, unless it `selects`, whether it is not.
    /// NULL is among none, and no test is ever NULL itself, so that a filter's negation selects all
    /// the other rows. Every `?` is the same list.
    fn test(self, id_type: IdType, selects: bool) -> String {
        match self {
            Self::Postgresql => postgresql_test(id_type, selects).into(),
            Self::Sqlite => sqlite_test(id_type, selects),
        }
    }

    /// That list.
    fn ids(self, id_type: IdType, ids: &[String]) -> Parameter {
        let ids = ids.iter().filter(|id| id_type.can_spell(id));
        match self {
            Self::Postgresql => Parameter::Array(ids.cloned().collect()),
            Self::Sqlite => json_list(ids.flat_map(|id| in_sqlite(id_type, id))),
        }
    }

    /// Whether the text `@` is no spelling of a person. Few values get as far as the replacements,
    /// which end with the NULL that lies beyond their lists.
    fn test_in_any_case(self) -> String {
        let [is_unlisted, is_plainly_other, start, nth, is_result] = match self {
            Self::Postgresql => {
                let value = "lower(@ COLLATE \"C\")";
                let bytes = format!("convert_to({value}, 'UTF8')");
                let list = "(CAST(? AS text[]))";
                [
                    format!("{value} <> ALL{list}"),
                    format!(
                        "{value} !~ '[^ -~]' OR btrim({bytes}, decode({list}[1], 'escape')) <> ''"
                    ),
                    format!("1, encode({bytes}, 'escape')"),
                    format!("{list}[n]"),
                    format!("= ANY{list}"),
                ]
            }
            Self::Sqlite => {
                let value = "lower(CAST(@ AS TEXT)) COLLATE BINARY";
                [
                    format!("{value} NOT IN {SQLITE_LIST}"),
                    format!("{value} NOT GLOB '*[^ -~]*' OR ltrim({value}, {SQLITE_LIST}) <> ''"),
                    format!("0, {value}"),
                    "json_extract(?, '$[' || n || ']')".to_owned(),
                    format!("IN {SQLITE_LIST}"),
                ]
            }
        };
        format!(
            "@ IS NULL OR ({is_unlisted} AND ({is_plainly_other} OR NOT EXISTS (\
             WITH RECURSIVE inforce_fold(n, v) AS (SELECT {start} UNION ALL \
             SELECT n + 1, replace(v, {nth}, {nth}) FROM inforce_fold WHERE v IS NOT NULL) \
             SELECT 1 FROM inforce_fold WHERE v {is_result})))"
        )
    }

    /// The list for each `?` of that test, if the person has these `names`.
    fn lists_in_any_case(self, names: &[String]) -> [Parameter; 5] {
        let Folding { alphabet, replacements, results } = Folding::of(names);
        let folded = names.iter().map(|it| fold_case(it).into_owned());
        let mut in_ascii = Vec::from_iter(folded.filter(|it| it.is_ascii()));
        in_ascii.dedup();
        let lists = [
            in_ascii,
            vec![alphabet],
            replacements.keys().map(char::to_string).collect(),
            replacements.into_values().collect(),
            results.into_iter().collect(),
        ];
        std::array::from_fn(|nth| match self {
            Self::Postgresql if nth == 0 => Parameter::Array(lists[nth].clone()),
            Self::Postgresql => Parameter::Array(lists[nth].iter().map(|it| escaped(it)).collect()),
            Self::Sqlite => json_list(lists[nth].iter().map(|it| json_string(it))),
        })
    }
}

/// The bytes of `text` in PostgreSQL's format `escape`. A database that is not in UTF-8 would
/// refuse a character that it lacks.
fn escaped(text: &str) -> String {
    let mut escaped = String::new();
    for byte in text.bytes() {
        match byte {
            b'\\' => escaped.push_str("\\\\"),
            1..128 => escaped.push(byte.into()),
            _ => _ = write!(escaped, "\\{byte:03o}"),
        }
    }
    escaped
}

fn postgresql_test(id_type: IdType, selects: bool) -> &'static str {
    use IdType::{Integer, Text, Uuid};
    match (id_type, selects) {
        // `COALESCE` keeps the planner from counting the same list twice in its estimate.
        (Text, true) => {
            "@ = ANY(CAST(? AS text[])) AND COALESCE(@ COLLATE \"C\" = ANY(CAST(? AS text[])), FALSE)"
        }
        (Text, false) => "@ IS NULL OR @ COLLATE \"C\" <> ALL(CAST(? AS text[]))",
        (Integer, true) => "@ = ANY(CAST(CAST(? AS text[]) AS bigint[])) AND @ IS NOT NULL",
        (Integer, false) => "@ IS NULL OR @ <> ALL(CAST(CAST(? AS text[]) AS bigint[]))",
        (Uuid, true) => "@ = ANY(CAST(CAST(? AS text[]) AS uuid[])) AND @ IS NOT NULL",
        (Uuid, false) => "@ IS NULL OR @ <> ALL(CAST(CAST(? AS text[]) AS uuid[]))",
    }
}

/// Any column there can hold any kind of value, and an expression converts none before it compares.
fn sqlite_test(id_type: IdType, selects: bool) -> String {
    let exact = match id_type {
        IdType::Text => "CAST(@ AS TEXT)",
        // The result of `CASE` has no affinity.
        IdType::Integer => "CASE typeof(@) WHEN 'blob' THEN CAST(@ AS TEXT) ELSE @ END",
        IdType::Uuid => {
            "lower(CASE WHEN typeof(@) = 'blob' AND length(@) = 16 THEN hex(@) ELSE @ END)"
        }
    };
    // JSON has no blobs, but they sort after all else, so an index finds them too.
    match selects {
        true => format!(
            "(@ IN {SQLITE_LIST} OR @ >= x'') AND coalesce({exact} COLLATE BINARY IN {SQLITE_LIST}, 0)"
        ),
        false => format!("@ IS NULL OR {exact} COLLATE BINARY NOT IN {SQLITE_LIST}"),
    }
}

/// The values, in JSON, that SQLite may have for `id`.
fn in_sqlite(id_type: IdType, id: &str) -> Vec<String> {
    let mut values = vec![json_string(id)];
    if id_type == IdType::Uuid {
        // Django and SQLAlchemy store one there without its hyphens, and .NET in capitals.
        values.push(values[0].replace('-', ""));
        values.extend([values[0].to_uppercase(), values[1].to_uppercase()]);
    } else if IdType::Integer.can_spell(id) {
        values.push(id.to_owned());
    }
    values
}

fn json_list(values: impl Iterator<Item = String>) -> Parameter {
    Parameter::Json(format!("[{}]", Vec::from_iter(values).join(",")))
}

/// A worker that reads no JSON has no library to write it either.
fn json_string(id: &str) -> String {
    let mut json = String::from('"');
    for symbol in id.chars() {
        match symbol {
            '"' | '\\' | ..' ' => _ = write!(json, "\\u{:04x}", u32::from(symbol)),
            _ => json.push(symbol),
        }
    }
    json + "\""
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_expression_is_not_repeated_without_bound() {
        let list = Filter::In { column: ID.into(), ids: vec!["1".into()] };
        let filter = Filter::Or(vec![list; 1_000]);
        let render = |expression: String| {
            let table = Table::from([(ID.into(), Field::new(expression, IdType::Text))]);
            filter.sql(Dialect::Postgresql, &Columns::new(), &table, None).map(drop)
        };
        assert_eq!(render("c.id".into()), Ok(()));
        assert_eq!(render(format!("c.id{}", " ".repeat(30_000))), Err(BadTable::TooLong));
    }
}
