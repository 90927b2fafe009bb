//! Attribute paths such as `emails[type eq "work"].value`, and the filters that are made of them.

use serde_json::Value;

use crate::schema::{Attribute, items};
use crate::{Error, Kind, Object};

/// No provider asks for more than two things at once.
const MAX_TERMS: usize = 8;

/// A path as it was written, without the core schema's URN.
#[derive(Debug)]
pub(crate) struct Path<'a> {
    pub(crate) attribute: &'a str,
    /// Picks the items of a list whose part has this value.
    pub(crate) selector: Option<(&'a str, Value)>,
    pub(crate) part: Option<&'a str>,
}

impl<'a> Path<'a> {
    pub(crate) fn parse(kind: Kind, mut text: &'a str) -> Option<Self> {
        Self::take(kind, &mut text).filter(|_| text.is_empty())
    }

    fn take(kind: Kind, text: &mut &'a str) -> Option<Self> {
        if skip(text, kind.urn()) && !skip(text, ":") {
            return None;
        }
        let mut path = Self { attribute: take_name(text)?, selector: None, part: None };
        if skip(text, "[") {
            path.selector = Some((take_name(text)?, take_comparison(text)?));
            skip(text, "]").then_some(())?;
        }
        if skip(text, ".") {
            path.part = Some(take_name(text)?);
        }
        Some(path)
    }
}

/// Whether a path leads into some other schema than the core one of `kind`.
pub(crate) fn is_extension(kind: Kind, mut path: &str) -> bool {
    !skip(&mut path, kind.urn()) && skip(&mut path, "urn:")
}

/// One comparison of a filter.
pub(crate) struct Term {
    pub(crate) attribute: &'static Attribute,
    /// What a simple attribute must be, or what one and the same item must have in its parts.
    pub(crate) wanted: Vec<(&'static Attribute, Value)>,
}

impl Term {
    /// The terms of a filter, all of which must hold.
    pub(crate) fn parse_all(kind: Kind, mut filter: &str) -> Result<Vec<Self>, Error> {
        let mut terms = Vec::new();
        while terms.len() < MAX_TERMS {
            terms.push(Self::take(kind, &mut filter).ok_or(Error::Filter)?);
            if !skip(&mut filter, " and ") {
                break;
            }
        }
        if filter.trim().is_empty() { Ok(terms) } else { Err(Error::Filter) }
    }

    fn take(kind: Kind, text: &mut &str) -> Option<Self> {
        let path = Path::take(kind, text)?;
        let attribute = kind.attribute(path.attribute)?;
        let mut wanted = Vec::new();
        if let Some((part, value)) = path.selector {
            wanted.push((attribute.part(part)?, value));
        }
        if path.part.is_some() || wanted.is_empty() {
            let compared = match path.part {
                None if attribute.parts().is_empty() => attribute,
                part => attribute.part(part.unwrap_or("value"))?,
            };
            wanted.push((compared, take_comparison(text)?));
        }
        let read = |(it, value): (&'static Attribute, _)| Some((it, it.read(&value).ok()?));
        Some(Self { attribute, wanted: wanted.into_iter().map(read).collect::<Option<_>>()? })
    }

    pub(crate) fn holds_for(&self, attributes: &Object) -> bool {
        let has = |item: &Value, (part, wanted): &(&Attribute, Value)| {
            part.is_same(if item.is_object() { &item[part.name] } else { item }, wanted)
        };
        let found = attributes.get(self.attribute.name).map(items).unwrap_or_default();
        found.iter().any(|item| self.wanted.iter().all(|wanted| has(item, wanted)))
    }

    /// The text that it looks for.
    pub(crate) fn text(&self) -> &str {
        self.wanted.last().and_then(|(_, value)| value.as_str()).unwrap_or_default()
    }
}

/// Takes `prefix` off the text, whatever its case, and says whether it was there.
fn skip(text: &mut &str, prefix: &str) -> bool {
    let split = text.split_at_checked(prefix.len());
    let found = split.filter(|(start, _)| start.eq_ignore_ascii_case(prefix));
    found.inspect(|(_, rest)| *text = rest).is_some()
}

fn take_while<'a>(text: &mut &'a str, belongs: impl Fn(char) -> bool) -> Option<&'a str> {
    let taken;
    (taken, *text) = text.split_at(text.find(|letter| !belongs(letter)).unwrap_or(text.len()));
    Some(taken).filter(|taken| !taken.is_empty())
}

fn take_name<'a>(text: &mut &'a str) -> Option<&'a str> {
    take_while(text, |letter| letter.is_ascii_alphanumeric() || "$_-".contains(letter))
}

/// ` eq ` and a JSON string or a bare word. The attribute decides what the word means.
fn take_comparison(text: &mut &str) -> Option<Value> {
    skip(text, " eq ").then_some(())?;
    if !text.starts_with('"') {
        return take_while(text, |letter| !" ]".contains(letter)).map(Value::from);
    }
    let mut strings = serde_json::Deserializer::from_str(text).into_iter::<String>();
    let string = strings.next()?.ok()?;
    *text = &text[strings.byte_offset()..];
    Some(string.into())
}
