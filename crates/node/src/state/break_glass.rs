//! Breaking the glass, and reviewing that. Neither act needs the right `operate`.

use std::io;
use std::sync::Arc;

use inforce_api::{
    Administration, BREAK_GLASS_PREFIX, EmergencyAccess, MAX_BREAK_GLASS_SECONDS, Review, time,
    unix_ms,
};
use inforce_audit::EventKind;
use inforce_index::Delta;
use inforce_ledger::{Request, Triple};
use inforce_protocol::Position;
use inforce_rights::{Act, Context, Done, Need, Refusal};

use super::State;

impl State {
    /// Gives the actor the access that the act asks for, and enters it in the review list.
    pub(super) fn break_glass(
        &mut self,
        (position, now_ms): (Position, u64),
        act: Box<Act>,
        delta: &mut Delta,
    ) -> io::Result<(Result<Done, Refusal>, EventKind)> {
        let access = match requested(position, now_ms, &act) {
            Ok(access) => access,
            Err(refusal) => return Ok((Err(refusal), EventKind::Act(act))),
        };
        let done = self.enter_for_review(&act, &access);
        if done != Ok(Done::Now) {
            return Ok((done, EventKind::Act(act)));
        }
        let EmergencyAccess { id, subject, action, resource, reason, expires_at, .. } = &access;
        let (grant, until) = (Triple { subject, action, resource }, unix_ms(*expires_at));
        let (changes, effect) =
            self.ledger.grant_at_least(position, now_ms, grant, until).map_err(io::Error::other)?;
        delta.merge(effect);
        let (reason, preconditions) = (Some(&**reason), Vec::new());
        let request = Request { id, actor: subject, reason, preconditions, changes }.encode();
        Ok((done, EventKind::ActWithWrite(act, request.into(), self.ledger.take_effects())))
    }

    fn enter_for_review(&mut self, act: &Act, access: &EmergencyAccess) -> Result<Done, Refusal> {
        // Before the right, which may have been lost since an attempt that applied.
        if let Some(first) = self.administrators.review_list.first_attempt(access)? {
            return Ok(Done::Before(first));
        }
        self.admit(act, Need::Nothing, unix_ms(access.time))?;
        let right = format!("{BREAK_GLASS_PREFIX}{}", access.action);
        let (subject, resource) = (&access.subject, &access.resource);
        // One refusal for every cause, so that it does not tell which resources exist.
        if !self.ledger.allows(Triple { subject, action: &right, resource }) {
            return Err(Refusal::Lacks(right));
        }
        let review_list = &mut Arc::make_mut(&mut self.administrators).review_list;
        review_list.add(access.clone()).map(|()| Done::Now)
    }

    /// Marks the access at `of` as reviewed by the act's actor.
    pub(super) fn review(
        &mut self,
        (position, now_ms): (Position, u64),
        act: &Act,
        of: Position,
    ) -> Result<Done, Refusal> {
        self.admit(act, Need::Read, now_ms)?;
        let token = self.administrators.token(act.actor.credential);
        let issuers = token.map(|it| it.issued_by).unwrap_or_default();
        let (by, note) = (act.actor.name.clone(), act.reason.clone());
        let review = Review { position, time: time(now_ms), by, note };
        Arc::make_mut(&mut self.administrators).review_list.review(of, review, &issuers)
    }

    fn admit(&self, act: &Act, need: Need, now_ms: u64) -> Result<(), Refusal> {
        let locked_out = &|it: &str| self.ledger.locks_out(it);
        self.administrators.admit(&act.actor, need, Context { now_ms, locked_out })?;
        self.mode.admit_change()
    }
}

/// The access that `act` asks for, if it is short and has a reason.
fn requested(position: Position, now_ms: u64, act: &Act) -> Result<EmergencyAccess, Refusal> {
    let reason = act.reason.clone().filter(|reason| !reason.trim().is_empty());
    let (Administration::BreakGlass { action, resource, seconds }, Some(id), Some(reason)) =
        (act.action.clone(), act.id.clone(), reason)
    else {
        return Err(Refusal::Invalid("breaking the glass needs a reason".to_owned()));
    };
    if !(1..=MAX_BREAK_GLASS_SECONDS).contains(&seconds) {
        let hours = MAX_BREAK_GLASS_SECONDS / 3_600;
        return Err(Refusal::Invalid(format!("emergency access lasts from 1 s to {hours} hours")));
    }
    let (subject, expires_at) = (act.actor.name.clone(), time(now_ms + u64::from(seconds) * 1_000));
    let (time, review) = (time(now_ms), None);
    Ok(EmergencyAccess {
        position,
        id,
        time,
        subject,
        action,
        resource,
        expires_at,
        reason,
        review,
    })
}
