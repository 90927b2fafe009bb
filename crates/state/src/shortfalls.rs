//! S1: the log alone must show which attempt of a write has applied, since a skip changes what each costs.
//!
//! So a write that has run out of fuel runs out again unless it is given more, and one that has applied
//! never runs out. An attempt with more fuel then proves that those with less had not applied, and a
//! retry with as much proves nothing.
//!
//! The state cannot remember such writes for ever, and one that it has forgotten may apply with as much
//! fuel as before. So it forgets only what an entry of the leader [lists](RanOut), and that entry then
//! proves what the missing attempt with more fuel would have. The third edition forgets by itself.

use std::io;

use bytes::Bytes;
use imbl::OrdMap;
use inforce_api::AuditOutcome;
use inforce_audit::{EventKind, TrailInput};
use inforce_ledger::Outcome;
use inforce_protocol::Position;
use inforce_rights::Refusal;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::State;
use crate::command::{Command, Edition, Write};

/// Once so many writes have run out, and have not applied since, it is time to forget them.
pub(crate) const KEPT: usize = 32_768;

/// The writes that one entry forgets, in about 12 KiB and 1 ms.
const FORGOTTEN_AN_ENTRY: usize = 1_024;

/// Writes that had run out of fuel, and had not applied, by a position.
#[derive(Debug, Serialize, Deserialize)]
pub struct RanOut {
    pub(crate) as_of: Position,
    /// The digest of each one's key, and the most fuel that it had been given.
    pub(crate) writes: Vec<(u64, u32)>,
}

/// The most fuel that has been too little for each write, the newer ones first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Shortfalls([OrdMap<u64, u32>; 2]);

/// A write, with the fuel that an entry gives it.
#[derive(Clone, Copy)]
pub(crate) struct Attempt<'a> {
    fuel: u32,
    write: &'a [u8],
    /// The part of that which has its key and its sender.
    key: &'a [u8],
}

impl<'a> Attempt<'a> {
    /// There is none unless `command` is a write to which these rules apply.
    pub(crate) fn of(fuel: u32, command: &'a [u8]) -> Option<Self> {
        let (Command::Write { .. }, write) = Command::decode(command).ok()? else { return None };
        let key = key_of(write)?;
        (Edition::of(command).ok()? >= Edition::Third).then_some(Self { fuel, write, key })
    }

    /// By which its write is remembered.
    pub(crate) fn digest(self) -> u64 {
        xxh3_64(self.key)
    }
}

/// The start of an encoded request, which has its key and its sender.
fn key_of(request: &[u8]) -> Option<&[u8]> {
    let (_, rest) = postcard::take_from_bytes::<(&str, &str)>(request).ok()?;
    Some(&request[..request.len() - rest.len()])
}

impl Shortfalls {
    /// Whether as much fuel has been too little. A collision only costs another attempt.
    pub(crate) fn rule_out(&self, attempt: Attempt<'_>) -> bool {
        let key = attempt.digest();
        self.0.iter().any(|half| half.get(&key) >= Some(&attempt.fuel))
    }

    pub(crate) fn note(&mut self, attempt: Attempt<'_>, edition: Edition) {
        if self.rule_out(attempt) {
            return;
        }
        if self.0[0].len() >= KEPT && (edition < Edition::Fourth || self.0[1].is_empty()) {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(attempt.digest(), attempt.fuel);
    }

    /// Forgets the writes that have applied by this `news`. The ledger has their keys from now on.
    pub(crate) fn forget_applied(&mut self, news: &[TrailInput]) {
        for input in news {
            if let TrailInput::Event(event) = input
                && let (EventKind::Write(request, _), AuditOutcome::Applied) =
                    (&event.kind, event.outcome)
                && let Some(key) = key_of(request).map(xxh3_64)
            {
                self.0.iter_mut().for_each(|half| _ = half.remove(&key));
            }
        }
    }
}

impl State {
    /// The entry with which the leader is to have the oldest of those writes forgotten, if it is time.
    pub fn shortfalls_to_forget(&self) -> Option<Bytes> {
        let oldest = self.shortfalls.0[1].iter().take(FORGOTTEN_AN_ENTRY);
        let writes = Vec::from_iter(oldest.map(|(&key, &fuel)| (key, fuel)));
        let is_due = !writes.is_empty() && self.edition() >= Edition::Fourth;
        let ran_out = RanOut { as_of: self.ledger.position(), writes };
        is_due.then(|| Command::Forget(ran_out).encode())
    }

    /// A write that has run out again since the list was made stays. After a skip, though, any write
    /// may be among the newer ones.
    pub(crate) fn forget_shortfalls(&mut self, ran_out: &RanOut) {
        let spared = usize::from(self.after_skip.is_none());
        for half in &mut self.shortfalls.0[spared..] {
            for (key, fuel) in &ran_out.writes {
                if half.get(key).is_some_and(|it| it <= fuel) {
                    half.remove(key);
                }
            }
        }
    }

    /// The reply to an `attempt` that lacks fuel. It is empty, unless an earlier one has applied.
    pub(crate) fn fall_short(&mut self, attempt: Attempt<'_>) -> io::Result<Bytes> {
        let write: Write<'_> = postcard::from_bytes(attempt.write).map_err(io::Error::other)?;
        let is_known = self.ledger.has_key_of(&write.request);
        match is_known.then(|| self.ledger.recall(&write.request.heading())).flatten() {
            Some(outcome @ Outcome::Repeated { .. }) => {
                let reply = postcard::to_stdvec(&Ok::<_, Refusal>(outcome));
                reply.map(Bytes::from).map_err(io::Error::other)
            }
            _ => {
                self.shortfalls.note(attempt, self.ledger.edition());
                Ok(Bytes::new())
            }
        }
    }
}
