//! Comparing the tuples that a source's rows give with those that its store has.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use inforce_api::client::Client;
use inforce_api::{HeldTuple, ListedTuple, PageSize, Timestamp, TuplesQuery};
use serde::Serialize;

use crate::database::{Row, Snapshot};
use crate::source::{Source, Table};

/// A tuple of the source's store.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[expect(missing_docs, reason = "the type's comment explains its fields")]
pub struct Fact {
    pub user: String,
    pub relation: String,
    pub object: String,
}

/// When a tuple ends, to the millisecond, as the nodes keep it. A later end is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum End {
    At(Timestamp),
    Never,
}

impl End {
    pub(crate) fn at(time: Timestamp) -> Self {
        Self::At(Timestamp::from_millisecond(time.as_millisecond()).unwrap_or(time))
    }

    fn time(self) -> Option<Timestamp> {
        if let Self::At(time) = self { Some(time) } else { None }
    }
}

/// One change that would make the store agree with the tables.
#[derive(Debug, Serialize)]
#[serde(tag = "change", rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Difference {
    /// A row gives this tuple, and the store lacks it.
    Add {
        #[serde(flatten)]
        tuple: Fact,
        expires_at: Option<Timestamp>,
    },
    /// The store has this tuple with another expiry than its rows give, or under a condition.
    Rewrite {
        #[serde(flatten)]
        tuple: Fact,
        expires_at: Option<Timestamp>,
    },
    /// No row gives this tuple. If it `can_deny`, removing it may let somebody in.
    Remove {
        #[serde(flatten)]
        tuple: Fact,
        can_deny: bool,
    },
}

/// A row that cannot become a tuple.
#[derive(Debug, Serialize)]
pub struct BadRow {
    /// As the file names it.
    pub table: String,
    /// Its primary key, such as `id=7`.
    pub key: String,
    /// What is wrong with it.
    pub cause: String,
}

/// How a source's tables and its store differ.
#[derive(Debug, Default, Serialize)]
pub struct Comparison {
    /// How many rows were read.
    pub rows: u64,
    /// How many tuples agree.
    pub same: u64,
    /// Those that do not.
    pub differences: Vec<Difference>,
    /// The rows that give no tuple although they should.
    pub bad_rows: Vec<BadRow>,
}

/// Reads the tables and then the store, and changes neither.
pub async fn compare(source: &Source, nodes: &Client) -> Result<Comparison> {
    let mut comparison = Comparison::default();
    let mut wanted = BTreeMap::new();
    let snapshot = Snapshot::of(source).await?;
    for table in source.tables.iter().map(|it| it.get_ref()) {
        let take = |row: Row<'_>| comparison.take_row(table, &row, &mut wanted);
        snapshot.read(table, take).await.with_context(|| format!("cannot read {}", table.name))?;
    }
    drop(snapshot);
    let began = End::at(nodes.time().await?);
    let store = source.store.clone();
    let mut query =
        TuplesQuery { store, object: None, tombstones: false, after: None, limit: PageSize::MAX };
    loop {
        let page = nodes.tuples(&query).await?;
        let mapped =
            page.tuples.into_iter().filter(|it| source.maps(&it.tuple.relation, &it.tuple.object));
        mapped.for_each(|listed| comparison.take_tuple(listed, began, &mut wanted));
        query.after = page.next;
        if query.after.is_none() {
            break;
        }
    }
    // Read last, so that a tuple which has expired meanwhile does not count as missing.
    let now = End::at(nodes.time().await?);
    let missing = wanted.into_iter().filter(|&(_, end)| end > now);
    comparison
        .differences
        .extend(missing.map(|(tuple, end)| Difference::Add { tuple, expires_at: end.time() }));
    Ok(comparison)
}

impl Comparison {
    fn take_row(&mut self, table: &Table, row: &Row<'_>, wanted: &mut BTreeMap<Fact, End>) {
        self.rows += 1;
        match table.tuple_of(row.values) {
            Ok(Some((tuple, end))) => {
                wanted.entry(tuple).and_modify(|it| *it = end.max(*it)).or_insert(end);
            }
            Ok(None) => {}
            Err(cause) => {
                let cause = format!("{cause:#}");
                self.bad_rows.push(BadRow { table: table.name.clone(), key: row.key(), cause });
            }
        }
    }

    /// Strikes a tuple of the store off `wanted`.
    fn take_tuple(&mut self, listed: ListedTuple, now: End, wanted: &mut BTreeMap<Fact, End>) {
        let HeldTuple { user, relation, object, expires_at, condition } = listed.tuple;
        let tuple = Fact { user, relation, object };
        let held = expires_at.map_or(End::Never, End::at);
        match wanted.remove(&tuple) {
            Some(end) if end == held && condition.is_none() => self.same += 1,
            Some(end) if end > now => {
                self.differences.push(Difference::Rewrite { tuple, expires_at: end.time() });
            }
            // It comes and goes with the directory.
            _ if listed.is_bound => {}
            _ => self.differences.push(Difference::Remove { tuple, can_deny: listed.can_deny }),
        }
    }
}
