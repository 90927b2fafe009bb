//! The replicated state, and what follows from each committed entry.

use std::io::{self, BufReader, Read};
use std::sync::Arc;

use bytes::Bytes;
use inforce_audit::{Trail, TrailInput, TrailWriter};
use inforce_index::Delta;
use inforce_ledger::{Edition, Ledger, Pin, Suspensions};
use inforce_link::Credentials;
use inforce_log::{Body, Committed, Founding, WriteSnapshot};
use inforce_protocol::{
    Author, CertificateId, Head, History, Membership, NodeAddress, Origin, Position, Roster,
    Rosters,
};
use inforce_rights::{Issuers, Register};
use inforce_scim::Directory;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::audit::Lookout;
use crate::expiry::NextExpiry;
use crate::feed::Batcher;
use crate::leases::Leases;

/// Everything that the log determines. It is the same on every node at the same position.
pub(crate) struct State {
    pub(crate) ledger: Ledger,
    pub(crate) head: Head,
    pub(crate) rosters: Rosters,
    pub(crate) register: Arc<Register>,
    pub(crate) directory: Directory,
    pub(crate) additions: Additions,
}

/// The state that the second [`Edition`] added. It ends a snapshot, and older snapshots lack it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Additions {
    /// Only in a snapshot: a running node has them in its register.
    issuers: Issuers,
    /// Sorted.
    pub(crate) revoked_certificates: Vec<CertificateId>,
}

/// What a batch of entries means for others.
#[derive(Default)]
pub(crate) struct Consequences {
    /// For the caches.
    pub(crate) delta: Delta,
    /// For the audit trail.
    pub(crate) news: Vec<TrailInput>,
}

impl Consequences {
    fn last_event(&self) -> Option<Position> {
        self.news.iter().rev().find_map(|news| match news {
            TrailInput::Event(event) => Some(event.position),
            TrailInput::InForceStamp(_) => None,
        })
    }
}

/// All that an administrator's rights depend on, at the last position applied.
#[derive(Clone)]
pub(crate) struct Standing {
    pub(crate) applied: Position,
    pub(crate) register: Arc<Register>,
    pub(crate) suspensions: Suspensions,
}

/// Where requests can be judged without waiting for the state.
pub(crate) type SharedRegister = watch::Sender<Standing>;

/// Held for as long as a batch takes to apply, so never lock it on an async thread.
pub(crate) type SharedState = Arc<Mutex<State>>;

/// Applies the log to the state, and tells the leases, the feed and the audit trail.
pub(crate) struct Machine {
    pub(crate) credentials: Credentials,
    pub(crate) state: SharedState,
    pub(crate) leases: Arc<Leases>,
    pub(crate) batcher: Batcher,
    pub(crate) next_expiry: NextExpiry,
    pub(crate) register: SharedRegister,
    pub(crate) scribe: TrailWriter,
    pub(crate) lookout: Arc<Lookout>,
}

impl inforce_log::Machine for Machine {
    fn apply(&mut self, entries: &[Committed]) -> io::Result<Vec<Bytes>> {
        self.leases.expect(entries.last().map_or(Position::ZERO, |entry| entry.position));
        let mut state = self.state.lock();
        let mut consequences = Consequences::default();
        let membership = state.head.membership.clone();
        let replies = entries
            .iter()
            .map(|entry| state.apply(entry, &mut consequences))
            .collect::<io::Result<_>>()?;
        let position = state.ledger.position();
        // First, so that a change of rights counts here by the time that it is in force here.
        self.register.send_modify(|standing| {
            (standing.applied, standing.register) = (position, state.register.clone());
            if !consequences.delta.is_empty() {
                standing.suspensions = state.ledger.suspensions();
            }
        });
        if !Arc::ptr_eq(&membership, &state.head.membership) {
            self.credentials.revoke(&state.head.membership.revoked);
        }
        self.lookout.expect(consequences.last_event());
        self.leases.advance(&state.head, &state.rosters);
        self.next_expiry.follow(&state.ledger);
        self.batcher.add(state.head.clone(), consequences.delta);
        drop(state);
        self.scribe.record(consequences.news, position);
        Ok(replies)
    }

    fn flush(&mut self) {
        // A scribe that has failed stops the node by itself.
        _ = self.scribe.copy()();
    }

    fn snapshot(&mut self) -> WriteSnapshot {
        let state = self.state.lock();
        let (ledger, trail) = (state.ledger.pin(), self.scribe.copy());
        let mut additions = state.additions.clone();
        additions.issuers = state.register.issuers.clone();
        let Membership { nodes, roster, .. } = &*state.head.membership;
        let rest = (
            (state.head.history.clone(), nodes.clone(), roster.clone()),
            state.rosters.clone(),
            state.register.clone(),
            state.directory.clone(),
            additions,
        );
        Box::new(move |out| {
            ledger.write_snapshot(&mut *out)?;
            trail()?.write(&mut *out)?;
            postcard::to_io(&rest, out).map(drop).map_err(io::Error::other)
        })
    }

    fn restore(&mut self, from: &mut dyn Read, founding: Option<Founding>) -> io::Result<()> {
        let mut from = BufReader::new(from);
        let ledger = Ledger::restore(&mut from).map_err(io::Error::other)?;
        let trail = Trail::read(&mut from)?;
        let mut rest = Vec::new();
        from.read_to_end(&mut rest)?;
        let (((history, nodes, roster), rosters, register, directory), rest) =
            postcard::take_from_bytes(&rest).map_err(io::Error::other)?;
        let additions = match rest {
            [] => Additions::default(),
            _ => postcard::from_bytes(rest).map_err(io::Error::other)?,
        };

        let mut state = self.state.lock();
        let head = Head { history, ..Head::default() };
        *state = State { ledger, head, rosters, register, directory, additions };
        Arc::make_mut(&mut state.register).issuers = std::mem::take(&mut state.additions.issuers);
        state.set_membership(nodes, roster);
        self.credentials.revoke(&state.head.membership.revoked);
        if let Some(founding) = founding {
            state.begin_anew(founding);
        }
        self.register.send_replace(state.standing());
        self.lookout.expect(trail.unstamped());
        self.scribe.replace(trail);
        self.leases.advance(&state.head, &state.rosters);
        self.next_expiry.follow(&state.ledger);
        self.batcher.restart(state.head.clone());
        Ok(())
    }
}

impl State {
    pub(crate) fn empty() -> Result<Self, inforce_ledger::Error> {
        let (head, rosters, register, directory, additions) = Default::default();
        Ok(Self { ledger: Ledger::new()?, head, rosters, register, directory, additions })
    }

    pub(crate) fn standing(&self) -> Standing {
        let (applied, suspensions) = (self.ledger.position(), self.ledger.suspensions());
        Standing { applied, register: self.register.clone(), suspensions }
    }

    /// The grants as they are now, to be read at leisure, and what they are the state of.
    pub(crate) fn pin(&self) -> (Head, Pin) {
        (self.head.clone(), self.ledger.pin())
    }

    /// H1: keeps a backup's grants and position, and gives them a history and a roster of their own.
    fn begin_anew(&mut self, Founding { id, nodes }: Founding) {
        let history = History::restored(Origin(id), self.head.history.position());
        let roster = Roster(nodes.iter().map(|node| node.name).collect());
        self.rosters = Rosters::default();
        self.rosters.change(history.position(), roster.clone());
        self.head.history = history;
        self.set_membership(nodes, roster);
    }

    pub(crate) fn set_membership(&mut self, nodes: Vec<NodeAddress>, roster: Roster) {
        let revoked = self.additions.revoked_certificates.clone();
        self.head.membership = Arc::new(Membership { nodes, roster, revoked });
    }

    /// Applies one entry, adds to the `consequences`, and returns the reply.
    fn apply(&mut self, entry: &Committed, consequences: &mut Consequences) -> io::Result<Bytes> {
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
                self.set_membership(nodes.clone(), self.rosters.latest().clone());
            }
            Body::Skipped { stamp, skipped } => {
                // Another author, so that this state never passes for one with the entry (H1).
                self.head.history.append(Author::Consensus { term, content: b"skipped" });
                consequences.news.push(crate::skip::record(*stamp, skipped)?);
            }
            Body::Proposed { stamp, command } => {
                self.head.history.append(Author::Leader { term, life: stamp.run_id });
                if let Some(command) = command {
                    let command = (Edition::First, command);
                    reply = self.execute(position, stamp.unix_ms, command, consequences)?;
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
