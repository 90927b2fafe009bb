//! The `Ledger` state machine, and how a log entry changes it: apply, refuse or expire.

use std::io::{self, Read};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::thread;

use inforce_index::{Delta, Verdict, View, WriteError, Writer};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::case::CaseIndex;
use crate::clock::LogClock;
use crate::expiries::Expiries;
use crate::former::{FormerNames, given_up_by};
use crate::fuel::{FUEL_PER_EDGE, Fuel};
use crate::idempotency::{Attempt, FirstOutcome, IdempotencyTable, Key};
use crate::index::Index;
use crate::name_set::NameSet;
use crate::names::Names;
use crate::queries::LongLists;
use crate::reads::edge_of;
use crate::region::new_region;
use crate::request::{Heading, Op, Precondition, Request, Triple};
use crate::reverse::Reverse;
use crate::search_cache::SearchCache;
use crate::size::MOST;
use crate::snapshot::OwnPart;
use crate::stage::{Findings, Stage, Watches};
use crate::stores::Stores;
use crate::{Edition, Effects, Hazard, Journal, Objection, Pin, Snapshot, Sources, Taken};

/// The state that the log adds up to, at one position.
pub struct Ledger {
    position: Position,
    pub(crate) index: Index,
    pub(crate) reverse: Reverse,
    pub(crate) names: Names,
    /// The names' part of the [size](Self::size).
    pub(crate) name_bytes: u64,
    pub(crate) stores: Stores,
    pub(crate) sources: Sources,
    pub(crate) taken: Taken,
    pub(crate) search_cache: SearchCache,
    long_lists: LongLists,
    pub(crate) case_index: CaseIndex,
    pub(crate) former: FormerNames,
    pub(crate) expiries: Expiries,
    clock: LogClock,
    pub(crate) idempotency: IdempotencyTable,
    pub(crate) effects: Effects,
    pub(crate) stage: Option<Stage>,
    pub(crate) watches: Watches,
    /// Kept from a node's first snapshot in layers on.
    pub(crate) journal: Option<Journal>,
    /// That of the entry which is being applied.
    pub(crate) fuel: Option<Arc<Fuel>>,
    pub(crate) edition: Edition,
    /// The leader's wall clock when it appended that entry.
    stamp_ms: u64,
    /// [`MOST`], except in tests.
    pub(crate) most: [(u32, u64); 2],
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
            index: Index::new(new_region()?),
            reverse: Reverse::new(new_region()?),
            names: Names::default(),
            name_bytes: 0,
            stores: Stores::default(),
            sources: Sources::default(),
            taken: Taken::default(),
            search_cache: SearchCache::default(),
            long_lists: LongLists::default(),
            case_index: CaseIndex::default(),
            former: FormerNames::default(),
            expiries: Expiries::default(),
            clock: LogClock::default(),
            idempotency: IdempotencyTable::new(),
            effects: Effects::default(),
            stage: None,
            watches: Watches::default(),
            journal: None,
            fuel: None,
            edition: Edition::CURRENT,
            stamp_ms: 0,
            most: MOST,
        })
    }

    /// A ledger that stays at this position, and can be read on another thread. It copies next to
    /// nothing, and must not be changed. Of the idempotency keys it has only `id` of `actor`.
    pub fn fork(&self, actor: &str, id: &str) -> Self {
        let mut idempotency = IdempotencyTable::new();
        self.idempotency.find(Key::of(actor, id)).inspect(|&it| idempotency.remember(it));
        Self {
            position: self.position,
            index: self.index.fork(),
            reverse: self.reverse.fork(),
            names: self.names.fork(),
            name_bytes: self.name_bytes,
            stores: self.stores.clone(),
            sources: self.sources.clone(),
            taken: self.taken.clone(),
            search_cache: self.search_cache.clone(),
            long_lists: LongLists::default(),
            case_index: self.case_index.fork(),
            former: self.former.clone(),
            expiries: self.expiries.clone(),
            clock: self.clock,
            idempotency,
            effects: Effects::default(),
            stage: self.stage.clone(),
            watches: Watches::default(),
            journal: None,
            fuel: None,
            edition: self.edition.max(Edition::NAMED),
            stamp_ms: 0,
            most: self.most,
        }
    }

    /// Reads what [`Snapshot::write`] wrote, and not a byte more. After a power cut every check
    /// waits for this, so all that the index does not need is done beside it or afterwards.
    pub fn restore(mut from: impl Read) -> Result<Self, Error> {
        let own = OwnPart::read(&mut from)?;
        let position = own.position;
        let index = |from: &mut _| {
            let mut index = new_region()?;
            index.load(from, position).map(|()| index)
        };
        Self::assemble(own, from, index, Reverse::load)
    }

    /// Works out what a snapshot leaves out, while the regions are taken `from` it.
    pub(crate) fn assemble<R>(
        own: OwnPart,
        mut from: R,
        index: impl FnOnce(&mut R) -> Result<Writer, WriteError>,
        reverse: impl FnOnce(R) -> Result<Reverse, WriteError>,
    ) -> Result<Self, Error> {
        let OwnPart {
            position,
            clock,
            name_bytes,
            expiries,
            attempts,
            mentions,
            former,
            mut stores,
            stage,
        } = own;
        thread::scope(|scope| {
            let indexing = scope.spawn(|| IdempotencyTable::of(attempts));
            let index = index(&mut from)?;
            stores.recall_supplied(index.view());
            stores.recall_bindings(index.view());
            let loaded = index.pin();
            let folding = scope.spawn(move || CaseIndex::of(loaded.view()));
            let mut reverse = reverse(from)?;
            reverse.forward = stores.remains.has_sets().then(|| index.pin());
            let names =
                Names::of(mentions, stage.as_ref().map_or(&NameSet::default(), |it| &it.spare));
            let idempotency = indexing.join().expect("indexing the keys cannot fail");
            let mut search_cache = SearchCache::default();
            let effects = Effects::default();
            search_cache.follow(index.view(), &Delta::default());
            let mut case_index = folding.join().expect("folding names cannot fail");
            case_index.note_leavers(index.view(), stage.iter().flat_map(Stage::joins));
            let mut index = Index::new(index);
            index.hide(stage.as_ref().map(|it| &it.hidden));
            Ok(Self {
                position,
                index,
                reverse,
                names,
                name_bytes,
                stores,
                sources: Sources::default(),
                taken: Taken::default(),
                search_cache,
                case_index,
                former,
                long_lists: LongLists::default(),
                expiries,
                clock,
                idempotency,
                effects,
                stage,
                watches: Watches::default(),
                journal: None,
                fuel: None,
                edition: Edition::CURRENT,
                stamp_ms: 0,
                most: MOST,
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
        self.take_effects();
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

    /// The next entry was appended when the leader's wall clock read `unix_ms`.
    pub fn note_stamp(&mut self, unix_ms: u64) {
        self.stamp_ms = unix_ms;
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
        let applied = self.apply_with(position, unix_ms, request, None, |_| ())?;
        Ok(applied.expect("only `apply_with` is for a ledger that has been given fuel"))
    }

    /// The same, with the `findings` of its search if that has been done. If the request applies,
    /// `before` sees the state just before it. If the fuel runs out, nothing happens.
    pub fn apply_with(
        &mut self,
        position: Position,
        unix_ms: u64,
        request: &Request<'_>,
        findings: Option<&Findings>,
        before: impl FnOnce(&Self),
    ) -> Result<Option<(Outcome, Delta)>, Error> {
        self.pass(position);
        let created = request.created(position);
        // An id that this position gives may have been chosen earlier, as by an import.
        let clashes = created.as_ref().is_some_and(|id| self.is_taken(&request.changes[0], id));
        let clash = clashes.then_some(Objection { hazard: Hazard::IdTaken, change: 0 });
        let outcome = clash.map_or(FirstOutcome::Applied, FirstOutcome::refused);
        let attempt = match self.attempt(&request.heading(), outcome) {
            Ok(attempt) if attempt.outcome == FirstOutcome::Applied => attempt,
            other => return Ok(Some((self.conclude(other), Delta::default()))),
        };
        let mut stores = self.stores.clone();
        let mut batch = Batch::new(self.index.view(), &mut self.names, &mut stores, self.edition);
        batch.edition = self.edition;
        let reverse = || self.reverse.pin();
        match (&request.changes[..], findings) {
            ([op], _) if op.stands_alone() => {
                // The limits on a model bound this.
                self.fuel.iter().for_each(|fuel| fuel.close());
                batch.restructure(op, created.as_deref().unwrap_or_default(), unix_ms);
            }
            (changes, Some(findings)) => {
                batch.extend_with(changes, unix_ms, findings.kept(), reverse)
            }
            (changes, None) => batch.extend(changes, unix_ms, reverse),
        }
        let steps = batch.last_steps();
        if let Some(fuel) = &self.fuel {
            if !fuel.spend(steps.len() * FUEL_PER_EDGE) {
                batch.abandon();
                return Ok(None);
            }
            fuel.close();
        }
        let finished = batch.finish_with(&steps);
        before(self);
        self.note_taken(self.taking(request.changes.iter().cloned(), position));
        self.stores = stores;
        self.give_up(given_up_by(&request.changes));
        let applied = (self.conclude(Ok(attempt)), self.publish(finished)?);
        self.remember_deactivations(&request.changes);
        Ok(Some(applied))
    }

    /// Applies the changes of an [opening](Self::opening), which has no idempotency key here.
    pub fn open(
        &mut self,
        position: Position,
        unix_ms: u64,
        changes: &[Op<'_>],
    ) -> Result<Delta, Error> {
        self.pass(position);
        let mut batch =
            Batch::new(self.index.view(), &mut self.names, &mut self.stores, self.edition);
        batch.extend(changes, unix_ms, || self.reverse.pin());
        let finished = batch.finish();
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
        let outcome = self.refuse_heading(position, &request.heading(), objection);
        if outcome.must_wait() && objection.hazard == Hazard::Copying {
            self.start_copying(&request.changes);
        }
        outcome
    }

    /// The same for a request that changes no model.
    pub fn refuse_heading(
        &mut self,
        position: Position,
        heading: &Heading<'_>,
        objection: Objection,
    ) -> Outcome {
        self.pass(position);
        if objection.hazard.is_passing() && self.idempotency.find(heading.key).is_none() {
            return Outcome::Refused(objection);
        }
        self.judge(heading, FirstOutcome::refused(objection))
    }

    /// Turns `request` down with an `outcome` that it has had before, whatever the state now says.
    pub fn decline(
        &mut self,
        position: Position,
        request: &Request<'_>,
        outcome: Outcome,
    ) -> Outcome {
        if let Outcome::Refused(objection) = outcome {
            return self.refuse(position, request, objection);
        }
        self.pass(position);
        let Outcome::PreconditionFailed { index } = outcome else { return outcome };
        let heading = Heading { preconditions: &[], ..request.heading() };
        self.judge(&heading, FirstOutcome::PreconditionFailed(index as u16))
    }

    /// Whether the key of `request` is remembered.
    pub fn has_key_of(&self, request: &Request<'_>) -> bool {
        self.idempotency.find(request.key()).is_some()
    }

    /// The outcome that a request with this key has had, if that is still remembered.
    pub fn recall(&self, heading: &Heading<'_>) -> Option<Outcome> {
        self.idempotency.find(heading.key).map(|first| first.repeated(heading.fingerprint))
    }

    /// The outcome that the request would have at the next position. Nothing is remembered.
    pub fn dry_run(&self, request: &Request<'_>, objection: Option<Objection>) -> Outcome {
        if let Some(first) = self.idempotency.find(request.key()) {
            return first.repeated(request.fingerprint());
        }
        let objection = objection.filter(|it| it.hazard != Hazard::Copying);
        let outcome = objection.map_or(FirstOutcome::Applied, FirstOutcome::refused);
        self.unless_precondition_fails(&request.preconditions, outcome)
            .rejection()
            .unwrap_or(Outcome::Applied)
    }

    /// The Unix time, in milliseconds, of the first expiry that has not been applied.
    pub fn next_expiry(&self) -> Option<u64> {
        self.expiries.next(self.index.view().clock())
    }

    /// Revokes all the grants that are due at `unix_ms`.
    pub fn expire(&mut self, position: Position, unix_ms: u64) -> Result<Delta, Error> {
        self.pass(position);
        let mut batch =
            Batch::new(self.index.view(), &mut self.names, &mut self.stores, self.edition);
        batch.expire(&self.expiries, unix_ms);
        let finished = batch.finish();
        self.publish(finished)
    }

    /// Has each entry remove at most `limit` edges unasked, and leave more to the [sweep](Self::sweep),
    /// so that a test's small removals go the way of large ones. Snapshots keep the limit.
    pub fn limit_removals(&mut self, limit: NonZeroUsize) {
        self.stores.remains.limit = limit.get();
    }

    /// What the last position added and removed. It can be taken once.
    pub fn take_effects(&mut self) -> Effects {
        self.effects.people.append(&mut self.case_index.made_people);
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
            former: self.former.clone(),
        }
    }

    /// The whole ledger. Taking it copies next to nothing, and waits for nothing.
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
            former: self.former.clone(),
            stage: self.stage.clone(),
        }
    }

    /// Decides the request's outcome, and stores it under the idempotency key. The outcome is
    /// `outcome` if the key is new and the preconditions hold.
    pub(crate) fn judge(&mut self, heading: &Heading<'_>, outcome: FirstOutcome) -> Outcome {
        let attempt = self.attempt(heading, outcome);
        self.conclude(attempt)
    }

    /// The first half of that. It fails with what a repeat is told, or a request that must wait.
    fn attempt(
        &mut self,
        heading: &Heading<'_>,
        outcome: FirstOutcome,
    ) -> Result<Attempt, Outcome> {
        let log_seconds = self.clock.seconds();
        self.idempotency.forget_old(log_seconds);
        if let Some(outcome) = self.recall(heading) {
            return Err(outcome);
        }
        let Heading { key, fingerprint, preconditions } = *heading;
        if self.edition >= Edition::Third && self.awaits_expiry(preconditions) {
            return Err(Outcome::Refused(Objection { hazard: Hazard::Expiring, change: 0 }));
        }
        let outcome = self.unless_precondition_fails(preconditions, outcome);
        Ok(Attempt { key, fingerprint, position: self.position, log_seconds, outcome })
    }

    fn conclude(&mut self, attempt: Result<Attempt, Outcome>) -> Outcome {
        match attempt {
            Ok(attempt) => {
                self.idempotency.remember(attempt);
                attempt.outcome.rejection().unwrap_or(Outcome::Applied)
            }
            Err(repeated) => repeated,
        }
    }

    /// Whether the first precondition that may fail is about a grant whose time has passed, and whose
    /// expiry is yet to come.
    fn awaits_expiry(&self, preconditions: &[Precondition<'_>]) -> bool {
        let view = self.index.view();
        let is_due = |wanted: &Precondition<'_>| {
            let grant = edge_of(view, wanted.grant).filter(|&it| view.contains(it));
            grant.and_then(|it| view.expiry(it)).is_some_and(|it| it <= self.stamp_ms)
        };
        let first_due = preconditions.iter().position(is_due);
        first_due.is_some_and(|it| first_failure(view, &preconditions[..it]).is_none())
    }

    fn unless_precondition_fails(
        &self,
        preconditions: &[Precondition<'_>],
        or: FirstOutcome,
    ) -> FirstOutcome {
        first_failure(self.index.view(), preconditions).map_or(or, FirstOutcome::PreconditionFailed)
    }
}

fn first_failure(view: View<'_>, preconditions: &[Precondition<'_>]) -> Option<u16> {
    let exists = |grant| edge_of(view, grant).is_some_and(|edge| view.contains(edge));
    let index = preconditions.iter().position(|wanted| exists(wanted.grant) != wanted.exists)?;
    Some(index.try_into().unwrap_or(u16::MAX))
}
