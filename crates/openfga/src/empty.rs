//! Reads fields that a client may send as null or as an empty string, rather than leave out.

use std::fmt::Display;
use std::str::FromStr;

use inforce_api::PageSize;
pub(crate) use inforce_api::or_default;
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use serde_json::Value;

pub(crate) fn or_none<'de, D, T>(from: D) -> Result<Option<T>, D::Error>
where
    D: Deserializer<'de>,
    T: FromStr<Err: Display>,
{
    let text = Option::<String>::deserialize(from)?.filter(|text| !text.is_empty());
    text.map(|text| text.parse().map_err(Error::custom)).transpose()
}

/// Protocol buffers take `5`, `5.0` and `"5"` alike, and 0 for no size.
pub(crate) fn page_size<'de, D: Deserializer<'de>>(from: D) -> Result<PageSize, D::Error> {
    let rows = match Value::deserialize(from)? {
        Value::Null => return Ok(PageSize::default()),
        Value::String(text) if text.is_empty() => return Ok(PageSize::default()),
        Value::String(text) => text.parse().ok(),
        number => number.as_f64(),
    };
    if rows == Some(0.0) {
        return Ok(PageSize::default());
    }
    let rows = rows.filter(|it| it.fract() == 0.0).unwrap_or_default();
    PageSize::try_from(rows as usize).map_err(Error::custom)
}
