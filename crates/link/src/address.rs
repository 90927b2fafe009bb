//! Where to find a node.

use std::fmt;
use std::str::FromStr;

use inforce_protocol::{BadName, NodeName};
use serde::{Deserialize, Serialize};

/// A node's name and where it listens, written `NAME=HOST:PORT`.
///
/// The address is only a hint: whoever answers there must prove the name (C2).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeAddress {
    /// The name in the node's certificate.
    pub name: NodeName,
    /// `HOST:PORT`, resolved anew at every dial.
    pub address: String,
}

/// A string that is no [`NodeAddress`].
#[derive(Debug, thiserror::Error)]
pub enum BadAddress {
    /// A part is missing.
    #[error("write a node as NAME=HOST:PORT, such as node-1=10.0.0.1:7400")]
    Shape,
    /// What stands before the `=` cannot name a node.
    #[error(transparent)]
    Name(#[from] BadName),
}

impl FromStr for NodeAddress {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        let (name, address) = text.split_once('=').ok_or(BadAddress::Shape)?;
        let (host, port) = address.rsplit_once(':').ok_or(BadAddress::Shape)?;
        if host.is_empty() || port.parse::<u16>().is_err() {
            return Err(BadAddress::Shape);
        }
        Ok(Self { name: name.parse()?, address: address.to_owned() })
    }
}

impl fmt::Display for NodeAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.name, self.address)
    }
}
