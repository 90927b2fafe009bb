//! Reads a query from a URL or from a search's body. Its names have no case.
//!
//! A filter that went unnoticed would find everybody, and a provider acts on whoever comes first.

use std::fmt;

use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

use super::Query;

/// These do not decide which resources are listed.
const OTHERS: [&str; 5] = ["attributes", "excludedAttributes", "schemas", "sortBy", "sortOrder"];

impl<'de> Deserialize<'de> for Query {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Parameters)
    }
}

struct Parameters;

impl<'de> Visitor<'de> for Parameters {
    type Value = Query;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the parameters of a search")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Query, M::Error> {
        let mut query = Query::default();
        let mut unknown = None;
        while let Some(name) = map.next_key::<String>()? {
            let is = |it: &str| it.eq_ignore_ascii_case(&name);
            if is("filter") {
                once(&mut query.filter, map.next_value()?, "filter")?;
            } else if is("startIndex") {
                once(&mut query.start_index, map.next_value()?, "startIndex")?;
            } else if is("count") {
                once(&mut query.count, map.next_value()?, "count")?;
            } else {
                // Entra adds a flag, which has no value, to every URL.
                let value: Value = map.next_value()?;
                let is_word = name.chars().all(|it| it.is_alphanumeric() || "_-.".contains(it));
                let is_flag = is_word && (value.is_null() || value == "");
                if !(is_flag || OTHERS.into_iter().any(is)) {
                    unknown.get_or_insert(name);
                }
            }
        }
        match unknown.filter(|_| query.filter.is_none()) {
            Some(name) => Err(Error::custom(format!("{name:?} selects nothing: use `filter`"))),
            None => Ok(query),
        }
    }
}

fn once<T, E: Error>(place: &mut Option<T>, value: Option<T>, name: &'static str) -> Result<(), E> {
    match value.and_then(|it| place.replace(it)) {
        Some(_) => Err(E::duplicate_field(name)),
        None => Ok(()),
    }
}
