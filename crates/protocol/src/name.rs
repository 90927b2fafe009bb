//! Who is who: nodes and caches by their proven names, and one run of a cache.

use std::fmt;
use std::str::FromStr;

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

/// A name is one DNS label, so that a certificate can carry it.
const MAX_NAME_BYTES: usize = 63;

/// A string that cannot name a node or a cache.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is not a name: use 1 to {MAX_NAME_BYTES} lowercase letters, digits and inner hyphens"
)]
pub struct BadName(String);

fn label(text: &str) -> Result<ArrayString<MAX_NAME_BYTES>, BadName> {
    let allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
    let well_formed =
        !text.is_empty() && text.bytes().all(allowed) && text.trim_matches('-') == text;
    ArrayString::from(text).ok().filter(|_| well_formed).ok_or_else(|| BadName(text.to_owned()))
}

macro_rules! name {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(try_from = "ArrayString<MAX_NAME_BYTES>")]
        #[cfg_attr(feature = "schema", derive(utoipa::ToSchema), schema(value_type = String))]
        pub struct $name(ArrayString<MAX_NAME_BYTES>);

        impl $name {
            /// The name as text.
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl FromStr for $name {
            type Err = BadName;

            fn from_str(text: &str) -> Result<Self, BadName> {
                label(text).map(Self)
            }
        }

        impl TryFrom<ArrayString<MAX_NAME_BYTES>> for $name {
            type Error = BadName;

            fn try_from(text: ArrayString<MAX_NAME_BYTES>) -> Result<Self, BadName> {
                text.parse()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }
    };
}

name! {
    /// A member of the consensus group. Leases and vouches count by this, never by address (C2).
    NodeName
}

name! {
    /// The server that a cache runs on. Its private caches all share the name.
    CacheName
}

name! {
    /// A relay that runs apart from the nodes. The name is unique within its site.
    RelayName
}

name! {
    /// A place whose servers share their relays, such as one hospital.
    SiteName
}

/// A relay, by the name that it has proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RelayId {
    /// The relay that runs inside this node.
    Node(NodeName),
    /// A relay in a process of its own.
    Apart(RelayName),
}

impl RelayId {
    /// The name of the relay, or of its node.
    pub fn as_str(&self) -> &str {
        match self {
            Self::Node(name) => name.as_str(),
            Self::Apart(name) => name.as_str(),
        }
    }
}

impl fmt::Display for RelayId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

/// The customary name of a numbered node, such as `node-1`.
impl From<u64> for NodeName {
    fn from(number: u64) -> Self {
        Self(label(&format!("node-{number}")).expect("a word and a number make a name"))
    }
}

/// One run of a cache or of a relay, named at random. A restart starts a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub [u8; 16]);

/// Names one certificate: a digest of its issuer and its serial number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CertificateId(pub [u8; 16]);

impl fmt::Display for CertificateId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl FromStr for CertificateId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(text, 16).map(|id| Self(id.to_be_bytes()))
    }
}
