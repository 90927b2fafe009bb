//! The product's own ledger, deltas, snapshots and index, as a run's copies of the permissions.

use bytes::Bytes;
use inforce_index::{Delta, Question, Writer};
use inforce_ledger::Request;
use inforce_protocol::{Incarnation, Moment, Origin, Position};
use serde::{Deserialize, Serialize};

use super::names::questions;
use super::{Answers, Index, Ledger, decode};

/// What an entry asks of the ledger, with the time that the leader stamped on it.
#[derive(Serialize, Deserialize)]
pub(super) enum Command<'a> {
    Write {
        unix_ms: u64,
        #[serde(borrow)]
        request: Request<'a>,
    },
    Expire {
        unix_ms: u64,
    },
}

pub(crate) struct ProductLedger(inforce_ledger::Ledger);

pub(crate) struct ProductIndex(Writer);

impl Ledger for ProductLedger {
    fn restore(saved: Option<&[u8]>) -> Self {
        let ledger =
            saved.map_or_else(inforce_ledger::Ledger::new, inforce_ledger::Ledger::restore);
        Self(ledger.expect("a ledger starts"))
    }

    fn save(&self) -> Bytes {
        written(|out| self.0.snapshot().write(out))
    }

    fn apply<'a>(&mut self, entries: impl Iterator<Item = (Position, Option<&'a [u8]>)>) -> Bytes {
        let mut merged = Delta::default();
        for (position, command) in entries {
            let delta = match command.map(decode) {
                Some(Command::Write { unix_ms, request }) => {
                    self.0.apply(position, unix_ms, &request).map(|(_, delta)| delta)
                }
                Some(Command::Expire { unix_ms }) => self.0.expire(position, unix_ms),
                None => {
                    self.0.pass(position);
                    continue;
                }
            };
            merged.merge(delta.expect("the ledger applies an entry"));
        }
        merged.encode().into()
    }

    fn snapshot(&self) -> Bytes {
        written(|out| self.0.pin().write_cache_snapshot(out))
    }
}

impl Clone for ProductIndex {
    fn clone(&self) -> Self {
        Self::load(&self.checkpoint(), self.0.position())
    }
}

impl Index for ProductIndex {
    fn load(snapshot: &[u8], position: Position) -> Self {
        let writer = Writer::create(None, Origin::default(), Incarnation([0; 16]));
        let mut writer = writer.expect("there is memory for a region");
        writer.load(snapshot, position).expect("a snapshot loads");
        // The deadline that counts is the simulated one. This one is on the machine's real clock.
        writer.gate().set_deadline(Moment(u64::MAX));
        Self(writer)
    }

    fn apply(&mut self, delta: &[u8], position: Position) {
        self.0.apply(delta, position).expect("a delta applies");
    }

    fn checkpoint(&self) -> Bytes {
        written(|out| self.0.pin().write_snapshot(out))
    }

    fn answers(&self) -> Answers {
        let question = |(subject, action, resource)| Question::new(subject, action, resource);
        let questions: Vec<_> = questions().map(question).collect();
        let mut allowed = vec![false; questions.len()];
        self.0.reader().check(&questions, &mut allowed).expect("an open region answers");
        allowed.into_iter().enumerate().map(|(bit, allowed)| Answers::from(allowed) << bit).sum()
    }
}

fn written<E: std::fmt::Debug>(write: impl FnOnce(&mut Vec<u8>) -> Result<(), E>) -> Bytes {
    let mut bytes = Vec::new();
    write(&mut bytes).expect("memory takes any snapshot");
    bytes.into()
}
