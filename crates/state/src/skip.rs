//! What takes the place of an entry that an operator has skipped (S1).

use std::io;

use inforce_api::{Administration, AuditOutcome, Name};
use inforce_audit::{Event, EventKind, InForceStamp};
use inforce_log::{Skipped, Stamp};
use inforce_rights::{Act, Actor};

use crate::command::Command;
use crate::shortfalls::Attempt;
use crate::stage::{StageCommand, Step};
use crate::{At, Consequences, State};

impl State {
    /// Records the skip for the audit trail, and keeps what the entry has carried for others.
    pub(crate) fn skip(
        &mut self,
        Stamp { unix_ms, lead_ms, .. }: Stamp,
        skipped: &Skipped,
        consequences: &mut Consequences,
    ) -> io::Result<()> {
        let &Skipped { position, maybe_acknowledged, .. } = skipped;
        let at = At { position, unix_ms, lead_ms, ..self.latest };
        let entry = self.after_skip.as_mut().map(|it| std::mem::take(&mut it.skipped));
        let entry = entry.unwrap_or_default();
        // Or a retry that had changed nothing would now apply, after whatever came in between.
        if let Ok((Command::Fueled(fuel), command)) = Command::decode(&entry) {
            Attempt::of(fuel, command)
                .inspect(|&it| self.shortfalls.note(it, self.ledger.edition()));
        }
        let in_force = match Command::decode(&entry) {
            Ok((Command::Stage(command), rest)) if self.only_carries(position, &command) => {
                self.execute_stage(at, command, entry.slice_ref(rest), consequences)?;
                InForceStamp::default()
            }
            Ok((Command::Stage(StageCommand::Step { step, .. }), _))
                if !matches!(step, Step::Amend(_)) =>
            {
                stamp_in(&self.staged_entry)
            }
            _ => stamp_in(&entry),
        };
        let name = Name::new(skipped.operator.as_str()).map_err(io::Error::other)?;
        let action = Administration::Skip { maybe_acknowledged };
        let kind =
            EventKind::Act(Box::new(Act::new(Actor { name, ..Actor::root() }, action, None)));
        let outcome = AuditOutcome::Applied;
        let event = Event {
            position,
            unix_ms,
            doubt_ms: at.doubt_ms(),
            in_force,
            outcome,
            kind,
            api_token: None,
        };
        consequences.news.push(event.into());
        Ok(())
    }
}

/// What `entry` tells the trail of when earlier ones were in force.
fn stamp_in(mut entry: &[u8]) -> InForceStamp {
    use Command::*;
    loop {
        match Command::decode(entry) {
            Ok((
                Write { in_force: it, .. } | Act(_, it, _) | Expire(it, _) | Sweep(it) | Stamp(it),
                _,
            )) => return it,
            Ok((Provision(it), _)) => return it.in_force,
            Ok((Within(_) | Fueled(_) | Searched(_) | SearchedInSecond(_), rest)) => entry = rest,
            _ => return InForceStamp::default(),
        }
    }
}
