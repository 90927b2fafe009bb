//! The removals of a hold that a rename in the lost time may have misled. No state can show those.
//!
//! A removal that has removed nothing is a doubt if there is an identity provider. The restore may have
//! lost a rename or a membership, which the provider will send again, and with it the access that was to
//! be removed. So is one that has removed something from a name of the provider's, since in the lost time
//! that name may have passed to somebody else.

use std::collections::{BTreeSet, HashSet};

use inforce_api::{AuditEntry, Change, DEACTIVATED, Effect, FactKind, Name};
use inforce_scim::Directory;

use super::names::{subject_of, subjects_in};
use super::{is_naming, is_providers, is_repeat, line_of};

#[derive(Default)]
pub(super) struct Removals {
    /// Removals, as lines for `inforce apply`.
    have_reached: HashSet<String>,
    have_missed: BTreeSet<String>,
    /// Those from whom a removal that goes by their name has taken something.
    have_lost: BTreeSet<String>,
}

impl Removals {
    pub(super) fn read(&mut self, entry: &AuditEntry) {
        // Those come at their own place among the renames, or go by an id.
        let is_well_aimed = is_repeat(entry) || is_providers(entry);
        let effects = entry.effects.as_ref().filter(|_| entry.effects_omitted == 0);
        let removed = effects.map(|all| {
            HashSet::<_>::from_iter(all.iter().filter(|it| !it.added).flat_map(marks_of_effect))
        });
        for change in entry.changes.iter().filter(|it| !is_naming(it)) {
            let Some(mark) = mark_of_removal(change) else { continue };
            let line = line_of(change);
            if is_well_aimed || removed.as_ref().is_none_or(|it| it.contains(&mark)) {
                self.have_reached.insert(line);
                self.have_lost.extend(subjects_in(change).into_iter().filter(|_| !is_well_aimed));
            } else {
                self.have_missed.insert(line);
            }
        }
    }

    pub(super) fn doubts(&self, directory: &Directory) -> impl Iterator<Item = String> {
        let missed = self.have_missed.iter().filter(|it| !self.have_reached.contains(*it));
        let missed = missed.filter(|_| directory.has_provider()).map(|line| {
            format!(
                "this has removed nothing, so repeat it under any earlier name, and again once \
                 the identity provider has sent everything: {line}"
            )
        });
        let provided = self.have_lost.iter().filter(|it| directory.has_subject(it));
        let provided = Vec::from_iter(provided.map(String::as_str));
        let passed_on = (!provided.is_empty()).then(|| {
            format!(
                "if the identity provider has given one of these names to somebody else in the lost \
                 time, repeat its removals under the old name too: {}",
                provided.join(", ")
            )
        });
        missed.chain(passed_on)
    }
}

/// The names that a removal shares with its effect, if `change` is one. A suspension is none, since it
/// stays with its name whoever is given that.
fn mark_of_removal(change: &Change) -> Option<Vec<String>> {
    match change {
        Change::Revoke { subject, action, resource } => {
            Some([subject, action, resource].map(|it| subject_of(it)).into())
        }
        Change::Leave { group, .. } if group.as_str() == DEACTIVATED => None,
        Change::Leave { subject, group } => Some([subject, group].map(|it| subject_of(it)).into()),
        Change::DeleteTuple { user, relation, object, .. } => {
            Some([user, relation, object].map(Name::to_string).into())
        }
        Change::RevokeAll { subject } => Some(vec![subject_of(subject)]),
        _ => None,
    }
}

/// The marks of the removals that can have had this `effect`.
fn marks_of_effect(effect: &Effect) -> Vec<Vec<String>> {
    let names = Vec::from_iter(effect.names.iter().map(|it| subject_of(it)));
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
