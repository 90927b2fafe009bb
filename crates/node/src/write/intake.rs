//! The leader's one way into the log: drives the [scheduler](super::scheduler) with what all the nodes
//! submit, and with the entries of this node's stager and timers.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryFutureExt};
use inforce_index::boottime;
use inforce_log::{ProposeError, Proposed, Submission, Submitted};
use inforce_protocol::Position;
use inforce_protocol::node::Grantor;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::coop::unconstrained;
use tokio::time::sleep_until;

use super::attempt::Attempt;
use super::scheduler::{Demand, Lane, PIECE, Scheduler, Slip};
use super::stager::{Holds, Stager};
use super::{IN_FORCE_TIMEOUT, Writer};
use crate::pauses::Look;
use crate::shared_state::SharedState;

/// How often the scheduler is asked again while something waits for room.
const TICK: Duration = Duration::from_millis(2);

/// Each node gathers for each lane, so together they can submit thousands of batches a second, and
/// each append costs every node a sync and every cache a turn. So while one is on its way, the next
/// is gathered until this long after it. An idle log holds nothing up.
const SPACING: Duration = Duration::from_millis(2);

/// How often it looks for what has waited too long, for its turn or to be in force.
const TIDY_INTERVAL: Duration = Duration::from_millis(250);

/// What a node tells the leader of its submission.
#[derive(Serialize, Deserialize)]
pub(super) struct Note {
    pub(super) demand: Demand,
    pub(super) is_staged: bool,
    /// There is one if its senders would send it again, were it dropped after a pause (N7).
    pub(super) look: Option<Look>,
}

/// What became of one entry. The answer to a submission is a list of these.
pub(super) type Logged = Result<(Position, Bytes), Unlogged>;

/// How long a submission waited for its turn. It follows that list.
pub(super) type Queued = Duration;

/// Why an entry has no position. Each is the [`WriteError`](super::WriteError) of the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Unlogged {
    Overloaded,
    Overdrawn,
    Rationed,
    Paused,
    HeldBack,
    Log(ProposeError),
}

/// The way to the intake, for this node's own entries. Clones are cheap.
#[derive(Clone)]
pub(crate) struct Intake {
    orders: mpsc::UnboundedSender<Order>,
    pub(super) holds: Arc<Holds>,
}

type Order = (Demand, Own);

/// An entry of this node's.
struct Own {
    entry: Bytes,
    /// The attempt that it would apply.
    attempt: Option<Attempt>,
    done: oneshot::Sender<Logged>,
}

/// Entries that some node has submitted.
pub(super) struct Batch {
    pub(super) note: Note,
    pub(super) commands: Vec<Bytes>,
    attempt: Option<Attempt>,
    answer: oneshot::Sender<Option<Bytes>>,
    arrived: Instant,
    queued: Queued,
}

/// What waits in the scheduler.
enum Waiting {
    Submitted(Box<Batch>),
    Own(Own),
}

/// What has been appended.
enum Appended {
    /// For each command, whether it was held back instead.
    Submitted(Box<Batch>, Vec<bool>),
    Own(oneshot::Sender<Logged>),
}

/// The entries that go to the log in one message.
#[derive(Default)]
struct Append {
    commands: Vec<Bytes>,
    senders: Vec<(Appended, Slip)>,
}

struct Driver {
    writer: Arc<Writer>,
    stager: Stager,
    holds: Arc<Holds>,
    scheduler: Scheduler<Waiting>,
    /// What has been applied and is not yet in force, oldest first.
    spreading: VecDeque<(Position, Instant, Slip)>,
    /// How many of those half of the servers are known to have.
    half_spread: usize,
    tidied: Instant,
}

impl Intake {
    pub(crate) fn start(on: &Handle, writer: Arc<Writer>, state: SharedState) -> io::Result<Self> {
        let (orders, own) = mpsc::unbounded_channel();
        let intake = Self { orders, holds: Arc::default() };
        let submitted = writer.log.open_intake();
        let in_force = writer.leases.watch_in_force();
        on.spawn(Driver::new(writer, state, &intake)?.run(submitted, own, in_force));
        Ok(intake)
    }

    /// Queues an entry at once. It is withdrawn if the future is dropped before its turn.
    pub(super) fn propose(
        &self,
        demand: Demand,
        entry: Bytes,
    ) -> impl Future<Output = Proposed> + use<> {
        self.order(demand, entry, None).map_err(|why| match why {
            Unlogged::Log(error) => error,
            _ => ProposeError::NotApplied,
        })
    }

    /// The same for the entry that would apply `batch`, unless that is late by its turn (N7).
    pub(super) async fn finish(
        &self,
        batch: Option<&Batch>,
        demand: Demand,
        entry: Bytes,
    ) -> Logged {
        if batch.is_some_and(|it| it.attempt.is_some() && it.answer.is_closed()) {
            return Err(Unlogged::Paused);
        }
        self.order(demand, entry, batch.and_then(|it| it.attempt)).await
    }

    fn order(
        &self,
        demand: Demand,
        entry: Bytes,
        attempt: Option<Attempt>,
    ) -> impl Future<Output = Logged> + use<> {
        let (done, outcome) = oneshot::channel();
        _ = self.orders.send((demand, Own { entry, attempt, done }));
        async { outcome.await.unwrap_or(Err(Unlogged::Log(ProposeError::Unknown))) }
    }
}

impl Batch {
    /// If none of it was appended because this node does not lead, or it was late, its node tries again.
    pub(super) fn answer(self, outcomes: &[Logged]) {
        let is_for_next =
            outcomes.iter().all(|it| *it == Err(Unlogged::Log(ProposeError::NotApplied)));
        let answer = (outcomes, self.queued);
        let encode = || postcard::to_stdvec(&answer).expect("outcomes are plain data").into();
        _ = self.answer.send((!is_for_next).then(encode));
    }

    pub(super) fn refuse(self, why: Unlogged) {
        let outcomes = vec![Err(why); self.commands.len()];
        self.answer(&outcomes);
    }

    /// Why it may not go into the log, now that it is its turn and those before it have been charged.
    pub(super) fn objection(&self, writer: &Writer) -> Option<Unlogged> {
        if self.answer.is_closed() {
            return Some(Unlogged::Paused);
        }
        if let Some(late) = self.attempt.and_then(|it| it.objection(writer)) {
            return Some(late);
        }
        let demand = &self.note.demand;
        let now_ms = writer.peers.wall_clock.unix_ms();
        let is_protective = demand.lane <= Lane::Revocation;
        let may_log = writer.rights.get().may_log(&demand.caller, is_protective, now_ms);
        (!may_log).then_some(Unlogged::Overdrawn)
    }

    /// Takes its room on disks that are nearly full, or says that there is none.
    pub(super) fn take_ration(&self, writer: &Writer) -> Result<(), Unlogged> {
        let demand = &self.note.demand;
        let bytes = self.commands.iter().map(|it| it.len() as u64).sum();
        let fits = writer.take_ration(&demand.caller, bytes, demand.lane);
        fits.then_some(()).ok_or(Unlogged::Rationed)
    }
}

impl Driver {
    fn new(writer: Arc<Writer>, state: SharedState, intake: &Intake) -> io::Result<Self> {
        Ok(Self {
            stager: Stager::start(writer.clone(), state, intake.clone())?,
            holds: intake.holds.clone(),
            writer,
            scheduler: Scheduler::default(),
            spreading: VecDeque::new(),
            half_spread: 0,
            tidied: Instant::now(),
        })
    }

    async fn run(
        mut self,
        mut submitted: mpsc::UnboundedReceiver<Submitted>,
        mut own: mpsc::UnboundedReceiver<Order>,
        mut in_force: watch::Receiver<Position>,
    ) {
        let log = self.writer.log.clone();
        let mut appending = FuturesUnordered::new();
        // One that had to yield before it had reached Raft could be passed by the next.
        let append = async |Append { commands, senders }| {
            (senders, unconstrained(log.append_as_leader(commands)).await)
        };
        let mut appended_at = Instant::now();
        loop {
            std::iter::from_fn(|| own.try_recv().ok()).for_each(|order| self.obey(order));
            std::iter::from_fn(|| submitted.try_recv().ok()).for_each(|it| self.receive(it));
            // The borrow must end first: whoever has the grantor may be waiting for this watch's writer.
            let position = *in_force.borrow_and_update();
            self.release(position);
            let now = Instant::now();
            let mut next_look = appended_at + SPACING;
            if next_look <= now || appending.is_empty() || self.scheduler.is_pressing() {
                let appends = self.next_appends();
                appended_at = if appends.is_empty() { appended_at } else { now };
                appending.extend(appends.into_iter().map(append));
                next_look = now + TICK;
            }
            tokio::select! {
                biased;
                Some((senders, outcomes)) = appending.next() => self.settle(senders, outcomes),
                Some(order) = own.recv() => self.obey(order),
                Some(submission) = submitted.recv() => self.receive(submission),
                Ok(()) = in_force.changed(), if !self.spreading.is_empty() => {}
                () = sleep_until(next_look.into()), if !self.scheduler.is_idle() => {}
            }
        }
    }

    fn obey(&mut self, (demand, own): Order) {
        self.scheduler.push(Instant::now(), &demand, Waiting::Own(own));
    }

    fn receive(&mut self, (Submission { note, commands }, answer): Submitted) {
        let note = postcard::from_bytes::<Note>(&note).ok().filter(|_| self.writer.leads());
        let Some(note) = note.filter(|_| !commands.is_empty()) else {
            _ = answer.send(None);
            return;
        };
        let demand = note.demand.clone();
        let attempt = note.look.map(|look| Attempt { look, arrived: boottime() });
        let batch = Batch {
            note,
            commands,
            attempt,
            answer,
            arrived: Instant::now(),
            queued: Queued::ZERO,
        };
        if batch.note.is_staged {
            self.stager.push(batch);
        } else {
            self.scheduler.push(Instant::now(), &demand, Waiting::Submitted(batch.into()));
        }
    }

    /// Gives back the room of what is in force, and turns away what has waited too long.
    fn release(&mut self, in_force: Position) {
        let now = Instant::now();
        let has_ended = |(position, since, _): &mut (Position, Instant, Slip)| {
            *position <= in_force || now - *since > IN_FORCE_TIMEOUT
        };
        while let Some((.., slip)) = self.spreading.pop_front_if(has_ended) {
            self.scheduler.ended(now, slip);
            self.half_spread = self.half_spread.saturating_sub(1);
        }
        if self.scheduler.awaits_half() {
            let half_have = self.writer.leases.granting.read(Grantor::half_have);
            let unknown = self.spreading.range_mut(self.half_spread..);
            for (.., slip) in unknown.take_while(|(position, ..)| *position <= half_have) {
                self.scheduler.reached_half(now, slip);
                self.half_spread += 1;
            }
        }
        if now - self.tidied >= TIDY_INTERVAL {
            self.tidied = now;
            for overdue in self.scheduler.turn_away(now, |it| matches!(it, Waiting::Submitted(_))) {
                if let Waiting::Submitted(batch) = overdue {
                    batch.refuse(Unlogged::Overloaded);
                }
            }
        }
    }

    /// An append is answered as a whole, so each has one kind of entry and about a piece's work. Otherwise a lock-out's
    /// answer would wait for the pieces behind it. And a whole window would come back at once and leave again
    /// at once, so that the machine would idle while it was being replicated.
    fn next_appends(&mut self) -> Vec<Append> {
        let mut appends = Vec::<Append>::new();
        let mut filling = None;
        let now = Instant::now();
        while let Some((waiting, slip)) = self.scheduler.pop(now) {
            // Small writes of both kinds share a sync and a round.
            let kind = if slip.lane == Lane::Ordinary { Lane::Revocation } else { slip.lane };
            let load = match filling {
                Some((last, load)) if last == kind && load + slip.load() <= PIECE => load,
                _ => {
                    appends.push(Append::default());
                    0
                }
            };
            filling = Some((kind, load + slip.load()));
            let append = appends.last_mut().expect("one has been begun");
            match self.admit(waiting, &mut append.commands) {
                Some(appended) => append.senders.push((appended, slip)),
                None => self.scheduler.lost(slip),
            }
        }
        appends.retain(|it| !it.senders.is_empty());
        appends
    }

    /// Adds to `commands` what may still go into the log.
    fn admit(&self, waiting: Waiting, commands: &mut Vec<Bytes>) -> Option<Appended> {
        match waiting {
            Waiting::Own(Own { done, .. }) if done.is_closed() => None,
            Waiting::Own(Own { entry, attempt, done }) => {
                if let Some(late) = attempt.and_then(|it| it.objection(&self.writer)) {
                    _ = done.send(Err(late));
                    return None;
                }
                commands.push(entry);
                Some(Appended::Own(done))
            }
            Waiting::Submitted(mut batch) => {
                batch.queued = batch.arrived.elapsed();
                let held_back = self.holds.hold_back(&batch.commands);
                let all = (!held_back.contains(&false)).then_some(Unlogged::HeldBack);
                let no_room = || batch.take_ration(&self.writer).err();
                if let Some(why) = batch.objection(&self.writer).or(all).or_else(no_room) {
                    batch.refuse(why);
                    return None;
                }
                let admitted = batch.commands.iter().zip(&held_back).filter(|(_, it)| !**it);
                commands.extend(admitted.map(|(command, _)| command.clone()));
                Some(Appended::Submitted(batch, held_back))
            }
        }
    }

    /// Answers the senders of one append.
    fn settle(&mut self, senders: Vec<(Appended, Slip)>, outcomes: Vec<Proposed>) {
        let now = Instant::now();
        let mut outcomes = outcomes.into_iter();
        for (sender, slip) in senders {
            let mut last = None;
            let mut next = || {
                let outcome = outcomes.next().expect("the log has an outcome for each command");
                outcome.inspect(|(position, _)| last = Some(*position))
            };
            match sender {
                Appended::Own(done) => _ = done.send(next().map_err(Unlogged::Log)),
                Appended::Submitted(batch, held_back) => {
                    let outcome = |is_held_back| match is_held_back {
                        true => Err(Unlogged::HeldBack),
                        false => next().map_err(Unlogged::Log),
                    };
                    batch.answer(&Vec::from_iter(held_back.into_iter().map(outcome)));
                }
            }
            match last {
                Some(position) => {
                    self.scheduler.applied(now, &slip);
                    self.spreading.push_back((position, now, slip));
                }
                None => self.scheduler.lost(slip),
            }
        }
    }
}
