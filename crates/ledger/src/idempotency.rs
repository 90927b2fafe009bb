//! Idempotency keys: each request's outcome is kept for an hour, so a retry gets the same answer.
//!
//! Refusals are remembered too. Otherwise a delayed first attempt could apply after its retry had
//! been told that a precondition failed and nothing would change.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::{Hazard, Objection, Outcome};

/// How long a key is kept, by [the log's clock](crate::Ledger::log_seconds). It is 1 hour, and 5
/// minutes to spare: each pause of a leader can cost 1 s.
pub const KEPT_SECONDS: u32 = 65 * 60;

/// Eviction is amortized over requests, so that none pays for a whole burst of an hour ago.
const FORGOTTEN_PER_REQUEST: usize = 8;

/// One table of millions would stall the log whenever it grew.
const SHARDS: usize = 1_024;

/// The hash of an idempotency key and its sender's name, so that nobody can use up another's key.
/// A collision would drop a change, so the hash is cryptographic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Key([u8; 16]);

impl Key {
    pub(crate) fn of(sender: &str, id: &str) -> Self {
        let length = (sender.len() as u64).to_le_bytes();
        let mut hasher = blake3::Hasher::new();
        let hash =
            hasher.update(&length).update(sender.as_bytes()).update(id.as_bytes()).finalize();
        Self(std::array::from_fn(|byte| hash.as_bytes()[byte]))
    }
}

/// The first attempt under one idempotency key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub(crate) key: Key,
    pub(crate) fingerprint: u64,
    pub(crate) position: Position,
    pub(crate) log_seconds: u32,
    pub(crate) outcome: FirstOutcome,
}

impl Attempt {
    /// What a later request under the same key is told.
    pub(crate) fn repeated(self, fingerprint: u64) -> Outcome {
        if fingerprint != self.fingerprint {
            return Outcome::IdConflict;
        }
        self.outcome.rejection().unwrap_or(Outcome::Repeated { first: self.position })
    }
}

/// The outcome of a first attempt. The order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FirstOutcome {
    Applied,
    PreconditionFailed(u16),
    /// The change's index takes 3 bytes, so that an attempt still fits in 40.
    Refused(Hazard, [u8; 3]),
}

impl FirstOutcome {
    pub(crate) fn refused(Objection { hazard, change }: Objection) -> Self {
        let [low, middle, high, _] = change.to_le_bytes();
        Self::Refused(hazard, [low, middle, high])
    }

    /// What every attempt under this id is told, unless the first applied.
    pub(crate) fn rejection(self) -> Option<Outcome> {
        match self {
            Self::Applied => None,
            Self::PreconditionFailed(index) => {
                Some(Outcome::PreconditionFailed { index: index.into() })
            }
            Self::Refused(hazard, [low, middle, high]) => {
                let change = u32::from_le_bytes([low, middle, high, 0]);
                Some(Outcome::Refused(Objection { hazard, change }))
            }
        }
    }
}

const _: () = assert!(size_of::<Attempt>() == 40);
const _: () = assert!(inforce_api::MAX_PRECONDITIONS <= u16::MAX as usize);
const _: () = assert!(inforce_api::MAX_CHANGES < 1 << 24);

/// Attempts from the oldest to the newest. A clone shares them, and costs next to nothing.
pub(crate) type Attempts = imbl::Vector<Attempt>;

pub(crate) struct IdempotencyTable {
    attempts: Attempts,
    /// Attempts are numbered as they come, wrapping around. This is the number of the oldest.
    oldest: u32,
    /// Finds an attempt's number by its key.
    numbers: Vec<HashTable<u32>>,
    hasher: RandomState,
}

impl IdempotencyTable {
    pub(crate) fn new() -> Self {
        Self::of(Attempts::new())
    }

    /// Indexes a snapshot's attempts. Growing a shard would look each of its keys up again.
    pub(crate) fn of(attempts: Attempts) -> Self {
        let room = attempts.len() / SHARDS * 9 / 8;
        let mut numbers: Vec<_> = (0..SHARDS).map(|_| HashTable::with_capacity(room)).collect();
        let hasher = RandomState::default();
        for (number, attempt) in (0..).zip(&attempts) {
            let hash = hasher.hash_one(attempt.key);
            let rehash = |&number: &u32| hasher.hash_one(attempts[number as usize].key);
            numbers[shard(hash)].insert_unique(hash, number, rehash);
        }
        Self { attempts, oldest: 0, numbers, hasher }
    }

    pub(crate) fn attempts(&self) -> &Attempts {
        &self.attempts
    }

    pub(crate) fn find(&self, key: Key) -> Option<Attempt> {
        let attempt = |number: &u32| &self.attempts[number.wrapping_sub(self.oldest) as usize];
        let hash = self.hasher.hash_one(key);
        let number = self.numbers[shard(hash)].find(hash, |number| attempt(number).key == key)?;
        Some(*attempt(number))
    }

    /// Adds an attempt whose key is new.
    pub(crate) fn remember(&mut self, attempt: Attempt) {
        let Self { attempts, oldest, numbers, hasher } = self;
        let hash = hasher.hash_one(attempt.key);
        let number = oldest.wrapping_add(attempts.len() as u32);
        attempts.push_back(attempt);
        numbers[shard(hash)].insert_unique(hash, number, |number| {
            hasher.hash_one(attempts[number.wrapping_sub(*oldest) as usize].key)
        });
    }

    pub(crate) fn forget_old(&mut self, log_seconds: u32) {
        for _ in 0..FORGOTTEN_PER_REQUEST {
            let too_old = |attempt: &&Attempt| log_seconds - attempt.log_seconds > KEPT_SECONDS;
            let Some(attempt) = self.attempts.front().filter(too_old) else { return };
            let hash = self.hasher.hash_one(attempt.key);
            let entry = self.numbers[shard(hash)].find_entry(hash, |&number| number == self.oldest);
            entry.expect("every attempt has its number in the table").remove();
            self.attempts.pop_front();
            self.oldest = self.oldest.wrapping_add(1);
        }
    }
}

/// Takes middle bits, because a table itself uses the lowest and the highest.
fn shard(hash: u64) -> usize {
    (hash >> 32) as usize % SHARDS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_wrap_around_while_old_attempts_are_forgotten() {
        let mut idempotency =
            IdempotencyTable { oldest: u32::MAX - 5_000, ..IdempotencyTable::new() };
        let key = |second: u32| Key::of("root", &second.to_string());
        for log_seconds in 0..10_000 {
            idempotency.forget_old(log_seconds);
            idempotency.remember(Attempt {
                key: key(log_seconds),
                fingerprint: 0,
                position: Position(log_seconds.into()),
                log_seconds,
                outcome: FirstOutcome::Applied,
            });
        }
        for second in 0..10_000 {
            let kept = (9_999 - second <= KEPT_SECONDS).then_some(Position(second.into()));
            assert_eq!(idempotency.find(key(second)).map(|attempt| attempt.position), kept);
        }
    }
}
