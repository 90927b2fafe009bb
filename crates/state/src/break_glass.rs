//! Breaking the glass, and reviewing that. Neither act needs the right `operate`.

use std::io;
use std::sync::Arc;

use inforce_api::{Administration, Change, EmergencyAccess, MAX_BREAK_GLASS_SECONDS, Review, time};
use inforce_audit::EventKind;
use inforce_index::Delta;
use inforce_index::relate::Narrow;
use inforce_ledger::{Obstacle, Op, Opening, Request};
use inforce_protocol::Position;
use inforce_rights::{Act, Context, Done, Need, Refusal};

use super::{At, Edition, State};

/// When an access came into the review list.
enum Entered {
    /// At this position, and this change, if any, is still to be made.
    Now(Option<Box<Change>>),
    Before(Position),
}

impl State {
    /// Gives the actor the access that the act asks for, and enters it in the review list.
    pub(super) fn break_glass(
        &mut self,
        at: At,
        act: Box<Act>,
        delta: &mut Delta,
    ) -> io::Result<(Result<Done, Refusal>, EventKind)> {
        let change = match self.enter_for_review(at, &act) {
            Ok(Entered::Now(change)) => change,
            Ok(Entered::Before(first)) => {
                return Ok((Ok(Done::Before(first)), EventKind::Act(act)));
            }
            Err(refusal) => return Ok((Err(refusal), EventKind::Act(act))),
        };
        let changes = Vec::from_iter(change.as_deref().map(Op::from));
        let opened = self.ledger.open(at.position, start_ms(at), &changes);
        delta.merge(opened.map_err(io::Error::other)?);
        let request = Request {
            id: act.id.as_deref().unwrap_or_default(),
            actor: &act.actor.name,
            reason: act.reason.as_deref(),
            preconditions: Vec::new(),
            changes,
        };
        let request = request.encode().into();
        Ok((Ok(Done::Now), EventKind::ActWithWrite(act, request, self.ledger.take_effects())))
    }

    fn enter_for_review(
        &mut self,
        at @ At { position, unix_ms: now_ms, .. }: At,
        act: &Act,
    ) -> Result<Entered, Refusal> {
        let access = requested(position, start_ms(at), act)?;
        // Before the right, which may have been lost since an attempt that applied.
        if let Some(first) = self.administrators.review_list.first_attempt(&access)? {
            return Ok(Entered::Before(first));
        }
        // A full list can have dropped the access within its hour.
        if let Some(Done::Before(first)) = self.administrators.attempts.recall(act).transpose()? {
            return Ok(Entered::Before(first));
        }
        self.admit(act, Need::Nothing, now_ms)?;
        // One that is over by the stamp would only be refused by every server, as overdue.
        if at.witnessed_ms() == 0 || access.expires_at <= time(now_ms) {
            return Err(Refusal::NoTime);
        }
        let opening = match at.edition {
            Edition::First => self.ledger.opening_by(&access, &mut Narrow),
            _ => self.ledger.opening(&access),
        };
        let Opening { store, change } = opening.map_err(refusal)?;
        let administrators = Arc::make_mut(&mut self.administrators);
        administrators.review_list.add(EmergencyAccess { store, ..access })?;
        administrators.attempts.remember(act, Ok(position));
        Ok(Entered::Now(change.map(Box::new)))
    }

    /// Marks the access at `of` as reviewed by the act's actor.
    pub(super) fn review(
        &mut self,
        At { position, unix_ms: now_ms, .. }: At,
        act: &Act,
        of: Position,
        unjustified: bool,
    ) -> Result<Done, Refusal> {
        self.admit(act, Need::Read, now_ms)?;
        let token = self.administrators.token(act.actor.credential);
        let issuers = token.map(|it| it.issued_by).unwrap_or_default();
        let by = act.actor.name.clone();
        let note = act.reason.clone();
        let review = Review { position, time: time(now_ms), by, unjustified, note };
        Arc::make_mut(&mut self.administrators).review_list.review(of, review, &issuers)
    }

    fn admit(&self, act: &Act, need: Need, now_ms: u64) -> Result<(), Refusal> {
        let locked_out = &|it: &str| self.directory.locks_out(it, |it| self.ledger.locks_out(it));
        self.administrators.admit(&act.actor, need, Context { now_ms, locked_out })?;
        self.mode.admit_change()
    }
}

/// When an access begins. It ends by a majority's clocks, so a leader's that is far ahead of those
/// would prolong it.
fn start_ms(at: At) -> u64 {
    at.unix_ms.min(at.witnessed_ms() + At::MAX_LEAD_MS)
}

fn refusal(obstacle: Obstacle) -> Refusal {
    match obstacle {
        Obstacle::NoRight(right) => Refusal::Lacks(right),
        other => Refusal::OpensNothing(other.to_string()),
    }
}

/// The access that `act` asks for, if it is short and has a reason.
fn requested(position: Position, now_ms: u64, act: &Act) -> Result<EmergencyAccess, Refusal> {
    let reason = act.reason.clone().filter(|reason| !reason.trim().is_empty());
    let (
        Administration::BreakGlass { action, resource, seconds, store, via },
        Some(id),
        Some(reason),
    ) = (act.action.clone(), act.id.clone(), reason)
    else {
        return Err(Refusal::Invalid("breaking the glass needs a reason".to_owned()));
    };
    if !(1..=MAX_BREAK_GLASS_SECONDS).contains(&seconds) {
        let hours = MAX_BREAK_GLASS_SECONDS / 3_600;
        return Err(Refusal::Invalid(format!("emergency access lasts from 1 s to {hours} hours")));
    }
    let subject = act.actor.name.clone();
    let expires_at = time(now_ms + u64::from(seconds) * 1_000);
    let time = time(now_ms);
    let review = None;
    Ok(EmergencyAccess {
        position,
        id,
        time,
        subject,
        action,
        resource,
        store,
        via,
        expires_at,
        reason,
        review,
    })
}
