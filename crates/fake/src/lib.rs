//! A cluster in memory, for an application's unit tests.
//!
//! ```
//! use inforce_fake::{Fake, Reason};
//!
//! let fake = Fake::new()?;
//! let cache = fake.cache(); // the ordinary `inforce_worker::Cache`
//! fake.grant("ana", "read", "ward/4")?;
//! assert!(cache.check("ana", "read", "ward/4")?.allowed);
//!
//! fake.refuse(Reason::NoMajority);
//! assert!(cache.check("ana", "read", "ward/4").is_err());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! A node's ledger turns each write into a delta, a cache's index applies it, and a worker's handle
//! reads that. Only the log, the leases and the administrators' rights are left out. It uses no
//! file, no socket and no lasting thread, so it runs on any system.

mod state;

use std::time::Duration;

pub use inforce_api::{Change, ChangesReply, Problem, WriteRequest};
use inforce_api::{Grant, ProblemKind};
use inforce_index::{Gate, Reader};
use inforce_protocol::Moment;
use inforce_worker::Cache;
pub use inforce_worker::Reason;
use parking_lot::Mutex;

use crate::state::State;

const FOR_EVER: Moment = Moment(u64::MAX);

/// An empty cluster of its own, which threads can share. A forked child gets a copy.
pub struct Fake {
    /// A ledger that has run out of room must not be used again, so its problem takes its place.
    state: Mutex<Result<State, Problem>>,
    gate: Gate,
    reader: Reader,
}

impl Fake {
    /// Fails only if the process is out of memory.
    pub fn new() -> Result<Self, Problem> {
        let state = State::new()?;
        let gate = state.cache.gate();
        let reader = state.cache.reader();
        gate.set_deadline(FOR_EVER);
        Ok(Self { state: Mutex::new(Ok(state)), gate, reader })
    }

    /// A handle for the code under test, which may outlive the fake. It has no grace period, so a
    /// refusal comes at once, and it keeps no decision log.
    pub fn cache(&self) -> Cache {
        let cache = Cache::detached().with_grace(Duration::ZERO).with_decision_log(None);
        cache.attach(self.reader.clone());
        cache
    }

    /// Does what `POST /v1/changes` does, for an administrator who has every right.
    pub fn write(&self, request: &WriteRequest) -> Result<ChangesReply, Problem> {
        self.change(|state| state.write(request))
    }

    /// Writes one grant.
    pub fn grant(
        &self,
        subject: &str,
        action: &str,
        resource: &str,
    ) -> Result<ChangesReply, Problem> {
        let grant = Grant::new(subject, action, resource).map_err(Problem::bad_request)?;
        self.write(&WriteRequest::new(vec![grant.grant()]))
    }

    /// Writes one revocation.
    pub fn revoke(
        &self,
        subject: &str,
        action: &str,
        resource: &str,
    ) -> Result<ChangesReply, Problem> {
        let grant = Grant::new(subject, action, resource).map_err(Problem::bad_request)?;
        self.write(&WriteRequest::new(vec![grant.revoke()]))
    }

    /// Makes every check refuse, as a server's do without a lease. Writes go on.
    pub fn refuse(&self, reason: Reason) {
        self.gate.explain(reason);
        self.gate.set_deadline(Moment::ZERO);
    }

    /// Lets checks answer again.
    pub fn recover(&self) {
        self.gate.set_deadline(FOR_EVER);
    }

    /// Puts the fake's clock further ahead of the system's. Grants expire here and before each
    /// write, and never between two checks.
    pub fn advance(&self, by: Duration) -> Result<(), Problem> {
        self.change(|state| state.advance(by))
    }

    fn change<T>(&self, act: impl FnOnce(&mut State) -> Result<T, Problem>) -> Result<T, Problem> {
        let mut state = self.state.lock();
        act(state.as_mut().map_err(|problem| problem.clone())?).inspect_err(|problem| {
            if problem.kind == ProblemKind::Internal {
                *state = Err(problem.clone());
            }
        })
    }
}
