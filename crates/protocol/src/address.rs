//! Where a node can be found.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{BadName, NodeName};

/// A node and the address that it listens on, written `NAME=HOST:PORT`.
///
/// The address only says where to look. Whoever answers there must still prove the name (C2).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeAddress {
    /// The name in the node's certificate.
    pub name: NodeName,
    /// `HOST:PORT`.
    pub address: String,
}

/// A string that is not `NAME=HOST:PORT`.
#[derive(Debug, thiserror::Error)]
pub enum BadAddress {
    /// A part is missing.
    #[error("{0:?} is not of the form NAME=HOST:PORT")]
    Form(String),
    /// The name cannot be a node's.
    #[error(transparent)]
    Name(#[from] BadName),
}

impl FromStr for NodeAddress {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        let malformed = || BadAddress::Form(text.to_owned());
        let (name, address) = text.split_once('=').ok_or_else(malformed)?;
        let (host, port) = address.rsplit_once(':').ok_or_else(malformed)?;
        if host.is_empty() || port.parse::<u16>().is_err() {
            return Err(malformed());
        }
        Ok(Self { name: name.parse()?, address: address.to_owned() })
    }
}

impl fmt::Display for NodeAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.name, self.address)
    }
}
