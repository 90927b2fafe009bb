//! H2: a hold does not end while somebody may be back in whom the old cluster had shut out.
//!
//! A restore knows more than its state shows: the lock-outs and dismissals that it has left out, and
//! the requests that it could not repeat faithfully. It writes each into the audit trail, just after its
//! own entry, as a request that has *not applied*. So the knowledge outlasts restarts and further
//! restores, and needs no format of its own. A release reads the hold's trail, and is refused while one
//! of those has been neither repeated nor overtaken, unless root accepts the doubt.
//!
//! A removal of the hold that has removed nothing is a doubt too, if there is an identity provider. The
//! restore may have lost a rename or a membership, which the provider will send again, and with it the
//! access that was to be removed. So is one that has removed something from a name of the provider's,
//! since in the lost time that name may have passed to somebody else.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use inforce_api::{
    Administration, AuditEntry, AuditOutcome, Change, DEACTIVATED, Effect, FactKind, Name, Problem,
    ProblemKind, Reason, RequestId, Rights, RightsChange,
};
use inforce_audit::EventKind;
use inforce_ledger::{Op, Request};
use inforce_rights::{Act, Actor, Credential, ROOT_ACTOR};
use inforce_state::State;

use super::{
    Lock, is_naming, is_providers, is_repeat, lifted, lines_of, locked, subject_of, subjects_in,
};

/// The id of each entry in which a restore notes something for the release.
const NOTE: &str = "noted-by-restore";

/// The lock-outs in one such entry.
const LOCKOUTS_A_NOTE: usize = 10_000;

/// The doubts that one refusal spells out, and the characters of each. A refusal is cut at 2 KiB.
const MAX_NAMED: usize = 6;
const MAX_CHARACTERS: usize = 250;

/// What has shut somebody out in the entries that a restore leaves out, and still stands at their end.
#[derive(Default)]
pub(crate) struct Owed {
    locks: BTreeSet<(Lock, String)>,
    acts: Vec<Administration>,
    /// The last rights that each administrator was given.
    appointments: BTreeMap<Name, Administration>,
}

/// Reads the entries of a hold, the newest first.
#[derive(Default)]
pub(crate) struct Doubts {
    /// What root has done, and so repeated if it is owed.
    taken: HashSet<(Lock, String)>,
    done: Vec<Administration>,
    owed: Owed,
    stated: Vec<String>,
    /// Removals, as lines for `inforce apply`.
    have_reached: HashSet<String>,
    have_missed: BTreeSet<String>,
    /// Those from whom a removal that goes by their name has taken something.
    have_lost: BTreeSet<String>,
}

impl Owed {
    /// Takes note of the next entry that is left out.
    pub(crate) fn follow(&mut self, entry: &AuditEntry) {
        for change in &entry.changes {
            lifted(change).inspect(|it| _ = self.locks.remove(it));
            self.locks.extend(locked(change).filter(|it| it.1 != DEACTIVATED));
        }
        use RightsChange::{Amend, Appoint};
        match &entry.administration {
            Some(act @ Administration::Rights(Appoint { name, .. } | Amend { name, .. })) => {
                self.appointments.insert(name.clone(), act.clone());
            }
            Some(Administration::BreakGlass { .. }) | None => {}
            Some(act) => self.acts.extend(act.is_protective().then(|| act.clone())),
        }
    }

    /// The entries that tell a release of all this, and of some `doubts` that only root can settle.
    pub(crate) fn into_notes(self, doubts: &[String]) -> Vec<EventKind> {
        const LEFT_OUT: &str = "the restore has left this out";
        let write = |reason: &str, changes: &[Change]| {
            let request = Request {
                id: NOTE,
                actor: ROOT_ACTOR,
                reason: Some(reason),
                preconditions: Vec::new(),
                changes: changes.iter().map(Op::from).collect(),
            };
            EventKind::Write(request.encode().into(), Default::default())
        };
        let act = |action| {
            let act = Act::new(Actor::root(), action, Reason::new(LEFT_OUT).ok());
            EventKind::Act(Box::new(Act { id: RequestId::new(NOTE).ok(), ..act }))
        };
        let lockouts =
            self.locks.into_iter().flat_map(|(lock, it)| Name::new(it).map(|it| lock.on(it)));
        let lockouts = Vec::from_iter(lockouts);
        let mut notes = Vec::from_iter(doubts.iter().map(|it| write(&shortened(it), &[])));
        notes.extend(lockouts.chunks(LOCKOUTS_A_NOTE).map(|it| write(LEFT_OUT, it)));
        notes.extend(self.acts.into_iter().chain(self.appointments.into_values()).map(act));
        notes
    }
}

impl Doubts {
    pub(super) fn read(&mut self, entry: &AuditEntry) {
        if entry.outcome == AuditOutcome::Applied {
            self.taken.extend(entry.changes.iter().filter_map(locked));
            self.done.extend(entry.administration.clone());
            self.read_removals(entry);
        } else if entry.actor.as_str() == ROOT_ACTOR && entry.id.as_deref() == Some(NOTE) {
            if entry.changes.is_empty() && entry.administration.is_none() {
                self.stated.extend(entry.reason.as_ref().map(Reason::to_string));
            }
            self.owed.follow(entry);
        }
    }

    fn read_removals(&mut self, entry: &AuditEntry) {
        // Those come at their own place among the renames, or go by an id.
        let is_well_aimed = is_repeat(entry) || is_providers(entry);
        let effects = entry.effects.as_ref().filter(|_| entry.effects_omitted == 0);
        let removed = effects.map(|all| {
            HashSet::<_>::from_iter(all.iter().filter(|it| !it.added).flat_map(marks_of_effect))
        });
        for change in entry.changes.iter().filter(|it| !is_naming(it)) {
            let Some(mark) = mark_of_removal(change) else { continue };
            let line = lines_of(std::slice::from_ref(change));
            if is_well_aimed || removed.as_ref().is_none_or(|it| it.contains(&mark)) {
                self.have_reached.insert(line);
                self.have_lost.extend(subjects_in(change).into_iter().filter(|_| !is_well_aimed));
            } else {
                self.have_missed.insert(line);
            }
        }
    }

    /// Refuses a release of `state`, unless no doubt is left.
    pub(crate) fn admit_release(self, state: &State) -> Result<(), Problem> {
        let Owed { locks, acts, appointments } = &self.owed;
        let acts = acts.iter().chain(appointments.values()).filter(|it| !self.done.contains(it));
        let locks = locks.iter().filter(|it| !self.taken.contains(it));
        let locks = locks.filter(|it| !state.ledger.locks_out(&it.1));
        let missed = self.have_missed.iter().filter(|it| !self.have_reached.contains(*it));
        let missed = missed.filter(|_| state.directory.has_provider()).map(|line| {
            format!(
                "this has removed nothing, so repeat it under any earlier name, and again once \
                 the identity provider has sent everything: {line}"
            )
        });
        let not_repeated = |what| format!("the restore has left out {what}: repeat that");
        let owed = acts.filter_map(|it| still_to_take(it, state));
        let owed = owed.chain(locks.map(|(_, subject)| format!("a lock-out of {subject}")));
        let provided = self.have_lost.iter().filter(|it| state.directory.has_subject(it));
        let provided = Vec::from_iter(provided.map(String::as_str));
        let passed_on = (!provided.is_empty()).then(|| {
            format!(
                "if the identity provider has given one of these names to somebody else in the lost \
                 time, repeat its removals under the old name too: {}",
                provided.join(", ")
            )
        });
        let stated = self.stated.into_iter().rev();
        let mut doubts = owed.map(not_repeated).chain(missed).chain(stated).chain(passed_on);
        let named = Vec::from_iter(doubts.by_ref().take(MAX_NAMED).map(|it| shortened(&it)));
        if named.is_empty() {
            return Ok(());
        }
        let more = doubts.next().map_or("", |_| "\n- and more, which the audit trail has");
        let why = format!(
            "somebody may be back in who had been shut out. Mend the following and release again. \
             Once you have seen to all that stays listed, add --accept-doubts:\n- {}{more}",
            named.join("\n- ")
        );
        Err(Problem::new(ProblemKind::Conflict, why))
    }
}

/// Describes `act`, unless it would take nothing away in `state`.
fn still_to_take(act: &Administration, state: &State) -> Option<String> {
    use RightsChange::{Amend, Appoint, Dismiss, RevokeToken};
    let administrators = &state.administrators;
    match act {
        Administration::Rights(Dismiss { name }) => {
            administrators.contains(name).then(|| format!("the dismissal of {name}"))
        }
        Administration::Rights(RevokeToken { name, id }) => (administrators)
            .token(Credential::Token(*id))
            .filter(|_| administrators.tokens_of(name).iter().any(|it| it.id == *id))
            .map(|_| format!("the revocation of token {id} of {name}")),
        Administration::Rights(Appoint { name, rights, .. } | Amend { name, rights, .. }) => {
            let exceeds = administrators.rights(name).is_some_and(|it| exceeds(it, rights));
            exceeds.then(|| format!("a change that took rights from {name}"))
        }
        Administration::RevokeCertificate { holder, id } => {
            let is_revoked = id.parse().is_ok_and(|it| state.revoked_certificates.contains(&it));
            (!is_revoked).then(|| format!("the revocation of a certificate of {holder}"))
        }
        Administration::RevokeServer { server } => {
            Some(format!("the revocation of the server {server}"))
        }
        _ => None,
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

/// The names that a removal shares with its effect, if `change` is one. A suspension is none, since it
/// stays with its name whoever is given that.
fn mark_of_removal(change: &Change) -> Option<Vec<String>> {
    match change {
        Change::Revoke { subject, action, resource } => {
            Some([subject, action, resource].map(subject_of).into())
        }
        Change::Leave { group, .. } if group.as_str() == DEACTIVATED => None,
        Change::Leave { subject, group } => Some([subject, group].map(subject_of).into()),
        Change::DeleteTuple { user, relation, object, .. } => {
            Some([user, relation, object].map(Name::to_string).into())
        }
        Change::RevokeAll { subject } => Some(vec![subject_of(subject)]),
        _ => None,
    }
}

/// The marks of the removals that can have had this `effect`.
fn marks_of_effect(effect: &Effect) -> Vec<Vec<String>> {
    let names = Vec::from_iter(effect.names.iter().map(subject_of));
    let mut marks = vec![Vec::from_iter(names.first().cloned())];
    match (effect.fact, effect.tuple()) {
        (FactKind::Grant | FactKind::Membership, _) => marks.push(names),
        (_, Some((_, it))) => {
            marks.push(vec![it.user.to_string(), it.relation.to_owned(), it.object.to_string()]);
        }
        _ => {}
    }
    marks
}

fn shortened(text: &str) -> String {
    let mut characters = text.chars();
    let mut short = String::from_iter(characters.by_ref().take(MAX_CHARACTERS));
    short.extend(characters.next().map(|_| '…'));
    short
}
