//! Reads a context's JSON, within limits that make it safe to read again anywhere.

use std::collections::BTreeMap;
use std::str::FromStr;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use super::{Context, Given, Links, MAX_CONTEXT_BYTES};

/// Parsing takes many times the memory of the text, so white space has a limit too.
const MAX_SENT_BYTES: usize = 4 * MAX_CONTEXT_BYTES;

/// Workers read a context recursively, on their callers' stacks.
const MAX_DEPTH: usize = 16;

/// `value` on one line and with its keys in order, if that reads back as the same.
///
/// Nodes read again what the log has, and cannot go on if that fails. It can: serde_json gives one
/// key a meaning of its own, but only where it comes first.
pub fn canonical_json(mut value: Value) -> Result<String, serde_json::Error> {
    value.sort_all_objects();
    let json = value.to_string();
    let is_stable = serde_json::from_str(&json).is_ok_and(|again: Value| again == value);
    is_stable.then_some(json).ok_or_else(|| Error::custom("a key is reserved by the JSON parser"))
}

impl TryFrom<Map<String, Value>> for Context {
    type Error = serde_json::Error;

    fn try_from(values: Map<String, Value>) -> Result<Self, Self::Error> {
        let is_empty = values.is_empty();
        let object = Value::Object(values);
        if depth(&object) > MAX_DEPTH {
            return Err(Error::custom(format!("a context may nest {MAX_DEPTH} levels deep")));
        }
        let json = canonical_json(object)?;
        if json.len() > MAX_CONTEXT_BYTES {
            return Err(too_long());
        }
        Ok(Self((!is_empty).then(|| json.into())))
    }
}

/// Takes `null` for an empty context, as OpenFGA's clients send it.
impl FromStr for Context {
    type Err = serde_json::Error;

    fn from_str(json: &str) -> Result<Self, Self::Err> {
        if json.len() > MAX_SENT_BYTES {
            return Err(too_long());
        }
        serde_json::from_str::<Option<Map<_, _>>>(json)?.unwrap_or_default().try_into()
    }
}

impl Serialize for Context {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let raw: &RawValue = serde_json::from_str(self).map_err(serde::ser::Error::custom)?;
        raw.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Context {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Box::<RawValue>::deserialize(from)?.get().parse().map_err(Error::custom)
    }
}

/// A relation's users, as a column would give them.
#[derive(Deserialize)]
#[serde(untagged, expecting = "a link is a user, a list of users, or null")]
enum Users {
    AtMostOne(Option<String>),
    Many(Vec<String>),
}

impl<'de> Deserialize<'de> for Links {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let json = Box::<RawValue>::deserialize(from)?;
        if json.get().len() > MAX_SENT_BYTES {
            return Err(Error::custom(format!("links may take {MAX_SENT_BYTES} bytes of JSON")));
        }
        let links: Option<BTreeMap<String, Users>> =
            serde_json::from_str(json.get()).map_err(Error::custom)?;
        let links = links.into_iter().flatten().map(|(relation, users)| match users {
            Users::AtMostOne(user) => (relation, Vec::from_iter(user)),
            Users::Many(users) => (relation, users),
        });
        Ok(Self(links.collect()))
    }
}

impl FromStr for Given {
    type Err = serde_json::Error;

    fn from_str(json: &str) -> Result<Self, Self::Err> {
        serde_json::from_str(json)
    }
}

fn depth(value: &Value) -> usize {
    match value {
        Value::Array(items) => 1 + items.iter().map(depth).max().unwrap_or(0),
        Value::Object(entries) => 1 + entries.values().map(depth).max().unwrap_or(0),
        _ => 0,
    }
}

fn too_long() -> serde_json::Error {
    Error::custom(format!("a context may take {MAX_CONTEXT_BYTES} bytes of JSON"))
}
