//! The few names that the hospital has, and every question that can be asked with them.

use super::Answers;

pub(super) const SUBJECTS: [&str; 6] =
    ["ana", "bo", "nurses", "night shift", "contractors", "Zoë Ångström"];
pub(super) const ACTIONS: [&str; 4] = ["read", "write", "clinician", "attending"];
pub(super) const RESOURCES: [&str; 5] =
    ["clinic", "ward/4", "ward/5", "chart/17", "chart/17/notes/2027-01-01"];

const _: () = assert!(SUBJECTS.len() * ACTIONS.len() * RESOURCES.len() <= Answers::BITS as usize);

pub(super) type Name = &'static str;
pub(super) type Grant = (Name, Name, Name);

/// Every question that can be asked, in the order of the bits of [`Answers`].
pub(super) fn questions() -> impl Iterator<Item = Grant> {
    let pairs = SUBJECTS.into_iter().flat_map(|subject| ACTIONS.map(|action| (subject, action)));
    pairs.flat_map(|(subject, action)| RESOURCES.map(|resource| (subject, action, resource)))
}
