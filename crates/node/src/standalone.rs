//! A node's state machine with no log, leases or sockets, on a clock of the caller's.
//!
//! Each request is encoded, judged and applied by the code that a node runs, but on the caller's
//! thread. A randomized test can therefore afford millions of them, and replay any from its seed.

use std::io;
use std::mem;
use std::num::NonZeroUsize;
use std::path::Path;

use bytes::Bytes;
use inforce_api::{Administration, Problem, Receipt, RequestId, Ulid, WriteRequest};
use inforce_audit::{InForceStamp, Reader, SegmentStore, Trail};
use inforce_index::Delta;
use inforce_ledger::{Outcome, Pin, Request};
use inforce_log::{Body, Committed, Stamp};
use inforce_protocol::Position;
use inforce_rights::{Act, Actor, Administrators, Refusal};
use inforce_scim::{Directory, Operation, Resource};
use serde::de::DeserializeOwned;

use crate::state::command::{Command, Provision};
use crate::state::provision::{Answer, Progress};
use crate::state::{Consequences, State};

/// The state and the audit trail of a cluster of one. What would stop a node is a panic here.
pub struct Standalone {
    /// The leader's clock, in milliseconds since 1970.
    pub now_ms: u64,
    state: State,
    trail: Trail,
    segments: SegmentStore,
    /// What the caches have yet to be sent.
    delta: Delta,
}

/// A write that has applied, or that would.
pub struct Written {
    /// What it did.
    pub receipt: Receipt,
    /// The id of the store or the model that it created.
    pub created: Option<Ulid>,
}

impl Standalone {
    /// An empty state. Audit segments that fill up are written to `segments`.
    pub fn new(segments: &Path, now_ms: u64) -> io::Result<Self> {
        let state = State::empty().map_err(io::Error::other)?;
        let segments = SegmentStore::at(segments);
        Ok(Self { now_ms, state, trail: Trail::default(), segments, delta: Delta::default() })
    }

    /// `POST /v1/changes`, with or without `dry_run`.
    pub fn write(&mut self, actor: &Actor, write: &WriteRequest) -> Result<Written, Problem> {
        inforce_ledger::type_check(&write.changes)?;
        let guarded = (Request::new(write, &actor.name), Vec::from_iter(write.refuse.clone()));
        let (request, _) = &guarded;
        let credential = actor.credential;
        loop {
            let baseline = self.state.ledger.baseline(&request.changes);
            let outcome = if write.dry_run {
                self.state.dry_run(self.now_ms, credential, &guarded)?
            } else {
                let command = Command::Write { credential, in_force: InForceStamp::default() };
                self.commit::<Result<Outcome, Refusal>>(command.encode_with(&guarded))?
            };
            if outcome.must_wait() && !write.dry_run {
                self.keep_house();
                continue;
            }
            outcome.accept(&request.changes)?;
            let receipt = baseline.receipt(&request.changes, self.now_ms);
            return Ok(Written { receipt, created: request.created(self.position()) });
        }
    }

    /// A request about the service itself, such as an appointment or breaking the glass.
    pub fn act(&mut self, actor: Actor, action: Administration) -> Result<(), Problem> {
        let reason = "as a test".parse().ok();
        let act = Act { actor, id: Some(RequestId::random()), reason, action, secret_hash: None };
        let command = Command::Act(Box::new(act), InForceStamp::default());
        self.commit::<Result<Outcome, Refusal>>(command.encode())?.accept(&[])
    }

    /// An identity provider's request.
    pub fn provision(
        &mut self,
        actor: Actor,
        operation: &Operation,
    ) -> Result<Result<Option<Resource>, inforce_scim::Error>, Refusal> {
        let provision = Provision {
            actor,
            id: RequestId::random(),
            in_force: InForceStamp::default(),
            arrived: self.position(),
        };
        let command = Command::Provision(Box::new(provision)).encode();
        let command = Bytes::from([command, operation.encode().into()].concat());
        loop {
            match self.commit::<Answer>(command.clone())? {
                Ok(Progress::Partial) => {}
                Ok(Progress::Done(resource)) => return Ok(Ok(resource)),
                Err(error) => return Ok(Err(error)),
            }
        }
    }

    /// Makes small removals go [the way of large ones](inforce_ledger::Ledger::limit_removals).
    pub fn limit_removals(&mut self, limit: NonZeroUsize) {
        self.state.ledger.limit_removals(limit);
    }

    /// Reclaims what has ended in at most so many `sweeps`, and says whether any is left.
    pub fn reclaim(&mut self, sweeps: usize) -> bool {
        for _ in 0..sweeps {
            if !self.state.ledger.needs_sweep() {
                break;
            }
            self.append(Command::Sweep(InForceStamp::default()).encode());
        }
        self.state.ledger.needs_sweep()
    }

    /// Appends what a leader would by itself: expiries, and the sweeps that stores wait for.
    pub fn keep_house(&mut self) {
        while self.state.ledger.next_expiry().is_some_and(|first| first <= self.now_ms) {
            self.append(Command::Expire(InForceStamp::default()).encode());
        }
        while self.state.ledger.needs_sweep_of_stores() {
            self.append(Command::Sweep(InForceStamp::default()).encode());
        }
    }

    /// Replaces the state and the trail by what a snapshot of them restores.
    pub fn restart(&mut self) -> io::Result<()> {
        let trail = self.trail.clone();
        let mut snapshot = Vec::new();
        self.state.snapshot(|| Ok(trail))(&mut snapshot)?;
        (self.state, self.trail) = State::restore(&snapshot[..], None)?;
        Ok(())
    }

    /// The position of the last entry.
    pub fn position(&self) -> Position {
        self.state.ledger.position()
    }

    /// What the caches would have been sent since the last call.
    pub fn take_delta(&mut self) -> Delta {
        mem::take(&mut self.delta)
    }

    /// The state that answers an administrator's questions.
    pub fn pin(&self) -> Pin {
        self.state.ledger.pin()
    }

    /// The audit trail.
    pub fn trail(&self) -> Reader {
        Reader::new(self.trail.clone(), self.segments.clone())
    }

    /// The identity provider's users and groups.
    pub fn directory(&self) -> &Directory {
        &self.state.directory
    }

    /// The administrators, and the emergency accesses that they have to review.
    pub fn administrators(&self) -> &Administrators {
        &self.state.administrators
    }

    fn commit<Reply: DeserializeOwned>(&mut self, command: Bytes) -> Reply {
        postcard::from_bytes(&self.append(command)).expect("the state machine has encoded it")
    }

    fn append(&mut self, command: Bytes) -> Bytes {
        let stamp = Stamp { run_id: 0, unix_ms: self.now_ms };
        let body = Body::Proposed { stamp, command: Some(command) };
        let entry = Committed { position: self.position().next(), term: 1, body };
        let mut consequences = Consequences::default();
        let reply = self.state.apply(&entry, &mut consequences).expect("the entry applies");
        self.delta.merge(consequences.delta);
        let recorded = self.trail.advance(consequences.news, entry.position, &self.segments);
        recorded.expect("the trail can be written");
        reply
    }
}
