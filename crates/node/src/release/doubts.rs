//! What stands in the way of a release, in words.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use inforce_api::{Administration, Change, Name, Problem, ProblemKind, Rights, RightsChange};
use inforce_protocol::CertificateId;
use inforce_rights::Administrators;
use inforce_state::State;

use super::bars::locked_out_by;
use super::line_of;
use super::names::subject_of;

/// The lock-outs of the hold that one refusal spells out.
const MAX_LINES: usize = 100;

/// The doubts that one refusal spells out, and the characters of each that is only words.
const MAX_NAMED: usize = 6;
const MAX_CHARACTERS: usize = 250;

#[derive(Default)]
pub(crate) struct Findings {
    /// The lock-outs of the hold that a later request has undone. Root cannot accept these.
    pub(super) lifted: BTreeSet<String>,
    /// Its other bars that do not stand.
    pub(super) undone: BTreeSet<String>,
    /// The lock-outs of the latest state that do not stand, by their subjects.
    lockouts: BTreeMap<String, BTreeSet<String>>,
    /// Its other bars that do not.
    others: BTreeSet<String>,
    pub(super) acts: Vec<String>,
    /// Those whom the latest state locks out, and this one does not.
    pub(super) administrators: BTreeSet<Name>,
    /// What the restore has said, and what no state can show.
    pub(super) stated: Vec<String>,
}

/// What the acts of a restore are compared with.
pub(super) struct Authority {
    pub(super) administrators: Arc<Administrators>,
    revoked_certificates: Vec<CertificateId>,
}

impl Findings {
    /// Takes note of a bar of the latest state that does not stand.
    pub(super) fn lack(&mut self, bar: &Change) {
        let lines = match locked_out_by(bar) {
            Some(subject) => self.lockouts.entry(subject_of(subject)).or_default(),
            None => &mut self.others,
        };
        lines.insert(line_of(bar));
    }

    /// Refuses a release, unless nothing is left in its way.
    pub(crate) fn admit_release(&self, accepts_doubts: bool) -> Result<(), Problem> {
        let why = self.of_lifted().or_else(|| self.of_doubts().filter(|_| !accepts_doubts));
        // A new problem cuts its detail, and nobody could apply a change that was cut.
        why.map_or(Ok(()), |detail| {
            Err(Problem { detail, ..Problem::new(ProblemKind::Conflict, "") })
        })
    }

    fn of_lifted(&self) -> Option<String> {
        self.lifted.first()?;
        Some(format!(
            "later changes have undone {} of the lock-outs that this cluster took while it was held. \
             Give these to `inforce apply -`, and release again. If somebody is meant to be back, let \
             them in after the release:\n{}",
            self.lifted.len(),
            joined(self.lifted.iter().take(MAX_LINES), "\n")
        ))
    }

    fn of_doubts(&self) -> Option<String> {
        let acts = self.acts.iter().map(|it| format!("the restore has left out {it}: repeat that"));
        let lockouts = self.lockouts.iter().map(|(subject, lines)| {
            format!("the restore has left out a lock-out of {subject}: {}", joined(lines, " "))
        });
        let undone = self.undone.iter().map(|it| format!("a later change has undone {it}"));
        let others = self.others.iter().map(|it| format!("the old cluster was stricter by {it}"));
        let administrators = self.administrators.iter().map(|it| {
            format!(
                "the old cluster had locked out the administrator {it}: repeat what did that, or \
                 dismiss them"
            )
        });
        let stated = self.stated.iter().map(|it| shortened(it));
        let mut doubts =
            acts.chain(lockouts).chain(administrators).chain(undone).chain(stated).chain(others);
        let named = Vec::from_iter(doubts.by_ref().take(MAX_NAMED));
        named.first()?;
        let more = match doubts.count() {
            0 => String::new(),
            count => format!("\n- and {count} more, which the audit trail has"),
        };
        Some(format!(
            "somebody may be back in who had been shut out. Mend the following, giving any JSON to \
             `inforce apply -`, and release again. Once you have seen to all that stays listed, add \
             --accept-doubts:\n- {}{more}",
            named.join("\n- ")
        ))
    }
}

impl Authority {
    pub(super) fn of(state: &State) -> Self {
        Self {
            administrators: state.administrators.clone(),
            revoked_certificates: state.revoked_certificates.clone(),
        }
    }

    /// Describes `act`, unless it would take nothing away.
    pub(super) fn still_to_take(&self, act: &Administration) -> Option<String> {
        use RightsChange::{Amend, Appoint, Dismiss, RevokeToken};
        let administrators = &self.administrators;
        match act {
            Administration::Rights(Dismiss { name }) => {
                administrators.contains(name).then(|| format!("the dismissal of {name}"))
            }
            Administration::Rights(RevokeToken { name, id }) => (administrators)
                .has_token_or_successor(name, *id)
                .then(|| format!("the revocation of token {id} of {name}")),
            Administration::Rights(Appoint { name, rights, .. } | Amend { name, rights, .. }) => {
                let exceeds = administrators.rights(name).is_some_and(|it| exceeds(it, rights));
                exceeds.then(|| format!("a change that took rights from {name}"))
            }
            Administration::RevokeCertificate { holder, id } => {
                let is_revoked = id.parse().is_ok_and(|it| self.revoked_certificates.contains(&it));
                (!is_revoked).then(|| format!("the revocation of a certificate of {holder}"))
            }
            Administration::RevokeServer { server } => {
                Some(format!("the revocation of the server {server}"))
            }
            _ => None,
        }
    }
}

/// Whether `held` may allow something that `wanted` does not.
fn exceeds(held: &Rights, wanted: &Rights) -> bool {
    let Rights { read, change, change_under, operate, provision, own_stores } = held;
    (*read && !wanted.read)
        || (*change && !wanted.change)
        || (*operate && !wanted.operate)
        || (*provision && !wanted.provision)
        || (!wanted.change && change_under.iter().any(|it| !wanted.change_under.contains(it)))
        || own_stores.iter().any(|it| !wanted.own_stores.contains(it))
}

fn joined<'a>(lines: impl IntoIterator<Item = &'a String>, between: &str) -> String {
    Vec::from_iter(lines.into_iter().map(String::as_str)).join(between)
}

pub(super) fn shortened(text: &str) -> String {
    let mut characters = text.chars();
    let mut short = String::from_iter(characters.by_ref().take(MAX_CHARACTERS));
    short.extend(characters.next().map(|_| '…'));
    short
}
