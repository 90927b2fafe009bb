//! The attributes that are kept, and the forms in which providers send their values.
//!
//! Only what tells people apart is kept. Passwords, addresses and the like are dropped by the node
//! that receives them, so they never reach the log.

use inforce_api::Name;
use serde_json::{Value, json};

use crate::{Error, Id, Kind, Object};

pub(crate) const ACTIVE: &str = "active";
pub(crate) const EMAILS: &str = "emails";
pub(crate) const EXTERNAL_ID: &str = "externalId";
pub(crate) const GROUPS: &str = "groups";
pub(crate) const ID: &str = "id";
pub(crate) const MEMBERS: &str = "members";

#[derive(Debug)]
pub(crate) struct Attribute {
    pub(crate) name: &'static str,
    pub(crate) shape: Shape,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Shape {
    /// Compared without regard to case.
    Text,
    /// Compared byte for byte.
    Exact,
    /// The URL of a resource.
    Reference,
    Flag,
    Object(&'static [Attribute]),
    List(&'static [Attribute]),
}

const fn attribute(name: &'static str, shape: Shape) -> Attribute {
    Attribute { name, shape }
}

const fn text(name: &'static str) -> Attribute {
    attribute(name, Shape::Text)
}

const COMMON: &[Attribute] = &[attribute(ID, Shape::Exact), attribute(EXTERNAL_ID, Shape::Exact)];

const USER: &[Attribute] = &[
    text("userName"),
    attribute(ACTIVE, Shape::Flag),
    text("displayName"),
    attribute("name", Shape::Object(&[text("formatted"), text("givenName"), text("familyName")])),
    attribute(
        EMAILS,
        Shape::List(&[text("value"), text("type"), attribute("primary", Shape::Flag)]),
    ),
];

const GROUP: &[Attribute] = &[
    text("displayName"),
    attribute(
        MEMBERS,
        Shape::List(&[attribute("value", Shape::Exact), attribute("$ref", Shape::Reference)]),
    ),
];

/// What a filter in a path can tell of a member, since their id says it.
const MEMBER: &[Attribute] = &[text("value"), text("type")];

pub(crate) fn member_part(name: &str) -> Option<&'static Attribute> {
    find(MEMBER, name)
}

/// A member, as a filter sees them.
pub(crate) fn member(id: Id) -> Value {
    json!({"value": id.to_string(), "type": id.kind.name()})
}

/// The rest of RFC 7643. A path to one of these does nothing, but a misspelt one is an error: its
/// sender must not believe that somebody is locked out.
const DROPPED: &str = "schemas meta nickName profileUrl title userType preferredLanguage locale \
    timezone password phoneNumbers ims photos addresses groups entitlements roles x509Certificates \
    employeeNumber costCenter organization division department manager description";

pub(crate) fn is_dropped(name: &str) -> bool {
    DROPPED.split(' ').any(|dropped| dropped.eq_ignore_ascii_case(name))
}

impl Kind {
    pub(crate) fn urn(self) -> &'static str {
        match self {
            Self::User => "urn:ietf:params:scim:schemas:core:2.0:User",
            Self::Group => "urn:ietf:params:scim:schemas:core:2.0:Group",
        }
    }

    /// Those of its own schema.
    pub(crate) fn attributes(self) -> &'static [Attribute] {
        [USER, GROUP][self as usize]
    }

    pub(crate) fn attribute(self, name: &str) -> Option<&'static Attribute> {
        find(COMMON, name).or_else(|| find(self.attributes(), name))
    }

    /// The attribute that is required and unique, and that its subject is named after.
    pub(crate) fn named_by(self) -> &'static str {
        self.attributes()[0].name
    }
}

fn find(among: &'static [Attribute], name: &str) -> Option<&'static Attribute> {
    among.iter().find(|attribute| attribute.name.eq_ignore_ascii_case(name))
}

/// SCIM's names are case-insensitive, in messages too.
pub(crate) fn field<'a>(object: &'a Object, name: &str) -> Option<&'a Value> {
    object.iter().find(|(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, value)| value)
}

/// The items of a list. One value alone counts as a list of one, and null as an empty list.
pub(crate) fn items(value: &Value) -> &[Value] {
    match value {
        Value::Array(items) => items,
        Value::Null => &[],
        one => std::slice::from_ref(one),
    }
}

impl Attribute {
    pub(crate) fn parts(&self) -> &'static [Attribute] {
        if let Shape::Object(parts) | Shape::List(parts) = self.shape { parts } else { &[] }
    }

    pub(crate) fn part(&self, name: &str) -> Option<&'static Attribute> {
        find(self.parts(), name)
    }

    /// The one form in which `value` is kept. Null stays null.
    pub(crate) fn read(&self, value: &Value) -> Result<Value, Error> {
        match (self.shape, value) {
            (_, Value::Null) => Ok(Value::Null),
            (Shape::Object(_), _) => self.read_parts(value).map(Value::from),
            (Shape::List(_), _) => items(value).iter().map(|it| self.read_parts(it)).collect(),
            // Entra has wrapped single values as `[{"$ref": null, "value": "False"}]`.
            (_, Value::Array(one)) if one.len() == 1 && !one[0]["value"].is_null() => {
                self.read(&one[0]["value"])
            }
            (Shape::Flag, Value::Bool(_)) => Ok(value.clone()),
            (Shape::Flag, Value::String(word)) => {
                word.to_ascii_lowercase().parse().map(Value::Bool).map_err(|_| self.bad_value())
            }
            (_, Value::String(text)) if text.len() <= Name::MAX_BYTES => Ok(value.clone()),
            _ => Err(self.bad_value()),
        }
    }

    /// The parts of an object, or of one item of a list.
    pub(crate) fn read_parts(&self, value: &Value) -> Result<Object, Error> {
        let given = value.as_object().ok_or_else(|| self.bad_value())?;
        let kept = given.iter().filter_map(|(name, value)| Some((self.part(name)?, value)));
        kept.map(|(part, value)| Ok((part.name.to_owned(), part.read(value)?))).collect()
    }

    pub(crate) fn bad_value(&self) -> Error {
        Error::Value(self.name.to_owned())
    }
}
