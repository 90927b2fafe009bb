//! What a node's handlers and its leader do around the state machine, one request at a time.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::Path;
use std::{io, mem};

use bytes::Bytes;
use inforce_api::{Administration, AuditEntry, Problem, Receipt, RequestId, Ulid, WriteRequest};
use inforce_audit::{Reader, SegmentStore, Trail};
use inforce_index::Delta;
use inforce_ledger::{Outcome, Pin, Request};
use inforce_protocol::{Head, Position, Range};
use inforce_rights::{Act, Actor, Refusal};
use inforce_scim::{Operation, Resource};
use inforce_standalone::{Answer, Applied, Entry, Progress, Standalone, declined};
use serde::de::DeserializeOwned;
use serde_json::json;

use super::jobs::Follower;
use super::read;

/// The state and the audit trail of a cluster of one.
pub(crate) struct Node {
    pub(crate) machine: Standalone,
    trail: Trail,
    segments: SegmentStore,
    /// What the caches have yet to be sent.
    delta: Delta,
    /// In place of that, once it [cuts ranges](Self::cut_ranges): the last head, and the range up to it.
    ranges: Option<(Head, Option<Range>)>,
    /// What each request gets, if it is counted.
    pub(crate) fuel: Option<u32>,
    /// How many have run out of it.
    pub(crate) jobs: u64,
    follower: Option<Follower>,
    pub(crate) keeps_log: bool,
    /// The entries of this history that have decided nothing, and those that have applied a write.
    pub(crate) idle_entries: Vec<Position>,
    pub(crate) writes: Vec<Position>,
    /// The sweeps among the idle entries.
    pub(super) idle_sweeps: Vec<Position>,
    /// Where a sweep's record was at first, if the skip of an earlier sweep has made it later.
    pub(crate) first_swept_at: BTreeMap<Position, Position>,
}

/// A write that has applied, or that would.
pub(crate) struct Written {
    pub(crate) receipt: Receipt,
    /// The id of the store or the model that it created.
    pub(crate) created: Option<Ulid>,
}

impl Node {
    pub(crate) fn new(now_ms: u64) -> Self {
        Self {
            machine: Standalone::new(now_ms),
            trail: Trail::default(),
            // A history is too short to fill a segment of the trail, so none is ever written.
            segments: SegmentStore::at(Path::new("/dev/null")),
            delta: Delta::default(),
            ranges: None,
            fuel: None,
            jobs: 0,
            follower: None,
            keeps_log: false,
            idle_entries: Vec::new(),
            writes: Vec::new(),
            idle_sweeps: Vec::new(),
            first_swept_at: BTreeMap::new(),
        }
    }

    /// Keeps each entry from now on, and logs each refusal, so that an entry can be skipped.
    pub(crate) fn keep_log(&mut self) -> io::Result<()> {
        self.keeps_log = true;
        self.machine.keep_log(&self.trail)
    }

    /// The first leader of a history that has all entries but the `skipped` one.
    pub(super) fn refounded(&self, skipped: Option<Position>) -> io::Result<Self> {
        let replayed = skipped.map(|it| self.machine.without(it, &self.segments)).transpose()?;
        let found = || match &replayed {
            Some((machine, trail)) => machine.refounded(trail),
            None => self.machine.refounded(&self.trail),
        };
        let (machine, trail) = found()?;
        let follower: Option<Follower> = Some(Follower::of(found()?.0));
        let mut node: Self =
            Self { machine, trail, follower, fuel: self.fuel, ..Self::new(self.machine.now_ms) };
        if self.ranges.is_some() {
            node.cut_ranges();
        }
        node.keep_log()?;
        node.elect();
        node.first_swept_at = self.first_swept_at.clone();
        // Each later sweep then does the work of the one before it.
        if skipped.is_some_and(|it| self.idle_sweeps.contains(&it)) {
            for (old, new) in self.own_records()?.into_iter().zip(node.own_records()?) {
                if old.effects == new.effects && old.position < new.position {
                    node.first_swept_at.insert(new.position, old.position);
                }
            }
        }
        Ok(node)
    }

    /// The records that no request has made, oldest first.
    fn own_records(&self) -> io::Result<Vec<AuditEntry>> {
        let query = json!({"actor": "inforce", "oldest_first": true, "limit": 1_000});
        Ok(self.trail().search(&read(&query)).map_err(io::Error::other)?.entries)
    }

    /// S1: logs that the last entry has turned `request` down, if its `reply` says so.
    pub(super) fn note_outcome(&mut self, request: &[u8], reply: &[u8]) {
        if let Some(note) = declined(request, self.position(), reply).filter(|_| self.keeps_log) {
            self.append(&note);
        }
    }

    /// Has a second state follow each entry. Call it before the first.
    pub(crate) fn add_follower(&mut self) {
        self.follower = Some(Follower::of(Standalone::new(self.machine.now_ms)));
    }

    /// `POST /v1/changes`, with or without `dry_run`.
    pub(crate) fn write(
        &mut self,
        actor: &Actor,
        write: &WriteRequest,
    ) -> Result<Written, Problem> {
        inforce_ledger::type_check(&write.changes)?;
        let request = Request::new(write, &actor.name);
        loop {
            let baseline = self.machine.baseline(&request);
            let outcome = if write.dry_run {
                self.machine.dry_run(actor, write)?
            } else {
                self.commit::<Result<Outcome, Refusal>>(Entry::Write(actor, write))?
            };
            if outcome.must_wait() && !write.dry_run {
                self.reclaim(usize::MAX);
                continue;
            }
            outcome.accept(&request.changes)?;
            self.writes.extend((!write.dry_run).then_some(self.position()));
            let receipt = baseline.receipt(&request.changes, self.machine.now_ms);
            return Ok(Written { receipt, created: request.created(self.position()) });
        }
    }

    /// A request about the service itself, such as an appointment or breaking the glass.
    pub(crate) fn act(&mut self, actor: Actor, action: Administration) -> Result<(), Problem> {
        let act = Act::new(actor, action, "as a test".parse().ok());
        let act = Box::new(Act { id: Some(RequestId::random()), ..act });
        self.commit::<Result<Outcome, Refusal>>(Entry::Act(act))?.accept(&[])
    }

    /// An identity provider's request.
    pub(crate) fn provision(
        &mut self,
        actor: Actor,
        operation: &Operation,
    ) -> Result<Result<Option<Resource>, inforce_scim::Error>, Refusal> {
        let entry = Entry::Provision(&actor, operation, self.position()).encode();
        loop {
            match decode::<Answer>(&self.submit(&entry))? {
                Ok(Progress::Partial) => {}
                Ok(Progress::Done(resource)) => return Ok(Ok(resource)),
                Err(error) => return Ok(Err(error)),
            }
        }
    }

    /// Makes small removals go [the way of large ones](inforce_ledger::Ledger::limit_removals).
    pub(crate) fn limit_removals(&mut self, limit: NonZeroUsize) {
        self.machine.ledger_mut().limit_removals(limit);
        self.follower.iter_mut().for_each(|it| it.0.ledger_mut().limit_removals(limit));
    }

    /// Reclaims what has ended in at most so many `sweeps`, and says whether any is left.
    pub(crate) fn reclaim(&mut self, sweeps: usize) -> bool {
        for _ in 0..sweeps {
            if !self.machine.ledger().needs_sweep() {
                break;
            }
            self.append(&Entry::Sweep.encode());
        }
        self.machine.ledger().needs_sweep()
    }

    /// Appends what a leader would by itself: expiries, and the sweeps that stores wait for.
    pub(crate) fn keep_house(&mut self) {
        while self.machine.ledger().next_expiry().is_some_and(|it| it <= self.machine.now_ms) {
            self.append(&Entry::Expire.encode());
        }
        while self.machine.ledger().needs_sweep_of_stores() {
            self.append(&Entry::Sweep.encode());
        }
    }

    /// Replaces the state and the trail by what a snapshot of them restores.
    pub(crate) fn restart(&mut self) -> io::Result<()> {
        self.machine.restart(&mut self.trail)
    }

    /// The position of the last entry.
    pub(crate) fn position(&self) -> Position {
        self.machine.ledger().position()
    }

    /// What the caches would have been sent since the last call.
    pub(crate) fn take_delta(&mut self) -> Delta {
        mem::take(&mut self.delta)
    }

    /// Has the caches sent ranges from now on, as scopes need.
    pub(crate) fn cut_ranges(&mut self) {
        self.ranges = Some((self.machine.head().clone(), None));
    }

    /// The range of all entries since the last call.
    pub(super) fn take_range(&mut self) -> Option<Range> {
        self.ranges.as_mut()?.1.take()
    }

    /// The state that answers an administrator's questions.
    pub(crate) fn pin(&self) -> Pin {
        self.machine.ledger().pin()
    }

    pub(crate) fn trail(&self) -> Reader {
        Reader::new(self.trail.clone(), self.segments.clone()).unhurried()
    }

    fn commit<Reply: DeserializeOwned>(&mut self, entry: Entry<'_>) -> Reply {
        decode(&self.submit(&entry.encode()))
    }

    /// Has another leader begin.
    pub(crate) fn elect(&mut self) {
        let applied = self.machine.elect();
        self.record(None, applied);
    }

    pub(super) fn append(&mut self, entry: &Bytes) -> Bytes {
        let applied = self.machine.apply(entry);
        self.record(Some(entry), applied)
    }

    fn record(&mut self, entry: Option<&Bytes>, applied: Applied) -> Bytes {
        self.follower.iter_mut().for_each(|it| it.follow(entry, self.machine.now_ms, &applied));
        let Applied { reply, delta, parts, news, .. } = applied;
        if let Some((head, uncut)) = &mut self.ranges {
            let earlier = mem::replace(head, self.machine.head().clone());
            let range = parts.ending_with(delta).encode(&earlier, head);
            if !uncut.as_mut().is_some_and(|uncut| uncut.join(&range)) {
                assert!(uncut.replace(range).is_none(), "ranges follow each other");
            }
        } else {
            self.delta.merge(delta);
        }
        let recorded = self.trail.advance(news, self.position(), &self.segments);
        recorded.expect("the trail can be written");
        reply
    }
}

pub(super) fn decode<Reply: DeserializeOwned>(reply: &[u8]) -> Reply {
    postcard::from_bytes(reply).expect("the state machine has encoded it")
}
