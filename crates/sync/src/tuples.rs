//! The tuples that a source's rows give. Each stands while any row gives it, until the latest of their ends.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::fmt;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use inforce_api::{SourceRelations, Timestamp};
use serde::Serialize;

use crate::catalog::Layout;
use crate::effect::Effect;
use crate::gaps::BadRows;
use crate::source::Source;

/// The bad rows that are named in the log after one read of the tables, or one transaction.
pub(crate) const NAMED: usize = 100;

/// A tuple's user, relation and object, in one allocation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Key(Arc<str>);

impl Key {
    /// No name has a NUL.
    pub(crate) fn new(names: [&str; 3]) -> Self {
        Self(names.join("\0").into())
    }

    pub(crate) fn names(&self) -> [&str; 3] {
        let mut names = self.0.split('\0');
        [(); 3].map(|()| names.next().expect("a key has three names"))
    }

    /// All that a model goes by in admitting it: the user's type and relation, the relation, and the object's type.
    pub(crate) fn label(&self) -> [&str; 4] {
        let [user, relation, object] = self.names();
        let (user_type, id) = user.split_once(':').unwrap_or_default();
        let userset = id.split_once('#').map_or(if id == "*" { id } else { "" }, |it| it.1);
        [user_type, userset, relation, object.split_once(':').unwrap_or_default().0]
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.len()
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.names().join(" "))
    }
}

/// When a tuple ends, in Unix milliseconds, as the nodes keep it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct End(i64);

impl End {
    pub(crate) const NEVER: Self = Self(i64::MAX);

    /// No row gives this. The tuple is to block, and not to grant, until it is next written or deleted.
    pub(crate) const TOMBSTONE: Self = Self(i64::MAX - 1);

    pub(crate) fn at(time: Timestamp) -> Self {
        Self(time.as_millisecond())
    }

    pub(crate) fn time(self) -> Option<Timestamp> {
        Timestamp::from_millisecond(self.0).ok()
    }
}

/// The end that a tuple is to have, or none if it is to go.
pub(crate) type Wanted = (Key, Option<End>);

/// What is to be written together.
#[derive(Default)]
pub(crate) struct Changes {
    pub(crate) wanted: Vec<Wanted>,
    /// Those that are to stay, but to end sooner.
    pub(crate) shortened: HashSet<Key>,
    /// And later.
    pub(crate) lengthened: HashSet<Key>,
    /// Those that the rows gave just so before. The store has each, unless an offboarding has taken it.
    pub(crate) repeated: HashSet<Key>,
}

impl Changes {
    pub(crate) fn push(&mut self, key: Key, before: Option<End>, end: Option<End>) {
        match end.zip(before).map(|(end, before)| end.cmp(&before)) {
            Some(Ordering::Less) => self.shortened.insert(key.clone()),
            Some(Ordering::Greater) => self.lengthened.insert(key.clone()),
            Some(Ordering::Equal) | None => false,
        };
        self.wanted.push((key, end));
    }

    /// What one of them can do to access.
    pub(crate) fn effect_of(&self, (key, end): &Wanted, relations: &SourceRelations) -> Effect {
        // An offboarding leaves every block, so writing one again adds none.
        if self.repeated.contains(key) {
            return Effect::Gives;
        }
        Effect::of(relations, key, end.is_none() || self.shortened.contains(key))
    }
}

/// A row that cannot become a tuple.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct BadRow {
    /// As the file names it.
    pub table: String,
    /// Its primary key, such as `id=7`.
    pub key: String,
    /// What is wrong with it.
    pub cause: String,
}

/// The rows behind one tuple.
struct Support {
    /// The latest end, and how many rows have it.
    end: End,
    rows: u32,
    /// Whether the store has been seen to list it.
    is_listed: bool,
    /// The same of each earlier end.
    #[expect(clippy::box_collection, reason = "most tuples have none, and there are millions")]
    earlier: Option<Box<BTreeMap<End, u32>>>,
}

impl Support {
    fn add(&mut self, end: End) {
        if end == self.end {
            self.rows += 1;
        } else if end < self.end {
            *self.earlier.get_or_insert_default().entry(end).or_default() += 1;
        } else {
            self.earlier.get_or_insert_default().insert(self.end, self.rows);
            self.end = end;
            self.rows = 1;
        }
    }

    /// Returns whether any row is left.
    fn remove(&mut self, end: End) -> bool {
        const ADDED: &str = "only a row that was added is removed";
        if end == self.end {
            self.rows -= 1;
            if self.rows == 0 {
                let Some(next) = self.earlier.as_mut().and_then(|it| it.pop_last()) else {
                    return false;
                };
                (self.end, self.rows) = next;
            }
        } else {
            let earlier = self.earlier.as_mut().expect(ADDED);
            let rows = earlier.get_mut(&end).expect(ADDED);
            *rows -= 1;
            if *rows == 0 {
                earlier.remove(&end);
            }
        }
        true
    }
}

#[derive(Default)]
pub(crate) struct Tuples {
    standing: HashMap<Key, Support>,
    /// Once changes are [tracked](Self::track), the end that each touched tuple had before.
    touched: Option<HashMap<Key, Option<End>>>,
    /// Those of them that a new row gives.
    given: HashSet<Key>,
    pub(crate) bad_rows: BadRows,
    /// Those that nobody has been told of yet.
    pub(crate) unreported: Vec<BadRow>,
}

impl Tuples {
    /// Takes in a row that has come, with one value for each of the layout's columns.
    pub(crate) fn add(&mut self, source: &Source, layout: &Layout, values: &[Option<&str>]) {
        for (table, tuple) in source.tuples_of(layout, values) {
            match tuple {
                Ok((key, end)) => {
                    self.touch(&key);
                    self.given.extend(self.touched.is_some().then(|| key.clone()));
                    let new = Support { end, rows: 1, is_listed: false, earlier: None };
                    self.standing.entry(key).and_modify(|it| it.add(end)).or_insert(new);
                }
                Err(cause) => {
                    let key = layout.key_of(values);
                    self.bad_rows.add(table, &key, &cause);
                    let table = table.name.clone();
                    let cause = format!("{cause:#}");
                    self.unreported.push(BadRow { table, key, cause });
                }
            }
        }
    }

    /// The same for one that has gone.
    pub(crate) fn remove(&mut self, source: &Source, layout: &Layout, values: &[Option<&str>]) {
        for (table, tuple) in source.tuples_of(layout, values) {
            let forget = |cause| self.bad_rows.remove(table, &layout.key_of(values), &cause);
            let Ok((key, end)) = tuple.map_err(forget) else { continue };
            self.touch(&key);
            let Entry::Occupied(mut support) = self.standing.entry(key) else {
                unreachable!("only a row that was added is removed");
            };
            if !support.get_mut().remove(end) {
                support.remove();
            }
        }
    }

    fn touch(&mut self, key: &Key) {
        if let Some(touched) = &mut self.touched {
            touched.entry(key.clone()).or_insert_with(|| self.standing.get(key).map(|it| it.end));
        }
    }

    pub(crate) fn end_of(&self, key: &Key) -> Option<End> {
        self.standing.get(key).map(|it| it.end)
    }

    /// The same, for a tuple that the store has.
    pub(crate) fn strike_off(&mut self, key: &Key) -> Option<End> {
        let support = self.standing.get_mut(key)?;
        support.is_listed = true;
        Some(support.end)
    }

    /// Those that have not been struck off.
    pub(crate) fn unlisted(&self) -> impl Iterator<Item = (&Key, End)> {
        self.standing.iter().filter(|(_, it)| !it.is_listed).map(|(key, it)| (key, it.end))
    }

    /// Notes from now on which tuples change.
    pub(crate) fn track(&mut self) {
        self.touched = Some(HashMap::default());
    }

    /// Each tuple whose end has changed since the changes were last taken, with the old end and the new.
    pub(crate) fn shifts(&self) -> Vec<crate::course::Shift> {
        let touched = self.touched.iter().flatten();
        let shifts = touched.map(|(key, &before)| (key.clone(), before, self.end_of(key)));
        shifts.filter(|(_, before, end)| before != end).collect()
    }

    pub(crate) fn touched(&self) -> usize {
        self.touched.as_ref().map_or(0, HashMap::len)
    }

    /// What the rows since the last call add up to. That includes a tuple that is as it was if a new
    /// row gives it, since only the store knows whether it still has that.
    pub(crate) fn take_changes(&mut self) -> Changes {
        let touched = self.touched.as_mut().map(std::mem::take).unwrap_or_default();
        let given = std::mem::take(&mut self.given);
        let mut changes = Changes::default();
        for (key, before) in touched {
            let end = self.end_of(&key);
            if end.is_some() && end == before {
                if !given.contains(&key) {
                    continue;
                }
                changes.repeated.insert(key.clone());
            }
            changes.push(key, before, end);
        }
        changes
    }
}
