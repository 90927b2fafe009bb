//! Turns a context's JSON into values of the types that a condition declares, as OpenFGA does.
//!
//! Nodes judge tuples by these rules as they apply the log, so what fits here must always fit.

use std::collections::{BTreeMap, HashMap};

use cel::common::types::{
    CelBool, CelDouble, CelDuration, CelInt, CelList, CelMap, CelMapKey, CelNull, CelString,
    CelTimestamp, CelUInt,
};
use cel::common::value::Val;
use chrono::{DateTime, Datelike, FixedOffset, TimeDelta, Utc};
use inforce_model::{Condition, Kind, Type};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use crate::functions::Address;

pub(crate) type Values = Map<String, Value>;
type Unread<'j> = BTreeMap<String, &'j RawValue>;
type Boxed<'v> = Box<dyn Val + 'v>;

/// The nanoseconds in each unit of a duration.
const UNITS: [(&str, i128); 8] = [
    ("ns", 1),
    ("us", 1_000),
    ("\u{b5}s", 1_000),
    ("\u{3bc}s", 1_000),
    ("ms", 1_000_000),
    ("s", 1_000_000_000),
    ("m", 60_000_000_000),
    ("h", 3_600_000_000_000),
];

/// Why a tuple may not have a context.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContextError {
    /// It names something that is no parameter of the condition.
    Unknown,
    /// It gives a parameter a value of another type.
    Mistyped,
}

/// Whether a tuple with `condition` may have `context`. The time is linear in their lengths.
pub fn fits(condition: Condition<'_>, context: &str) -> Result<(), ContextError> {
    let mut values: Unread = serde_json::from_str(context).map_err(|_| ContextError::Mistyped)?;
    let mut parameters = condition.parameters();
    while !values.is_empty() {
        let (name, kind) = parameters.next().ok_or(ContextError::Unknown)?;
        if values.remove(name).is_some_and(|value| !converts(kind, value.get())) {
            return Err(ContextError::Mistyped);
        }
    }
    Ok(())
}

/// Whether [`convert`] would succeed. The log waits for this, so it builds no list or map of values.
fn converts(kind: Type<'_>, json: &str) -> bool {
    match kind.kind() {
        Some(Kind::Any) => true,
        Some(Kind::List(kind)) => serde_json::from_str(json)
            .is_ok_and(|items: Vec<&RawValue>| items.iter().all(|it| converts(kind, it.get()))),
        Some(Kind::Map(kind)) => serde_json::from_str(json)
            .is_ok_and(|entries: Unread| entries.values().all(|it| converts(kind, it.get()))),
        _ => serde_json::from_str(json).is_ok_and(|value| convert(kind, &value).is_some()),
    }
}

pub(crate) fn convert<'v>(kind: Type<'_>, json: &'v Value) -> Option<Boxed<'v>> {
    Some(match (kind.kind()?, json) {
        (Kind::Any, Value::Null) => Box::new(CelNull),
        (Kind::Any | Kind::Bool, &Value::Bool(it)) => Box::new(CelBool::from(it)),
        (Kind::Any | Kind::String, Value::String(it)) => Box::new(CelString::from(it.as_str())),
        (Kind::Any, Value::Number(_)) | (Kind::Double, _) => {
            Box::new(CelDouble::from(double(json)?))
        }
        (Kind::Int, _) => Box::new(CelInt::from(i64::try_from(integer(json)?).ok()?)),
        (Kind::Uint, _) => Box::new(CelUInt::from(u64::try_from(integer(json)?).ok()?)),
        (Kind::Duration, Value::String(it)) => Box::new(CelDuration::from(duration(it)?)),
        (Kind::Timestamp, Value::String(it)) => Box::new(CelTimestamp::from(timestamp(it)?)),
        (Kind::IpAddress, Value::String(it)) => Box::new(Address::parse(it)?),
        (Kind::Any, Value::Array(items)) => list(kind, items)?,
        (Kind::List(kind), Value::Array(items)) => list(kind, items)?,
        (Kind::Any, Value::Object(entries)) => map(kind, entries)?,
        (Kind::Map(kind), Value::Object(entries)) => map(kind, entries)?,
        _ => return None,
    })
}

fn list<'v>(kind: Type<'_>, items: &'v [Value]) -> Option<Boxed<'v>> {
    let items = items.iter().map(|item| convert(kind, item));
    Some(Box::new(CelList::from(items.collect::<Option<Vec<_>>>()?)))
}

fn map<'v>(kind: Type<'_>, entries: &'v Values) -> Option<Boxed<'v>> {
    let entries =
        entries.iter().map(|(key, it)| Some((CelMapKey::from(&**key), convert(kind, it)?)));
    Some(Box::new(CelMap::from(entries.collect::<Option<HashMap<_, _>>>()?)))
}

/// A number may come as a string, which must spell a double exactly: `0.5` does, and `0.1` does not.
fn double(json: &Value) -> Option<f64> {
    let Some(text) = json.as_str() else { return json.as_f64() };
    let double = text.parse().ok().filter(|it: &f64| it.is_finite())?;
    // OpenFGA reads 64 bits of the text, and these digits hold more.
    significant_digits(text).eq(significant_digits(&format!("{double:.24e}"))).then_some(double)
}

fn significant_digits(number: &str) -> impl Iterator<Item = char> {
    let mantissa = number.split(['e', 'E']).next().unwrap_or_default();
    mantissa.trim_matches(['+', '-', '0', '.']).chars().filter(char::is_ascii_digit)
}

/// OpenFGA rounds every number of JSON to a double, so a larger integer must come as a string.
fn integer(json: &Value) -> Option<i128> {
    const EXACT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
    json.as_str().and_then(|text| text.parse().ok()).or_else(|| {
        double(json).filter(|it| it.fract() == 0.0 && it.abs() < EXACT).map(|it| it as i128)
    })
}

/// RFC 3339, without the lower case, the space and the leap second that Go refuses.
pub(crate) fn timestamp(text: &str) -> Option<DateTime<FixedOffset>> {
    let time = DateTime::parse_from_rfc3339(text).ok()?;
    let is_strict = text.is_ascii() && !text.contains([' ', 't', 'z']);
    instant(time.to_utc()).filter(|_| is_strict && time.timestamp_subsec_nanos() < 1_000_000_000)
}

/// A time within CEL's range. Its hours and days are UTC's, whatever zone it was spelled in.
pub(crate) fn instant(time: DateTime<Utc>) -> Option<DateTime<FixedOffset>> {
    (1..=9_999).contains(&time.year()).then(|| time.into())
}

/// Go's spelling, such as `-1h30m` or `0.5s`.
pub(crate) fn duration(text: &str) -> Option<TimeDelta> {
    let is_number = |it: char| it.is_ascii_digit() || it == '.';
    let mut rest = text.strip_prefix(['-', '+']).unwrap_or(text);
    let mut nanos = 0_i128;
    if rest == "0" {
        return Some(TimeDelta::zero());
    }
    loop {
        let (number, after) = rest.split_at(rest.find(|it| !is_number(it))?);
        let (unit, after) = after.split_at(after.find(is_number).unwrap_or(after.len()));
        nanos = nanos.checked_add(scaled(number, UNITS.iter().find(|it| it.0 == unit)?.1)?)?;
        rest = after;
        if rest.is_empty() {
            let nanos = if text.starts_with('-') { -nanos } else { nanos };
            return nanos.try_into().ok().map(TimeDelta::nanoseconds);
        }
    }
}

/// A decimal number times `unit`. Go multiplies the fraction as a double, so we round as that does.
fn scaled(number: &str, unit: i128) -> Option<i128> {
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    if fraction.contains('.') || whole.len() + fraction.len() == 0 || fraction.len() > 18 {
        return None;
    }
    let read = |digits: &str| if digits.is_empty() { Some(0) } else { digits.parse::<i128>().ok() };
    let scale = 10_i128.pow(fraction.len() as u32) as f64;
    let part = read(fraction)? as f64 * (unit as f64 / scale);
    read(whole)?.checked_mul(unit)?.checked_add(part as i128)
}
