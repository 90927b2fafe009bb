//! A cache's holds: permissions that applications keep open, and are told the end of (L1 to L3).
//!
//! The cache's own thread keeps them, so a hold is checked and filed between two deltas, and misses none.
//! Other threads leave their requests at a [`Desk`]. A revoked hold stays on the books until its
//! application confirms, and the replica counts it against the write that took it away. Its session
//! counts as open until then, or until its application has gone, whatever becomes of its stream (L9).

mod clerk;
mod desk;
mod leftovers;
mod owner;
mod parking;
mod predecessors;
mod record;
mod register;
mod sift;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::Duration;

pub use inforce_index::Asks;
use inforce_index::people::fold_subject;
use inforce_index::relate::Stop;
use inforce_index::{Watchlist, WriteError, Writer, boottime};
use inforce_protocol::cache::{Closing, Replica};
use inforce_protocol::{
    Blame, GRACE_PERIOD, HOLDS_CURRENT_FOR, Head, Moment, Position, SubjectHash,
};
use tokio::sync::oneshot;

pub(crate) use self::clerk::Clerk;
pub use self::desk::{Desk, HoldError, HoldTerms, Revocation, RevokeReason, Taken};
use self::desk::{Request, Taking};
use self::owner::Census;
pub use self::owner::{Owner, Process};
pub(crate) use self::sift::Sifting;
use self::sift::{Fallen, Loan};
use crate::inbox::Door;
use crate::state::THIS_AGENT;

/// The most holds on one server, and the most that their answers may rest on, at about 100 bytes each.
pub const MAX_HOLDS: usize = 100_000;
const MAX_WEIGHT: usize = 4_000_000;

/// The most sessions that may be open, with those whose holds have been revoked.
const MAX_SESSIONS: usize = 3 * MAX_HOLDS;

/// The search for applications that have gone rests for so many times as long as it took, within this limit.
const SWEEP_RESTS: u32 = 200;
const LONGEST_REST: Duration = Duration::from_secs(1);

/// New holds take no more of a turn than this.
const ADMITS_FOR: Duration = Duration::from_micros(500);

/// A hold that waits for its cover has the relay asked this often.
const HURRY_EVERY: Duration = Duration::from_millis(15);

/// For this long after its last hold, a cache stays on the rolls and on record, so that the next need not wait.
const LINGERS_FOR: Duration = Duration::from_secs(10);

/// For this long after its time, a confirmation still shows in the receipt of a retry.
const AWAITED_FOR: Duration = Duration::from_secs(20);

const EXPIRIES_EVERY: Duration = Duration::from_millis(100);

struct Hold {
    terms: HoldTerms,
    subject: SubjectHash,
    /// When its next step is due, once it has been revoked or abandoned.
    due: Option<Moment>,
    blame: Option<Blame>,
    is_overdue: bool,
    /// Its stream has ended, and no write has taken it away since.
    is_abandoned: bool,
}

impl Hold {
    /// L7: the removals after `since` answer for this revoked hold, until it is confirmed.
    fn leave_over(&self, id: u64, since: Position, desk: &Desk) {
        desk.leftovers().add(id, self.subject, since, self.terms.owner.clone());
    }
}

/// One incarnation's holds. They end with it, unless they are [parked](Self::park).
pub(crate) struct Holds {
    desk: Desk,
    /// Whether there is anything to attend to. A cache without holds looks at nothing else.
    is_active: bool,
    holds: HashMap<u64, Hold>,
    by_stream: BTreeSet<(u64, u64)>,
    timers: BTreeSet<(Moment, u64)>,
    /// Those that are overdue, and that no write has taken away yet, by when they were due.
    unblamed: BTreeSet<(Moment, u64)>,
    waiting: VecDeque<Taking>,
    /// Away with the writer, while a long delta is applied.
    watchlist: Option<Box<Watchlist>>,
    /// The holds that have ended, and may still be on that.
    ended: Vec<u64>,
    /// The writes that have been told to wait for that delta's checks.
    checking: Vec<Blame>,
    position: Position,
    covered_until: Moment,
    /// That of the incarnation which parked them.
    inherited_cover: Moment,
    has_lapsed: bool,
    is_calling_roll: bool,
    has_writer: bool,
    needed_at: Moment,
    hurried_at: Moment,
    expiries_at: Moment,
    sweep_at: Moment,
    /// Who waits for the last session to end, since the agent is stopping.
    wound_down: Option<oneshot::Sender<bool>>,
}

impl Holds {
    fn new(desk: Desk, door: Door, head: &Head) -> Self {
        let position = head.history.position();
        desk.open(door);
        desk.leftovers().begin_at(position);
        // An entry just now could make other servers that are loading end their sessions, so it lingers.
        let lingers = desk.record().is_wanted();
        let has_sessions = lingers || !desk.leftovers().is_empty();
        desk.record().state(head.history.origin(), has_sessions);
        let is_active = has_sessions || !desk.record().is_clear();
        Self {
            desk,
            is_active,
            holds: HashMap::new(),
            by_stream: BTreeSet::new(),
            timers: BTreeSet::new(),
            unblamed: BTreeSet::new(),
            waiting: VecDeque::new(),
            watchlist: Some(Box::default()),
            ended: Vec::new(),
            checking: Vec::new(),
            position,
            covered_until: Moment::ZERO,
            inherited_cover: Moment::ZERO,
            has_lapsed: false,
            is_calling_roll: true,
            has_writer: true,
            needed_at: if lingers { boottime() } else { Moment::ZERO },
            hurried_at: Moment::ZERO,
            expiries_at: Moment::ZERO,
            sweep_at: Moment::ZERO,
            wound_down: None,
        }
    }

    /// Takes what has been left at the desk. Call it whenever the inbox has been rung.
    pub(crate) fn collect(&mut self, replica: &mut Replica) {
        for request in self.desk.take_requests() {
            self.is_active = true;
            match request {
                Request::Take(_) if self.desk.is_winding_down() => {}
                Request::WindDown(reply) => {
                    self.wound_down = Some(reply);
                    self.waiting.clear();
                    self.revoke_all(boottime());
                }
                Request::Take(taking) => self.waiting.push_back(taking),
                Request::End(ids, reply) => {
                    let ended = ids.into_iter().filter(|&id| self.end(id, replica)).count();
                    reply.send(ended).ok();
                }
                Request::Checking(blame) if blame.upto <= replica.head().history.position() => {}
                Request::Checking(blame) => {
                    self.checking.push(blame);
                    replica.count_hold(boottime(), blame, Closing::Checking);
                }
                Request::Abandon(stream) => {
                    let own = self.by_stream.range((stream, 0)..=(stream, u64::MAX));
                    for id in Vec::from_iter(own.map(|&(_, id)| id)) {
                        self.abandon(id);
                    }
                }
            }
            replica.note_holds_idle(self.is_idle());
        }
    }

    fn is_idle(&self) -> bool {
        self.holds.is_empty() && self.waiting.is_empty() && self.desk.leftovers().is_empty()
    }

    /// Does all that is due. Call it before each of the replica's ticks.
    #[inline]
    pub(crate) fn attend(
        &mut self,
        writer: Option<&Writer>,
        replica: &mut Replica,
    ) -> Result<(), WriteError> {
        if self.is_active { self.attend_now(boottime(), writer, replica) } else { Ok(()) }
    }

    /// When [`Self::attend`] is due, unless something happens before.
    #[inline]
    pub(crate) fn next_wake(&self, now: Moment) -> Option<Moment> {
        if !self.is_active {
            return None;
        }
        let admission = match self.may_admit(now) {
            true => self.has_writer.then_some(now),
            false => Some(self.hurried_at + HURRY_EVERY),
        };
        let lapse = (!self.has_lapsed).then(|| self.covered_until + GRACE_PERIOD);
        let timer = self.timers.first().map(|&(due, _)| due);
        [admission.filter(|_| !self.waiting.is_empty()), lapse, timer].into_iter().flatten().min()
    }

    /// The watchlist, if a delta must be [sifted](Sifting) through it.
    #[inline]
    pub(crate) fn lend_watchlist(&mut self) -> Option<Loan> {
        let watchlist = self.watchlist.take_if(|it| self.is_active && !it.is_empty())?;
        Some(Loan { watchlist, desk: self.desk.clone() })
    }

    /// L3: takes the watchlist back, and revokes what has fallen, before the replica reports.
    pub(crate) fn conclude(&mut self, sifting: Sifting, replica: &mut Replica) {
        let (watchlist, fallen) = sifting.finish();
        self.watchlist = Some(watchlist);
        let now = boottime();
        self.checking.drain(..).for_each(|blame| replica.count_hold(now, blame, Closing::Checked));
        self.revoke_fallen(fallen, replica);
    }

    fn revoke_fallen(&mut self, fallen: Vec<Fallen>, replica: &mut Replica) {
        let now = boottime();
        for Fallen { id, blame, reason, has_expired } in fallen {
            // The write waits for an abandoned hold only as long as for any other.
            if let Some(hold) = self.holds.get_mut(&id)
                && std::mem::take(&mut hold.is_abandoned)
            {
                hold.due.take().inspect(|&due| _ = self.timers.remove(&(due, id)));
            }
            self.revoke(now, id, blame.upto, reason);
            if let Some(hold) = self.holds.get_mut(&id) {
                assert!(hold.blame.replace(blame).is_none(), "L3: a hold is counted once");
                replica.count_hold(now, blame, Closing::Begun);
                // Its application has had its time already.
                if hold.due.is_some_and(|due| self.unblamed.remove(&(due, id))) {
                    replica.count_hold(now, blame, Closing::Overdue);
                    self.timers.insert((*hold.due.insert(now + AWAITED_FOR), id));
                }
                // Nobody waits for the holds of an expiry.
                if has_expired || hold.is_overdue {
                    hold.leave_over(id, blame.upto, &self.desk);
                }
            }
        }
        self.report_leftovers(now, replica);
    }

    fn report_leftovers(&self, now: Moment, replica: &mut Replica) {
        self.desk.leftovers().take_news(now).for_each(|it| replica.report_leftover(now, it));
    }

    fn is_current(&self, now: Moment) -> bool {
        self.covered_until > Moment::ZERO && now < self.covered_until + HOLDS_CURRENT_FOR
    }

    /// L1, L8: a hold is taken only under cover, and on record.
    fn may_admit(&self, now: Moment) -> bool {
        self.is_current(now) && self.desk.record().admits(self.position)
    }

    fn attend_now(
        &mut self,
        now: Moment,
        writer: Option<&Writer>,
        replica: &mut Replica,
    ) -> Result<(), WriteError> {
        self.position = replica.head().history.position();
        // L2: by the old cover, since a lease that comes after the grace period saves no hold.
        if now >= self.covered_until + GRACE_PERIOD && !self.has_lapsed {
            self.revoke_all(now);
            if self.covered_until > Moment::ZERO {
                self.desk.record().renew();
            }
        }
        // L8: a revert looks like any other absence, and the run that it undid may have left the record.
        if !std::mem::replace(&mut self.is_calling_roll, replica.is_calling_roll())
            && self.is_calling_roll
        {
            self.desk.record().renew();
        }
        self.covered_until = replica.holds_covered_until().max(self.inherited_cover);
        self.has_lapsed = now >= self.covered_until + GRACE_PERIOD;
        self.run_timers(now, replica);
        self.has_writer = writer.is_some();
        if let Some((writer, mut watchlist)) =
            writer.and_then(|it| Some(it).zip(self.watchlist.take()))
        {
            self.ended.drain(..).for_each(|id| watchlist.remove(id));
            if now >= self.expiries_at {
                self.expiries_at = now + EXPIRIES_EVERY;
                for id in watchlist.overdue(writer, GRACE_PERIOD.as_millis() as u64)? {
                    self.revoke(now, id, self.position, RevokeReason::ExpiryOverdue);
                }
            }
            self.admit(now, writer, &mut watchlist)?;
            self.watchlist = Some(watchlist);
        }
        if !self.may_admit(now) && now >= self.hurried_at + HURRY_EVERY {
            self.hurried_at = now;
            self.waiting.retain(|taking| !taking.reply.is_closed());
            if !self.waiting.is_empty() && !self.is_current(now) {
                replica.hurry();
            }
        }
        if !self.is_idle() {
            self.needed_at = now;
        }
        let is_out_of_time =
            self.wound_down.is_some() && self.holds.values().all(|hold| hold.is_overdue);
        if is_out_of_time || now >= self.sweep_at {
            self.write_off_the_gone(is_out_of_time);
        }
        self.report_leftovers(now, replica);
        replica.note_holds_idle(self.is_idle());
        self.declare(now, replica);
        if let Some(reply) = self.wound_down.take_if(|_| is_out_of_time) {
            _ = reply.send(self.is_idle());
        }
        self.desk.publish(self.position, self.covered_until, self.by_stream.len());
        Ok(())
    }

    /// L8: the cache leaves the rolls only once it is off the record, or it would be missing in between.
    fn declare(&mut self, now: Moment, replica: &mut Replica) {
        let lingers = self.needed_at > Moment::ZERO
            && now < self.needed_at + LINGERS_FOR
            && !self.desk.is_winding_down();
        self.desk.record().note_cover(self.is_current(now));
        self.desk.record().state(replica.head().history.origin(), lingers || !self.is_idle());
        self.is_active = !self.desk.record().is_clear();
        replica.declare_holds(now, self.is_active);
    }

    /// L9: forgets the overdue sessions whose applications have gone. A hold that a write has taken away
    /// stays for that write's retries, unless the agent `is_stopping`.
    fn write_off_the_gone(&mut self, is_stopping: bool) {
        let began = boottime();
        let mut census = Census::default();
        let mut has_gone = |owner: &Owner| self.desk.has_gone(&mut census, owner);
        let orphans = self.desk.leftovers().orphans(&mut has_gone);
        let mut gone = match is_stopping {
            true => Vec::from_iter(self.holds.keys().copied()),
            false => Vec::from_iter(self.unblamed.iter().map(|&(_, id)| id)),
        };
        gone.retain(|id| has_gone(&self.holds[id].terms.owner));
        orphans.into_iter().for_each(|id| _ = self.desk.erase(id));
        gone.into_iter().for_each(|id| drop(self.write_off(id)));
        let now = boottime();
        self.sweep_at = now + (now.since(began) * SWEEP_RESTS).min(LONGEST_REST);
    }

    fn admit(
        &mut self,
        now: Moment,
        writer: &Writer,
        watchlist: &mut Watchlist,
    ) -> Result<(), WriteError> {
        while self.may_admit(now)
            && let Some(Taking { asker, terms, reply }) = self.waiting.pop_front()
        {
            let id = rand::random();
            let subject = SubjectHash::of(&fold_subject(asker.question().subject));
            let outcome = if terms.is_abandoned() {
                Err(HoldError::NotCurrent)
            } else if !self.make_room(watchlist) {
                Err(HoldError::TooMany)
            } else {
                match watchlist.add(writer, id, asker) {
                    Ok(is_allowed) => Ok(is_allowed),
                    Err(Stop::Unanswerable(why)) => Err(HoldError::Unanswerable(why)),
                    Err(Stop::Damaged) => return Err(WriteError::Damaged),
                }
            };
            if outcome == Ok(true) {
                self.desk.register().add(*THIS_AGENT, id, subject, terms.owner.process);
                self.by_stream.insert((terms.stream, id));
                let hold = Hold {
                    terms,
                    subject,
                    due: None,
                    blame: None,
                    is_overdue: false,
                    is_abandoned: false,
                };
                self.holds.insert(id, hold);
            }
            let taken = |is_allowed: bool| Taken {
                hold: is_allowed.then_some(id),
                position: writer.position(),
            };
            if reply.send(outcome.map(taken)).is_err() {
                self.write_off(id);
            }
            if boottime() >= now + ADMITS_FOR {
                break;
            }
        }
        Ok(())
    }

    /// Whether another hold fits. Sessions that were never confirmed make way, and become leftovers.
    fn make_room(&mut self, watchlist: &mut Watchlist) -> bool {
        while self.holds.len() >= MAX_HOLDS || watchlist.weight() >= MAX_WEIGHT {
            let Some((_, oldest)) = self.unblamed.pop_first() else { return false };
            if let Some(hold) = self.holds.remove(&oldest) {
                hold.leave_over(oldest, Position::ZERO, &self.desk);
            }
            watchlist.remove(oldest);
        }
        self.desk.register().len() < MAX_SESSIONS
    }

    /// Tells the application, unless it has been told. The hold stays on the watchlist while it closes, so
    /// that a write which takes it away meanwhile still counts it.
    fn revoke(&mut self, now: Moment, id: u64, position: Position, reason: RevokeReason) {
        let Some(hold) = self.holds.get_mut(&id).filter(|hold| hold.due.is_none()) else { return };
        let due = *hold.due.insert(now + hold.terms.close_within);
        self.timers.insert((due, id));
        self.by_stream.remove(&(hold.terms.stream, id));
        self.desk.count_revoked(reason);
        if let Some(events) = hold.terms.events.take() {
            _ = events.send(Revocation { hold: id, tag: hold.terms.tag, position, reason });
        }
    }

    /// L2: the application may learn only by the silence that the stream of this standing hold has ended.
    fn abandon(&mut self, id: u64) {
        let hold = self.holds.get_mut(&id).expect("a stream lists only holds that stand");
        hold.is_abandoned = true;
        let due = *hold.due.insert(boottime() + GRACE_PERIOD + hold.terms.close_within);
        self.timers.insert((due, id));
        self.by_stream.remove(&(hold.terms.stream, id));
    }

    fn revoke_all(&mut self, now: Moment) {
        for (_, id) in self.by_stream.clone() {
            self.revoke(now, id, self.position, RevokeReason::NotCurrent);
        }
    }

    fn run_timers(&mut self, now: Moment, replica: &mut Replica) {
        let mut census = Census::default();
        while let Some(&(due, id)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.pop_first();
            let hold = self.holds.get_mut(&id).expect("a timer ends with its hold");
            let is_new = !std::mem::replace(&mut hold.is_overdue, true);
            let has_gone = is_new && self.desk.has_gone(&mut census, &hold.terms.owner);
            let was_abandoned = std::mem::take(&mut hold.is_abandoned);
            if is_new && !(was_abandoned && has_gone) {
                self.desk.count_unconfirmed();
            }
            match hold.blame.filter(|_| is_new) {
                Some(blame) => {
                    replica.count_hold(now, blame, Closing::Overdue);
                    self.timers.insert((*hold.due.insert(due + AWAITED_FOR), id));
                    match has_gone {
                        true => _ = self.desk.erase(id),
                        false => hold.leave_over(id, blame.upto, &self.desk),
                    }
                }
                None if has_gone => drop(self.write_off(id)),
                // Its session may still be open when a write takes the permission away.
                None if is_new => _ = self.unblamed.insert((due, id)),
                None => drop(self.forget(id)),
            }
        }
    }

    /// The application says that the session has ended. Returns whether the hold was known.
    fn end(&mut self, id: u64, replica: &mut Replica) -> bool {
        let Some(Hold { blame, is_overdue, .. }) = self.write_off(id) else { return false };
        let step = if is_overdue { Closing::ConfirmedLate } else { Closing::Confirmed };
        blame.inspect(|&blame| replica.count_hold(boottime(), blame, step));
        true
    }

    /// L9: there is evidence that the session has ended.
    fn write_off(&mut self, id: u64) -> Option<Hold> {
        self.desk.erase(id);
        self.forget(id)
    }

    fn forget(&mut self, id: u64) -> Option<Hold> {
        let hold = self.holds.remove(&id)?;
        self.by_stream.remove(&(hold.terms.stream, id));
        if let Some(due) = hold.due {
            self.timers.remove(&(due, id));
            self.unblamed.remove(&(due, id));
        }
        self.ended.push(id);
        Some(hold)
    }
}

impl Drop for Holds {
    fn drop(&mut self) {
        self.revoke_all(boottime());
        // The next incarnation cannot tell which entries take these away.
        for (&id, hold) in &self.holds {
            hold.leave_over(id, hold.blame.map_or(self.position, |it| it.upto), &self.desk);
        }
        self.desk.record().note_cover(false);
        self.desk.close();
    }
}
