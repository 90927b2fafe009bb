//! What the audit trail says in the place of an entry that an operator has skipped (S1).

use std::io;

use inforce_api::{Administration, AuditOutcome, Name};
use inforce_audit::{Event, EventKind, InForceStamp, TrailInput};
use inforce_log::{Skipped, Stamp};
use inforce_rights::{Act, Actor};

pub(crate) fn record(stamp: Stamp, skipped: &Skipped) -> io::Result<TrailInput> {
    let &Skipped { position, maybe_acknowledged, .. } = skipped;
    let name = Name::new(skipped.operator.as_str()).map_err(io::Error::other)?;
    let action = Administration::Skip { maybe_acknowledged };
    let kind = EventKind::Act(Box::new(Act::new(Actor { name, ..Actor::root() }, action, None)));
    let outcome = AuditOutcome::Applied;
    let in_force = InForceStamp::default();
    Ok(Event { position, unix_ms: stamp.unix_ms, in_force, outcome, kind, api_token: None }.into())
}
