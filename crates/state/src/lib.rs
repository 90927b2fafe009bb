//! The replicated state, and what each committed entry does to it. The code here is deterministic:
//! it reads no clock, and does no I/O but in the files that the log gives it for a snapshot.

pub mod accounts;
mod applied_rights;
mod appointments;
mod attachments;
mod break_glass;
mod capacity;
mod certificates;
pub mod command;
pub mod enrolments;
mod excuse;
mod execute;
mod first_edition;
mod founding;
pub mod layers;
pub mod mode;
mod old_leavers;
mod on_record;
mod people;
pub mod provision;
#[cfg(test)]
mod recorded;
mod register;
mod repeats;
mod scopes;
mod second_edition;
mod shortfalls;
mod skip;
pub mod snapshot;
pub mod stage;
#[cfg(test)]
mod trust_tests;
mod undo;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use inforce_audit::TrailInput;
use inforce_index::{Delta, Parts};
use inforce_ledger::{Baseline, Ledger, Op, Pin};
use inforce_log::{Body, Committed};
use inforce_protocol::{
    Author, CertificateId, Head, Membership, NodeAddress, NodeName, Position, Roster, Rosters,
    ServerScope, Version,
};
use inforce_rights::Administrators;
use inforce_scim::Directory;
use serde::{Deserialize, Serialize};

use self::accounts::Accounts;
pub use self::applied_rights::AppliedRights;
use self::capacity::Ceiling;
use self::command::Edition;
use self::enrolments::Enrolments;
use self::execute::unreadable;
pub use self::founding::{FoundingKind, Source};
use self::mode::Mode;
use self::old_leavers::OldLeavers;
pub use self::on_record::OnRecord;
pub use self::repeats::KEYLESS;
use self::repeats::Repeats;
use self::shortfalls::Shortfalls;
use self::stage::{Fork, Guards, Hindsight, Staging};
pub use self::undo::{Mishap, Undo};

/// Everything that the log determines. It is the same on every node at the same position.
pub struct State {
    /// The grants, groups and stores.
    pub ledger: Ledger,
    /// The log so far, and the members at its end.
    pub head: Head,
    /// The voters, and the changes to them that may not be in force yet (R1).
    pub rosters: Rosters,
    /// Their rights and tokens.
    pub administrators: Arc<Administrators>,
    /// The identity provider's users and groups.
    pub directory: Directory,
    /// Sorted.
    pub revoked_certificates: Vec<CertificateId>,
    /// Whether the cluster is held or sealed.
    pub mode: Mode,
    /// The nodes that have left, so that removing one again can be told from a misspelling.
    pub former_members: BTreeSet<NodeName>,
    /// The learners that an excuse or a skip has dropped. One that was leaving may have the only copy of
    /// the audit trail (R3).
    pub dropped_learners: Vec<NodeAddress>,
    /// The cluster version (V1).
    pub version: Version,
    /// Servers' tokens and keys.
    pub enrolments: Enrolments,
    /// What each administrator has been charged.
    pub accounts: Accounts,
    /// The agents that may have sessions open (L8).
    pub on_record: OnRecord,
    /// How the history began.
    pub founding_kind: FoundingKind,
    /// What the last restore has copied.
    pub source: Option<Arc<Source>>,
    /// The union of the members' scopes, if any has one.
    in_any_scope: Option<Arc<ServerScope>>,
    ceiling: Ceiling,
    old_leavers: OldLeavers,
    repeats: Repeats,
    shortfalls: Shortfalls,
    staging: Option<Staging>,
    /// The parts of its entry, joined as they come.
    staged_entry: BytesMut,
    guards: Guards,
    /// Set from a skipped entry on, until the snapshot that founds the next history.
    after_skip: Option<Hindsight>,
    /// The last entry that can have spoilt a plan of release 0.2.
    last_change: Position,
    /// The last entry that a leader has stamped. Only plans go by it.
    latest: At,
}

/// Where an entry is in the log, and when the leader appended it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct At {
    pub(crate) position: Position,
    pub(crate) unix_ms: u64,
    /// See [`inforce_log::Stamp::lead_ms`].
    pub(crate) lead_ms: u64,
    /// The rules by which it is judged.
    pub edition: Edition,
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
pub struct Consequences {
    /// For the caches, once any has a scope. Take it with [`Self::take_parts`].
    pub parts: Parts,
    /// For the caches, after those parts.
    pub delta: Delta,
    /// For the audit trail.
    pub news: Vec<TrailInput>,
    /// Is told of each write before the write applies, so that its receipt is ready in time.
    pub receipts: Option<Arc<dyn ReceiptSink>>,
    /// The fuel that the entries have spent.
    pub work: u64,
}

/// Works out receipts, which are no part of the replicated state.
pub trait ReceiptSink: Send + Sync {
    /// The write at `position` has [the plain receipt](Ledger::has_plain_receipt).
    fn note_plain(&self, position: Position);

    /// Begins the receipt of the encoded `request`, which is about to be applied at `position`.
    fn begin(
        &self,
        position: Position,
        unix_ms: u64,
        request: &Bytes,
        changes: &[Op<'_>],
        baseline: &dyn Fn() -> Baseline,
    );

    /// The same for a request that has just been committed. `before` is the state just before it,
    /// which must be read on another thread.
    fn begin_staged(&self, _position: Position, _unix_ms: u64, _request: &Bytes, _before: Fork) {}
}

impl Consequences {
    /// The position of the last entry that the audit trail is to record.
    pub fn last_event(&self) -> Option<Position> {
        self.news.iter().rev().find_map(|news| match news {
            TrailInput::Event(event) => Some(event.position),
            TrailInput::InForceStamp(_) => None,
        })
    }
}

impl State {
    /// The state before the first entry, of a cluster that has the newest version from the start.
    pub fn empty() -> Result<Self, inforce_ledger::Error> {
        Self::empty_at(Version::NEWEST)
    }

    /// The state before the first entry, at this cluster version.
    pub fn empty_at(version: Version) -> Result<Self, inforce_ledger::Error> {
        Ledger::new().map(|ledger| Self::with(ledger, version))
    }

    /// The rules by which the next entry will be judged.
    pub fn edition(&self) -> Edition {
        Edition::at(self.version)
    }

    fn with(mut ledger: Ledger, version: Version) -> Self {
        let edition = Edition::at(version);
        ledger.judge_by(edition);
        Self {
            ledger,
            head: Head::default(),
            rosters: Rosters::default(),
            administrators: Arc::default(),
            directory: Directory::default(),
            revoked_certificates: Vec::new(),
            mode: Mode::default(),
            former_members: BTreeSet::new(),
            dropped_learners: Vec::new(),
            version,
            enrolments: Enrolments::default(),
            accounts: Accounts::default(),
            on_record: OnRecord::default(),
            founding_kind: FoundingKind::default(),
            source: None,
            in_any_scope: None,
            ceiling: Ceiling::default(),
            old_leavers: OldLeavers::default(),
            repeats: Repeats::default(),
            shortfalls: Shortfalls::default(),
            staging: None,
            staged_entry: BytesMut::new(),
            guards: Guards::new(),
            after_skip: None,
            last_change: Position::ZERO,
            latest: At { position: Position::ZERO, unix_ms: 0, lead_ms: 0, edition },
        }
    }

    /// The leader's time on the last command, in Unix milliseconds. It is 0 in a snapshot of 0.1 or 0.2.
    pub fn last_stamp_ms(&self) -> u64 {
        self.latest.unix_ms
    }

    /// A cheap copy of what rights depend on.
    pub fn applied_rights(&self) -> AppliedRights {
        AppliedRights {
            applied: self.ledger.position(),
            log_seconds: self.ledger.log_seconds(),
            administrators: self.administrators.clone(),
            suspensions: self.ledger.suspensions(),
            sources: self.ledger.sources().clone(),
            directory: self.directory.clone().into(),
            accounts: self.accounts.clone(),
            size: self.size(),
            mode: self.mode,
            founding_kind: self.founding_kind,
            source: self.source.clone(),
            has_records: false,
        }
    }

    /// The grants as they are now, to be read at leisure, and what they are the state of.
    pub fn pin(&self) -> (Head, Pin) {
        (self.head.clone(), self.ledger.pin())
    }

    /// Sets the nodes and voters that the caches are told of.
    pub fn set_membership(&mut self, nodes: Vec<NodeAddress>, roster: Roster) {
        let revoked = self.revoked_certificates.clone();
        let replaced = self.head.membership.replaced.clone();
        let scopes = Arc::clone(&self.head.membership.scopes);
        self.head.membership =
            Arc::new(Membership { nodes, roster, revoked, held: self.mode.held, replaced, scopes });
    }

    /// Tells the caches of a change to what travels with the membership.
    fn renew_membership(&mut self) {
        let Membership { nodes, roster, .. } = Arc::unwrap_or_clone(self.head.membership.clone());
        self.set_membership(nodes, roster);
    }

    /// Applies one entry as if nobody had a scope.
    fn apply_whole(
        &mut self,
        entry: &Committed,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        let Committed { position, term, ref body } = *entry;
        let mut reply = Bytes::new();
        match body {
            Body::Blank => {
                self.head.history.append(Author::Consensus { term, content: &[] });
                self.forget_jobs();
            }
            Body::Members { nodes, voters } => {
                let content = postcard::to_stdvec(&(nodes, voters)).map_err(io::Error::other)?;
                self.head.history.append(Author::Consensus { term, content: &content });
                if let Some(voters) = voters {
                    self.rosters.change(position, Roster(voters.clone()));
                }
                // A removal has waited for a majority to have the trail.
                if nodes.len() < self.head.membership.nodes.len() {
                    self.dropped_learners.clear();
                }
                let before = self.head.membership.nodes.iter().map(|node| node.name);
                self.former_members.extend(before.filter(|&it| nodes.iter().all(|n| n.name != it)));
                self.set_membership(nodes.clone(), self.rosters.latest().clone());
            }
            Body::Skipped { stamp, skipped } => {
                // Another author, so that this state never passes for one with the entry (H1).
                self.head.history.append(Author::Consensus { term, content: b"skipped" });
                self.skip(*stamp, skipped, consequences)?;
            }
            Body::Excused { stamp, excusal } => {
                self.head.history.append(Author::Consensus { term, content: b"excused" });
                consequences.news.push(self.record_of(position, *stamp, excusal)?.into());
                self.lose_track_of_agents(position);
            }
            Body::Proposed { stamp, command } => {
                self.head.history.append(Author::Leader { term, run_id: stamp.run_id });
                // An `init` that replaces a cluster begins in a term above that one's generation.
                self.head.history.date(stamp.unix_ms.max(term));
                self.ledger.tick(stamp.run_id, stamp.steady_ms);
                if let Some(command) = command {
                    let named = Edition::of(command).map_err(|it| unreadable(position, it))?;
                    let edition = if named < Edition::NAMED { named } else { self.edition() };
                    let at =
                        At { position, unix_ms: stamp.unix_ms, lead_ms: stamp.lead_ms, edition };
                    self.latest = At { edition: self.edition(), ..at };
                    let earlier = self.before_entry();
                    self.ledger.judge_by(edition);
                    self.end_enrolment_tokens(at);
                    reply = self.execute(at, command, None, consequences)?;
                    self.ledger.judge_by(self.edition());
                    earlier.inspect(|it| self.after_entry(it));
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
