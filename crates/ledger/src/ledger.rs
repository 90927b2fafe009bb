//! The `Ledger` state machine, and how a log entry changes it: apply, refuse or expire.

use std::io::{self, Read};
use std::num::NonZeroUsize;
use std::thread;

use inforce_index::{Delta, Verdict, View, WriteError, Writer};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::case::CaseIndex;
use crate::clock::LogClock;
use crate::expiries::Expiries;
use crate::idempotency::{Attempt, FirstOutcome, IdempotencyTable};
use crate::names::Names;
use crate::parents::Parents;
use crate::queries::LongLists;
use crate::reads::edge_of;
use crate::region::new_region;
use crate::request::{Op, Precondition, Request, Triple};
use crate::reverse::Reverse;
use crate::search_cache::SearchCache;
use crate::size::name_bytes_after;
use crate::snapshot::OwnPart;
use crate::stores::Stores;
use crate::{Effects, Hazard, Objection, Pin, Snapshot, Threads};

/// The state that the log adds up to, at one position.
pub struct Ledger {
    position: Position,
    pub(crate) index: Writer,
    pub(crate) reverse: Reverse,
    pub(crate) parents: Parents,
    pub(crate) names: Names,
    /// The names' part of the [size](Self::size).
    pub(crate) name_bytes: u64,
    pub(crate) stores: Stores,
    search_cache: SearchCache,
    long_lists: LongLists,
    pub(crate) case_index: CaseIndex,
    pub(crate) expiries: Expiries,
    clock: LogClock,
    pub(crate) idempotency: IdempotencyTable,
    effects: Effects,
}

/// The outcome of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Its changes were made at its own position.
    Applied,
    /// The changes had been made already, under the same idempotency key.
    Repeated {
        /// The log position.
        first: Position,
    },
    /// The idempotency key was used before, for other changes or preconditions.
    IdConflict,
    /// A precondition did not hold, now or at the first attempt under this id.
    PreconditionFailed {
        /// The first one that failed, counted from 0.
        index: u32,
    },
    /// One of its changes was refused, now or at the first attempt under this id.
    Refused(Objection),
}

/// A fatal error: the ledger must not be used afterwards.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The index ran out of memory, or its part of a snapshot is damaged.
    #[error(transparent)]
    Index(#[from] WriteError),
    /// The rest of a snapshot is damaged, or could not be read.
    #[error("cannot read the snapshot: {0}")]
    Snapshot(#[from] io::Error),
}

impl Ledger {
    /// The state before the log's first entry.
    pub fn new() -> Result<Self, Error> {
        Self::with_regions(new_region)
    }

    /// The same, in regions of the caller's making.
    pub fn with_regions(
        new_region: impl Fn() -> Result<Writer, WriteError>,
    ) -> Result<Self, Error> {
        Ok(Self {
            position: Position::ZERO,
            index: new_region()?,
            reverse: Reverse::new(new_region()?),
            parents: Parents::default(),
            names: Names::default(),
            name_bytes: 0,
            stores: Stores::default(),
            search_cache: SearchCache::default(),
            long_lists: LongLists::default(),
            case_index: CaseIndex::default(),
            expiries: Expiries::default(),
            clock: LogClock::default(),
            idempotency: IdempotencyTable::new(),
            effects: Effects::default(),
        })
    }

    /// Reads what [`Snapshot::write`] wrote, and not a byte more. After a power cut every check
    /// waits for this, so all that the index does not need is done beside it or afterwards.
    pub fn restore(mut from: impl Read) -> Result<Self, Error> {
        let OwnPart { position, clock, name_bytes, expiries, attempts, mentions, mut stores } =
            OwnPart::read(&mut from)?;
        thread::scope(|scope| {
            let indexing = scope.spawn(|| IdempotencyTable::of(attempts));
            let mut index = new_region()?;
            index.load(&mut from, position)?;
            stores.recall_supplied(index.view());
            let loaded = index.pin();
            let counting = scope.spawn(move || Parents::of(loaded.view()));
            let loaded = index.pin();
            let folding = scope.spawn(move || CaseIndex::of(loaded.view()));
            let mut reverse = Reverse::load(from)?;
            reverse.forward = stores.remains.has_sets().then(|| index.pin());
            let parents = counting.join().expect("counting children cannot fail");
            let names = Names::of(mentions);
            let idempotency = indexing.join().expect("indexing the keys cannot fail");
            let mut search_cache = SearchCache::default();
            let effects = Effects::default();
            search_cache.follow(index.view(), &Delta::default());
            Ok(Self {
                position,
                index,
                reverse,
                parents,
                names,
                name_bytes,
                stores,
                search_cache,
                long_lists: LongLists::default(),
                case_index: folding.join().expect("folding names cannot fail"),
                expiries,
                clock,
                idempotency,
                effects,
            })
        })
    }

    /// The last position applied.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Moves on to an entry that changes nothing here.
    pub fn pass(&mut self, position: Position) {
        assert!(position > self.position, "{position} does not come after {}", self.position);
        self.position = position;
        self.effects = Effects::default();
    }

    /// The log's clock, which ages idempotency keys. It never goes back, and runs slow in a quiet log.
    pub fn log_seconds(&self) -> u32 {
        self.clock.seconds()
    }

    /// Ages the idempotency keys. The next entry was stamped in the leader's run `run_id`, when
    /// that leader's monotonic clock read `steady_ms`.
    pub fn tick(&mut self, run_id: u64, steady_ms: u64) {
        self.clock.observe(run_id, steady_ms);
    }

    /// Applies a request that the leader appended when its wall clock read `unix_ms`.
    ///
    /// # Panics
    /// If there is an [objection](Self::objection) to its change to a store or a model.
    pub fn apply(
        &mut self,
        position: Position,
        unix_ms: u64,
        request: &Request<'_>,
    ) -> Result<(Outcome, Delta), Error> {
        self.apply_on(Threads::One, position, unix_ms, request, || ())
    }

    /// The same on so many `threads`. If the request applies, `meanwhile` runs while the index takes
    /// it in.
    pub fn apply_on(
        &mut self,
        threads: Threads,
        position: Position,
        unix_ms: u64,
        request: &Request<'_>,
        meanwhile: impl FnOnce() + Send,
    ) -> Result<(Outcome, Delta), Error> {
        self.pass(position);
        let created = request.created(position);
        // An id that this position gives may have been chosen earlier, as by an import.
        let clashes = created.as_ref().is_some_and(|id| self.is_taken(&request.changes[0], id));
        let clash = clashes.then_some(Objection { hazard: Hazard::IdTaken, change: 0 });
        let outcome =
            self.judge(request, clash.map_or(FirstOutcome::Applied, FirstOutcome::refused));
        if outcome != Outcome::Applied {
            return Ok((outcome, Delta::default()));
        }
        let mut batch = Batch::new(self.index.view(), &mut self.names, &mut self.stores);
        batch.threads = threads;
        match &request.changes[..] {
            [op] if op.stands_alone() => {
                batch.restructure(op, created.as_deref().unwrap_or_default(), unix_ms);
            }
            changes => batch.extend(changes, unix_ms, || self.reverse.pin()),
        }
        let finished = batch.finish(&mut self.expiries);
        Ok((outcome, self.publish_on(threads, finished, meanwhile)?))
    }

    /// Applies the changes of an [opening](Self::opening), which has no idempotency key here.
    pub fn open(
        &mut self,
        position: Position,
        unix_ms: u64,
        changes: &[Op<'_>],
    ) -> Result<Delta, Error> {
        self.pass(position);
        let mut batch = Batch::new(self.index.view(), &mut self.names, &mut self.stores);
        batch.extend(changes, unix_ms, || self.reverse.pin());
        let finished = batch.finish(&mut self.expiries);
        self.publish(finished)
    }

    /// Whether a check at this position would be allowed.
    pub fn allows(&self, check: Triple<'_>) -> bool {
        let view = self.index.view();
        let verdict = edge_of(view, check).map(|it| view.decide(it.from, it.action, it.to));
        matches!(verdict, Some(Verdict::Granted(_)))
    }

    /// Refuses a request for an [objection](Self::objection), unless its id has an outcome already.
    pub fn refuse(
        &mut self,
        position: Position,
        request: &Request<'_>,
        objection: Objection,
    ) -> Outcome {
        self.pass(position);
        if objection.hazard.is_passing() && self.idempotency.find(request.key()).is_none() {
            if objection.hazard == Hazard::Copying {
                self.start_copying(&request.changes);
            }
            return Outcome::Refused(objection);
        }
        self.judge(request, FirstOutcome::refused(objection))
    }

    /// The outcome that the request would have at the next position. Nothing is remembered.
    pub fn dry_run(&self, request: &Request<'_>, objection: Option<Objection>) -> Outcome {
        if let Some(first) = self.idempotency.find(request.key()) {
            return first.repeated(request.fingerprint());
        }
        let objection = objection.filter(|it| it.hazard != Hazard::Copying);
        let outcome = objection.map_or(FirstOutcome::Applied, FirstOutcome::refused);
        self.unless_precondition_fails(request, outcome).rejection().unwrap_or(Outcome::Applied)
    }

    /// Where this very request was applied, if its id is still remembered.
    pub fn applied_at(&self, request: &Request<'_>) -> Option<Position> {
        let first = self.idempotency.find(request.key())?;
        (first.outcome == FirstOutcome::Applied && first.fingerprint == request.fingerprint())
            .then_some(first.position)
    }

    /// The Unix time, in milliseconds, of the first expiry that has not been applied.
    pub fn next_expiry(&self) -> Option<u64> {
        self.expiries.next(self.index.view().clock())
    }

    /// Revokes all the grants that are due at `unix_ms`.
    pub fn expire(&mut self, position: Position, unix_ms: u64) -> Result<Delta, Error> {
        self.pass(position);
        let mut batch = Batch::new(self.index.view(), &mut self.names, &mut self.stores);
        batch.expire(&self.expiries, unix_ms);
        let finished = batch.finish(&mut self.expiries);
        self.publish(finished)
    }

    /// Has each entry remove at most `limit` edges unasked, and leave more to the [sweep](Self::sweep),
    /// so that a test's small removals go the way of large ones. Snapshots keep the limit.
    pub fn limit_removals(&mut self, limit: NonZeroUsize) {
        self.stores.remains.limit = limit.get();
    }

    /// What the last position added and removed. It can be taken once.
    pub fn take_effects(&mut self) -> Effects {
        std::mem::take(&mut self.effects)
    }

    /// The state at this position, for as long as the pin lives. Taking one copies nothing.
    pub fn pin(&self) -> Pin {
        self.pin_with(self.reverse.pin())
    }

    pub(crate) fn pin_with(&self, reverse: inforce_index::Pinned) -> Pin {
        Pin {
            position: self.position,
            index: self.index.pin(),
            reverse,
            long_lists: self.long_lists.clone(),
            search_cache: self.search_cache.clone(),
            stores: self.stores.clone(),
        }
    }

    /// The whole ledger. Taking it copies 4 bytes for each name, and waits for nothing: a snapshot
    /// follows most large requests, while the reverse index is still catching up with them.
    pub fn snapshot(&self) -> Snapshot {
        let attempts = self.idempotency.attempts().clone();
        let mentions = self.names.mentions();
        Snapshot {
            position: self.position,
            index: self.index.pin(),
            reverse: self.reverse.pin_later(),
            stores: self.stores.clone(),
            clock: self.clock,
            name_bytes: self.name_bytes,
            expiries: self.expiries.by_grant().clone(),
            attempts,
            mentions,
        }
    }

    /// Decides the request's outcome, and stores it under the idempotency key. The outcome is
    /// `outcome` if the key is new and the preconditions hold.
    fn judge(&mut self, request: &Request<'_>, outcome: FirstOutcome) -> Outcome {
        let log_seconds = self.clock.seconds();
        self.idempotency.forget_old(log_seconds);
        let key = request.key();
        let fingerprint = request.fingerprint();
        if let Some(first) = self.idempotency.find(key) {
            return first.repeated(fingerprint);
        }
        let position = self.position;
        let outcome = self.unless_precondition_fails(request, outcome);
        self.idempotency.remember(Attempt { key, fingerprint, position, log_seconds, outcome });
        outcome.rejection().unwrap_or(Outcome::Applied)
    }

    fn unless_precondition_fails(&self, request: &Request<'_>, or: FirstOutcome) -> FirstOutcome {
        let failed = first_failure(self.index.view(), &request.preconditions);
        failed.map_or(or, FirstOutcome::PreconditionFailed)
    }

    pub(crate) fn publish(&mut self, finished: (Delta, Effects)) -> Result<Delta, Error> {
        self.publish_on(Threads::One, finished, || ())
    }

    fn publish_on(
        &mut self,
        threads: Threads,
        (delta, effects): (Delta, Effects),
        meanwhile: impl FnOnce() + Send,
    ) -> Result<Delta, Error> {
        let before = effects.implies_any().then(|| self.index.pin());
        if delta.is_empty() {
            meanwhile();
        } else {
            let view = self.index.view();
            let count = || name_bytes_after(self.name_bytes, view, &delta);
            let (name_bytes, encoded) = threads.join(count, || delta.encode());
            self.name_bytes = name_bytes;
            let freed = self.case_index.freed_by(view, &delta);
            let aside = || {
                meanwhile();
                self.case_index.follow(&delta, &freed);
                self.parents.follow(delta.edges());
                self.reverse.follow(&delta)
            };
            let (reverse, index) =
                threads.join(aside, || self.index.apply(&encoded, self.position));
            index.and(reverse)?;
            self.search_cache.follow(self.index.view(), &delta);
            self.case_index.note_leavers(self.index.view(), &delta);
        }
        self.reverse.forward = self.stores.remains.has_sets().then(|| self.index.pin());
        let states = before.map(|before| [before, self.index.pin()]);
        self.effects = Effects { states, ..effects };
        Ok(delta)
    }
}

fn first_failure(view: View<'_>, preconditions: &[Precondition<'_>]) -> Option<u16> {
    let exists = |grant| edge_of(view, grant).is_some_and(|edge| view.contains(edge));
    let index = preconditions.iter().position(|wanted| exists(wanted.grant) != wanted.exists)?;
    Some(index.try_into().unwrap_or(u16::MAX))
}
