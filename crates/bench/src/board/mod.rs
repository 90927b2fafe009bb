//! The memory that a driver shares with the workers on its machine.
//!
//! It is their only channel. The driver writes the [`History`] of what is in force, and workers
//! write their [`Tallies`]. So a worker costs the driver no pipe, and what it counted outlives it.
//!
//! A driver may run the workers of an older build, so the layout is versioned with the file names.

mod history;
mod tallies;
mod words;

use std::path::Path;

use anyhow::Result;

pub(crate) use self::history::{History, Toggle};
pub(crate) use self::tallies::{Count, Latency, Mark, Tallies, Tally};
use self::words::Words;

const HISTORY_FILE: &str = "history.v1";
const TALLIES_FILE: &str = "tallies.v1";

pub(crate) struct Board {
    pub history: History,
    pub tallies: Tallies,
}

impl Board {
    pub(crate) fn create(dir: &Path, grants: u64, workers: usize) -> Result<Self> {
        Words::create(&dir.join(HISTORY_FILE), History::words_for(grants))?;
        Words::create(&dir.join(TALLIES_FILE), Tallies::words_for(workers))?;
        Self::open(dir)
    }

    pub(crate) fn open(dir: &Path) -> Result<Self> {
        Ok(Self {
            history: History::new(Words::open(&dir.join(HISTORY_FILE))?),
            tallies: Tallies::new(Words::open(&dir.join(TALLIES_FILE))?),
        })
    }
}
