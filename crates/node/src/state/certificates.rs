//! Revoked certificates are part of the log's state, and reach every cache with the membership.

use inforce_api::Administration;
use inforce_link::Generation;
use inforce_protocol::CertificateId;
use inforce_rights::Refusal;

use super::State;

/// Every cache is sent the whole list, at 16 bytes each, whenever the membership changes.
const MAX_REVOKED: usize = 10_000;

impl State {
    /// Does its part of an act that its actor had the right to. Revoking a certificate twice changes
    /// nothing, and a server twice ends only what it was given in between.
    pub(crate) fn revoke_certificate(&mut self, action: &Administration) -> Result<(), Refusal> {
        let revoked = &mut self.additions.revoked_certificates;
        let id: CertificateId = match action {
            Administration::RevokeCertificate { id, .. } => {
                id.parse().map_err(|_| Refusal::NoSuch("certificate".into()))?
            }
            &Administration::RevokeServer { server } => Generation::of(server, revoked).id(server),
            _ => return Ok(()),
        };
        let Err(place) = revoked.binary_search(&id) else { return Ok(()) };
        if revoked.len() == MAX_REVOKED {
            return Err(Refusal::Invalid(format!(
                "the log holds {MAX_REVOKED} revoked certificates, the most: publish crl.pem instead"
            )));
        }
        revoked.insert(place, id);
        self.renew_membership();
        Ok(())
    }
}
