//! Works out each write's receipt beside the log, and keeps the recent ones for retries.
//!
//! Every node does so for every write, since a retry may come to any node. Receipts are no part of
//! the replicated state: a node that lacks one says so.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock, Weak, mpsc};

use bytes::Bytes;
use inforce_api::{Finding, MAX_REQUEST_BYTES, Receipt};
use inforce_index::UsualPriority;
use inforce_ledger::{Baseline, Op, Request};
use inforce_protocol::Position;
use inforce_state::ReceiptSink;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;

use crate::right_of_way::RightOfWay;

/// The requests that may wait for their receipts. The log never waits, so further ones get none.
const BACKLOG_BYTES: usize = 4 * MAX_REQUEST_BYTES;

/// Each waiting request pins the index, so at most 8,192 may wait however small they are.
const LEAST_BYTES: usize = 32 << 10;

/// The memory for finished receipts: about 260,000 plain ones, or 8 minutes at 500 writes/s.
const KEPT_BYTES: usize = 64 << 20;

/// The recent receipts, by position.
pub(crate) struct Receipts {
    slots: Mutex<Slots>,
    backlog: Arc<Semaphore>,
    /// Bounded by `backlog`.
    queue: mpsc::Sender<Task>,
}

enum Task {
    Finish(Arc<Slot>),
    GiveWay(RightOfWay),
}

#[derive(Default)]
struct Slots {
    by_position: BTreeMap<Position, Arc<Slot>>,
    finished_bytes: usize,
}

/// One receipt. Whoever wants it first works it out, so no reply queues behind a costly receipt.
struct Slot {
    job: Mutex<Option<Box<Job>>>,
    receipt: OnceLock<Receipt>,
}

struct Job {
    baseline: Baseline,
    request: Bytes,
    unix_ms: u64,
    _permit: OwnedSemaphorePermit,
}

impl Receipts {
    /// Starts a thread, which ends when the last clone is dropped.
    pub(crate) fn start() -> io::Result<Arc<Self>> {
        let (queue, waiting) = mpsc::channel();
        let backlog = Arc::new(Semaphore::new(BACKLOG_BYTES));
        let receipts = Arc::new(Self { slots: Mutex::default(), backlog, queue });
        let weak = Arc::downgrade(&receipts);
        std::thread::Builder::new().name("receipts".into()).spawn(move || {
            let _priority = UsualPriority::take();
            for task in waiting {
                match task {
                    Task::Finish(slot) => {
                        let bytes = footprint(slot.finish());
                        Weak::upgrade(&weak).inspect(|receipts| receipts.make_room(bytes));
                    }
                    Task::GiveWay(right) => right.give_way(),
                }
            }
        })?;
        Ok(receipts)
    }

    /// Has the thread put off the receipts that are begun from now on, while `right` holds.
    pub(crate) fn give_way(&self, right: RightOfWay) {
        _ = self.queue.send(Task::GiveWay(right));
    }

    /// The receipt of a write that this node has applied, if the node still has it.
    pub(crate) async fn get(&self, position: Position) -> Option<Receipt> {
        let slot = self.slots.lock().by_position.get(&position)?.clone();
        match slot.receipt.get() {
            Some(receipt) => Some(receipt.clone()),
            None => spawn_blocking(move || slot.finish().clone()).await.ok(),
        }
    }

    /// Waits for every receipt that has been begun.
    pub(crate) fn flush(&self) {
        let slots = self.slots.lock();
        let waiting = (BACKLOG_BYTES - self.backlog.available_permits()) / LEAST_BYTES;
        let unfinished = slots.by_position.values().rev().filter(|it| it.receipt.get().is_none());
        let unfinished = Vec::from_iter(unfinished.take(waiting).cloned());
        drop(slots);
        unfinished.iter().for_each(|slot| _ = slot.finish());
    }

    /// Whether every receipt that has been begun up to `through` is finished.
    pub(crate) fn are_finished(&self, through: Position) -> bool {
        let slots = self.slots.lock();
        slots.by_position.range(..=through).rev().all(|(_, slot)| slot.receipt.get().is_some())
    }

    /// Counts a finished receipt, and forgets the oldest. One that is unfinished holds back the rest.
    fn make_room(&self, bytes: usize) {
        let mut slots = self.slots.lock();
        slots.finished_bytes += bytes;
        while slots.finished_bytes > KEPT_BYTES
            && let Some(oldest) = slots.by_position.first_entry()
            && let Some(bytes) = oldest.get().receipt.get().map(footprint)
        {
            oldest.remove();
            slots.finished_bytes = slots.finished_bytes.saturating_sub(bytes);
        }
    }
}

impl ReceiptSink for Receipts {
    /// A quick one is finished at once, which spares waking 2 other threads.
    fn begin(
        &self,
        position: Position,
        unix_ms: u64,
        request: &Bytes,
        changes: &[Op<'_>],
        baseline: &dyn Fn() -> Baseline,
    ) {
        let weight = request.len().clamp(LEAST_BYTES, BACKLOG_BYTES) as u32;
        let Ok(_permit) = self.backlog.clone().try_acquire_many_owned(weight) else { return };
        let mut baseline = baseline();
        if let Some(receipt) = baseline.quick_receipt(changes, unix_ms) {
            let bytes = footprint(&receipt);
            let slot = Slot { job: Mutex::new(None), receipt: receipt.into() };
            self.slots.lock().by_position.insert(position, Arc::new(slot));
            return self.make_room(bytes);
        }
        let job = Box::new(Job { baseline, request: request.clone(), unix_ms, _permit });
        let slot = Arc::new(Slot { job: Mutex::new(Some(job)), receipt: OnceLock::new() });
        self.slots.lock().by_position.insert(position, slot.clone());
        _ = self.queue.send(Task::Finish(slot));
    }
}

impl Slot {
    fn finish(&self) -> &Receipt {
        self.receipt.get_or_init(|| {
            let job = self.job.lock().take().expect("only the first caller gets here");
            let request = Request::decode(&job.request).expect("the state machine has read it");
            job.baseline.receipt(&request.changes, job.unix_ms)
        })
    }
}

/// Roughly the memory that keeping `receipt` takes.
fn footprint(receipt: &Receipt) -> usize {
    let Receipt { unchanged, still_allowed, still_denied, reached_nobody, unchecked, .. } = receipt;
    let indices =
        unchanged.len() + reached_nobody.len() + unchecked.len() + receipt.unverified.len();
    let path = |finding: &Finding| match finding.because {
        Some(_) => serde_json::to_vec(finding).map_or(0, |json| 2 * json.len()),
        None => 0,
    };
    let findings = still_allowed.iter().chain(still_denied).chain(&receipt.now_allowed);
    let missed = serde_json::to_vec(&receipt.missed).map_or(0, |json| 4 * json.len());
    256 + 4 * indices + missed + findings.map(|it| size_of::<Finding>() + path(it)).sum::<usize>()
}
