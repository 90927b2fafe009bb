//! A rename that a restore has left out lists the facts that it moved then. Once root has deleted a
//! mistake's lines, the old name may hold others.

use std::collections::HashSet;

use inforce_api::{ADOPTABLE, Change, DEACTIVATED, Name, Timestamp};

/// How a repeated rename differs from one that moves what the old name holds now.
#[derive(Debug)]
pub struct Mismatch {
    /// The name that it gives up.
    pub old: Name,
    /// Its changes that give what that name does not have.
    pub surplus: Vec<Change>,
    /// The changes that it lacks.
    pub lacking: Vec<Change>,
}

/// Whether root repeats this change of a provider's request in a second request. Only the provider may
/// change memberships and their tombstones in one.
pub fn is_repeated_apart(change: &Change) -> bool {
    matches!(change, Change::WriteTuple { object, .. } | Change::DeleteTuple { object, .. }
        if object.starts_with("group:"))
}

impl Mismatch {
    /// There is none unless the new name would get other facts from the `repeated` changes than from the
    /// `needed` ones.
    pub(super) fn between(
        [old, new]: [&Name; 2],
        repeated: &[Change],
        needed: &[Change],
        now: Timestamp,
    ) -> Option<Self> {
        let moved = HashSet::<_>::from_iter(repeated.iter().filter_map(|it| match it {
            Change::Leave { subject, group } if group == old => Some(subject),
            _ => None,
        }));
        let mut surplus = difference(repeated, needed);
        surplus.retain(|it| match it {
            Change::Grant { expires_at, .. }
            | Change::WriteTuple { expires_at, tombstone: false, .. } => {
                expires_at.is_none_or(|it| now < it)
            }
            // The same request may add members, or deactivate.
            Change::Join { subject, group } if group == new => moved.contains(subject),
            Change::Join { group, .. } => ![DEACTIVATED, ADOPTABLE].contains(&group.as_str()),
            _ => false,
        });
        let lacking = difference(needed, repeated);
        let only_tidies =
            |it: &Change| matches!(it, Change::Leave { .. } | Change::DeleteTuple { .. });
        let is_alike = surplus.is_empty() && lacking.iter().all(only_tidies);
        (!is_alike).then(|| Self { old: old.clone(), surplus, lacking })
    }
}

fn difference(all: &[Change], without: &[Change]) -> Vec<Change> {
    let line = |it: &Change| serde_json::to_string(it).expect("a change suits JSON");
    let without = HashSet::<_>::from_iter(without.iter().map(line));
    all.iter()
        .filter(|it| !is_repeated_apart(it) && !without.contains(&line(it)))
        .cloned()
        .collect()
}
