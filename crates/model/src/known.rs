//! Lets a question name a user or a group of the directory whom no tuple could spell.
//!
//! A bound store has every membership, so its lists show `group:Night Porters` and Entra's guests,
//! and each entry of a list must pass a check. Such a name counts only if `is_known` finds its subject,
//! since any other is more likely a mistake. A guest always counts, and so is denied once she has left.

use std::borrow::Cow;

use crate::syntax::{MAX_OBJECT_BYTES, is_relation, spellings_by};
use crate::{Malformed, Object, Tuple, User, WILDCARD};

/// Entra puts this in the principal name of each guest.
const GUEST_MARK: &str = "#ext#";

/// [`spellings`](crate::spellings), for lists, searches and receipts: it also pairs `user:Bo Li` with
/// `Bo Li`, and a guest's two names. Any other `#` or `:` would make the pair ambiguous.
pub fn known_spellings(name: &str) -> impl Iterator<Item = Cow<'_, str>> {
    let is_plain = |it: &str| !(it.is_empty() || it.ends_with('/') || it.contains(['#', ':']));
    spellings_by(name, move |text| Object::parse_known(text, &is_plain))
}

/// The other names that may be spellings of `name`, and that count if some fact mentions them. With
/// a `#` or a `:` in an id there can be two: `urn:ana` is `urn/ana`, and is the user `user:urn:ana`.
pub fn counterparts(name: &str) -> Vec<String> {
    let plain = Object::parse_known(name, &|_| true).map(|it| it.subject().into());
    let typed = match name.split_once('/') {
        Some((kind @ "group", id)) => Some(Object { kind, id }),
        Some(_) => None,
        None => Some(Object { kind: "user", id: name }),
    };
    let mut all = Vec::from_iter(known_spellings(name).skip(1).map(Cow::into_owned));
    for other in plain.into_iter().chain(typed.map(Object::spelled)) {
        if !all.contains(&other) {
            all.push(other);
        }
    }
    all
}

impl<'a> Object<'a> {
    /// [`parse`](Self::parse), for a question.
    pub fn parse_known(text: &'a str, is_known: &dyn Fn(&str) -> bool) -> Option<Self> {
        Self::parse(text).or_else(|| {
            let (kind, id) = text.split_once(':').filter(|_| text.len() <= MAX_OBJECT_BYTES)?;
            let object = Self { kind, id };
            let unmarked = text.to_ascii_lowercase().replacen(GUEST_MARK, "", 1);
            let is_guest = kind == "user" && Object::parse(&unmarked).is_some();
            (is_guest || (matches!(kind, "user" | "group") && is_known(&object.subject())))
                .then_some(object)
        })
    }
}

impl<'a> User<'a> {
    /// [`parse`](Self::parse), for a question.
    pub fn parse_known(text: &'a str, is_known: &dyn Fn(&str) -> bool) -> Result<Self, Malformed> {
        let alone = || Some(Self { object: Object::parse_known(text, is_known)?, relation: None });
        let userset = || {
            let (group, relation) =
                text.rsplit_once('#').filter(|it| it.0.starts_with("group:"))?;
            let object = Object::parse_known(group, is_known).filter(|it| it.id != WILDCARD)?;
            is_relation(relation).then_some(Self { object, relation: Some(relation) })
        };
        Self::parse(text).or_else(|malformed| alone().or_else(userset).ok_or(malformed))
    }
}

impl<'a> Tuple<'a> {
    /// [`parse`](Self::parse), for a question.
    #[inline(never)]
    pub fn parse_known(
        [user, relation, object]: [&'a str; 3],
        is_known: &dyn Fn(&str) -> bool,
    ) -> Result<Self, Malformed> {
        Self::of_parts(
            User::parse_known(user, is_known)?,
            relation,
            Object::parse_known(object, is_known),
        )
    }
}
