//! The replicated state, and what follows from each committed entry.

use std::io::{self, BufReader, Read};
use std::sync::Arc;

use bytes::Bytes;
use inforce_index::Delta;
use inforce_ledger::{Ledger, Pin};
use inforce_log::{Body, Committed, Stamp, WriteSnapshot};
use inforce_protocol::{Author, Head, Membership, Position, Roster, Rosters};
use parking_lot::Mutex;

use crate::command::Command;
use crate::expiry::NextExpiry;
use crate::feed::Cutter;
use crate::leases::Leases;

/// Everything that the log determines. It is the same on every node at the same position.
pub(crate) struct State {
    pub(crate) ledger: Ledger,
    pub(crate) head: Head,
    pub(crate) rosters: Rosters,
}

/// Held for as long as a batch takes to apply, so never lock it on an async thread.
pub(crate) type SharedState = Arc<Mutex<State>>;

/// Applies the log to the state, and tells the leases and the feed.
pub(crate) struct Machine {
    pub(crate) state: SharedState,
    pub(crate) leases: Arc<Leases>,
    pub(crate) cutter: Cutter,
    pub(crate) next_expiry: NextExpiry,
}

impl inforce_log::Machine for Machine {
    fn apply(&mut self, entries: &[Committed]) -> io::Result<Vec<Bytes>> {
        let mut state = self.state.lock();
        let mut delta = Delta::default();
        let replies = entries
            .iter()
            .map(|entry| state.apply(entry, &mut delta))
            .collect::<io::Result<_>>()?;
        self.leases.advance(&state.head, &state.rosters);
        self.next_expiry.follow(&state.ledger);
        self.cutter.add(state.head.clone(), delta);
        Ok(replies)
    }

    fn snapshot(&mut self) -> WriteSnapshot {
        let state = self.state.lock();
        let (ledger, rest) = (state.ledger.pin(), (state.head.clone(), state.rosters.clone()));
        Box::new(move |out| {
            ledger.write_snapshot(&mut *out)?;
            postcard::to_io(&rest, out).map(drop).map_err(io::Error::other)
        })
    }

    fn restore(&mut self, from: &mut dyn Read) -> io::Result<()> {
        let mut from = BufReader::new(from);
        let ledger = Ledger::restore(&mut from).map_err(io::Error::other)?;
        let mut rest = Vec::new();
        from.read_to_end(&mut rest)?;
        let (head, rosters) = postcard::from_bytes(&rest).map_err(io::Error::other)?;

        let mut state = self.state.lock();
        *state = State { ledger, head, rosters };
        self.leases.advance(&state.head, &state.rosters);
        self.next_expiry.follow(&state.ledger);
        self.cutter.restart(state.head.clone());
        Ok(())
    }
}

impl State {
    pub(crate) fn empty() -> Result<Self, inforce_ledger::Error> {
        Ok(Self { ledger: Ledger::new()?, head: Head::default(), rosters: Rosters::default() })
    }

    /// The grants as they are now, to be read at leisure, and what they are the state of.
    pub(crate) fn pin(&self) -> (Head, Pin) {
        (self.head.clone(), self.ledger.pin())
    }

    /// Applies one entry, adds its effect on the caches to `delta`, and returns the reply.
    fn apply(&mut self, entry: &Committed, delta: &mut Delta) -> io::Result<Bytes> {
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
                let roster = self.rosters.latest().clone();
                self.head.membership = Arc::new(Membership { nodes: nodes.clone(), roster });
            }
            Body::Proposed { stamp, command } => {
                self.head.history.append(Author::Leader { term, life: stamp.life });
                if let Some(command) = command {
                    reply = self.execute(position, stamp, command, delta)?;
                }
            }
        }
        assert_eq!(self.head.history.position(), position, "the log skipped or repeated an entry");
        if self.ledger.position() < position {
            self.ledger.pass(position);
        }
        Ok(reply)
    }

    fn execute(
        &mut self,
        position: Position,
        stamp: &Stamp,
        command: &[u8],
        delta: &mut Delta,
    ) -> io::Result<Bytes> {
        let command = postcard::from_bytes(command).map_err(|error| {
            io::Error::other(format!(
                "cannot read the entry at {position}, perhaps a newer release's: {error}"
            ))
        })?;
        match command {
            Command::Write(request) => {
                let (outcome, effect) = self
                    .ledger
                    .apply(position, stamp.unix_ms, &request)
                    .map_err(io::Error::other)?;
                delta.merge(effect);
                return postcard::to_stdvec(&outcome).map(Bytes::from).map_err(io::Error::other);
            }
            Command::Expire => {
                delta.merge(self.ledger.expire(position, stamp.unix_ms).map_err(io::Error::other)?)
            }
            Command::Settle(change) => self.rosters.settle(change),
        }
        Ok(Bytes::new())
    }
}
