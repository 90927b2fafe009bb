//! A node's state machine with no log, leases or sockets, on a clock of the caller's.
//!
//! Each request is encoded, judged and applied by the code that a node runs, but on the caller's
//! thread. A randomized test can therefore afford millions of them, and replay any from its seed.

mod foundings;
mod storage;

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use inforce_api::WriteRequest;
use inforce_audit::{InForceStamp, Trail, TrailInput};
use inforce_index::{Delta, Parts};
use inforce_ledger::{Baseline, Ledger, Outcome, Request};
use inforce_log::{Body, Committed, Stamp};
use inforce_protocol::{Head, Position};
use inforce_rights::{Act, Actor, Administrators, Refusal};
use inforce_scim::{Directory, Operation};
use inforce_state::command::{self, Command, Write};
pub use inforce_state::command::{MAX_FUEL, MAX_UNSTAGED_BYTES, declined, fueled};
pub use inforce_state::provision::{Answer, Progress};
pub use inforce_state::stage::Job;
use inforce_state::stage::{Fork, Next};
use inforce_state::{Consequences, State};

use self::foundings::Disk;
pub use self::foundings::is_amendment;
pub use self::storage::Storage;

/// The state of a cluster of one. What would stop a node is a panic here.
pub struct Standalone {
    /// The leader's clock, in milliseconds since 1970.
    pub now_ms: u64,
    state: State,
    disk: Option<Disk>,
}

/// What a leader can append to its log.
pub enum Entry<'a> {
    /// `POST /v1/changes`.
    Write(&'a Actor, &'a WriteRequest),
    /// A request about the service itself, such as an appointment or breaking the glass.
    Act(Box<Act>),
    /// An identity provider's request, which arrived when the log was at this position.
    Provision(&'a Actor, &'a Operation, Position),
    /// The revocation of what has expired.
    Expire,
    /// The next piece of the work in the background.
    Sweep,
}

impl Entry<'_> {
    /// The entry as the log holds it.
    pub fn encode(self) -> Bytes {
        let in_force = InForceStamp::default();
        match self {
            Self::Write(actor, request) => command::write(actor, request, in_force),
            Self::Act(act) => Command::Act(act, in_force, None).encode(),
            Self::Provision(actor, it, arrived) => command::provision(actor, it, arrived, in_force),
            Self::Expire => Command::Expire(in_force, u64::MAX).encode(),
            Self::Sweep => Command::Sweep(in_force).encode(),
        }
    }
}

/// What came of an entry.
pub struct Applied {
    /// In postcard: an [`Answer`] to an identity provider, and otherwise as from a dry run.
    pub reply: Bytes,
    /// For the caches.
    pub delta: Delta,
    /// What takes the place of that, while anybody has a scope.
    pub parts: Parts,
    /// For the audit trail.
    pub news: Vec<TrailInput>,
    /// The fuel that it has spent.
    pub work: u64,
}

/// An entry that a [`Job`] wants to be logged.
pub struct Wanted {
    /// The entry.
    pub entry: Bytes,
    /// Whether its reply, unless that is empty, is the job's.
    pub is_last: bool,
}

impl Standalone {
    /// An empty state.
    pub fn new(now_ms: u64) -> Self {
        let state = State::empty().expect("there is memory for an empty state");
        Self { now_ms, state, disk: None }
    }

    /// Applies an [encoded](Entry::encode) entry at the next position.
    pub fn apply(&mut self, entry: &Bytes) -> Applied {
        let stamp = Stamp { run_id: 0, unix_ms: self.now_ms, lead_ms: 0, steady_ms: self.now_ms };
        self.apply_body(Body::Proposed { stamp, command: Some(entry.clone()) })
    }

    /// Applies the entry with which a new leader begins.
    pub fn elect(&mut self) -> Applied {
        self.apply_body(Body::Blank)
    }

    fn apply_body(&mut self, body: Body) -> Applied {
        let entry = Committed { position: self.ledger().position().next(), term: 1, body };
        let mut consequences = Consequences::default();
        let reply = self.state.apply(&entry, &mut consequences).expect("the entry applies");
        if let Some(disk) = &mut self.disk {
            disk.entries.push(entry);
        }
        let Consequences { delta, parts, news, work, .. } = consequences;
        Applied { reply, delta, parts, news, work }
    }

    /// Does the work of `job` up to its next entry, if it has one. Apply that before the next call.
    pub fn next_of(&self, job: &mut Job) -> Option<Wanted> {
        loop {
            match job.next(|| &self.state) {
                Next::Stage | Next::Wait | Next::Yield => {}
                Next::Plan(planner) => job.planned(planner.run()),
                Next::Propose(entry) => return Some(Wanted { entry, is_last: false }),
                Next::Finish(entry) | Next::FinishWhole(entry) => {
                    return Some(Wanted { entry, is_last: true });
                }
                Next::Done => return None,
            }
        }
    }

    /// The state at this position, on which a node judges a dry run or works out a receipt.
    pub fn fork(&self, actor: &Actor, write: &WriteRequest) -> Fork {
        self.state.fork(&actor.name, &write.id)
    }

    /// Whether an [`Entry::Sweep`] has something to do.
    pub fn needs_sweep(&self) -> bool {
        self.state.needs_sweep()
    }

    /// The outcome that a write would have at the next position.
    pub fn dry_run(&self, actor: &Actor, write: &WriteRequest) -> Result<Outcome, Refusal> {
        self.fork(actor, write).dry_run(self.now_ms, actor.credential, &Write::new(actor, write))
    }

    /// What the receipt of `request` needs of the state before them.
    pub fn baseline(&self, request: &Request<'_>) -> Baseline {
        self.state.baseline(request)
    }

    /// Replaces the state and its `trail` by what a snapshot of them restores.
    pub fn restart(&mut self, trail: &mut Trail) -> io::Result<()> {
        (self.state, *trail) = State::restore(&self.snapshot(trail)?[..], None)?;
        Ok(())
    }

    fn snapshot(&self, trail: &Trail) -> io::Result<Vec<u8>> {
        let saved = trail.clone();
        let mut snapshot = Vec::new();
        self.state.snapshot(|| Ok(saved))(&mut snapshot)?;
        Ok(snapshot)
    }

    /// The log so far, and the members at its end.
    pub fn head(&self) -> &Head {
        &self.state.head
    }

    /// The grants, groups and stores.
    pub fn ledger(&self) -> &Ledger {
        &self.state.ledger
    }

    /// The same, so that a test can lower its limits.
    pub fn ledger_mut(&mut self) -> &mut Ledger {
        &mut self.state.ledger
    }

    /// The identity provider's users and groups.
    pub fn directory(&self) -> &Directory {
        &self.state.directory
    }

    /// The administrators, and the emergency accesses that they have to review.
    pub fn administrators(&self) -> &Arc<Administrators> {
        &self.state.administrators
    }
}
