//! Who may get a certificate, and whose is revoked. Revocations reach every cache with the membership.

use std::collections::BTreeSet;

use inforce_api::{Administration, Name};
use inforce_link::Generation;
use inforce_protocol::{CertificateId, Position};
use inforce_rights::{Act, Actor, Context, Credential, Done, Need, Refusal};

use super::{At, Edition, State};

/// Every cache is sent the whole list, at 16 bytes each, whenever the membership changes.
const MAX_REVOKED: usize = 30_000;

/// The rest of the list is kept for root.
const MAX_REVOKED_BY_OPERATORS: usize = 20_000;

/// An operator may take this fraction of the places that are left: 2,223 of an empty list.
const SHARE_DIVISOR: usize = 8;

impl State {
    /// Spends a server's token on its key, unless whoever issued the token has lost the right to.
    pub(super) fn enrol(
        &mut self,
        server: &str,
        token: (&str, Position),
        key: &str,
        now_ms: u64,
    ) -> Result<Done, Refusal> {
        self.mode.admit_change()?;
        let locked_out = &|it: &str| self.directory.locks_out(it, |it| self.ledger.locks_out(it));
        let may_operate = |issuer: &Actor, now_ms| {
            let context = Context { now_ms, locked_out };
            self.administrators.admit(issuer, Need::Operate, context).is_ok()
        };
        self.enrolments.spend(server, token, key, now_ms, may_operate).map(|()| Done::Now)
    }

    /// Ends the unused tokens of whoever has lost the right to issue one. It comes before each entry,
    /// since any entry may give that right back.
    pub(super) fn end_enrolment_tokens(&mut self, at: At) {
        if at.edition < Edition::Third {
            return;
        }
        let locked_out = &|it: &str| self.directory.locks_out(it, |it| self.ledger.locks_out(it));
        self.enrolments.end_unless(at.unix_ms, |issuer| {
            // A token outlasts the credential that it was issued with.
            self.administrators.expiry_ms(issuer.credential).is_none_or(|expiry_ms| {
                let context = Context { now_ms: expiry_ms.saturating_sub(1), locked_out };
                self.administrators.admit(issuer, Need::Operate, context).is_ok()
            })
        });
    }

    /// Does its part of an act that its actor had the right to. Revoking a certificate twice changes
    /// nothing, and a server twice ends only what it was given in between.
    pub(crate) fn revoke_certificate(&mut self, act: &Act) -> Result<(), Refusal> {
        let revoked = &self.revoked_certificates;
        let id: CertificateId = match &act.action {
            Administration::RevokeCertificate { id, .. } => {
                id.parse().map_err(|_| Refusal::NoSuch("certificate".into()))?
            }
            // Ending only this generation would begin the next, which a lost history may have given out.
            &Administration::RevokeServer { server } if self.ledger.edition() >= Edition::Third => {
                Generation::of(server, revoked).floor_above(server, self.latest.unix_ms)
            }
            &Administration::RevokeServer { server } => Generation::of(server, revoked).id(server),
            _ => return Ok(()),
        };
        let Err(place) = revoked.binary_search(&id) else { return Ok(()) };
        if revoked.len() == MAX_REVOKED {
            return Err(Refusal::NoRoom(format!(
                "the log holds {MAX_REVOKED} revoked certificates, the most: publish crl.pem instead"
            )));
        }
        if act.actor.credential != Credential::Root {
            self.charge_revocation(&act.actor)?;
        }
        self.revoked_certificates.insert(place, id);
        self.renew_membership();
        Ok(())
    }

    /// Revokes, in a state that is about to be restored, what has been revoked since. Returns how many
    /// of `later` there is no room for.
    pub fn carry_revocations(&mut self, later: &[CertificateId]) -> usize {
        let mut revoked = BTreeSet::from_iter(self.revoked_certificates.iter().copied());
        let mut left_out = 0;
        for &id in later {
            if revoked.len() < MAX_REVOKED {
                revoked.insert(id);
            } else if !revoked.contains(&id) {
                left_out += 1;
            }
        }
        self.revoked_certificates = revoked.into_iter().collect();
        self.renew_membership();
        left_out
    }

    /// Whoever issued the actor's token is charged too, or an operator could get a new share by
    /// appointing another.
    fn charge_revocation(&mut self, actor: &Actor) -> Result<(), Refusal> {
        let issuers = self.administrators.issuers_of(actor.credential).iter();
        let operators = issuers.chain([&actor.name]).filter(|it| self.administrators.contains(it));
        let operators = BTreeSet::from_iter(operators);
        let left = MAX_REVOKED_BY_OPERATORS.saturating_sub(self.revoked_certificates.len());
        let has_no_share = |it: &&&Name| self.accounts.of(it).revocations * SHARE_DIVISOR >= left;
        if let Some(name) = operators.iter().find(has_no_share) {
            return Err(Refusal::NoRoom(format!(
                "{name:?} has used their share of the list of revoked certificates: \
                 ask another operator, or use the root token"
            )));
        }
        for name in operators {
            self.accounts.open(name).revocations += 1;
        }
        Ok(())
    }
}
