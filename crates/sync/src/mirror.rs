//! The feed's copy of the mapped columns. The stream names a row that goes only by its key, and a
//! `TRUNCATE` names none, so only this copy knows which tuples they gave.

use std::collections::hash_map::Entry;

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashMap;

use crate::catalog::Layout;
use crate::source::Source;
use crate::stream::{Relation, RowChange, Value};
use crate::tuples::Tuples;

pub(crate) struct Mirror<'a> {
    source: &'a Source,
    tables: Vec<Rows<'a>>,
    pub(crate) tuples: Tuples,
}

struct Rows<'a> {
    layout: &'a Layout,
    /// By the values of their identity: their other values, and how many such rows there are.
    by_identity: HashMap<Box<str>, (Box<str>, u32)>,
    /// Whether the table could not be read, and has not been truncated since.
    is_unknown: bool,
}

impl<'a> Mirror<'a> {
    pub(crate) fn new(source: &'a Source, layouts: &'a [Layout]) -> Self {
        let rows = |layout| Rows { layout, by_identity: HashMap::default(), is_unknown: false };
        Self { source, tables: layouts.iter().map(rows).collect(), tuples: Tuples::default() }
    }

    /// Adds a row to the table that has this index in the layouts.
    pub(crate) fn insert(&mut self, table: usize, values: &[Option<&str>]) {
        let Rows { layout, by_identity, .. } = &mut self.tables[table];
        let new = || (pack(layout, values, false), 0);
        by_identity.entry(pack(layout, values, true)).or_insert_with(new).1 += 1;
        self.tuples.add(self.source, layout, values);
    }

    /// A commit that waits for this feed keeps its locks. If it has truncated a table, the old rows do not matter.
    pub(crate) fn pass_over(&mut self, table: usize) {
        self.tables[table].is_unknown = true;
    }

    pub(crate) fn unknown_table(&self) -> Option<&str> {
        self.tables.iter().find(|it| it.is_unknown).map(|it| it.layout.name.as_str())
    }

    /// It fails if the change does not fit the rows, which must then be read again.
    pub(crate) fn apply(&mut self, change: &RowChange) -> Result<()> {
        let (&RowChange::Truncate(oid) | &RowChange::Row { oid, .. }) = change;
        let Some(table) = self.tables.iter().position(|it| it.layout.oid == oid) else {
            return Ok(());
        };
        let Rows { layout, by_identity, is_unknown } = &mut self.tables[table];
        let RowChange::Row { relation, is_new, old, new, .. } = change else {
            *is_unknown = false;
            for (identity, (others, count)) in std::mem::take(by_identity) {
                let values = unpack(layout, &identity, &others);
                (0..count).for_each(|_| self.tuples.remove(self.source, layout, &values));
            }
            return Ok(());
        };
        if *is_unknown {
            return Ok(());
        }
        let places = places(layout, relation)?;
        let mut gone = None;
        if let Some(named) = old.as_ref().or(new.as_ref()).filter(|_| !is_new) {
            let identity = pack(layout, &pick(&places, named, &[])?, true);
            let Entry::Occupied(mut kept) = by_identity.entry(identity.clone()) else {
                bail!("the stream changes a row of {} that the feed has not read", layout.name);
            };
            kept.get_mut().1 -= 1;
            let others = if kept.get().1 == 0 { kept.remove().0 } else { kept.get().0.clone() };
            gone = Some((identity, others));
        }
        let before = gone.as_ref().map(|(identity, others)| unpack(layout, identity, others));
        if let (Some((identity, others)), Some(before), Some(new)) = (&gone, &before, new)
            && pick(&places, new, before)? == *before
        {
            // An update of other columns touches no tuple.
            by_identity.entry(identity.clone()).or_insert_with(|| (others.clone(), 0)).1 += 1;
            return Ok(());
        }
        before.iter().for_each(|it| self.tuples.remove(self.source, layout, it));
        if let Some(new) = new {
            let values = pick(&places, new, &before.unwrap_or_default())?;
            let has_key = layout.columns.iter().any(|it| !it.is_identity);
            let is_twice = has_key && by_identity.contains_key(&pack(layout, &values, true));
            ensure!(
                !is_twice,
                "the stream adds a row of {} that the feed has already",
                layout.name
            );
            self.insert(table, &values);
        }
        Ok(())
    }
}

/// Where each of the layout's columns is in the stream's rows.
fn places(layout: &Layout, relation: &Relation) -> Result<Vec<usize>> {
    let places = layout.columns.iter().map(|column| {
        let wanted = (column.name.as_str(), column.kind, column.is_identity);
        relation
            .columns
            .iter()
            .position(|(name, kind, is_key)| (name.as_str(), *kind, *is_key) == wanted)
    });
    places
        .collect::<Option<_>>()
        .with_context(|| format!("the columns of {} have changed", layout.name))
}

/// The values at `places`. One that is unchanged comes from the row `before`.
fn pick<'a>(
    places: &[usize],
    row: &'a [Value],
    before: &[Option<&'a str>],
) -> Result<Vec<Option<&'a str>>> {
    let value =
        |(nth, &place): (usize, &usize)| match row.get(place).context("a row lacks a column")? {
            Value::Null => Ok(None),
            Value::Unchanged => Ok(before.get(nth).copied().flatten()),
            Value::Text(text) => Ok(Some(str::from_utf8(text)?)),
        };
    places.iter().enumerate().map(value).collect()
}

/// Joins the values of the identity, or the others. Each ends with a NUL, which no text has, and
/// starts with a mark unless it is NULL.
fn pack(layout: &Layout, values: &[Option<&str>], of_identity: bool) -> Box<str> {
    let chosen = || {
        layout
            .columns
            .iter()
            .zip(values)
            .filter(|it| it.0.is_identity == of_identity)
            .map(|it| *it.1)
    };
    let mut packed =
        String::with_capacity(chosen().map(|it| it.map_or(1, |it| it.len() + 2)).sum());
    for value in chosen() {
        packed.extend(value.into_iter().flat_map(|it| ["=", it]));
        packed.push('\0');
    }
    packed.into()
}

fn unpack<'a>(layout: &Layout, identity: &'a str, others: &'a str) -> Vec<Option<&'a str>> {
    let mut parts = [others, identity].map(|it| it.split('\0'));
    let values = layout
        .columns
        .iter()
        .map(|it| parts[usize::from(it.is_identity)].next()?.strip_prefix('='));
    values.collect()
}
