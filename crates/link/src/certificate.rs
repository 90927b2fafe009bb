//! What a member's certificate says, and the ids by which it can be revoked.

use inforce_protocol::{Applicant, CacheName, CertificateId, Member, Position};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use webpki::EndEntityCert;

use crate::{Generation, Identity, LinkError};

/// What matters of a member's certificate.
#[derive(Clone, Debug)]
pub struct Certificate {
    /// The id by which the certificate is revoked. An enrolled server keeps its key from one
    /// certificate to the next, so they all have their generation's id.
    pub id: CertificateId,
    /// The member that the certificate names.
    pub holder: Identity,
    /// Set if a node has signed it.
    pub generation: Option<Generation>,
    /// For an enrolment token, the position of the entry that issued it.
    pub issued_at: Option<Position>,
    /// Whether it has the [`SCOPED_NAME`].
    pub is_scoped: bool,
    /// Whether it has the name [`MAY_HOLD`].
    pub may_hold: bool,
    /// What it says of a relay's host.
    pub placement: Placement,
}

/// What the operator has said of a relay's host, by a DNS name beside its identity (Q1). Those names are
/// not under `cache.inforce`, so neither a server nor a node's issuer can make that statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Placement {
    /// Nothing, so it is no witness.
    #[default]
    Unstated,
    /// No other relay of its site is on the same physical host.
    Separate,
    /// It is part of a fleet on one machine, whose nodes are paused whenever it is. For as long as it
    /// keeps to the loopback interface, it plays a witness on a machine of its own.
    Pretended,
}

impl Placement {
    /// The name that states it.
    pub const fn dns_name(self) -> Option<&'static str> {
        match self {
            Self::Unstated => None,
            Self::Separate => Some("separate-host.witness.inforce"),
            Self::Pretended => Some("pretended-host.witness.inforce"),
        }
    }

    /// What `name` states, if anything.
    pub fn named(name: &str) -> Option<Self> {
        [Self::Separate, Self::Pretended].into_iter().find(|it| it.dns_name() == Some(name))
    }
}

/// A DNS name beside the identity, which says that its holder has been given a scope (O3).
pub const SCOPED_NAME: &str = "is.scoped.cache.inforce";

/// The DNS name that lets a server have holds. It stands beside the identity.
pub const MAY_HOLD: &str = "holds.permitted.cache.inforce";

/// Follows that position, in a DNS name that stands beside the identity.
pub(crate) const ISSUED_AT_SUFFIX: &str = ".issued.cache.inforce";

impl Certificate {
    /// The first certificate in `pem`, if that is a member's.
    pub fn from_pem(pem: &str) -> Option<Self> {
        Self::of(&CertificateDer::from_pem_slice(pem.as_bytes()).ok()?)
    }

    pub(crate) fn of(der: &CertificateDer<'_>) -> Option<Self> {
        let leaf = EndEntityCert::try_from(der).ok()?;
        let holder = Identity::of(&leaf)?;
        let generation = leaf.valid_dns_names().find_map(Generation::parse);
        let id = match (&holder, generation) {
            (Identity::Cache(server), Some(generation)) => generation.id(*server),
            _ => certificate_id(leaf.issuer(), leaf.serial()),
        };
        let position = |name: &str| name.strip_suffix(ISSUED_AT_SUFFIX)?.parse().ok().map(Position);
        let issued_at = leaf.valid_dns_names().find_map(position);
        let is_scoped = leaf.valid_dns_names().any(|name| name == SCOPED_NAME);
        let may_hold = leaf.valid_dns_names().any(|name| name == MAY_HOLD);
        let placement = leaf.valid_dns_names().find_map(Placement::named).unwrap_or_default();
        Some(Self { id, holder, generation, issued_at, is_scoped, may_hold, placement })
    }

    /// Its holder, as somebody who asks for the state. No other role may open a link for that.
    pub fn applicant(&self) -> Result<Applicant, LinkError> {
        let member = match self.holder {
            Identity::Cache(name) => Member::Server(name),
            Identity::Relay { name, .. } => Member::Relay(name),
            Identity::Node(_) => Member::Node,
            _ => return Err(LinkError::Uncovered),
        };
        Ok(Applicant { member, is_scoped: self.is_scoped })
    }

    /// The server that it is for. One that the authority issued itself is of the first generation.
    pub(crate) fn lineage(&self) -> Option<(CacheName, Generation)> {
        Some((self.holder.server()?, self.generation.unwrap_or_default()))
    }
}

/// Not a fingerprint of the whole certificate: its holder could change that, since anyone can turn
/// an ECDSA signature into a second valid one.
pub(crate) fn certificate_id(issuer: &[u8], serial: &[u8]) -> CertificateId {
    let mut id = [0; 16];
    let mut hasher = blake3::Hasher::new();
    hasher.update(blake3::hash(issuer).as_bytes()).update(serial).finalize_xof().fill(&mut id);
    CertificateId(id)
}
