//! The rules, by the kind of record that they judge.

pub(crate) mod checks;
pub(crate) mod evidence;
pub(crate) mod exports;
pub(crate) mod holds;
pub(crate) mod inquiries;
pub(crate) mod restores;
mod scopes;
pub(crate) mod stores;
pub(crate) mod trail;
pub(crate) mod upgrades;
pub(crate) mod waits;
pub(crate) mod writes;
