//! S1: the log alone must show which attempt of a write has applied, since a skip changes what each costs.
//!
//! So a write that has run out of fuel runs out again unless it is given more, and one that has applied
//! never runs out. An attempt with more fuel then proves that those with less had not applied, and a
//! retry with as much proves nothing.

use std::io;

use bytes::Bytes;
use imbl::OrdMap;
use inforce_api::AuditOutcome;
use inforce_audit::{EventKind, TrailInput};
use inforce_ledger::Outcome;
use inforce_rights::Refusal;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::State;
use crate::command::{Command, Edition, Write};

/// At least this many of the last writes that ran out, and have not applied since, are remembered.
pub(crate) const KEPT: usize = 32_768;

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
}

/// The start of an encoded request, which has its key and its sender.
fn key_of(request: &[u8]) -> Option<&[u8]> {
    let (_, rest) = postcard::take_from_bytes::<(&str, &str)>(request).ok()?;
    Some(&request[..request.len() - rest.len()])
}

impl Shortfalls {
    /// Whether as much fuel has been too little. A collision only costs another attempt.
    pub(crate) fn rule_out(&self, Attempt { fuel, key, .. }: Attempt<'_>) -> bool {
        let key = xxh3_64(key);
        self.0.iter().any(|half| half.get(&key) >= Some(&fuel))
    }

    pub(crate) fn note(&mut self, attempt: Attempt<'_>) {
        if self.rule_out(attempt) {
            return;
        }
        if self.0[0].len() >= KEPT {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(xxh3_64(attempt.key), attempt.fuel);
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
                self.shortfalls.note(attempt);
                Ok(Bytes::new())
            }
        }
    }
}
