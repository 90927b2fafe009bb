//! Consecutive attempts in memory, with a hash table to find them by.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use super::{Attempt, Attempts, Key};

/// One table of millions would stall the log whenever it grew.
const SHARDS: usize = 1_024;

pub(super) struct Recent {
    attempts: Attempts,
    /// Attempts get tickets as they come, wrapping around. This is that of the oldest.
    pub(super) oldest: u32,
    /// Finds an attempt's ticket by its key.
    tickets: Vec<HashTable<u32>>,
    hasher: RandomState,
}

impl Recent {
    /// With `room` for so many, since growing a shard looks each of its keys up again.
    pub(super) fn of(room: usize, attempts: Attempts) -> Self {
        let room = room / SHARDS * 9 / 8;
        let mut tickets: Vec<_> = (0..SHARDS).map(|_| HashTable::with_capacity(room)).collect();
        let hasher = RandomState::default();
        for (ticket, attempt) in (0..).zip(&attempts) {
            let hash = hasher.hash_one(attempt.key);
            let rehash = |&ticket: &u32| hasher.hash_one(attempts[ticket as usize].key);
            tickets[shard(hash)].insert_unique(hash, ticket, rehash);
        }
        Self { attempts, oldest: 0, tickets, hasher }
    }

    pub(super) fn attempts(&self) -> &Attempts {
        &self.attempts
    }

    /// The attempt under `key`, and how many come before it.
    pub(super) fn find(&self, key: Key) -> Option<(usize, Attempt)> {
        let place = |ticket: &u32| ticket.wrapping_sub(self.oldest) as usize;
        let hash = self.hasher.hash_one(key);
        let found = self.tickets[shard(hash)].find(hash, |it| self.attempts[place(it)].key == key);
        found.map(place).map(|place| (place, self.attempts[place]))
    }

    pub(super) fn push(&mut self, attempt: Attempt) {
        let Self { attempts, oldest, tickets, hasher } = self;
        let hash = hasher.hash_one(attempt.key);
        let ticket = oldest.wrapping_add(attempts.len() as u32);
        attempts.push_back(attempt);
        tickets[shard(hash)].insert_unique(hash, ticket, |ticket| {
            hasher.hash_one(attempts[ticket.wrapping_sub(*oldest) as usize].key)
        });
    }

    pub(super) fn pop(&mut self) {
        let attempt = self.attempts.pop_front().expect("the ages count every attempt");
        let hash = self.hasher.hash_one(attempt.key);
        let entry = self.tickets[shard(hash)].find_entry(hash, |&ticket| ticket == self.oldest);
        entry.expect("every attempt has its ticket in the table").remove();
        self.oldest = self.oldest.wrapping_add(1);
    }
}

/// Takes middle bits, because a table itself uses the lowest and the highest.
fn shard(hash: u64) -> usize {
    (hash >> 32) as usize % SHARDS
}
