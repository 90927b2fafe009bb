//! The audit trail's record of an operator's excuse (D4).

use std::io;

use inforce_api::{Administration, AuditOutcome, Name};
use inforce_audit::{Event, EventKind, InForceStamp};
use inforce_ledger::Request;
use inforce_log::{Excusal, Stamp};
use inforce_protocol::Position;
use inforce_rights::{Act, Actor};

use crate::{At, Edition, State};

impl State {
    pub(crate) fn record_of(
        &self,
        position: Position,
        Stamp { unix_ms, lead_ms, .. }: Stamp,
        Excusal { operator, members, founder }: &Excusal,
    ) -> io::Result<Event> {
        let at = At { position, unix_ms, lead_ms, edition: self.edition() };
        let name = Name::new(operator.as_str()).map_err(io::Error::other)?;
        let members = Vec::from_iter(members.iter().copied());
        let kind = if at.edition >= Edition::Fourth {
            let action = Administration::Excuse { members, founder: *founder };
            EventKind::Act(Box::new(Act::new(Actor { name, ..Actor::root() }, action, None)))
        } else {
            // A node of release 0.3 must be able to read it, and a request of no changes has a reason.
            let members = Vec::from_iter(members.iter().map(|it| it.as_str())).join(" and ");
            let reason = format!("excuse {members}, and go on from the log of {founder}");
            let request = Request {
                id: "",
                actor: &name,
                reason: Some(&reason),
                preconditions: Vec::new(),
                changes: Vec::new(),
            };
            EventKind::Write(request.encode().into(), Default::default())
        };
        Ok(Event {
            position,
            unix_ms,
            doubt_ms: at.doubt_ms(),
            in_force: InForceStamp::default(),
            outcome: AuditOutcome::Applied,
            kind,
            api_token: None,
        })
    }
}
