//! Lists that stop being read at their limit, so that a hostile body cannot grow in memory.

use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;

use inforce_model::filter::MAX_COLUMNS;
use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Visitor};

/// How the message of a list past its limit begins. Serde's errors carry nothing but text.
pub(crate) const TOO_MANY: &str = "too many items";

/// Reads a list of at most `MAX` items.
pub(crate) fn list<'de, const MAX: usize, T, D>(from: D) -> Result<Vec<T>, D::Error>
where
    T: Deserialize<'de>,
    D: Deserializer<'de>,
{
    checked_list::<MAX, T, D>(from, |_| None)
}

/// The same, but also stops at the first item for which `excess` names another limit.
pub(crate) fn checked_list<'de, const MAX: usize, T, D>(
    from: D,
    mut excess: impl FnMut(&T) -> Option<String>,
) -> Result<Vec<T>, D::Error>
where
    T: Deserialize<'de>,
    D: Deserializer<'de>,
{
    from.deserialize_seq(AtMost::<MAX, T>(&mut excess))
}

struct AtMost<'a, const MAX: usize, T>(&'a mut dyn FnMut(&T) -> Option<String>);

impl<'de, const MAX: usize, T: Deserialize<'de>> Visitor<'de> for AtMost<'_, MAX, T> {
    type Value = Vec<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a list of at most {MAX} items")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
        let mut list = Vec::new();
        while let Some(item) = items.next_element()? {
            if list.len() == MAX {
                return Err(Error::custom(format_args!("{TOO_MANY}: the limit is {MAX}")));
            }
            if let Some(limit) = (self.0)(&item) {
                return Err(Error::custom(format_args!("{TOO_MANY}: {limit}")));
            }
            list.push(item);
        }
        Ok(list)
    }
}

/// Reads something for each column of a plan, and perhaps for its `id`.
pub(crate) fn columns<'de, T, D>(from: D) -> Result<BTreeMap<String, T>, D::Error>
where
    T: Deserialize<'de>,
    D: Deserializer<'de>,
{
    from.deserialize_map(ByColumn(PhantomData))
}

struct ByColumn<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ByColumn<T> {
    type Value = BTreeMap<String, T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object with an entry for each column")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut map = BTreeMap::new();
        while let Some((name, entry)) = entries.next_entry()? {
            if map.len() > MAX_COLUMNS {
                return Err(Error::custom(format_args!("{TOO_MANY}: the limit is {MAX_COLUMNS}")));
            }
            // The one that was dropped might have been that of a block.
            if map.insert(name, entry).is_some() {
                return Err(Error::custom("a column is named twice"));
            }
        }
        Ok(map)
    }
}
