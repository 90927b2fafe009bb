//! Idempotency keys: each request's outcome is kept for an hour, so a retry gets the same answer.
//!
//! Refusals are remembered too. Otherwise a delayed first attempt could apply after its retry had
//! been told that a precondition failed and nothing would change.
//!
//! Attempts are numbered as they come, and [`KeyAges`] alone says which numbers still count. Where
//! an attempt is kept does not matter to any outcome, so it may differ from node to node. The latest
//! are in memory. Each snapshot of a node seals those into a sorted file, a [`Run`], for which
//! under 3 bytes a key stay in memory.

mod ages;
mod recent;
mod run;
mod sealing;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;

use inforce_protocol::Position;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

pub use self::ages::KeyAges;
use self::recent::Recent;
pub use self::run::KeyFile;
use self::run::Run;
pub use self::sealing::Sealing;
use self::sealing::{Frozen, Sealed};
use crate::{Hazard, Ledger, Objection, Outcome};

/// How long a key is kept, by [the log's clock](crate::Ledger::log_seconds). It is 1 hour, and 5
/// minutes to spare: each pause of a leader can cost 1 s.
pub const KEPT_SECONDS: u32 = 65 * 60;

/// Eviction is amortized over requests, so that none pays for a whole burst of an hour ago.
const FORGOTTEN_PER_REQUEST: usize = 8;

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    ages: KeyAges,
    /// The last of the attempts that count.
    recent: Recent,
    /// The earlier ones. A snapshot's thread moves them from memory to files.
    sealed: Arc<RwLock<Sealed>>,
}

impl IdempotencyTable {
    pub(crate) fn new() -> Self {
        Self::of(Attempts::new())
    }

    /// Indexes the attempts that a snapshot holds itself.
    pub(crate) fn of(attempts: Attempts) -> Self {
        let mut ages = KeyAges::default();
        attempts.iter().for_each(|attempt| ages.add(attempt.log_seconds));
        let recent = Recent::of(attempts.len(), attempts);
        Self { ages, recent, sealed: Arc::default() }
    }

    /// Those that are not sealed.
    pub(crate) fn attempts(&self) -> &Attempts {
        self.recent.attempts()
    }

    pub(crate) fn find(&self, key: Key) -> Option<Attempt> {
        let recent = self.recent.find(key).map(|(_, attempt)| attempt);
        recent.or_else(|| self.sealed.read().find(key, &self.ages))
    }

    /// Adds an attempt whose key is new.
    pub(crate) fn remember(&mut self, attempt: Attempt) {
        self.ages.add(attempt.log_seconds);
        self.recent.push(attempt);
    }

    pub(crate) fn forget_old(&mut self, log_seconds: u32) {
        self.ages.forget_old(log_seconds, FORGOTTEN_PER_REQUEST);
        while self.first_recent() < self.ages.numbers().start {
            self.recent.pop();
        }
    }

    fn first_recent(&self) -> u64 {
        self.ages.numbers().end - self.recent.attempts().len() as u64
    }

    fn seal(&mut self) -> Sealing {
        let first = self.first_recent();
        let room = self.recent.attempts().len();
        if room > 0 {
            let recent = std::mem::replace(&mut self.recent, Recent::of(room, Attempts::new()));
            self.sealed.write().frozen.push(Arc::new(Frozen { first, recent }));
        }
        Sealing::of(self.sealed.clone(), self.ages.clone())
    }

    fn adopt(&mut self, ages: KeyAges, files: Vec<Arc<dyn KeyFile>>) -> io::Result<()> {
        let runs = files.into_iter().map(|file| Run::open(file).map(Arc::new));
        let runs = runs.collect::<io::Result<Vec<_>>>()?;
        let reached = runs.iter().try_fold(ages.numbers().start, |reached, run| {
            (run.numbers().start <= reached).then_some(run.numbers().end)
        });
        if reached.map(|it| it + self.attempts().len() as u64) != Some(ages.numbers().end) {
            return Err(run::damaged("some of them are missing"));
        }
        self.ages = ages;
        self.sealed = Arc::new(RwLock::new(Sealed { runs, frozen: Vec::new() }));
        Ok(())
    }
}

impl Ledger {
    /// How many idempotency keys the next [`seal_keys`](Self::seal_keys) would take out of memory.
    pub fn unsealed_keys(&self) -> usize {
        self.idempotency.attempts().len()
    }

    /// Sets aside all idempotency keys so far, cheaply, to be written to files. From then on a
    /// [snapshot](Self::snapshot) lacks them, and is whole only with those files and the
    /// [ages](Self::sealed_key_ages).
    pub fn seal_keys(&mut self) -> Sealing {
        self.idempotency.seal()
    }

    /// Which keys count, if some of those are sealed.
    pub fn sealed_key_ages(&self) -> Option<KeyAges> {
        let table = &self.idempotency;
        (table.ages.numbers().start < table.first_recent()).then(|| table.ages.clone())
    }

    /// Completes a ledger that has just been restored from such a snapshot.
    pub fn adopt_keys(&mut self, ages: KeyAges, files: Vec<Arc<dyn KeyFile>>) -> io::Result<()> {
        self.idempotency.adopt(ages, files)
    }
}
