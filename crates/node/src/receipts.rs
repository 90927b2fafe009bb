//! Works out each write's receipt beside the log, and keeps the recent ones for retries.
//!
//! Every node does so for every write, since a retry may come to any node. Receipts are no part of
//! the replicated state: a node that lacks one says so.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::Duration;

use bytes::Bytes;
use inforce_api::{Finding, MAX_REQUEST_BYTES, Receipt};
use inforce_index::UsualPriority;
use inforce_ledger::{Baseline, Op, Request};
use inforce_protocol::Position;
use inforce_state::ReceiptSink;
use inforce_state::stage::Fork;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// The requests that may wait for their receipts. The log never waits, so further ones get none.
const BACKLOG_BYTES: usize = 4 * MAX_REQUEST_BYTES;

/// Each waiting request pins the index, so at most 8,192 may wait however small they are.
const LEAST_BYTES: usize = 32 << 10;

/// The thread takes the node's raised priority back for a request of up to this size. A reply waits for
/// a receipt that has been begun, however long a full machine keeps the thread from its core.
const SHORT_BYTES: usize = 2 << 20;

/// A receipt reads past every later change to its names, so it costs more the longer it waits, and a
/// backlog would feed itself. One that nobody has begun is given up once the log is this much further
/// on, by its own stamps, and so many later ones wait. By then its write has been answered.
const STALE_MS: u64 = 10_000;
const STALE_BEHIND: usize = 8;

/// The memory for finished receipts: about 260,000 plain ones, or 8 minutes at 500 writes/s.
const KEPT_BYTES: usize = 64 << 20;
const LEAST_FOOTPRINT: usize = 256;

/// A reply waits this long for a place in its lane, and then goes without a receipt (promise 5).
const QUEUES_FOR: Duration = Duration::from_secs(1);

/// The recent receipts, by position.
pub(crate) struct Receipts {
    slots: Mutex<Slots>,
    backlog: Arc<Semaphore>,
    /// The receipt of one change that did just what it says, which most writes share.
    plain: Arc<Slot>,
    /// Bounded by `backlog`.
    queue: mpsc::Sender<Arc<Slot>>,
    /// Each has half of the cores, but at least 2 places. One tuple can cost a check for each of a
    /// ward's staff, so those have a lane of their own.
    tuples_lane: Arc<Semaphore>,
    others_lane: Arc<Semaphore>,
}

#[derive(Default)]
struct Slots {
    /// In the order of their positions.
    by_position: VecDeque<(Position, Arc<Slot>)>,
    finished_bytes: usize,
    /// Those that were left to the thread and may not have been begun, with their entries' stamps.
    deferred: VecDeque<(u64, Arc<Slot>)>,
}

/// One receipt. Whoever wants it first works it out, so no reply queues behind the thread's.
struct Slot {
    job: Mutex<Option<Box<Job>>>,
    /// A staged request may turn out to have none.
    receipt: OnceLock<Option<Receipt>>,
    has_finished: Notify,
    /// A large request has none, since few of those can be waiting.
    lane: Option<Arc<Semaphore>>,
}

struct Job {
    before: Before,
    request: Bytes,
    unix_ms: u64,
    _permit: OwnedSemaphorePermit,
}

/// The state just before a request.
enum Before {
    Baseline(Box<Baseline>),
    /// That of a staged request, whose baseline would take too long on the log's thread.
    Fork(Fork),
}

impl Receipts {
    fn new(queue: mpsc::Sender<Arc<Slot>>) -> Self {
        let places =
            std::thread::available_parallelism().map_or(1, |it| it.get().div_ceil(2)).max(2);
        Self {
            slots: Mutex::default(),
            backlog: Arc::new(Semaphore::new(BACKLOG_BYTES)),
            plain: Slot::finished(Receipt { changed: 1, ..Receipt::default() }),
            queue,
            tuples_lane: Arc::new(Semaphore::new(places)),
            others_lane: Arc::new(Semaphore::new(places)),
        }
    }

    /// Starts a thread, which ends when the last clone is dropped.
    pub(crate) fn start() -> io::Result<Arc<Self>> {
        let (queue, waiting) = mpsc::channel::<Arc<Slot>>();
        let receipts = Arc::new(Self::new(queue));
        let weak = Arc::downgrade(&receipts);
        std::thread::Builder::new().name("receipts".into()).spawn(move || {
            loop {
                let mut priority = Some(UsualPriority::take());
                let Ok(slot) = waiting.recv() else { return };
                let bytes = slot.job.lock().as_ref().map(|job| job.request.len());
                priority.take_if(|_| bytes.is_none_or(|it| it <= SHORT_BYTES));
                let bytes = footprint(slot.finish().as_ref());
                // Every write takes the lock of the slots.
                drop(priority);
                slot.has_finished.notify_waiters();
                Weak::upgrade(&weak).inspect(|receipts| receipts.make_room(bytes));
            }
        })?;
        Ok(receipts)
    }

    /// The receipt of a write that this node has applied, if the node still has it, and has time for it.
    pub(crate) async fn get(&self, position: Position) -> Option<Receipt> {
        let slot = {
            let slots = &self.slots.lock().by_position;
            // Under load every position has one, and a search would miss the cache at each step.
            let later = slots.back()?.0.0.checked_sub(position.0)?;
            let guess = slots.len().checked_sub(1 + later as usize);
            let search = || slots.binary_search_by_key(&position, |it| it.0).ok();
            slots[guess.filter(|&it| slots[it].0 == position).or_else(search)?].1.clone()
        };
        match slot.receipt.get() {
            Some(receipt) => receipt.clone(),
            None => Box::pin(slot.finish_in_turn()).await,
        }
    }

    /// Waits for every receipt that has been begun.
    pub(crate) fn flush(&self) {
        let slots = self.slots.lock();
        let waiting = (BACKLOG_BYTES - self.backlog.available_permits()) / LEAST_BYTES;
        let unfinished =
            slots.by_position.iter().rev().map(|it| &it.1).filter(|it| it.receipt.get().is_none());
        let unfinished = Vec::from_iter(unfinished.take(waiting).cloned());
        drop(slots);
        unfinished.iter().for_each(|slot| _ = slot.finish());
    }

    /// Whether every receipt that has been begun up to `through` is finished.
    pub(crate) fn are_finished(&self, through: Position) -> bool {
        let slots = self.slots.lock();
        slots
            .by_position
            .iter()
            .rev()
            .all(|(at, slot)| *at > through || slot.receipt.get().is_some())
    }

    fn keep(&self, position: Position, slot: Arc<Slot>) {
        let slots = &mut self.slots.lock().by_position;
        // A node that is founded anew from its own log applies positions again.
        while slots.pop_back_if(|it| it.0 >= position).is_some() {}
        slots.push_back((position, slot));
    }

    /// Leaves a receipt to the thread, unless too many are waiting.
    fn defer(
        &self,
        position: Position,
        unix_ms: u64,
        request: &Bytes,
        before: Before,
        lane: Option<Arc<Semaphore>>,
    ) {
        self.shed(unix_ms);
        let weight = request.len().clamp(LEAST_BYTES, BACKLOG_BYTES) as u32;
        let Ok(_permit) = self.backlog.clone().try_acquire_many_owned(weight) else { return };
        let job = Box::new(Job { before, request: request.clone(), unix_ms, _permit });
        let slot = Arc::new(Slot {
            job: Mutex::new(Some(job)),
            receipt: OnceLock::new(),
            has_finished: Notify::new(),
            lane,
        });
        self.keep(position, slot.clone());
        self.slots.lock().deferred.push_back((unix_ms, slot.clone()));
        _ = self.queue.send(slot);
    }

    /// Gives up the receipts that are stale beside an entry of `unix_ms`.
    fn shed(&self, unix_ms: u64) {
        let next = || {
            let deferred = &mut self.slots.lock().deferred;
            let is_far_behind = deferred.len() > STALE_BEHIND;
            deferred.pop_front_if(|(stamp, slot)| {
                slot.receipt.get().is_some() || is_far_behind && stamp.abs_diff(unix_ms) > STALE_MS
            })
        };
        std::iter::from_fn(next).for_each(|(_, slot)| slot.give_up());
    }

    /// Counts a finished receipt, and forgets the oldest. One that is unfinished holds back the rest.
    fn make_room(&self, bytes: usize) {
        let mut slots = self.slots.lock();
        slots.finished_bytes += bytes;
        while slots.finished_bytes > KEPT_BYTES
            && let Some((_, oldest)) = slots.by_position.front()
            && let Some(bytes) = oldest.receipt.get().map(|it| footprint(it.as_ref()))
        {
            slots.by_position.pop_front();
            slots.finished_bytes = slots.finished_bytes.saturating_sub(bytes);
        }
    }
}

impl ReceiptSink for Receipts {
    fn note_plain(&self, position: Position) {
        self.keep(position, self.plain.clone());
        self.make_room(LEAST_FOOTPRINT);
    }

    /// A quick one is finished at once, which spares waking 2 other threads.
    fn begin(
        &self,
        position: Position,
        unix_ms: u64,
        request: &Bytes,
        changes: &[Op<'_>],
        baseline: &dyn Fn() -> Baseline,
    ) {
        let mut baseline = baseline();
        let Some(receipt) = baseline.quick_receipt(changes, unix_ms) else {
            let is_tuple =
                |it: &Op<'_>| matches!(it, Op::WriteTuple { .. } | Op::DeleteTuple { .. });
            let lane =
                if changes.iter().any(is_tuple) { &self.tuples_lane } else { &self.others_lane };
            let lane = (request.len() <= SHORT_BYTES).then(|| lane.clone());
            return self.defer(position, unix_ms, request, Before::Baseline(baseline.into()), lane);
        };
        let bytes = footprint(Some(&receipt));
        let is_plain = self.plain.finish().as_ref() == Some(&receipt);
        self.keep(position, if is_plain { self.plain.clone() } else { Slot::finished(receipt) });
        self.make_room(bytes);
    }

    fn begin_staged(&self, position: Position, unix_ms: u64, request: &Bytes, before: Fork) {
        self.defer(position, unix_ms, request, Before::Fork(before), None);
    }
}

impl Slot {
    fn finished(receipt: Receipt) -> Arc<Self> {
        Arc::new(Self {
            job: Mutex::new(None),
            receipt: Some(receipt).into(),
            has_finished: Notify::new(),
            lane: None,
        })
    }

    /// Receipts can come faster than the cores work them out. A thread for each would stall every reply.
    async fn finish_in_turn(self: Arc<Self>) -> Option<Receipt> {
        let mut place = None;
        let has_finished = self.has_finished.notified();
        if let Some(lane) = self.lane.clone().filter(|_| self.receipt.get().is_none()) {
            tokio::select! {
                biased;
                () = has_finished => {}
                given = lane.acquire_owned() => place = given.ok(),
                () = sleep(QUEUES_FOR) => return self.receipt.get()?.clone(),
            }
        }
        if let Some(receipt) = self.receipt.get() {
            return receipt.clone();
        }
        let slot = self.clone();
        let finish = move || {
            let _place = place;
            slot.finish().clone()
        };
        spawn_blocking(finish).await.ok()?
    }

    /// Leaves it without a receipt, unless somebody has begun one.
    fn give_up(&self) {
        let job = self.job.try_lock().and_then(|mut job| job.take());
        if job.is_some() {
            self.finish();
        }
    }

    fn finish(&self) -> &Option<Receipt> {
        self.receipt.get_or_init(|| {
            let job = self.job.lock().take()?;
            let request = Request::decode(&job.request).expect("the state machine has read it");
            let baseline = match job.before {
                Before::Baseline(baseline) => *baseline,
                Before::Fork(fork) if fork.shows_receipt(&request) => fork.baseline(&request),
                Before::Fork(_) => return None,
            };
            Some(baseline.receipt(&request.changes, job.unix_ms))
        })
    }
}

/// Roughly the memory that keeping `receipt` takes.
fn footprint(receipt: Option<&Receipt>) -> usize {
    let Some(receipt) = receipt else { return LEAST_FOOTPRINT };
    let Receipt { unchanged, still_allowed, still_denied, reached_nobody, unchecked, .. } = receipt;
    let indices = [unchanged, reached_nobody, unchecked, &receipt.unverified, &receipt.waivable];
    let indices: usize = indices.into_iter().map(Vec::len).sum();
    let path = |finding: &Finding| match finding.because {
        Some(_) => serde_json::to_vec(finding).map_or(0, |json| 2 * json.len()),
        None => 0,
    };
    let findings = still_allowed.iter().chain(still_denied).chain(&receipt.now_allowed);
    let missed = receipt.missed.iter().flat_map(serde_json::to_vec).map(|json| 4 * json.len());
    let unseen = receipt.unseen.iter().flat_map(serde_json::to_vec).map(|json| 2 * json.len());
    let notes: usize = missed.chain(unseen).sum();
    LEAST_FOOTPRINT
        + 4 * indices
        + notes
        + findings.map(|it| size_of::<Finding>() + path(it)).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use inforce_ledger::{Ledger, TupleKey};
    use tokio::task::JoinSet;
    use tokio::time::timeout;

    use super::*;

    /// More than the runtime has threads for.
    const DELETIONS: u64 = 600;

    /// As in a replay, which takes a minute of the log in seconds.
    #[test]
    fn a_receipt_is_given_up_only_when_it_is_both_old_and_behind_many() {
        let ledger = Ledger::new().unwrap();
        let tuple = TupleKey { store: "ehr", user: "ward:4", relation: "ward", object: "chart:1" };
        let request = Request {
            id: "it",
            actor: "root",
            reason: None,
            preconditions: Vec::new(),
            changes: vec![Op::DeleteTuple { tuple, strict: false }],
        };
        let worked_out = |entries: u64, gap_ms: u64| {
            let (queue, _waiting) = mpsc::channel();
            let receipts = Receipts::new(queue);
            let baseline = || ledger.baseline(&request.changes);
            let encoded = request.encode().into();
            for nth in 0..entries {
                receipts.begin(Position(nth), nth * gap_ms, &encoded, &request.changes, &baseline);
            }
            receipts.flush();
            assert!(receipts.are_finished(Position(entries)));
            let slots = receipts.slots.lock();
            let has_one = |(_, slot): &&(Position, Arc<Slot>)| slot.finish().is_some();
            Vec::from_iter(slots.by_position.iter().filter(has_one).map(|it| it.0.0))
        };
        assert_eq!(worked_out(600, 100), Vec::from_iter(499..600));
        assert_eq!(worked_out(600, 10), Vec::from_iter(0..600));
        assert_eq!(worked_out(9, 60_000), Vec::from_iter(0..9));
    }

    #[test]
    fn costly_receipts_hold_up_only_the_replies_that_are_working_them_out() {
        let (queue, _waiting) = mpsc::channel();
        let receipts = Arc::new(Receipts::new(queue));
        let ledger = Ledger::new().unwrap();
        let begin = |position, change| {
            let request = Request {
                id: "it",
                actor: "root",
                reason: None,
                preconditions: Vec::new(),
                changes: vec![change],
            };
            let baseline = || ledger.baseline(&request.changes);
            receipts.begin(position, 0, &request.encode().into(), &request.changes, &baseline);
        };
        let tuple = TupleKey { store: "ehr", user: "ward:4", relation: "ward", object: "chart:1" };
        (0..DELETIONS)
            .for_each(|nth| begin(Position(nth), Op::DeleteTuple { tuple, strict: false }));
        let costly = receipts.slots.lock().by_position.clone();
        begin(Position(DELETIONS), Op::Suspend { subject: "ana" });
        let places = receipts.tuples_lane.available_permits() as u64;

        let runtime = tokio::runtime::Runtime::new().unwrap();
        // Whoever works on one of these takes until the test ends.
        let _endless = Vec::from_iter(costly.iter().map(|(_, slot)| slot.job.lock()));
        let replies = async {
            let mut deletions = JoinSet::new();
            for (position, receipts) in costly.iter().map(|it| (it.0, receipts.clone())) {
                deletions.spawn(async move { receipts.get(position).await });
            }
            for _ in places..DELETIONS {
                assert_eq!(deletions.join_next().await.unwrap().unwrap(), None);
            }
            assert_eq!(receipts.get(Position(DELETIONS)).await.unwrap().changed, 1);
        };
        let in_time = runtime.block_on(async { timeout(30 * QUEUES_FOR, replies).await });
        in_time.expect("the replies are held up");
    }
}
