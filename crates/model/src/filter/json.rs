//! A filter in JSON: `false`, or an object with `and`, `or`, or a `column` with `in` or `not_in`.

use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Filter;

impl Serialize for Filter {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if *self == Self::Nothing {
            return to.serialize_bool(false);
        }
        let mut map = to.serialize_map(None)?;
        if let Self::In { column, .. } | Self::NotIn { column, .. } = self {
            map.serialize_entry("column", column)?;
        }
        match self {
            Self::Nothing => {}
            Self::And(parts) => map.serialize_entry("and", parts)?,
            Self::Or(parts) => map.serialize_entry("or", parts)?,
            Self::In { ids, .. } => map.serialize_entry("in", ids)?,
            Self::NotIn { ids, .. } => map.serialize_entry("not_in", ids)?,
        }
        if let Self::NotIn { any_case: true, .. } = self {
            map.serialize_entry("any_case", &true)?;
        }
        map.end()
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Fields {
    and: Vec<Filter>,
    or: Vec<Filter>,
    column: Option<String>,
    r#in: Vec<String>,
    not_in: Vec<String>,
    any_case: bool,
}

struct FilterVisitor;

impl<'de> Visitor<'de> for FilterVisitor {
    type Value = Filter;

    fn expecting(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        to.write_str("a filter")
    }

    fn visit_bool<E: Error>(self, all: bool) -> Result<Filter, E> {
        if all { Err(E::custom("no filter is `true`")) } else { Ok(Filter::Nothing) }
    }

    /// An empty `and` would select every row, so it is refused like any other empty list.
    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Filter, A::Error> {
        let Fields { and, or, column, r#in, not_in, any_case } =
            Fields::deserialize(MapAccessDeserializer::new(map))?;
        if any_case && not_in.is_empty() {
            return Err(A::Error::custom("`any_case` goes only with `not_in`"));
        }
        match (column, (and.len(), or.len(), r#in.len(), not_in.len())) {
            (None, (1.., 0, 0, 0)) => Ok(Filter::And(and)),
            (None, (0, 1.., 0, 0)) => Ok(Filter::Or(or)),
            (Some(column), (0, 0, 1.., 0)) if r#in.is_sorted() => {
                Ok(Filter::In { column, ids: r#in })
            }
            (Some(column), (0, 0, 0, 1..)) if not_in.is_sorted() => {
                Ok(Filter::NotIn { column, ids: not_in, any_case })
            }
            _ => {
                Err(A::Error::custom("each part of a filter has one list, in order and not empty"))
            }
        }
    }
}

impl<'de> Deserialize<'de> for Filter {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(FilterVisitor)
    }
}
