//! A member's identity: the role and name in its certificate.

use std::fmt;
use std::str::FromStr;

use inforce_protocol::{CacheName, NodeName, RelayName, SiteName};

/// A role and a name, carried as a certificate's DNS name: `NAME.ROLE.inforce`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Identity {
    /// A member of the consensus group.
    Node(NodeName),
    /// A server that holds caches.
    Cache(CacheName),
    /// A relay apart from the nodes: `NAME.SITE.relay.inforce`. No node's issuer can sign that name,
    /// so no enrolment token leads to it.
    Relay {
        /// Its name.
        name: RelayName,
        /// The only site whose servers accept it.
        site: SiteName,
    },
    /// A person or tool that creates and repairs the cluster.
    Operator(String),
    /// A server that has only an enrolment token, which it may trade for a certificate.
    Enrolling(CacheName),
    /// The key with which a node signs servers' certificates. It may open no link.
    /// Go holds an authority to its own name constraint, so this name is under `cache.inforce`.
    Issuer(NodeName),
}

/// A DNS name that is no [`Identity`].
#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is not NAME.node.inforce, NAME.cache.inforce, NAME.operator.inforce or \
     NAME.SITE.relay.inforce, with a NAME of lowercase letters, digits and inner hyphens"
)]
pub struct BadIdentity(String);

impl Identity {
    /// The server that this is, or is to become.
    pub fn server(&self) -> Option<CacheName> {
        match self {
            Self::Cache(name) | Self::Enrolling(name) => Some(*name),
            Self::Node(_) | Self::Relay { .. } | Self::Operator(_) | Self::Issuer(_) => None,
        }
    }

    /// The site that it proves, as only a relay does.
    pub fn site(&self) -> Option<SiteName> {
        if let Self::Relay { site, .. } = self { Some(*site) } else { None }
    }

    /// The one identity that `certificate` carries. Other DNS names may stand beside it, but with
    /// two identities nobody could say whose leases and vouches these are.
    pub(crate) fn of(certificate: &webpki::EndEntityCert<'_>) -> Option<Self> {
        let mut identities = certificate.valid_dns_names().filter_map(|name| name.parse().ok());
        identities.next().filter(|_| identities.next().is_none())
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(name) => write!(f, "{name}.node.inforce"),
            Self::Cache(name) => write!(f, "{name}.cache.inforce"),
            Self::Relay { name, site } => write!(f, "{name}.{site}.relay.inforce"),
            Self::Operator(name) => write!(f, "{name}.operator.inforce"),
            Self::Enrolling(name) => write!(f, "{name}.enrolling.cache.inforce"),
            Self::Issuer(name) => write!(f, "{name}.issuer.cache.inforce"),
        }
    }
}

impl FromStr for Identity {
    type Err = BadIdentity;

    fn from_str(text: &str) -> Result<Self, BadIdentity> {
        let identity = match text.split_once('.') {
            Some((name, "node.inforce")) => name.parse().map(Self::Node).ok(),
            Some((name, "cache.inforce")) => name.parse().map(Self::Cache).ok(),
            Some((name, "enrolling.cache.inforce")) => name.parse().map(Self::Enrolling).ok(),
            Some((name, "issuer.cache.inforce")) => name.parse().map(Self::Issuer).ok(),
            Some((name, "operator.inforce")) => {
                name.parse::<NodeName>().map(|_| Self::Operator(name.to_owned())).ok()
            }
            Some((name, rest)) => {
                let site = rest.strip_suffix(".relay.inforce").and_then(|site| site.parse().ok());
                name.parse().ok().zip(site).map(|(name, site)| Self::Relay { name, site })
            }
            None => None,
        };
        identity.ok_or_else(|| BadIdentity(text.to_owned()))
    }
}
