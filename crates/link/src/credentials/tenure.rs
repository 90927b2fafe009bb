//! What was agreed over a link may outlast it, but not the certificate that it was agreed with.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use inforce_protocol::CertificateId;

use super::{Admission, Credentials, RULINGS};
use crate::Certificate;

/// Tells whether the other end of a link could still open one.
#[derive(Debug)]
pub struct Tenure {
    credentials: Credentials,
    certificate: Certificate,
    grounds: Vec<CertificateId>,
    /// The [`RULINGS`] that it has outlasted.
    rulings: AtomicU64,
}

impl Tenure {
    pub(crate) fn of(Admission { credentials, peer, .. }: &Admission) -> Self {
        Self {
            credentials: credentials.clone(),
            certificate: peer.certificate.clone(),
            grounds: peer.grounds.clone(),
            rulings: AtomicU64::new(0),
        }
    }

    /// Whether any certificate of its chain has been revoked. It takes no lock while nothing is.
    pub fn is_revoked(&self) -> bool {
        let rulings = RULINGS.load(SeqCst);
        if self.rulings.load(SeqCst) == rulings {
            return false;
        }
        let is_revoked = self.credentials.0.peers.lock().bars(&self.certificate, &self.grounds);
        if !is_revoked {
            self.rulings.store(rulings, SeqCst);
        }
        is_revoked
    }
}
