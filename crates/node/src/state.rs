//! The replicated state, and what each committed entry does to it. The code here is deterministic:
//! it reads no clock and does no I/O.

mod accounts;
mod appointments;
mod break_glass;
mod capacity;
mod certificates;
pub(crate) mod command;
mod cost;
pub(crate) mod enrolments;
mod execute;
pub(crate) mod mode;
pub(crate) mod provision;
mod shared_rights;
mod skip;
pub(crate) mod snapshot;
#[cfg(test)]
mod trust_tests;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use inforce_audit::TrailInput;
use inforce_index::Delta;
use inforce_ledger::{Ledger, Pin, Threads};
use inforce_log::{Body, Committed, Founding};
use inforce_protocol::{
    Author, CertificateId, Head, Membership, NodeAddress, NodeName, Origin, Position, Roster,
    Rosters, Version,
};
use inforce_rights::Administrators;
use inforce_scim::Directory;
use parking_lot::Mutex;

use self::accounts::Accounts;
use self::capacity::Ceiling;
use self::enrolments::Enrolments;
use self::mode::Mode;
pub(crate) use self::shared_rights::{AppliedRights, SharedRights};
use crate::receipts::Receipts;

/// Everything that the log determines. It is the same on every node at the same position.
pub(crate) struct State {
    pub(crate) ledger: Ledger,
    pub(crate) head: Head,
    pub(crate) rosters: Rosters,
    pub(crate) administrators: Arc<Administrators>,
    pub(crate) directory: Directory,
    /// Sorted.
    pub(crate) revoked_certificates: Vec<CertificateId>,
    pub(crate) mode: Mode,
    /// The nodes that have left, so that removing one again can be told from a misspelling.
    pub(crate) former_members: BTreeSet<NodeName>,
    /// The cluster version (V1).
    pub(crate) version: Version,
    pub(crate) enrolments: Enrolments,
    pub(crate) accounts: Accounts,
    ceiling: Ceiling,
}

/// Where an entry is in the log, and when the leader appended it.
#[derive(Clone, Copy)]
pub(crate) struct At {
    pub(crate) position: Position,
    pub(crate) unix_ms: u64,
    /// See [`inforce_log::Stamp::lead_ms`].
    pub(crate) lead_ms: u64,
}

impl At {
    /// A stamp that is further past a majority's time may be that of a minority's wrong clocks.
    const MAX_LEAD_MS: u64 = 5_000;

    /// The time by which grants end, or 0 if the leader had heard too few clocks to know it.
    fn witnessed_ms(self) -> u64 {
        self.unix_ms.saturating_sub(self.lead_ms)
    }
}

/// What a batch of entries means for others.
#[derive(Default)]
pub(crate) struct Consequences {
    /// For the caches.
    pub(crate) delta: Delta,
    /// For the audit trail.
    pub(crate) news: Vec<TrailInput>,
    /// Is told of each write before the write applies, so that its receipt is ready in time.
    pub(crate) receipts: Option<Arc<Receipts>>,
    /// How many threads apply a write. The state does not depend on that.
    pub(crate) threads: Threads,
}

impl Consequences {
    pub(crate) fn last_event(&self) -> Option<Position> {
        self.news.iter().rev().find_map(|news| match news {
            TrailInput::Event(event) => Some(event.position),
            TrailInput::InForceStamp(_) => None,
        })
    }
}

/// Locked for as long as a batch takes to apply, so never lock it on an async thread.
pub(crate) type SharedState = Arc<Mutex<State>>;

/// Looks at the state as this node has applied it so far. The log waits meanwhile.
pub(crate) async fn with_state<T: Send + 'static>(
    state: SharedState,
    look: impl FnOnce(&State) -> T + Send + 'static,
) -> T {
    tokio::task::spawn_blocking(move || look(&state.lock())).await.expect("a panic stops the node")
}

const NEVER: u64 = u64::MAX;

/// The ledger's first expiry, in Unix milliseconds, and whether it needs a sweep, for those who
/// cannot wait for its lock.
#[derive(Clone)]
pub(crate) struct NextExpiry {
    unix_ms: Arc<AtomicU64>,
    needs_sweep: Arc<AtomicBool>,
    /// The end of the batch that is being applied, or else 0.
    applying: Arc<AtomicU64>,
}

impl NextExpiry {
    pub(crate) fn none() -> Self {
        Self {
            unix_ms: Arc::new(NEVER.into()),
            needs_sweep: Arc::default(),
            applying: Arc::default(),
        }
    }

    /// The entries up to `upto` are about to be applied.
    pub(crate) fn expect(&self, upto: Position) {
        self.applying.store(upto.0, Relaxed);
    }

    /// The end of those entries, until the ledger is [followed](Self::follow) again.
    pub(crate) fn applying(&self) -> Option<Position> {
        Some(Position(self.applying.load(Relaxed))).filter(|&upto| upto != Position::ZERO)
    }

    pub(crate) fn follow(&self, ledger: &Ledger) {
        self.unix_ms.store(ledger.next_expiry().unwrap_or(NEVER), Relaxed);
        self.needs_sweep.store(ledger.needs_sweep(), Relaxed);
        self.applying.store(0, Relaxed);
    }

    pub(crate) fn needs_sweep(&self) -> bool {
        self.needs_sweep.load(Relaxed)
    }

    /// For how long a grant has been due to expire at `now_ms`, if any is.
    pub(crate) fn overdue(&self, now_ms: u64) -> Option<Duration> {
        now_ms.checked_sub(self.unix_ms.load(Relaxed)).map(Duration::from_millis)
    }
}

impl State {
    pub(crate) fn empty() -> Result<Self, inforce_ledger::Error> {
        Ok(Self {
            ledger: Ledger::new()?,
            head: Head::default(),
            rosters: Rosters::default(),
            administrators: Arc::default(),
            directory: Directory::default(),
            revoked_certificates: Vec::new(),
            mode: Mode::default(),
            former_members: BTreeSet::new(),
            version: Version::default(),
            enrolments: Enrolments::default(),
            accounts: Accounts::default(),
            ceiling: Ceiling::default(),
        })
    }

    pub(crate) fn applied_rights(&self) -> AppliedRights {
        AppliedRights {
            applied: self.ledger.position(),
            log_seconds: self.ledger.log_seconds(),
            administrators: self.administrators.clone(),
            suspensions: self.ledger.suspensions(),
            directory: self.directory.clone().into(),
            accounts: self.accounts.clone(),
            size: self.size(),
            mode: self.mode,
            has_records: false,
        }
    }

    /// The grants as they are now, to be read at leisure, and what they are the state of.
    pub(crate) fn pin(&self) -> (Head, Pin) {
        (self.head.clone(), self.ledger.pin())
    }

    /// H1: keeps a backup's grants and position, and gives them a history and a roster of their own.
    pub(crate) fn begin_anew(&mut self, Founding { id, generation, nodes }: Founding) {
        let history = self.head.history.restored(id, generation);
        let roster = Roster(nodes.iter().map(|node| node.name).collect());
        self.rosters = Rosters::default();
        self.rosters.change(history.position(), roster.clone());
        let old = std::mem::replace(&mut self.head.history, history);
        self.replace([old.origin()]);
        self.mode.refounded = true;
        self.set_membership(nodes, roster);
    }

    pub(crate) fn set_membership(&mut self, nodes: Vec<NodeAddress>, roster: Roster) {
        let revoked = self.revoked_certificates.clone();
        let replaced = self.head.membership.replaced.clone();
        self.head.membership =
            Arc::new(Membership { nodes, roster, revoked, held: self.mode.held, replaced });
    }

    /// H1: the caches of `origins` may follow this history, and its caches ignore their nodes.
    fn replace(&mut self, origins: impl IntoIterator<Item = Origin>) {
        let mut membership = Membership::clone(&self.head.membership);
        // A node that is still loading cannot tell which of the servers' reports is its own history.
        membership.replace(origins.into_iter().filter(|it| *it != self.head.history.origin()));
        self.head.membership = Arc::new(membership);
    }

    /// Tells the caches of a change to what travels with the membership.
    fn renew_membership(&mut self) {
        let Membership { nodes, roster, .. } = Arc::unwrap_or_clone(self.head.membership.clone());
        self.set_membership(nodes, roster);
    }

    /// Applies one entry, adds to the `consequences`, and returns the reply.
    pub(crate) fn apply(
        &mut self,
        entry: &Committed,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        let Committed { position, term, ref body } = *entry;
        let mut reply = Bytes::new();
        match body {
            Body::Blank => self.head.history.append(Author::Consensus { term, content: &[] }),
            Body::Members { nodes, voters } => {
                let content = postcard::to_stdvec(&(nodes, voters)).map_err(io::Error::other)?;
                self.head.history.append(Author::Consensus { term, content: &content });
                if let Some(voters) = voters {
                    self.rosters.change(position, Roster(voters.clone()));
                }
                let before = self.head.membership.nodes.iter().map(|node| node.name);
                self.former_members.extend(before.filter(|&it| nodes.iter().all(|n| n.name != it)));
                self.set_membership(nodes.clone(), self.rosters.latest().clone());
            }
            Body::Skipped { stamp, skipped } => {
                // Another author, so that this state never passes for one with the entry (H1).
                self.head.history.append(Author::Consensus { term, content: b"skipped" });
                consequences.news.push(skip::record(*stamp, skipped)?);
            }
            Body::Proposed { stamp, command } => {
                self.head.history.append(Author::Leader { term, run_id: stamp.run_id });
                // An `init` that replaces a cluster begins in a term above that one's generation.
                self.head.history.date(stamp.unix_ms.max(term));
                self.ledger.tick(stamp.run_id, stamp.steady_ms);
                if let Some(command) = command {
                    let at = At { position, unix_ms: stamp.unix_ms, lead_ms: stamp.lead_ms };
                    reply = self.execute(at, command, consequences)?;
                }
            }
        }
        assert_eq!(self.head.history.position(), position, "the log skipped or repeated an entry");
        if self.ledger.position() < position {
            self.ledger.pass(position);
        }
        Ok(reply)
    }
}
