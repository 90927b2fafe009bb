//! The certificates that are revoked, whether the log or a file said so, and the links that rest on
//! the others.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};

use inforce_protocol::CertificateId;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio_util::sync::CancellationToken;
use webpki::EndEntityCert;

use crate::Identity;

/// What matters of a member's certificate.
#[derive(Clone, Debug)]
pub struct Certificate {
    /// The id by which the certificate is revoked.
    pub id: CertificateId,
    /// The member that the certificate names.
    pub holder: Identity,
}

impl Certificate {
    /// The first certificate in `pem`, if that is a member's.
    pub fn from_pem(pem: &str) -> Option<Self> {
        Self::of(&CertificateDer::from_pem_slice(pem.as_bytes()).ok()?)
    }

    pub(super) fn of(der: &CertificateDer<'_>) -> Option<Self> {
        let leaf = EndEntityCert::try_from(der).ok()?;
        Some(Self {
            id: certificate_id(leaf.issuer(), leaf.serial()),
            holder: Identity::of(&leaf)?,
        })
    }
}

/// Not a fingerprint of the whole certificate: its holder could change that, since anyone can turn
/// an ECDSA signature into a second valid one.
pub(super) fn certificate_id(issuer: &[u8], serial: &[u8]) -> CertificateId {
    let mut id = [0; 16];
    let mut hasher = blake3::Hasher::new();
    hasher.update(blake3::hash(issuer).as_bytes()).update(serial).finalize_xof().fill(&mut id);
    CertificateId(id)
}

/// A revocation is final: no older snapshot or list takes it back while the process runs.
#[derive(Debug, Default)]
pub(super) struct Revocations {
    revoked: HashSet<CertificateId>,
    linked: HashMap<CertificateId, Weak<CancellationToken>>,
}

impl Revocations {
    pub(super) fn add(&mut self, certificates: &[CertificateId]) {
        self.revoked.extend(certificates);
        let links = certificates.iter().filter_map(|id| self.linked.remove(id)?.upgrade());
        links.for_each(|links| links.cancel());
    }

    /// A token that is cancelled when the certificate is revoked. None if it is already.
    pub(super) fn watch(&mut self, id: CertificateId) -> Option<Arc<CancellationToken>> {
        if self.revoked.contains(&id) {
            return None;
        }
        self.linked.get(&id).and_then(Weak::upgrade).or_else(|| {
            if self.linked.len() == self.linked.capacity() {
                self.linked.retain(|_, links| links.strong_count() > 0);
            }
            let links = Arc::default();
            self.linked.insert(id, Arc::downgrade(&links));
            Some(links)
        })
    }
}
