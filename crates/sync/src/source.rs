//! The file that describes a source: its database, its store, and which rows give which tuples.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use inforce_api::{MAX_SOURCE_RELATIONS, Name, SourceName, StoreName, Timestamp};
use inforce_model::Tuple;
use serde::Deserialize;
use toml::Spanned;

use crate::catalog::Layout;
use crate::database::Address;
use crate::pattern::Pattern;
use crate::tuples::{End, Key};

/// PostgreSQL cuts a name to 63 bytes, and the connection's is `inforce_` and the source's.
const MAX_NAME_BYTES: usize = 55;

/// A database whose tables decide some relations of a store.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Source {
    pub(crate) name: Spanned<String>,
    pub(crate) store: StoreName,
    pub(crate) postgres: Spanned<String>,
    /// The authorities that may sign the database's certificate, in place of the system's.
    pub(crate) postgres_ca: Option<PathBuf>,
    #[serde(rename = "table")]
    pub(crate) tables: Vec<Spanned<Table>>,
}

/// How each row of a table gives a tuple. A table may be mapped several times.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Table {
    /// As SQL spells it, such as `rota.shifts`.
    pub(crate) name: String,
    user: Pattern,
    relation: String,
    object: Pattern,
    /// A column of the type `timestamptz`.
    pub(crate) expires_at: Option<String>,
    /// The partitioned table that it belongs to. While it is detached, its rows give no tuples.
    pub(crate) partition_of: Option<String>,
}

/// An error names its line, and never quotes the file, which may hold a password.
impl FromStr for Source {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let line = |offset: usize| format!("line {}", text[..offset].matches('\n').count() + 1);
        let source: Self = toml::from_str(text).map_err(|error| {
            anyhow::anyhow!("{}: {}", line(error.span().map_or(0, |it| it.start)), error.message())
        })?;
        check_name(source.name.get_ref()).with_context(|| line(source.name.span().start))?;
        Address::parse(source.postgres.get_ref())
            .with_context(|| line(source.postgres.span().start))?;
        ensure!(!source.tables.is_empty(), "it has no [[table]]");
        ensure!(
            source.tables.len() <= MAX_SOURCE_RELATIONS,
            "it may have {MAX_SOURCE_RELATIONS} of [[table]]"
        );
        for table in &source.tables {
            table.get_ref().check().with_context(|| line(table.span().start))?;
        }
        Ok(source)
    }
}

fn check_name(name: &str) -> Result<()> {
    let is_plain = name.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    ensure!(
        is_plain && (1..=MAX_NAME_BYTES).contains(&name.len()),
        "a name has 1 to {MAX_NAME_BYTES} small letters, digits and underscores"
    );
    Ok(())
}

impl Source {
    /// Its name.
    pub fn name(&self) -> SourceName {
        SourceName::new(self.name.get_ref().as_str()).expect("it has been checked")
    }

    /// That of its connections, its publication and its lasting slot.
    pub(crate) fn name_in_database(&self) -> String {
        format!("inforce_{}", self.name.get_ref())
    }

    pub(crate) fn tables(&self) -> impl Iterator<Item = &Table> {
        self.tables.iter().map(Spanned::get_ref)
    }

    /// Those that it maps, as `type#relation`.
    pub(crate) fn relations(&self) -> Result<Vec<Name>> {
        let all = self.tables().map(|it| Name::new(it.owned()));
        Ok(all.collect::<Result<BTreeSet<_>, _>>()?.into_iter().collect())
    }

    /// The same for two files if they name the same store and tables, and map those alike.
    pub(crate) fn mapping(&self) -> Name {
        let spell = |Table { name, user, relation, object, expires_at, partition_of }: &Table| {
            let [expires_at, partition_of] =
                [expires_at, partition_of].map(|it| it.as_deref().unwrap_or_default());
            format!("{name}\0{user}\0{relation}\0{object}\0{expires_at}\0{partition_of}\0")
        };
        let tables = String::from_iter(BTreeSet::from_iter(self.tables().map(spell)));
        let digest = blake3::hash(format!("{tables}{}", self.store.as_str()).as_bytes());
        Name::new(&digest.to_hex()[..32]).expect("hexadecimal digits are a name")
    }

    /// What a row gives under each mapping of its table, from one value for each of the layout's columns.
    pub(crate) fn tuples_of(
        &self,
        layout: &Layout,
        values: &[Option<&str>],
    ) -> impl Iterator<Item = (&Table, Result<(Key, End)>)> {
        layout.mappings.iter().filter_map(|(table, places)| {
            let table = self.tables[*table].get_ref();
            let values = Vec::from_iter(places.iter().map(|&it| values[it]));
            Some((table, table.tuple_of(&values).transpose()?))
        })
    }

    /// Whether some table gives tuples of this relation on this type of object.
    pub(crate) fn maps(&self, relation: &str, object: &str) -> bool {
        let kind = object.split(':').next();
        self.tables().any(|it| it.relation == relation && Some(it.object.kind()) == kind)
    }
}

impl Table {
    fn check(&self) -> Result<()> {
        Tuple::parse(&self.user.example(), &self.relation, &self.object.example())?;
        Ok(())
    }

    /// The relation that it maps, as `type#relation`.
    pub(crate) fn owned(&self) -> String {
        format!("{}#{}", self.object.kind(), self.relation)
    }

    /// Those that [`tuple_of`](Self::tuple_of) needs, in its order.
    pub(crate) fn columns(&self) -> impl Iterator<Item = &str> {
        self.user.columns().chain(self.object.columns()).chain(self.expires_at.as_deref())
    }

    /// The tuple that a row gives, from its values as PostgreSQL prints them. A row with a NULL in
    /// its user or object gives none, and a NULL expiry means never.
    fn tuple_of(&self, values: &[Option<&str>]) -> Result<Option<(Key, End)>> {
        let (ids, expiry) = values.split_at(values.len() - usize::from(self.expires_at.is_some()));
        let Some(ids) = ids.iter().copied().collect::<Option<Vec<_>>>() else { return Ok(None) };
        let (user, object) = ids.split_at(self.user.columns().count());
        let user = self.user.fill(user)?;
        let object = self.object.fill(object)?;
        let tuple = Tuple::parse(&user, &self.relation, &object)?;
        let is_implicit =
            tuple.user.object == tuple.object && tuple.user.relation == Some(tuple.relation);
        ensure!(!is_implicit, "it would put {user} in itself");
        [&user, &object].into_iter().try_for_each(|it| Name::check(it))?;
        let end = match expiry.first().copied().flatten() {
            None | Some("infinity") => End::NEVER,
            Some("-infinity") => End::at(Timestamp::UNIX_EPOCH),
            // A time can go no further than a day before the end of 9999, which often means never.
            // West of Greenwich, that end lies in the year 10000.
            Some(time) if time.starts_with("9999-12-3") || time.find('-') > Some(4) => End::NEVER,
            Some(time) => End::at(time.parse().with_context(|| format!("{time} is no expiry"))?),
        };
        Ok(Some((Key::new([&user, &self.relation, &object]), end)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROTA: &str = r#"name = "rota"
store = "ehr"
postgres = "host=127.0.0.1 user=sync password=hunter2"

[[table]]
name = "shifts"
user = "user:{nurse}"
relation = "nurse"
object = "ward:{ward}"
"#;

    #[test]
    fn an_expiry_past_the_year_9999_means_never() {
        let source: Source = format!("{ROTA}expires_at = \"ends\"").parse().unwrap();
        let table = source.tables().next().unwrap();
        let end = |time| table.tuple_of(&["ana", "4", time].map(Some)).unwrap().unwrap().1;
        for time in ["9999-12-31 23:59:59+00", "10000-01-01 07:59:59+00"] {
            assert_eq!(end(time), End::NEVER, "{time}");
        }
        assert!(end("9999-01-01 00:00:00+00") < End::NEVER);
    }

    #[test]
    fn a_mistake_is_named_by_its_line_and_shows_no_password() {
        assert!(ROTA.parse::<Source>().is_ok());
        for (right, wrong, words) in [
            ("\"rota\"", "\"Rota 1\"", "line 1: a name has"),
            ("hunter2\"", "hunter2", "line 3: "),
            ("user=sync", "usr=sync", "line 3: "),
            (
                "host=127.0.0.1",
                "host=db.example sslmode=disable",
                "line 3: only a database on this machine",
            ),
            ("{nurse}", "{nurse", "line 7: a `{` is not closed"),
            ("relation =", "relations =", "line 8: unknown field `relations`"),
            ("{ward}", "{ward}#member", "line 5: the object must be"),
        ] {
            let error =
                format!("{:#}", ROTA.replace(right, wrong).parse::<Source>().err().unwrap());
            assert!(error.contains(words) && !error.contains("hunter2"), "{error}");
        }
    }
}
