//! Checks a change in the servers' regions, which is cheap enough to do after every acknowledgement.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use inforce_local::Fleet;
use inforce_worker::{Cache, CheckError, Demand, Question, Wait};

use crate::bench::rows::Figure;
use crate::binaries::ensure_readable;

/// Each change is checked on this many servers at most, which take turns.
const SERVERS_ASKED: usize = 3;

/// A worker's handle on each server.
pub(super) struct Readers {
    caches: Vec<Cache>,
    answered: AtomicU64,
    refused: AtomicU64,
}

impl Readers {
    pub(super) fn open(fleet: &Fleet) -> Arc<Self> {
        let caches = fleet.servers().iter().map(|server| Cache::open(&server.cache)).collect();
        Arc::new(Self { caches, answered: AtomicU64::new(0), refused: AtomicU64::new(0) })
    }

    /// Fails if a server whose `turn` it is gives another answer. It waits for no lease.
    pub(super) fn verify(&self, turn: usize, question: Question, allowed: bool) -> Result<()> {
        for nth in 0..SERVERS_ASKED.min(self.caches.len()) {
            let server = (turn * SERVERS_ASKED + nth) % self.caches.len();
            let demand = Demand { at_least: None, wait: Wait::NonBlocking };
            match self.caches[server].ask(question, demand) {
                Err(CheckError::NotCurrent(refusal)) => {
                    ensure_readable(refusal)?;
                    self.refused.fetch_add(1, Relaxed);
                }
                decision => {
                    let is_right = decision?.allowed == allowed;
                    ensure!(is_right, "server-{} is stale or wrong on {question:?}", server + 1);
                    self.answered.fetch_add(1, Relaxed);
                }
            }
        }
        Ok(())
    }

    /// Counts the checks since the last call.
    pub(super) fn figures(&self) -> [Figure; 2] {
        [
            Figure::count("right answers", self.answered.swap(0, Relaxed)),
            Figure::count("checks without a lease", self.refused.swap(0, Relaxed)),
        ]
    }
}
