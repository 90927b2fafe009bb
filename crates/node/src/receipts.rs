//! Works out each write's receipt beside the log, and keeps the recent ones for retries.
//!
//! Every node does so for every write, since a retry may come to any node. Receipts are no part of
//! the replicated state: a node that lacks one says so.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock, Weak, mpsc};

use bytes::Bytes;
use inforce_api::{Finding, MAX_REQUEST_BYTES, Receipt};
use inforce_index::UsualPriority;
use inforce_ledger::{Baseline, Op, Request};
use inforce_protocol::Position;
use inforce_state::ReceiptSink;
use inforce_state::stage::Fork;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;

/// The requests that may wait for their receipts. The log never waits, so further ones get none.
const BACKLOG_BYTES: usize = 4 * MAX_REQUEST_BYTES;

/// Each waiting request pins the index, so at most 8,192 may wait however small they are.
const LEAST_BYTES: usize = 32 << 10;

/// The thread takes the node's raised priority back for a request of up to this size. A reply waits for
/// a receipt that has been begun, however long a full machine keeps the thread from its core.
const SHORT_BYTES: usize = 2 << 20;

/// The memory for finished receipts: about 260,000 plain ones, or 8 minutes at 500 writes/s.
const KEPT_BYTES: usize = 64 << 20;
const LEAST_FOOTPRINT: usize = 256;

/// The recent receipts, by position.
pub(crate) struct Receipts {
    slots: Mutex<Slots>,
    backlog: Arc<Semaphore>,
    /// The receipt of one change that did just what it says, which most writes share.
    plain: Arc<Slot>,
    /// Bounded by `backlog`.
    queue: mpsc::Sender<Arc<Slot>>,
}

#[derive(Default)]
struct Slots {
    /// In the order of their positions.
    by_position: VecDeque<(Position, Arc<Slot>)>,
    finished_bytes: usize,
}

/// One receipt. Whoever wants it first works it out, so no reply queues behind a costly receipt.
struct Slot {
    job: Mutex<Option<Box<Job>>>,
    /// A staged request may turn out to have none.
    receipt: OnceLock<Option<Receipt>>,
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
    /// Starts a thread, which ends when the last clone is dropped.
    pub(crate) fn start() -> io::Result<Arc<Self>> {
        let (queue, waiting) = mpsc::channel::<Arc<Slot>>();
        let backlog = Arc::new(Semaphore::new(BACKLOG_BYTES));
        let plain = Slot::finished(Receipt { changed: 1, ..Receipt::default() });
        let receipts = Arc::new(Self { slots: Mutex::default(), backlog, plain, queue });
        let weak = Arc::downgrade(&receipts);
        std::thread::Builder::new().name("receipts".into()).spawn(move || {
            let mut priority = Some(UsualPriority::take());
            for slot in waiting {
                let bytes = slot.job.lock().as_ref().map(|job| job.request.len());
                priority.take_if(|_| bytes.is_some_and(|it| it <= SHORT_BYTES));
                let bytes = footprint(slot.finish().as_ref());
                priority.get_or_insert_with(UsualPriority::take);
                Weak::upgrade(&weak).inspect(|receipts| receipts.make_room(bytes));
            }
        })?;
        Ok(receipts)
    }

    /// The receipt of a write that this node has applied, if the node still has it.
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
            None => spawn_blocking(move || slot.finish().clone()).await.ok()?,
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
    fn defer(&self, position: Position, unix_ms: u64, request: &Bytes, before: Before) {
        let weight = request.len().clamp(LEAST_BYTES, BACKLOG_BYTES) as u32;
        let Ok(_permit) = self.backlog.clone().try_acquire_many_owned(weight) else { return };
        let job = Box::new(Job { before, request: request.clone(), unix_ms, _permit });
        let slot = Arc::new(Slot { job: Mutex::new(Some(job)), receipt: OnceLock::new() });
        self.keep(position, slot.clone());
        _ = self.queue.send(slot);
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
            return self.defer(position, unix_ms, request, Before::Baseline(baseline.into()));
        };
        let bytes = footprint(Some(&receipt));
        let is_plain = self.plain.finish().as_ref() == Some(&receipt);
        self.keep(position, if is_plain { self.plain.clone() } else { Slot::finished(receipt) });
        self.make_room(bytes);
    }

    fn begin_staged(&self, position: Position, unix_ms: u64, request: &Bytes, before: Fork) {
        self.defer(position, unix_ms, request, Before::Fork(before));
    }
}

impl Slot {
    fn finished(receipt: Receipt) -> Arc<Self> {
        Arc::new(Self { job: Mutex::new(None), receipt: Some(receipt).into() })
    }

    fn finish(&self) -> &Option<Receipt> {
        self.receipt.get_or_init(|| {
            let job = self.job.lock().take().expect("only the first caller gets here");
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
    let indices =
        unchanged.len() + reached_nobody.len() + unchecked.len() + receipt.unverified.len();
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
