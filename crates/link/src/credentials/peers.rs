//! The other ends of a member's open links, and the certificates that may have none, whether the
//! log or a file said so.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use inforce_protocol::{CacheName, CertificateId, Version};
use rustls::pki_types::CertificateDer;
use tokio_util::sync::CancellationToken;
use webpki::EndEntityCert;

use crate::certificate::certificate_id;
use crate::{Certificate, Generation, LinkError};

/// The other end of one link.
#[derive(Debug)]
pub(super) struct Peer {
    pub(super) certificate: Certificate,
    pub(super) version: Version,
    pub(super) revoked: Arc<CancellationToken>,
    /// Revoking any of these ends the link: each certificate of the chain.
    pub(super) grounds: Vec<CertificateId>,
}

/// A revocation is final: no older snapshot or list takes it back while the process runs.
#[derive(Debug, Default)]
pub(super) struct Peers {
    revoked: BTreeSet<CertificateId>,
    linked: Vec<Weak<Peer>>,
    /// The grounds of every site's relay that has ever been admitted.
    pub(super) relays_met: BTreeSet<CertificateId>,
}

impl Peers {
    /// Returns whether any of them is new.
    pub(super) fn revoke(&mut self, certificates: &[CertificateId]) -> bool {
        let before = self.revoked.len();
        self.revoked.extend(certificates);
        let ended = self.linked().filter(|peer| self.bars(&peer.certificate, &peer.grounds));
        ended.for_each(|peer| peer.revoked.cancel());
        self.revoked.len() > before
    }

    /// Lists the holder of a verified `chain`, until what this returns is dropped.
    pub(super) fn admit(
        &mut self,
        chain: &[CertificateDer<'_>],
        version: Version,
    ) -> Result<Arc<Peer>, LinkError> {
        let (certificate, grounds) = self.judge(chain)?;
        if self.linked.len() == self.linked.capacity() {
            self.linked.retain(|peer| peer.strong_count() > 0);
            // Or a nearly full list would be swept at every link.
            self.linked.reserve(self.linked.len());
        }
        if certificate.holder.site().is_some() {
            self.relays_met.extend(&grounds);
        }
        let peer = Arc::new(Peer { certificate, version, revoked: Arc::default(), grounds });
        self.linked.push(Arc::downgrade(&peer));
        Ok(peer)
    }

    /// The holder of a verified `chain`, unless it is revoked, and the ids that could revoke it.
    pub(super) fn judge(
        &self,
        chain: &[CertificateDer<'_>],
    ) -> Result<(Certificate, Vec<CertificateId>), LinkError> {
        let certificate = chain.first().and_then(Certificate::of).ok_or(LinkError::NoIdentity)?;
        let parsed = chain.iter().filter_map(|der| EndEntityCert::try_from(der).ok());
        let grounds = Vec::from_iter(parsed.map(|it| certificate_id(it.issuer(), it.serial())));
        if self.bars(&certificate, &grounds) {
            return Err(LinkError::Revoked);
        }
        Ok((certificate, grounds))
    }

    pub(super) fn bars(&self, certificate: &Certificate, grounds: &[CertificateId]) -> bool {
        let lineage = certificate.lineage();
        self.any_is_revoked(grounds) || lineage.is_some_and(|it| !self.is_current(it))
    }

    /// One that has not begun is of a history that was lost, and may have been revoked there.
    fn is_current(&self, (server, generation): (CacheName, Generation)) -> bool {
        let highest = self.revoked.range(Generation::floors(server)).next_back();
        let floor = Generation::of_floor(highest);
        let is_over = |it: Generation| self.revoked.contains(&it.id(server));
        let follows_on = generation > floor && generation.previous().is_some_and(is_over);
        (generation == floor || follows_on) && !is_over(generation)
    }

    pub(super) fn linked(&self) -> impl Iterator<Item = Arc<Peer>> {
        self.linked.iter().filter_map(Weak::upgrade)
    }

    pub(super) fn any_is_revoked(&self, ids: &[CertificateId]) -> bool {
        ids.iter().any(|id| self.revoked.contains(id))
    }
}
