//! What the database's catalog says of a source's tables, and whether their stream tells all.

use anyhow::{Context, Result, bail, ensure};
use tokio_postgres::types::Type;

use crate::database::Connection;
use crate::source::Source;

/// A name without a schema must mean a table of `public`. If the `search_path` decided, a commit could
/// put another table in its place, and leave nothing that [`UNSEEN`] can find.
const TABLE: &str = "SELECT oid, oid::regclass::text, relreplident::text,
        CASE WHEN relkind = 'p' OR EXISTS (SELECT FROM pg_inherits WHERE inhparent = pg_class.oid)
                THEN 'it has partitions or children, which come and go with no word in the stream: map each by itself'
            WHEN relkind <> 'r' THEN 'it is no plain table, so it has no stream'
            WHEN relpersistence <> 'p' THEN 'it is unlogged, so it has no stream' END,
        nullif(pg_partition_root(oid)::oid, oid)::regclass::text, $2::text::regclass::text,
        (SELECT format('%I.%I', nspname, relname) FROM pg_namespace n
            WHERE n.oid = relnamespace AND nspname <> 'public' AND cardinality(parse_ident($1::text)) = 1)
    FROM pg_class WHERE oid = $1::text::regclass";

/// A key that can be deferred is no replica identity.
const COLUMNS: &str = "SELECT attname::text, atttypid, attgenerated <> '',
        EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND indisprimary AND attnum = ANY(indkey)),
        EXISTS (SELECT FROM pg_index JOIN pg_class ON pg_class.oid = indrelid
            WHERE indrelid = attrelid AND attnum = ANY(indkey[0:indnkeyatts - 1]) AND indimmediate
            AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)
    FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum";

/// Changes with whatever can alter or hide rows with no word in the stream: a table that takes
/// another's name, a column that is converted, a partition's parent, a generated column in the identity, the labels of an enum, even under
/// a domain, and the publication. It takes the tables' names, the columns' names and the publication's.
pub(crate) const FINGERPRINT: &str = "(SELECT string_agg(concat_ws(' ', c.oid, relreplident, relpersistence, pg_partition_root(c.oid),
        (SELECT count(*) FROM pg_inherits WHERE inhparent = c.oid),
        (SELECT count(*) FROM pg_attribute WHERE attrelid = c.oid AND relreplident = 'f' AND attgenerated <> ''),
        (SELECT sum(indexrelid::int8) FROM pg_index WHERE indrelid = c.oid AND (indisprimary OR indisreplident)),
        (SELECT sum(a.xmin::text::int8 + coalesce((SELECT sum(e.xmin::text::int8) FROM pg_enum e WHERE enumtypid IN (
                WITH RECURSIVE base (kind) AS (SELECT atttypid UNION SELECT typbasetype FROM pg_type JOIN base ON oid = kind)
                SELECT kind FROM base)), 0))
            FROM pg_attribute a WHERE attrelid = c.oid AND attname = ANY($2::text[]::name[])),
        (SELECT concat_ws(' ', p.xmin, r.oid) FROM pg_publication p
            LEFT JOIN pg_publication_rel r ON prpubid = p.oid AND prrelid = c.oid WHERE pubname = $3::text::name)), ',' ORDER BY nth)
    FROM unnest($1::text[]) WITH ORDINALITY AS mapped (name, nth) JOIN pg_class c ON c.oid = to_regclass(name))";

/// Whether a transaction that changes the fingerprint may be in the log already. One that waits for a
/// standby is not visible, but has left its id in the `xmax` of each row of the catalog that it replaces.
/// A table's name is watched in its row type, since a `TRUNCATE` replaces its row of `pg_class` too.
/// So does its first child, whose maker also holds a lock that a `TRUNCATE` does not take. While that
/// row still tells of a former child, the lock is the only sign.
/// A transaction that waits for a lock has not committed, and may be waiting for one that waits for the feed.
///
/// It is NULL if there is none, and true if it has no table to itself, so that the stream may also miss
/// what others commit. It takes the same parameters as the fingerprint.
pub(crate) const UNSEEN: &str = "(SELECT bool_or(locked IS NULL)
    FROM unnest($1::text[]) AS mapped (name) JOIN pg_class c ON c.oid = to_regclass(name),
        pg_snapshot_xmin(pg_current_snapshot()) AS oldest,
        LATERAL (SELECT c.oid, xmax FROM pg_type WHERE oid = c.reltype
            UNION ALL SELECT c.oid, xmax FROM pg_attribute WHERE attrelid = c.oid AND attname = ANY($2::text[]::name[])
            UNION ALL SELECT c.oid, CASE WHEN c.relhassubclass THEN holder ELSE c.xmax END FROM (
                SELECT unnest(array_agg(transactionid) FILTER (WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'))
                FROM pg_locks WHERE c.relhassubclass OR age(c.xmax) <= age(oldest::xid)
                GROUP BY virtualtransaction HAVING bool_and(granted) AND bool_or(mode = 'ShareUpdateExclusiveLock'
                    AND relation = c.oid AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
                ) AS holders (holder)
            UNION ALL SELECT NULL, xmax FROM pg_namespace WHERE oid = c.relnamespace
            UNION ALL SELECT NULL, e.xmax FROM pg_enum e WHERE enumtypid IN (
                WITH RECURSIVE base (kind) AS (SELECT atttypid FROM pg_attribute WHERE attrelid = c.oid AND attname = ANY($2::text[]::name[])
                    UNION SELECT typbasetype FROM pg_type JOIN base ON oid = kind)
                SELECT kind FROM base)
            UNION ALL SELECT NULL, unnest(ARRAY[i.xmax, t.xmax]) FROM pg_partition_ancestors(c.oid)
                JOIN pg_inherits i ON inhrelid = relid JOIN pg_class p ON p.oid = inhparent JOIN pg_type t ON t.oid = p.reltype
                WHERE c.relispartition
            UNION ALL SELECT NULL, unnest(ARRAY[p.xmax, r.xmax]) FROM pg_publication p
                LEFT JOIN pg_publication_rel r ON prpubid = p.oid AND prrelid = c.oid WHERE pubname = $3::text::name
        ) AS replaced (locked, writer)
    WHERE CASE WHEN age(writer) <= age(oldest::xid) THEN
        pg_xact_status((oldest::text::int8 + age(oldest::xid) - age(writer))::text::xid8) <> 'aborted'
        AND NOT EXISTS (SELECT FROM pg_locks GROUP BY pid HAVING bool_or(NOT granted) AND bool_or(granted
            AND (mode = 'ExclusiveLock' AND transactionid = writer OR mode = 'AccessExclusiveLock' AND relation = locked
                AND database = (SELECT oid FROM pg_database WHERE datname = current_database())))) END)";

/// A partition of one of the tables `$4` that nobody follows, if there is one. A source that publishes none
/// of this one's tables may have the rest. `pg_partition_tree` would wait for locks. The other parameters are
/// those of the fingerprint.
pub(crate) const UNMAPPED: &str = "(WITH RECURSIVE mapped AS (SELECT to_regclass(name)::oid FROM unnest($1::text[]) AS name),
        tree (member) AS (SELECT to_regclass(name)::oid FROM unnest($4::text[]) AS name
            UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = member)
    SELECT min(member::regclass::text) FROM tree JOIN pg_class ON oid = member
    WHERE relispartition AND relkind <> 'p' AND member NOT IN (SELECT * FROM mapped WHERE to_regclass IS NOT NULL)
        AND NOT EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
            WHERE prrelid = member AND starts_with(pubname::text, 'inforce_') AND pubname <> $3::text::name
            AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid IN (SELECT * FROM mapped))))";

/// Why PostgreSQL would refuse the application's updates and deletions in the table `c`, once it is in the
/// publication `$1`, or else NULL. From release 18 on, the identity may have no column that is left out.
pub(crate) const HARM: &str = "(SELECT CASE WHEN c.relreplident <> 'f' AND key IS NULL
            THEN 'it needs a primary key that is not deferrable, or REPLICA IDENTITY FULL'
        WHEN current_setting('server_version_num')::int >= 180000 THEN (
            SELECT min(attname::text) || ' is a generated column, so its replica identity must be a key without it'
            FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '' AND NOT attisdropped
            AND (c.relreplident = 'f' OR attnum = ANY(key)) AND NOT (attgenerated = 's' AND EXISTS (
                SELECT FROM pg_publication p WHERE pubname = $1::text::name AND to_jsonb(p) ->> 'pubgencols' = 's'))) END
    FROM (SELECT (SELECT indkey[0:indnkeyatts - 1] FROM pg_index WHERE indrelid = c.oid AND indimmediate
        AND CASE c.relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)::int2[]) AS identity (key))";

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
    /// Why its stream would not tell all, or publishing it would harm the application.
    obstacle: Option<String>,
}

impl Layout {
    pub(crate) async fn of(source: &Source, database: &Connection) -> Result<Vec<Self>> {
        let mut layouts = Vec::<Self>::new();
        for (nth, table) in source.tables().enumerate() {
            let read = async {
                let found = database.query_one(TABLE, &[&table.name, &table.partition_of]).await?;
                if let Some(whole) = found.get::<_, Option<&str>>(6) {
                    bail!("the search_path leads to {whole}, outside `public`, so name its schema");
                }
                let oid: u32 = found.get(0);
                let place = layouts.iter().position(|it| it.oid == oid).unwrap_or(layouts.len());
                if place == layouts.len() {
                    let name = found.get(1);
                    let harm = format!("SELECT {HARM} FROM pg_class c WHERE oid = $2");
                    let harm =
                        database.query_one(&harm, &[&source.name_in_database(), &oid]).await?;
                    let obstacle = found.get::<_, Option<String>>(3).or(harm.get(0));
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
                match [4, 5].map(|it| found.get::<_, Option<&str>>(it)) {
                    [root, named] if root == named => layout.mappings.push((nth, places)),
                    [Some(root), _] => bail!("it is a partition, so say `partition_of = {root:?}`"),
                    [None, _] => tracing::warn!("{} is detached, and gives no tuples", table.name),
                }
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
