//! The board: memory that the benchmark's driver shares with the workers on its machine.
//!
//! It is their only channel. The driver writes the [`History`] of what is in force, and workers
//! write their [`Tallies`]. So a worker costs the driver no pipe, and what it counted outlives it.
//!
//! A driver may run the workers of an older build, so the layout is versioned with the file names.

mod answers;
mod history;
mod tallies;
mod words;

use std::path::Path;

use anyhow::{Result, ensure};

pub(crate) use self::answers::{Answer, Ring};
pub(crate) use self::history::{History, Toggle};
pub(crate) use self::tallies::{Count, Latency, Mark, SHARDS, Shards, Tallies, Tally};
use self::words::Words;
use crate::bench::histogram::BUCKETS;
use crate::bench::size::Size;

const ANSWERS_FILE: &str = "answers.v1";
const FALLBACKS_FILE: &str = "fallbacks.v1";
const HISTORY_FILE: &str = "history.v1";
const TALLIES_FILE: &str = "tallies.v1";

/// An answer can wait this many seconds for the truth. After that it counts as unverified.
const WAITING_SECONDS: u64 = 60;

pub(crate) struct Board {
    answers: Words,
    pub history: History,
    pub tallies: Tallies,
}

impl Board {
    pub(crate) fn create(dir: &Path, size: &Size, workers: usize) -> Result<Self> {
        ensure!(size.grants <= answers::MAX_KEYS, "too many grants");
        let rate = size.checks_per_second / size.all_workers() as u64 + 1;
        Words::create(&dir.join(ANSWERS_FILE), workers * (rate * WAITING_SECONDS) as usize)?;
        Words::create(&dir.join(FALLBACKS_FILE), BUCKETS)?;
        Words::create(&dir.join(HISTORY_FILE), History::words_for(size.grants))?;
        Words::create(&dir.join(TALLIES_FILE), Tallies::words_for(workers))?;
        Self::open(dir)
    }

    pub(crate) fn open(dir: &Path) -> Result<Self> {
        Ok(Self {
            answers: Words::open(&dir.join(ANSWERS_FILE))?,
            history: History::new(Words::open(&dir.join(HISTORY_FILE))?),
            tallies: Tallies::new(
                Words::open(&dir.join(TALLIES_FILE))?,
                Words::open(&dir.join(FALLBACKS_FILE))?,
            ),
        })
    }

    pub(crate) fn ring(&self, worker: usize) -> Ring<'_> {
        let capacity = (self.answers.len() / self.tallies.workers()) as u64;
        Ring { words: &self.answers, worker, capacity }
    }
}
