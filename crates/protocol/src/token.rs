//! Version tokens: what a write returns and a check can demand with `at_least`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Position;

/// Tells one log from another. Its upper half names the cluster, and a restore changes the lower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin(pub u64);

impl Origin {
    const CLUSTER_BITS: u64 = u64::MAX << 32;

    /// Whether both logs descend from one `init`, through any number of restores.
    pub fn is_same_cluster(self, other: Self) -> bool {
        (self.0 ^ other.0) & Self::CLUSTER_BITS == 0
    }

    /// Another origin of the same cluster, chosen by a `random` number.
    pub(crate) fn successor(self, random: u64) -> Self {
        Self(self.0 ^ (random & !Self::CLUSTER_BITS).max(1))
    }
}

/// As the second half of a version token.
impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A string that names no history.
#[derive(Debug, thiserror::Error)]
#[error("a history is named by 16 hexadecimal digits")]
pub struct BadOrigin;

impl FromStr for Origin {
    type Err = BadOrigin;

    fn from_str(hex: &str) -> Result<Self, BadOrigin> {
        u64::from_str_radix(hex, 16).ok().filter(|_| hex.len() == 16).map(Self).ok_or(BadOrigin)
    }
}

/// A position together with the log that it is a position in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Token {
    /// The log that the write went to.
    pub origin: Origin,
    /// The write's place in it.
    pub position: Position,
}

/// A string that no write returned.
#[derive(Debug, thiserror::Error)]
#[error("not a version token: pass the `token` of a write's reply unchanged")]
pub struct BadToken;

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.position, self.origin)
    }
}

impl FromStr for Token {
    type Err = BadToken;

    fn from_str(text: &str) -> Result<Self, BadToken> {
        let (position, origin) = text.split_once('-').ok_or(BadToken)?;
        Ok(Self {
            origin: origin.parse().map_err(|_| BadToken)?,
            position: Position(position.parse().map_err(|_| BadToken)?),
        })
    }
}

impl TryFrom<String> for Token {
    type Error = BadToken;

    fn try_from(text: String) -> Result<Self, BadToken> {
        text.parse()
    }
}

impl From<Token> for String {
    fn from(token: Token) -> Self {
        token.to_string()
    }
}
