//! Every acknowledged change with its position, against which a worker verifies its answers.
//!
//! Changes are appended in the order of their acknowledgements, and those of one key are chained,
//! newest first. There is one writer.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use anyhow::{Result, ensure};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use super::Words;
use crate::bench::data::Key;

const MAX_CHANGES: u64 = 1 << 25;

const IN_FORCE: usize = 0;
const SETTLED: usize = 1;
const LENGTH: usize = 2;

/// Changes are numbered from 1, so that 0 ends a chain and the header has the first place.
const CHANGE_WORDS: usize = 4;
const KEY: usize = 0;
const GRANTED: usize = 1;
const POSITION: usize = 2;
const EARLIER: usize = 3;

/// After the changes comes a word for each key: the number of its newest change.
const NEWEST: usize = (MAX_CHANGES as usize + 1) * CHANGE_WORDS;

/// A grant or a revocation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Toggle {
    pub key: Key,
    pub granted: bool,
}

pub(crate) struct History(Words);

impl History {
    pub(super) fn words_for(grants: u64) -> usize {
        NEWEST + grants as usize
    }

    pub(super) fn new(words: Words) -> Self {
        Self(words)
    }

    /// Records that `toggles` are in force at `position`, and that no change at or below
    /// `settled` is still to be recorded.
    pub(crate) fn record(
        &self,
        toggles: &[Toggle],
        position: Position,
        settled: Position,
    ) -> Result<()> {
        // First, so that checks are held to the acknowledgement as early as can be.
        self.0[IN_FORCE].fetch_max(position.0, Release);
        let length = self.0[LENGTH].load(Relaxed);
        ensure!(length + toggles.len() as u64 <= MAX_CHANGES, "too many changes for one fleet");
        for (number, toggle) in (length + 1..).zip(toggles) {
            let newest = &self.0[NEWEST + toggle.key.0 as usize];
            let at = number as usize * CHANGE_WORDS;
            self.0[at + KEY].store(toggle.key.0, Relaxed);
            self.0[at + GRANTED].store(toggle.granted.into(), Relaxed);
            self.0[at + POSITION].store(position.0, Relaxed);
            self.0[at + EARLIER].store(newest.load(Relaxed), Relaxed);
            newest.store(number, Release);
        }
        self.0[LENGTH].store(length + toggles.len() as u64, Release);
        self.0[SETTLED].fetch_max(settled.0, Release);
        Ok(())
    }

    /// The highest position acknowledged. A check that begins later must reflect it.
    pub(crate) fn in_force(&self) -> Position {
        Position(self.0[IN_FORCE].load(Acquire))
    }

    /// The truth is known up to here. Above, a change may be applied but not yet acknowledged.
    pub(crate) fn settled(&self) -> Position {
        Position(self.0[SETTLED].load(Acquire))
    }

    /// The key of the change that came `back` changes before the newest.
    pub(crate) fn recent(&self, back: u64) -> Option<Key> {
        let number = self.0[LENGTH].load(Acquire).saturating_sub(back);
        (number > 0).then(|| Key(self.field(number, KEY)))
    }

    /// Whether `key` is granted at `position`, which must be settled.
    pub(crate) fn granted_at(&self, key: Key, position: Position) -> bool {
        let newest = self.0[NEWEST + key.0 as usize].load(Acquire);
        std::iter::successors(Some(newest), |&number| Some(self.field(number, EARLIER)))
            .take_while(|&number| number != 0)
            .filter(|&number| self.field(number, POSITION) <= position.0)
            .max_by_key(|&number| self.field(number, POSITION))
            .is_none_or(|number| self.field(number, GRANTED) != 0)
    }

    fn field(&self, number: u64, field: usize) -> u64 {
        self.0[number as usize * CHANGE_WORDS + field].load(Relaxed)
    }
}
