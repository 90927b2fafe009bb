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

    /// For a checkpoint that has just been loaded, with the certificates that it knows to be `revoked`.
    /// A relay that it has not `listed` gave it nothing, even if this process has met that relay.
    pub(crate) fn resume(&mut self, listed: &[CertificateId], revoked: &[CertificateId]) {
        self.credentials.revoke(revoked);
        let met = self.credentials.relays_met().into_iter();
        self.disowned.extend(met.filter(|it| revoked.contains(it) && !listed.contains(it)));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Layout;
    use crate::test_authority::TestAuthority;

    #[tokio::test]
    async fn a_revoked_relay_taints_a_checkpoint_unless_that_had_already_disowned_it() {
        let authority = TestAuthority::new();
        let dialer = authority.config(Layout::Shared("unused".into())).dialer;
        authority.relay_met_by(&dialer).await;
        let relay = dialer.credentials().relays_met();
        let is_tainted = |listed: &[CertificateId], revoked: &[CertificateId]| {
            let mut suppliers = Suppliers::new(dialer.credentials().clone());
            suppliers.resume(listed, revoked);
            assert!(revoked.iter().all(|&it| dialer.credentials().is_revoked(it)));
            suppliers.inherit(listed.to_vec());
            dialer.credentials().revoke(&relay);
            suppliers.disown_revoked()
        };
        assert!(!is_tainted(&[], &relay));
        assert!(is_tainted(&relay, &relay));
        assert!(is_tainted(&[], &[]));
    }
}
