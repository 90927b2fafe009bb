//! Validated strings: names, idempotency keys and reasons, each with a bound on its length.

use std::borrow::{Borrow, Cow};
use std::fmt;
use std::ops::Deref;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};

/// A text that is too short, too long or holds a NUL. It is not quoted, since it may be huge.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadText {
    /// Too short or too long.
    #[error("{what} must be {min} to {max} bytes long, not {actual}")]
    Length {
        /// What the text was meant to be.
        what: &'static str,
        /// The fewest bytes allowed.
        min: usize,
        /// The most bytes allowed.
        max: usize,
        /// The bytes that it has.
        actual: usize,
    },
    /// A NUL would cut the text short in any language that uses C strings.
    #[error("{0} must not contain a NUL")]
    Nul(&'static str),
}

macro_rules! text {
    ($(#[$doc:meta])* $name:ident, $what:literal, $min:literal..=$max:literal) => {
        $(#[$doc])*
        #[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(try_from = "String")]
        pub struct $name(Box<str>);

        impl $name {
            /// The longest that it may be.
            pub const MAX_BYTES: usize = $max;

            /// Validates `text`.
            pub fn new(text: impl Into<Box<str>>) -> Result<Self, BadText> {
                let text = text.into();
                Self::check(&text).map(|()| Self(text))
            }

            /// Says whether `text` is valid, without copying it.
            pub fn check(text: &str) -> Result<(), BadText> {
                if !($min..=$max).contains(&text.len()) {
                    let actual = text.len();
                    return Err(BadText::Length { what: $what, min: $min, max: $max, actual });
                }
                memchr::memchr(0, text.as_bytes()).map_or(Ok(()), |_| Err(BadText::Nul($what)))
            }

            /// The text itself.
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl Deref for $name {
            type Target = str;

            fn deref(&self) -> &str {
                &self.0
            }
        }

        impl Borrow<str> for $name {
            fn borrow(&self) -> &str {
                &self.0
            }
        }

        impl FromStr for $name {
            type Err = BadText;

            fn from_str(text: &str) -> Result<Self, BadText> {
                Self::new(text)
            }
        }

        impl TryFrom<String> for $name {
            type Error = BadText;

            fn try_from(text: String) -> Result<Self, BadText> {
                Self::new(text)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, f)
            }
        }

        impl utoipa::PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                text_schema($min, $max)
            }
        }

        impl utoipa::ToSchema for $name {
            fn name() -> Cow<'static, str> {
                stringify!($name).into()
            }
        }
    };
}

fn text_schema(min: usize, max: usize) -> RefOr<Schema> {
    ObjectBuilder::new()
        .schema_type(Type::String)
        .min_length(Some(min))
        .max_length(Some(max))
        .pattern(Some("^[^\\x00]*$"))
        .description(Some(format!("{min} to {max} bytes of UTF-8, compared byte for byte.")))
        .into()
}

text! {
    /// A subject, group, action, role or resource. Names are compared byte for byte.
    Name, "a name", 1..=1024
}

text! {
    /// The idempotency key, chosen by the client: a request that is sent twice applies once.
    RequestId, "an id", 1..=1024
}

text! {
    /// Why an administrator made a change, for the audit trail.
    Reason, "a reason", 0..=4096
}

text! {
    /// The name of a database whose tables decide some of a store's relations.
    SourceName, "a source's name", 1..=63
}

text! {
    /// A store's name. Wherever a store is referred to, its id will do too.
    StoreName, "a store's name", 1..=255
}

impl Name {
    /// Its [`spellings`](inforce_model::known_spellings), itself first.
    pub fn spellings(&self) -> Vec<Self> {
        inforce_model::known_spellings(self).map(|name| Self(name.into())).collect()
    }
}

impl RequestId {
    /// A random key, which nobody else will choose.
    pub fn random() -> Self {
        Self(format!("{:032x}", rand::random::<u128>()).into())
    }
}
