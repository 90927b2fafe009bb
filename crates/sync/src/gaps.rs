//! What the tables have and the store lacks, for the nodes to judge each wait by.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use inforce_api::{Divergence, Gap, Name};

use crate::source::{Source, Table};
use crate::tuples::Key;

/// A key can be a whole row, and a report must stay small.
const MAX_DETAIL_BYTES: usize = 500;

/// The rows that give no tuple although they should.
#[derive(Default)]
pub(crate) struct BadRows {
    count: u64,
    /// By `type#relation`, and then by their description, which rows without a key may share.
    rows: BTreeMap<String, BTreeMap<String, u64>>,
}

impl BadRows {
    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    pub(crate) fn add(&mut self, table: &Table, key: &str, cause: &anyhow::Error) {
        self.count += 1;
        let rows = self.rows.entry(table.owned()).or_default();
        *rows.entry(describe(table, key, cause)).or_default() += 1;
    }

    pub(crate) fn remove(&mut self, table: &Table, key: &str, cause: &anyhow::Error) {
        self.count -= 1;
        let rows = self.rows.entry(table.owned()).or_default();
        let Entry::Occupied(mut same) = rows.entry(describe(table, key, cause)) else {
            unreachable!("only a row that was added is removed");
        };
        *same.get_mut() -= 1;
        if *same.get() == 0 {
            same.remove();
        }
    }
}

fn describe(table: &Table, key: &str, cause: &anyhow::Error) -> String {
    cut(format!("the row of {} with {key:.200} gives no tuple: {cause:#}", table.name))
}

fn cut(mut detail: String) -> String {
    detail.truncate(detail.floor_char_boundary(MAX_DETAIL_BYTES));
    detail
}

/// One for each relation that has a bad row or a `refused` tuple.
pub(crate) fn of_rows<'a>(
    source: &Source,
    bad_rows: &BadRows,
    refused: impl Iterator<Item = (&'a Key, &'a str)>,
) -> Vec<Gap> {
    let mut first = BTreeMap::new();
    for (key, cause) in refused {
        let [.., relation, kind] = key.label();
        first.entry((kind, relation)).or_insert((key, cause));
    }
    let refused = first.into_iter().map(|((kind, relation), (key, cause))| {
        let owned = format!("{kind}#{relation}");
        let tables = source.tables().filter(|it| it.owned() == owned).map(|it| it.name.as_str());
        let tables = Vec::from_iter(tables).join(" or ");
        (owned, cut(format!("the nodes refuse {key}, which a row of {tables} gives: {cause}")))
    });
    let bad = bad_rows.rows.iter();
    let bad = bad.filter_map(|(owned, rows)| Some((owned.clone(), rows.keys().next()?.clone())));
    let gap = |(owned, detail)| Gap { relation: Name::new(owned).ok(), detail };
    bad.chain(refused).map(gap).collect()
}

pub(crate) fn of_partition(name: &str) -> Gap {
    let detail = format!("nobody follows the partition {name}: map it in the source's file");
    Gap { relation: None, detail }
}

pub(crate) fn of_divergence(Divergence { held_back, .. }: &Divergence) -> Gap {
    let detail = format!(
        "the feed's server lacks commits that have been in force, so it holds back what gives \
         access ({held_back} so far): see `inforce sync FILE --dry-run`"
    );
    Gap { relation: None, detail }
}
