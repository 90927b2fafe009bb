//! Submits a node's requests to the leader, many at a time.
//!
//! Most of what a small write costs is waking threads, sending messages and syncing disks, all of
//! which a batch shares. The leader gathers its appends, so a request leaves at once unless its lane is
//! busy. Then it waits until one of the batches before it is in force, or for 2 ms, and leaves with the others
//! of its caller. Each keeps an entry of its own, and so its own position, receipt and audit record.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inforce_http::{Charge, Payer, Quotas};
use inforce_ledger::Outcome;
use inforce_log::{Log, MAX_COMMAND_BYTES, ProposeError, Submission};
use inforce_protocol::Position;
use inforce_rights::Refusal;
use inforce_state::command::{MAX_UNSTAGED_BYTES, declined};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::declines::Declines;
use super::intake::{Logged, Note, Queued, Unlogged};
use super::scheduler::{Demand, LONGEST_WAIT, Lane, PIECE};
use super::stopwatch::Lap;
use super::{Proposal, Proposed, WriteError};
use crate::leases::Leases;
use crate::pauses::requests::Ticket;

/// While a lane has so many batches on their way, the next is gathered for up to this long. Gathering
/// any sooner would only add this wait to the leader's.
const BUSY: usize = 8;
const GATHER: Duration = Duration::from_millis(2);

/// A batch that takes longer to be in force leaves each request to wait by itself.
const WAIT_TOGETHER: Duration = Duration::from_millis(100);

/// What a tray, and that of large requests, may have at the leader. Together they leave room in the
/// log's 256 MiB, so that nothing waits there, where it could not be passed. A caller may have half.
const TRAY_BYTES: usize = 16 << 20;
const LARGE_BYTES: usize = 2 * MAX_COMMAND_BYTES;

/// The log counts this much more for each submission.
const SUBMISSION_BYTES: usize = 8 << 10;

/// The way to the task that submits requests.
pub(crate) struct Outbox(Arc<Shared>, Declines);

struct Shared {
    log: Log,
    leases: Arc<Leases>,
    /// One for each lane, one for [`COSTLY`] requests and one for [`LARGE`] ones.
    trays: Mutex<[Tray; TRAYS]>,
    allowances: [Allowance; TRAYS],
    filled: Notify,
}

/// The trays of the two kinds of staged request. A short one must not wait for room behind long ones.
const COSTLY: usize = Lane::ALL.len();
const LARGE: usize = COSTLY + 1;
const TRAYS: usize = LARGE + 1;

#[derive(Default)]
struct Tray {
    waiting: Vec<Request>,
    /// When the first of those came.
    since: Option<Instant>,
    /// The batches that have left, and whose requests still wait together.
    on_their_way: usize,
}

struct Allowance {
    callers: Quotas,
    all: Semaphore,
}

struct Request {
    entry: Bytes,
    demand: Demand,
    ticket: Option<Ticket>,
    is_watched: bool,
    /// The entry stays on its way if the client hangs up.
    _charge: Option<Charge>,
    done: oneshot::Sender<Result<Proposed, WriteError>>,
}

/// The requests of a batch that have applied, and only need to be in force.
type Applied = Vec<(Request, Position, Bytes)>;

impl Outbox {
    pub(crate) fn start(on: &Handle, log: Log, leases: Arc<Leases>) -> Self {
        let allowances = std::array::from_fn(Allowance::of);
        let trays = Mutex::default();
        let filled = Notify::new();
        let declines = Declines::start(on, log.clone());
        let shared = Arc::new(Shared { log, leases, trays, allowances, filled });
        on.spawn(shared.clone().run());
        Self(shared, declines)
    }

    /// Takes one attempt of `proposal` through the scheduler and the log.
    pub(super) async fn submit(&self, proposal: &Proposal) -> Result<Proposed, WriteError> {
        let demand = proposal.demand();
        let tray = match proposal.is_staged() {
            false => demand.lane as usize,
            true if proposal.command.len() <= MAX_UNSTAGED_BYTES => COSTLY,
            true => LARGE,
        };
        let (done, outcome) = oneshot::channel();
        let request = Request {
            entry: proposal.entry(),
            demand,
            ticket: Ticket::current(),
            is_watched: proposal.is_watched,
            _charge: Charge::current(),
            done,
        };
        if self.0.trays.lock()[tray].add(request) {
            self.0.filled.notify_one();
        }
        let proposed = outcome.await.unwrap_or(Err(ProposeError::Unknown.into()))?;
        proposal.stopwatch.committed(proposed.lap);
        self.note(declined(&proposal.command, proposed.position, &proposed.reply)).await?;
        Ok(proposed)
    }

    /// Logs that an attempt was `declined`, if one was. Until then a skip could let it apply (S1).
    pub(super) async fn note(&self, declined: Option<Bytes>) -> Result<(), ProposeError> {
        let Some(entry) = declined else { return Ok(()) };
        self.1.log(entry).await
    }
}

impl Allowance {
    fn of(tray: usize) -> Self {
        let bytes = if tray == LARGE { LARGE_BYTES } else { TRAY_BYTES };
        Self { callers: Quotas::new(bytes / 2), all: Semaphore::new(bytes) }
    }

    /// The caller's share is taken first, so that their backlog takes no room from others.
    async fn room(&self, caller: Arc<str>, bytes: usize) -> Result<impl Send, Unlogged> {
        let share = self.callers.acquire(Payer::Caller(caller), bytes);
        let room = async { (share.await, self.all.acquire_many(bytes as u32).await) };
        timeout(LONGEST_WAIT, room).await.map_err(|_| Unlogged::Overloaded)
    }
}

impl Request {
    /// What the requests of one batch have in common. The leader drops all of them or none (N7).
    fn company(&self) -> (&str, bool) {
        (&self.demand.caller, self.ticket.is_some())
    }
}

impl Tray {
    /// Returns whether the task must be told.
    fn add(&mut self, request: Request) -> bool {
        self.waiting.push(request);
        self.since.get_or_insert_with(Instant::now);
        self.waiting.len() == 1
    }

    fn due(&self) -> Option<Instant> {
        self.since.map(|since| if self.on_their_way < BUSY { since } else { since + GATHER })
    }
}

impl Shared {
    async fn run(self: Arc<Self>) {
        let mut submitted = FuturesUnordered::new();
        loop {
            let now = Instant::now();
            for tray in 0..TRAYS {
                submitted
                    .extend(self.take_due(tray, now).into_iter().map(|it| self.send(tray, it)));
            }
            let due = self.trays.lock().iter().filter_map(Tray::due).min();
            tokio::select! {
                biased;
                Some(()) = submitted.next() => {}
                () = self.filled.notified() => {}
                () = sleep_until(due.unwrap_or(now)), if due.is_some() => {}
            }
        }
    }

    /// Batches, each of one caller's requests and of about a piece's work at most.
    fn take_due(&self, index: usize, now: Instant) -> Vec<Vec<Request>> {
        let mut waiting = {
            let tray = &mut self.trays.lock()[index];
            if tray.due().is_none_or(|due| due > now) {
                return Vec::new();
            }
            tray.since = None;
            take(&mut tray.waiting)
        };
        waiting.sort_by(|one, other| one.company().cmp(&other.company()));
        let mut batches: Vec<Vec<Request>> = Vec::new();
        let mut load = 0;
        for request in waiting {
            load += request.demand.load();
            let fits = |batch: &&mut Vec<Request>| {
                index < COSTLY && load <= PIECE && batch[0].company() == request.company()
            };
            if let Some(batch) = batches.last_mut().filter(fits) {
                batch.push(request);
            } else {
                load = request.demand.load();
                batches.push(vec![request]);
            }
        }
        self.trays.lock()[index].on_their_way += batches.len();
        batches
    }

    /// Submits a batch, and answers its requests: at once, unless they are to wait together.
    async fn send(&self, tray: usize, mut batch: Vec<Request>) {
        let mut in_log = Duration::ZERO;
        let outcomes = self.ask_leader(tray, &mut batch, &mut in_log).await;
        let lap = Lap { in_log, committed: Instant::now().into_std() };
        let outcomes = outcomes.unwrap_or_else(|why| vec![Err(why); batch.len()]);
        let mut applied = Vec::with_capacity(batch.len());
        for (request, outcome) in batch.into_iter().zip(outcomes) {
            match outcome {
                Ok((position, reply)) if !request.is_watched && has_applied(&reply) => {
                    applied.push((request, position, reply));
                }
                Ok((position, reply)) => {
                    _ = request.done.send(Ok(Proposed { position, reply, in_force: None, lap }));
                }
                Err(why) => _ = request.done.send(Err(why.into())),
            }
        }
        self.see_into_force(applied, lap).await;
        self.trays.lock()[tray].on_their_way -= 1;
    }

    /// Removes from `batch` what is not to be submitted after all, and says how long the rest was `in_log`.
    async fn ask_leader(
        &self,
        tray: usize,
        batch: &mut Vec<Request>,
        in_log: &mut Duration,
    ) -> Result<Vec<Logged>, Unlogged> {
        let bytes = batch.iter().map(|it| it.entry.len()).sum::<usize>();
        let caller = batch[0].demand.caller.clone();
        let _room = self.allowances[tray].room(caller, SUBMISSION_BYTES + bytes).await?;
        let mut route = self.log.route(bytes).await.map_err(Unlogged::Log)?;
        loop {
            route.await_leader().await.map_err(Unlogged::Log)?;
            let look = self.leases.peers.pauses.begin_look(self.log.name());
            self.drop_the_held_up(batch).await;
            let Some(first) = batch.first() else { return Ok(Vec::new()) };
            let work = batch.iter().map(|it| it.demand.work).sum();
            let note = Note {
                demand: Demand { entries: batch.len(), work, ..first.demand.clone() },
                is_staged: tray >= COSTLY,
                look: first.ticket.is_some().then_some(look),
            };
            let note = postcard::to_stdvec(&note).expect("a note is plain data").into();
            let commands = batch.iter().map(|it| it.entry.clone()).collect();
            let left = Instant::now();
            let answer = route.submit(Submission { note, commands }).await;
            if let Some(answer) = answer.map_err(Unlogged::Log)? {
                let unknown = Unlogged::Log(ProposeError::Unknown);
                let (outcomes, rest) = postcard::take_from_bytes(&answer).map_err(|_| unknown)?;
                let queued: Queued = postcard::from_bytes(rest).unwrap_or_default();
                *in_log = left.elapsed().saturating_sub(queued);
                return Ok(outcomes);
            }
        }
    }

    /// N7, and the requests whose clients have hung up.
    async fn drop_the_held_up(&self, batch: &mut Vec<Request>) {
        let pauses = &self.leases.peers.pauses;
        let is_known = batch.iter().all(|it| it.ticket.is_none()) || pauses.catch_up().await;
        let is_held_up = |it: &Request| it.ticket.as_ref().is_some_and(|it| it.is_held_up(pauses));
        for request in batch.extract_if(.., |it| it.done.is_closed() || is_held_up(it)) {
            _ = request.done.send(Err(WriteError::Paused));
        }
        for request in batch.extract_if(.., |it| !is_known && it.ticket.is_some()) {
            _ = request.done.send(Err(ProposeError::NotApplied.into()));
        }
    }

    async fn see_into_force(&self, applied: Applied, lap: Lap) {
        let Some(last) = applied.iter().map(|(_, position, _)| *position).max() else { return };
        let in_force = timeout(WAIT_TOGETHER, self.leases.once_in_force(last)).await;
        let in_force = in_force.ok().and_then(Result::ok);
        for (request, position, reply) in applied {
            _ = request.done.send(Ok(Proposed { position, reply, in_force, lap }));
        }
    }
}

/// Whether that is the reply to a write which has just been applied.
fn has_applied(reply: &[u8]) -> bool {
    matches!(postcard::from_bytes::<Result<Outcome, Refusal>>(reply), Ok(Ok(Outcome::Applied)))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_caller_has_half_of_a_tray_and_their_backlog_keeps_nobody_from_the_rest() {
        for (tray, half) in [(Lane::LockOut as usize, 8 << 20), (LARGE, MAX_COMMAND_BYTES)] {
            let allowance = Allowance::of(tray);
            let room = |caller: &str, bytes| Box::pin(allowance.room(caller.into(), bytes));
            let anas = room("ana", half).await.unwrap();
            let mut backlog = room("ana", 1);
            assert!((&mut backlog).now_or_never().is_none());
            let _bens = room("ben", half).now_or_never().unwrap().unwrap();
            assert!(room("cy", 1).now_or_never().is_none());
            drop(anas);
            let _anas = backlog.now_or_never().unwrap().unwrap();

            let began = Instant::now();
            assert_eq!(room("ben", 1).await.err(), Some(Unlogged::Overloaded));
            assert_eq!(began.elapsed(), LONGEST_WAIT);
        }
    }

    #[tokio::test]
    async fn the_largest_request_fits_although_it_is_over_a_callers_half() {
        let bytes = MAX_COMMAND_BYTES + SUBMISSION_BYTES;
        assert!(Allowance::of(LARGE).room("ana".into(), bytes).await.is_ok());
    }
}
