//! Who may get a certificate, and whose is revoked. Revocations reach every cache with the membership.

use inforce_api::Administration;
use inforce_link::Generation;
use inforce_protocol::CertificateId;
use inforce_rights::{Actor, Context, Done, Need, Refusal};

use super::State;

/// Every cache is sent the whole list, at 16 bytes each, whenever the membership changes.
const MAX_REVOKED: usize = 10_000;

impl State {
    /// Spends a server's token on its key, unless whoever issued the token has lost the right to.
    pub(super) fn enrol(
        &mut self,
        request: (&str, &str, &str),
        now_ms: u64,
    ) -> Result<Done, Refusal> {
        self.mode.admit_change()?;
        let locked_out = &|it: &str| self.ledger.locks_out(it);
        let may_operate = |issuer: &Actor, now_ms| {
            let context = Context { now_ms, locked_out };
            self.administrators.admit(issuer, Need::Operate, context).is_ok()
        };
        self.enrolments.spend(request, now_ms, may_operate).map(|()| Done::Now)
    }

    /// Does its part of an act that its actor had the right to. Revoking a certificate twice changes
    /// nothing, and a server twice ends only what it was given in between.
    pub(crate) fn revoke_certificate(&mut self, action: &Administration) -> Result<(), Refusal> {
        let revoked = &mut self.revoked_certificates;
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
