//! H2: a hold does not end while somebody may be back in who had been shut out.
//!
//! That is judged by effect. A [bar](bars) is a change that says what somebody must not have, or what
//! must keep them out. It *stands* in a state if applying it there would take nothing away. Bars have two
//! origins: the [latest] state that a restore could read, as far as later requests had touched that, and
//! the hold's own changes. The [review] holds each to the state that is about to be released, under every
//! name that its subjects have.
//!
//! A restore writes what is [owed] into the audit trail, just after its own entry, as requests that have
//! *not applied*. So the knowledge outlasts restarts and further restores, and needs no format of its own.

mod bars;
mod doubts;
mod keys;
mod latest;
mod lost;
mod names;
mod owed;
mod review;
mod standing;

use inforce_api::{AuditEntry, Change, RequestId};
use inforce_ledger::Op;
use inforce_rights::ROOT_ACTOR;
use inforce_scim::{Naming, Operation};

pub(crate) use self::latest::Latest;
pub(crate) use self::names::{Renames, subjects_in};
pub use self::owed::Owed;
pub(crate) use self::review::Review;

/// Starts the id of a request that repeats one which the restore has left out.
const REPEAT: &str = "left-out-";

/// A new id for a request that repeats one which a restore has left out.
pub fn id_of_repeat() -> RequestId {
    format!("{REPEAT}{}", RequestId::random()).parse().expect("it is short enough for an id")
}

/// Whether `entry` stands for a request of the identity provider.
pub fn is_providers(entry: &AuditEntry) -> bool {
    entry.reason.as_ref().is_some_and(|it| Operation::is_reason(it))
}

/// Whether `entry` repeats a request that a restore has left out.
pub fn is_repeat(entry: &AuditEntry) -> bool {
    entry.actor.as_str() == ROOT_ACTOR && entry.id.as_ref().is_some_and(|it| it.starts_with(REPEAT))
}

/// Whether `change` only tells a held cluster's directory whose request it is in.
pub fn is_naming(change: &Change) -> bool {
    Naming::of(&Op::from(change)).is_some()
}

/// `change`, as `inforce apply` reads it.
fn line_of(change: &Change) -> String {
    serde_json::to_string(change).expect("a change suits JSON")
}
