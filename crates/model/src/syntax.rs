//! How the parts of a tuple are spelled, and which subject each object is.

use std::borrow::Cow;
use std::fmt;
use std::ops::Deref;

use arrayvec::ArrayString;

const MAX_TYPE_BYTES: usize = 254;
const MAX_RELATION_BYTES: usize = 50;
/// An object's name in the index is no longer than its spelling here.
pub(crate) const MAX_OBJECT_BYTES: usize = 1024;

const USER: &str = "user";
/// The id that stands for everybody of a type.
pub const WILDCARD: &str = "*";

/// What each byte is to the spelling of a tuple, as bits.
const MARKS: [u8; 256] = {
    let mut marks = [0; 256];
    let mut byte = 0;
    while byte < marks.len() {
        marks[byte] = match byte as u8 {
            ..=b' ' | 0x7f | b'#' | b':' => SEPARATOR,
            b'@' => AT,
            0x80.. => BEYOND_ASCII,
            _ => 0,
        };
        byte += 1;
    }
    marks
};
const SEPARATOR: u8 = 1;
const AT: u8 = 2;
const BEYOND_ASCII: u8 = 4;

/// A part of a tuple that is misspelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages explain them")]
pub enum Malformed {
    #[error("the user must be spelled `type:id`, `type:id#relation` or `type:*`")]
    User,
    #[error("the relation must be 1 to 50 bytes, with no `:`, `#`, `@` or space")]
    Relation,
    #[error("the object must be spelled `type:id`, with no `#`, space or wildcard")]
    Object,
}

/// `type:id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Object<'a> {
    /// Its type.
    pub kind: &'a str,
    /// Which one of that type.
    pub id: &'a str,
}

/// `type:id`, the userset `type:id#relation`, or the wildcard `type:*`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct User<'a> {
    /// Who, or whose userset.
    pub object: Object<'a>,
    /// The relation of a userset.
    pub relation: Option<&'a str>,
}

/// "The user has the relation on the object": a stored fact, or what a check asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the type's comment explains its fields")]
pub struct Tuple<'a> {
    pub user: User<'a>,
    pub relation: &'a str,
    pub object: Object<'a>,
}

/// The name of an object among the subjects.
pub struct SubjectName(Box<str>);

impl Deref for SubjectName {
    type Target = str;

    #[inline]
    fn deref(&self) -> &str {
        &self.0
    }
}

impl From<SubjectName> for String {
    fn from(name: SubjectName) -> Self {
        name.0.into()
    }
}

impl<'a> Object<'a> {
    /// Checks the spelling. The id may be a wildcard.
    #[inline]
    pub fn parse(text: &'a str) -> Option<Self> {
        let (kind, id) = split(text, b':')?;
        let is_valid = is_type(kind) && is_word(id, 0) && text.len() <= MAX_OBJECT_BYTES;
        is_valid.then_some(Self { kind, id })
    }

    /// As it is displayed, in one allocation.
    pub(crate) fn spelled(self) -> String {
        [self.kind, ":", self.id].concat()
    }

    /// The subject that it is, as AuthZEN and SCIM name them: `user:ana` is `ana`, and `ward:4` is
    /// `ward/4`. That is how a suspension reaches every model.
    #[inline]
    pub fn subject(self) -> SubjectName {
        SubjectName(self.subject_in(&mut ArrayString::new()).into())
    }

    /// The same, which allocates only if it is not just the id.
    pub fn to_subject(self) -> Cow<'a, str> {
        if self.is_its_id() { self.id.into() } else { [self.kind, "/", self.id].concat().into() }
    }

    #[inline]
    fn is_its_id(self) -> bool {
        self.kind == USER && !self.id.bytes().fold(false, |any, byte| any | (byte == b'/'))
    }

    /// The same without allocating, in an empty `buffer` if it is not just the id.
    #[inline]
    pub fn subject_in<'b>(self, buffer: &'b mut ArrayString<MAX_OBJECT_BYTES>) -> &'b str
    where
        'a: 'b,
    {
        if self.is_its_id() {
            return self.id;
        }
        buffer.push_str(self.kind);
        buffer.push('/');
        buffer.push_str(self.id);
        buffer
    }

    /// The object of this type that is this [`subject`](Self::subject).
    pub fn of_subject(kind: &'a str, subject: &'a str) -> Self {
        let id = subject.strip_prefix(kind).and_then(|rest| rest.strip_prefix('/'));
        Self { kind, id: id.unwrap_or(subject) }
    }
}

/// The spellings that a name covers in a lock-out, a list or a search: itself, and then its other
/// one, if it has one. So `user:ana` and `ana` cover each other, as do `patient:17` and `patient/17`.
pub fn spellings(name: &str) -> impl Iterator<Item = Cow<'_, str>> {
    spellings_by(name, |text| Object::parse(text))
}

/// The same, for the objects that `parse` reads.
pub(crate) fn spellings_by(
    name: &str,
    parse: impl Fn(&str) -> Option<Object<'_>>,
) -> impl Iterator<Item = Cow<'_, str>> {
    let as_object = || {
        let (kind, id) = name.split_once('/').unwrap_or((USER, name));
        let object = Object { kind, id }.spelled();
        parse(&object).is_some_and(|it| it.to_subject() == name).then_some(Cow::Owned(object))
    };
    let other = parse(name).map(Object::to_subject).or_else(as_object);
    std::iter::once(Cow::Borrowed(name)).chain(other)
}

impl<'a> User<'a> {
    /// Checks the spelling.
    #[inline]
    pub fn parse(text: &'a str) -> Result<Self, Malformed> {
        if let Some(object) = Object::parse(text) {
            return Ok(Self { object, relation: None });
        }
        let (object, relation) = split(text, b'#').ok_or(Malformed::User)?;
        let object = Object::parse(object).ok_or(Malformed::User)?;
        let is_valid = is_relation(relation) && !object.id.contains(WILDCARD);
        is_valid.then_some(Self { object, relation: Some(relation) }).ok_or(Malformed::User)
    }

    /// Whether it stands for everybody of its type.
    #[inline]
    pub fn is_wildcard(self) -> bool {
        self.object.id == WILDCARD
    }
}

impl<'a> Tuple<'a> {
    /// Checks the spelling of each part.
    #[inline]
    pub fn parse(user: &'a str, relation: &'a str, object: &'a str) -> Result<Self, Malformed> {
        Self::of_parts(User::parse(user)?, relation, Object::parse(object))
    }

    #[inline]
    pub(crate) fn of_parts(
        user: User<'a>,
        relation: &'a str,
        object: Option<Object<'a>>,
    ) -> Result<Self, Malformed> {
        let object = object.filter(|it| it.id != WILDCARD);
        let relation = is_relation(relation).then_some(relation).ok_or(Malformed::Relation)?;
        Ok(Self { user, relation, object: object.ok_or(Malformed::Object)? })
    }

    /// The tuple of this [`label`](Self::label) that joins these two subjects.
    pub fn of_label(label: &'a str, user: &'a str, object: &'a str) -> Option<Self> {
        let (definition, kind) = label.split_once('@')?;
        let (object_kind, relation) = definition.split_once('#')?;
        let (kind, userset) = kind.split_once('#').map_or((kind, None), |(k, r)| (k, Some(r)));
        let user = Object::of_subject(kind.strip_suffix(":*").unwrap_or(kind), user);
        let object = Object::of_subject(object_kind, object);
        Some(Self { user: User { object: user, relation: userset }, relation, object })
    }

    /// Its type, relation and kind of user, as in `doc#viewer@group#member`.
    pub fn label(self) -> String {
        let Self { user, relation, object } = self;
        let suffix = match user.relation {
            Some(relation) => ["#", relation],
            None => [if user.is_wildcard() { ":*" } else { "" }, ""],
        };
        [object.kind, "#", relation, "@", user.object.kind, suffix[0], suffix[1]].concat()
    }
}

impl fmt::Display for Object<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.kind, self.id)
    }
}

impl fmt::Display for User<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.object.fmt(f)?;
        self.relation.map_or(Ok(()), |relation| write!(f, "#{relation}"))
    }
}

#[inline]
pub(crate) fn is_type(text: &str) -> bool {
    text.len() <= MAX_TYPE_BYTES && is_word(text, AT)
}

#[inline]
pub(crate) fn is_relation(text: &str) -> bool {
    text.len() <= MAX_RELATION_BYTES && is_word(text, AT)
}

/// Whether `text` has no control character, space, `#` or `:`, and none of the `banned` marks.
#[inline]
fn is_word(text: &str, banned: u8) -> bool {
    let marks = text.bytes().fold(0, |marks, byte| marks | MARKS[usize::from(byte)]);
    !text.is_empty()
        && marks & (SEPARATOR | banned) == 0
        && (marks & BEYOND_ASCII == 0 || !text.contains(char::is_control))
}

/// `str::split_once`, without the set-up that pays only on long texts.
#[inline]
fn split(text: &str, separator: u8) -> Option<(&str, &str)> {
    let at = text.bytes().position(|byte| byte == separator)?;
    Some((&text[..at], &text[at + 1..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tuple_is_rebuilt_from_its_label_and_its_subjects() {
        let users = ["user:ana", "user:a/b", "user:user/a", "user:*", "a/b:*", "team:x#member"];
        for user in users {
            let tuple = Tuple::parse(user, "viewer", "doc:a@b/c").unwrap();
            let label = tuple.label();
            let names = [tuple.user.object, tuple.object].map(Object::subject);
            assert_eq!(Tuple::of_label(&label, &names[0], &names[1]), Some(tuple));
            assert_eq!(tuple.user.to_string(), user);
        }
    }

    #[test]
    fn spellings_cover_each_other() {
        let pairs = [["user:ana", "ana"], ["patient:17", "patient/17"], ["user:a/b", "user/a/b"]];
        for [object, subject] in pairs {
            assert_eq!(Vec::from_iter(spellings(object)), [object, subject]);
            assert_eq!(Vec::from_iter(spellings(subject)), [subject, object]);
        }
        for alone in ["Ana Patel", "user/ana", "team:x#member", "a:b:c", "/", &"a".repeat(1024)] {
            assert_eq!(Vec::from_iter(spellings(alone)), [alone]);
        }
    }

    #[test]
    fn misspellings_are_refused() {
        for user in ["ana", "*", ":a", "user:", "user:a b", "user:a:b", "team:*#member", "team:x#"]
        {
            assert_eq!(Tuple::parse(user, "viewer", "doc:1"), Err(Malformed::User), "{user}");
        }
        assert_eq!(Tuple::parse("user:a", "a#b", "doc:1"), Err(Malformed::Relation));
        for object in ["doc", "doc:*", "doc:1#viewer", "doc:\0"] {
            assert_eq!(Tuple::parse("user:a", "viewer", object), Err(Malformed::Object));
        }
    }
}
