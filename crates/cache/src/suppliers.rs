//! The sites' relays that a cache's state may have come from.
//!
//! A cache cannot tell what a relay has forged. So once a relay's certificate is revoked, every cache
//! that has had a link to it drops its state.

use std::collections::BTreeSet;

use inforce_link::Credentials;
use inforce_protocol::CertificateId;

pub(crate) struct Suppliers {
    credentials: Credentials,
    /// Those of earlier processes, as the checkpoint lists them.
    inherited: Vec<CertificateId>,
    /// Revoked before the present state began to load.
    disowned: BTreeSet<CertificateId>,
}

impl Suppliers {
    pub(crate) fn new(credentials: Credentials) -> Self {
        Self { credentials, inherited: Vec::new(), disowned: BTreeSet::new() }
    }

    /// For a state that has just been loaded.
    pub(crate) fn inherit(&mut self, of_checkpoint: Vec<CertificateId>) {
        self.inherited = of_checkpoint;
    }

    pub(crate) fn all(&self) -> Vec<CertificateId> {
        let mut all = BTreeSet::from_iter(self.credentials.relays_met());
        all.extend(&self.inherited);
        all.difference(&self.disowned).copied().collect()
    }

    /// Forgets those that are revoked. If there is one, the caller must drop the state.
    pub(crate) fn disown_revoked(&mut self) -> bool {
        let mut revoked = self.all();
        revoked.retain(|&it| self.credentials.is_revoked(it));
        self.disowned.extend(&revoked);
        !revoked.is_empty()
    }
}
