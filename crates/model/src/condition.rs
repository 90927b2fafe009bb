//! A model's condition in the form that reaches workers, and the types of its parameters.

use std::fmt;

use arrayvec::ArrayString;

/// A condition as text: a line such as `hour:int wards:list<string`, and then its CEL.
///
/// This spelling is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Condition<'a>(pub &'a str);

impl<'a> Condition<'a> {
    /// The name and the type of each parameter.
    pub fn parameters(self) -> impl Iterator<Item = (&'a str, Type<'a>)> {
        let line = self.0.split_once('\n').unwrap_or_default().0;
        line.split(' ').filter_map(|it| it.split_once(':')).map(|(name, kind)| (name, Type(kind)))
    }

    /// Its CEL.
    pub fn expression(self) -> &'a str {
        self.0.split_once('\n').unwrap_or_default().1
    }
}

/// A parameter's type: any number of `list<` and `map<`, and then a scalar's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Type<'a>(pub(crate) &'a str);

/// The outermost part of a [`Type`]. A map's keys are strings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "they are OpenFGA's types")]
pub enum Kind<'a> {
    Any,
    Bool,
    String,
    Int,
    Uint,
    Double,
    Duration,
    Timestamp,
    IpAddress,
    List(Type<'a>),
    Map(Type<'a>),
}

impl<'a> Type<'a> {
    /// Its outermost part, unless that is unknown.
    pub fn kind(self) -> Option<Kind<'a>> {
        Some(match self.0.split_once('<').ok_or(self.0) {
            Ok(("list", item)) => Kind::List(Self(item)),
            Ok(("map", value)) => Kind::Map(Self(value)),
            Err("any") => Kind::Any,
            Err("bool") => Kind::Bool,
            Err("string") => Kind::String,
            Err("int") => Kind::Int,
            Err("uint") => Kind::Uint,
            Err("double") => Kind::Double,
            Err("duration") => Kind::Duration,
            Err("timestamp") => Kind::Timestamp,
            Err("ipaddress") => Kind::IpAddress,
            _ => return None,
        })
    }
}

/// The start of a parameter's name, for an error that allocates nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parameter(ArrayString<28>);

impl Parameter {
    /// Keeps as much of `name` as fits.
    pub fn new(name: &str) -> Self {
        let mut start = ArrayString::new();
        start.push_str(&name[..name.floor_char_boundary(start.capacity())]);
        Self(start)
    }
}

impl fmt::Display for Parameter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}
