//! Edits to one attribute, in the normal form that every provider's dialect is reduced to.

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::filter::Filter;
use crate::schema::items;
use crate::{Error, Object};

/// The most items in a list, other than a group's members.
pub(crate) const MAX_ITEMS: usize = 20;

/// Its values have been validated. Wherever one is null, it removes what was there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Edit {
    /// Replaces the whole attribute.
    Set(Value),
    /// Replaces these parts of an object.
    Merge(Object),
    /// Adds to a list the items that it lacks.
    Append(Value),
    /// Replaces these parts in the selected items of a list, or in a new item if there are none.
    Amend(Selector, Object),
    /// Takes the selected items out of a list.
    Drop(Selector),
    /// Replaces these parts in the items that match, or with none takes those out. Only a selector
    /// says what a new item would be like, so this one adds none.
    Matching(Filter, Option<Object>),
}

/// Selects the items that have all of these parts.
pub(crate) type Selector = Object;

impl Edit {
    pub(crate) fn apply(&self, name: &str, attributes: &mut Object) -> Result<(), Error> {
        let old = attributes.remove(name).unwrap_or_default();
        if let Self::Matching(filter, Some(parts)) = self
            && !parts.values().all(Value::is_null)
            && !items(&old).iter().any(|item| filter.matches(item))
        {
            return Err(Error::NoTarget);
        }
        let value = pruned(self.applied_to(old));
        if value.as_ref().is_some_and(|value| items(value).len() > MAX_ITEMS) {
            return Err(Error::Value(name.to_owned()));
        }
        attributes.extend(value.map(|value| (name.to_owned(), value)));
        Ok(())
    }

    fn applied_to(&self, old: Value) -> Value {
        let mut list = items(&old).to_vec();
        match self {
            Self::Set(value) => return value.clone(),
            Self::Merge(parts) => return merged(&old, parts),
            Self::Append(new) => {
                list.extend(items(new).iter().filter(|it| !items(&old).contains(it)).cloned());
            }
            Self::Drop(selector) => list.retain(|item| !selects(selector, item)),
            Self::Matching(filter, None) => list.retain(|item| !filter.matches(item)),
            Self::Matching(filter, Some(parts)) => {
                let matching = list.iter_mut().filter(|item| filter.matches(item));
                matching.for_each(|item| *item = merged(item, parts));
            }
            Self::Amend(selector, parts) => {
                let adds = !parts.values().all(Value::is_null);
                if adds && !list.iter().any(|item| selects(selector, item)) {
                    list.push(selector.clone().into());
                }
                let selected = list.iter_mut().filter(|item| selects(selector, item));
                selected.for_each(|item| *item = merged(item, parts));
            }
        }
        list.into()
    }
}

fn selects(selector: &Selector, item: &Value) -> bool {
    selector.iter().all(|(part, wanted)| match (item[part].as_str(), wanted.as_str()) {
        (Some(found), Some(wanted)) => found.eq_ignore_ascii_case(wanted),
        _ => item[part] == *wanted,
    })
}

fn merged(old: &Value, parts: &Object) -> Value {
    old.as_object().into_iter().flatten().chain(parts).map(|(k, v)| (k, v.clone())).collect()
}

/// RFC 7643 §2.5: null, an empty list and no value at all are the same.
fn pruned(value: Value) -> Option<Value> {
    let value = match value {
        Value::Array(items) => items.into_iter().filter_map(pruned).collect(),
        Value::Object(parts) => {
            parts.into_iter().filter_map(|(name, part)| Some((name, pruned(part)?))).collect()
        }
        other => other,
    };
    let is_empty = items(&value).is_empty() || value.as_object().is_some_and(Object::is_empty);
    (!is_empty).then_some(value)
}
