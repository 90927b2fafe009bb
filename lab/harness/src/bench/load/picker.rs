//! Chooses what to change, so that every change really flips a grant.

use std::collections::{HashSet, VecDeque};

use crate::bench::board::Toggle;
use crate::bench::data::{Data, Key};
use crate::bench::scenario::Burst;
use crate::chance::random_range;

/// A single revocation is undone after this many more, which keeps the number of grants level.
const OUTSTANDING: u64 = 1_000;

pub(super) struct Picker {
    data: Data,
    revoked: HashSet<Key>,
    to_grant_again: VecDeque<Key>,
}

impl Picker {
    pub(super) fn new(data: Data) -> Self {
        Self { data, revoked: HashSet::new(), to_grant_again: VecDeque::new() }
    }

    /// Revokes any grant that holds, or restores one that was revoked a while ago.
    pub(super) fn single(&mut self) -> Toggle {
        let enough = self.to_grant_again.len() as u64 >= OUTSTANDING.min(self.data.grants() / 10);
        if let Some(key) = self.to_grant_again.pop_front_if(|_| enough) {
            self.revoked.remove(&key);
            return Toggle { key, granted: true };
        }
        loop {
            let key = Key(random_range(0..self.data.grants()));
            if self.revoked.insert(key) {
                self.to_grant_again.push_back(key);
                return Toggle { key, granted: false };
            }
        }
    }

    /// Bursts that each revoke all that one subject after another holds, as when a clinic closes,
    /// unless they are scattered. They are fewer or smaller than asked for if they would leave too few grants.
    pub(super) fn bursts(&mut self, count: usize, burst: Burst) -> Vec<Vec<Toggle>> {
        let room = (self.data.grants() * 4 / 5) as usize;
        let revocations = burst.revocations.min(room);
        let keys: Box<dyn Iterator<Item = Key>> = match burst.is_scattered {
            true => Box::new(self.data.keys_by_ward()),
            false => Box::new(self.data.keys_by_subject()),
        };
        let keys = keys.take(count.min(room / revocations) * revocations);
        let toggles: Vec<_> = keys.map(|key| Toggle { key, granted: false }).collect();
        self.revoked.extend(toggles.iter().map(|toggle| toggle.key));
        toggles.chunks(revocations).map(<[_]>::to_vec).collect()
    }

    /// Undoes every revocation, for the next scenario.
    pub(super) fn restore(self) -> Vec<Toggle> {
        self.revoked.into_iter().map(|key| Toggle { key, granted: true }).collect()
    }
}
