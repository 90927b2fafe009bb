//! Where a cache can be served: at one of its site's relays, or at the relay inside a node.

use std::fmt;

use inforce_link::{Dialer, Identity, Link, LinkError, Purpose};
use inforce_protocol::{NodeAddress, RelayId, RelayName, SiteName};

/// A relay or a node, and the address that it listens on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Upstream {
    /// The site that a relay must prove. A node has none.
    pub site: Option<SiteName>,
    /// The name that it must prove, and where to look for it.
    pub at: NodeAddress,
}

impl Upstream {
    /// What the rules call it.
    pub fn id(&self) -> RelayId {
        self.site.map_or(RelayId::Node(self.at.name), |_| RelayId::Apart(self.relay_name()))
    }

    /// Who must be at the other end.
    pub fn identity(&self) -> Identity {
        match self.site {
            Some(site) => Identity::Relay { name: self.relay_name(), site },
            None => Identity::Node(self.at.name),
        }
    }

    /// Opens a link, on which it has proven its name and its site.
    pub async fn dial(&self, dialer: &Dialer, purpose: Purpose) -> Result<Link, LinkError> {
        match self.site {
            Some(site) => {
                dialer.dial_relay(self.relay_name(), site, &self.at.address, purpose).await
            }
            None => dialer.dial(&self.at, purpose).await,
        }
    }

    fn relay_name(&self) -> RelayName {
        self.at.name.as_str().parse().expect("all names are spelt alike")
    }
}

impl From<NodeAddress> for Upstream {
    fn from(node: NodeAddress) -> Self {
        Self { site: None, at: node }
    }
}

impl fmt::Display for Upstream {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = if self.site.is_some() { "relay" } else { "node" };
        write!(formatter, "{role} {}", self.at)
    }
}
