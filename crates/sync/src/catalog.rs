//! What the database's catalog says of a source's tables, and whether their stream tells all.

use anyhow::{Context, Result, bail, ensure};
use tokio_postgres::types::Type;

use crate::database::Connection;
use crate::source::Source;

const TABLE: &str = "SELECT oid, oid::regclass::text, relreplident::text,
        CASE WHEN relkind = 'p' OR EXISTS (SELECT FROM pg_inherits WHERE inhparent = pg_class.oid)
                THEN 'it has partitions or children, which come and go with no word in the stream: map each by itself'
            WHEN relkind <> 'r' THEN 'it is no plain table, so it has no stream'
            WHEN relpersistence <> 'p' THEN 'it is unlogged, so it has no stream' END
    FROM pg_class WHERE oid = $1::text::regclass";

/// A key that can be deferred is no replica identity.
const COLUMNS: &str = "SELECT attname::text, atttypid, attgenerated <> '',
        EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND indisprimary AND attnum = ANY(indkey)),
        EXISTS (SELECT FROM pg_index JOIN pg_class ON pg_class.oid = indrelid
            WHERE indrelid = attrelid AND attnum = ANY(indkey[0:indnkeyatts - 1]) AND indimmediate
            AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)
    FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum";

/// Changes with whatever can alter or hide rows with no word in the stream: a table that takes
/// another's name, a column that is converted, the labels of an enum, even under a domain, and the
/// publication. It takes the tables' names, the columns' names and the publication's.
pub(crate) const FINGERPRINT: &str = "(SELECT string_agg(concat_ws(' ', c.oid, relreplident, relpersistence,
        (SELECT count(*) FROM pg_inherits WHERE inhparent = c.oid),
        (SELECT sum(indexrelid::int8) FROM pg_index WHERE indrelid = c.oid AND (indisprimary OR indisreplident)),
        (SELECT sum(a.xmin::text::int8 + coalesce((SELECT sum(e.xmin::text::int8) FROM pg_enum e WHERE enumtypid IN (
                WITH RECURSIVE base (kind) AS (SELECT atttypid UNION SELECT typbasetype FROM pg_type JOIN base ON oid = kind)
                SELECT kind FROM base)), 0))
            FROM pg_attribute a WHERE attrelid = c.oid AND attname = ANY($2::text[]::name[])),
        (SELECT concat_ws(' ', p.xmin, r.oid) FROM pg_publication p
            LEFT JOIN pg_publication_rel r ON prpubid = p.oid AND prrelid = c.oid WHERE pubname = $3::text::name)), ',' ORDER BY nth)
    FROM unnest($1::text[]) WITH ORDINALITY AS mapped (name, nth) JOIN pg_class c ON c.oid = to_regclass(name))";

pub(crate) struct Column {
    pub(crate) name: String,
    pub(crate) kind: u32,
    /// Whether the stream names a row by it.
    pub(crate) is_identity: bool,
    is_primary: bool,
    is_generated: bool,
}

/// One table of the database, with those of its columns that the source needs.
pub(crate) struct Layout {
    pub(crate) oid: u32,
    /// As SQL needs it.
    pub(crate) name: String,
    pub(crate) columns: Vec<Column>,
    /// Each index in the source's tables that maps this one, and where its columns are in `columns`.
    pub(crate) mappings: Vec<(usize, Vec<usize>)>,
    /// Why its stream would not tell all.
    obstacle: Option<String>,
}

impl Layout {
    pub(crate) async fn of(source: &Source, database: &Connection) -> Result<Vec<Self>> {
        let mut layouts = Vec::<Self>::new();
        for (nth, table) in source.tables().enumerate() {
            let read = async {
                let found = database.query_one(TABLE, &[&table.name]).await?;
                let oid: u32 = found.get(0);
                let place = layouts.iter().position(|it| it.oid == oid).unwrap_or(layouts.len());
                if place == layouts.len() {
                    let name = found.get(1);
                    let obstacle = found.get(3);
                    layouts.push(Self {
                        oid,
                        name,
                        columns: Vec::new(),
                        mappings: Vec::new(),
                        obstacle,
                    });
                }
                let is_full = found.get::<_, &str>(2) == "f";
                let all = database.query(COLUMNS, &[&oid]).await?;
                let all = all.iter().map(|it| Column {
                    name: it.get(0),
                    kind: it.get(1),
                    is_generated: it.get(2),
                    is_primary: it.get(3),
                    is_identity: is_full || it.get(4),
                });
                let layout = &mut layouts[place];
                for column in all {
                    let is_needed = column.is_primary
                        || (column.is_identity && !is_full)
                        || table.columns().any(|it| it == column.name);
                    if is_needed && layout.place_of(&column.name).is_err() {
                        layout.columns.push(column);
                    }
                }
                let places =
                    table.columns().map(|it| layout.place_of(it)).collect::<Result<_>>()?;
                layout.mappings.push((nth, places));
                if let Some(name) = &table.expires_at {
                    ensure!(
                        layout.columns[layout.place_of(name)?].kind == Type::TIMESTAMPTZ.oid(),
                        "{name} must be a timestamptz, since any other time lacks its zone"
                    );
                }
                Ok(())
            };
            read.await.with_context(|| format!("cannot read {}", table.name))?;
        }
        Ok(layouts)
    }

    fn place_of(&self, name: &str) -> Result<usize> {
        let place = self.columns.iter().position(|it| it.name == name);
        place.with_context(|| format!("column {name:?} does not exist"))
    }

    /// Refuses a table whose changes the stream would not tell in full.
    pub(crate) fn check_followable(&self) -> Result<()> {
        let obstacle = if let Some(obstacle) = &self.obstacle {
            obstacle.clone()
        } else if let Some(Column { name, .. }) = self.columns.iter().find(|it| it.is_generated) {
            format!("{name} is a generated column, which the stream leaves out")
        } else if !self.columns.iter().any(|it| it.is_identity) {
            // Publishing it would make the application's own deletions fail.
            "it needs a primary key that is not deferrable, or REPLICA IDENTITY FULL".to_owned()
        } else {
            return Ok(());
        };
        bail!("cannot follow {}: {obstacle}", self.name)
    }

    /// A row's primary key, or all its `values` if the table has none, such as `id=7`.
    pub(crate) fn key_of(&self, values: &[Option<&str>]) -> String {
        let has_key = self.columns.iter().any(|it| it.is_primary);
        let parts = self.columns.iter().zip(values).filter(|(it, _)| it.is_primary || !has_key);
        Vec::from_iter(parts.map(|(it, value)| format!("{}={}", it.name, value.unwrap_or("NULL"))))
            .join(", ")
    }
}
