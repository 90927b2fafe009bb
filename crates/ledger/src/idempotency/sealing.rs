//! Moves attempts from memory into runs, and merges small runs, so that a new key has few to ask.
//!
//! That is done on a snapshot's thread. Until it ends, the attempts are found where they were.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, Write};
use std::sync::Arc;

use parking_lot::RwLock;

use super::recent::Recent;
use super::run::{Record, Run};
use super::{Attempt, KEPT_SECONDS, Key, KeyAges, KeyFile};

/// A run is merged with all later ones once they have this many times its attempts. So an attempt
/// is written about 3 times, and there are about 25 runs.
const MERGE_RATIO: u64 = 6;

/// A run's file lasts until its last attempt is forgotten, so merging makes none span more than this.
const LONGEST_RUN_SECONDS: u32 = KEPT_SECONDS / 6;

/// Attempts that are still in memory, but to which none is added.
pub(super) struct Frozen {
    /// The number of the first.
    pub(super) first: u64,
    pub(super) recent: Recent,
}

/// The attempts before the recent ones, from the oldest to the newest.
#[derive(Clone, Default)]
pub(super) struct Sealed {
    pub(super) runs: Vec<Arc<Run>>,
    pub(super) frozen: Vec<Arc<Frozen>>,
}

impl Sealed {
    /// # Panics
    /// If a file has gone bad. No outcome can be given then, and the next start repairs the disk.
    pub(super) fn find(&self, key: Key, ages: &KeyAges) -> Option<Attempt> {
        let in_memory = |Frozen { first, recent }: &Frozen| {
            let (place, attempt) = recent.find(key)?;
            ages.numbers().contains(&(first + place as u64)).then_some(attempt)
        };
        let in_file = |run: &Run| {
            let found = run.find(key.rank()).unwrap_or_else(|error| panic!("{error}"));
            let Record { number, fingerprint, position, outcome, .. } = found?;
            let log_seconds = ages.log_seconds_of(number)?;
            Some(Attempt { key, fingerprint, position, log_seconds, outcome })
        };
        let frozen = self.frozen.iter().find_map(|it| in_memory(it));
        frozen.or_else(|| self.runs.iter().rev().find_map(|it| in_file(it)))
    }
}

/// The idempotency keys at one position, to be written out at leisure.
pub struct Sealing {
    shared: Arc<RwLock<Sealed>>,
    pinned: Sealed,
    ages: KeyAges,
}

/// Writes the contents of a new file.
type Fill<'a> = Box<dyn FnOnce(&mut dyn Write) -> io::Result<()> + 'a>;

impl Sealing {
    pub(super) fn of(shared: Arc<RwLock<Sealed>>, ages: KeyAges) -> Self {
        let pinned = shared.read().clone();
        Self { shared, pinned, ages }
    }

    /// Returns the files that hold the keys, of which it may `create` one. The ledger then reads
    /// those files, and frees the memory.
    pub fn write(
        self,
        create: impl FnOnce(Fill<'_>) -> io::Result<Arc<dyn KeyFile>>,
    ) -> io::Result<Vec<Arc<dyn KeyFile>>> {
        let Self { shared, pinned: Sealed { mut runs, frozen }, ages } = self;
        let counting = ages.numbers();
        runs.retain(|run| run.numbers().end > counting.start);
        let first_frozen = frozen.first().map_or(counting.end, |it| it.first.max(counting.start));
        if first_frozen < counting.end {
            let merged = runs.split_off(first_to_merge(&runs, &ages));
            let first = merged.first().map_or(first_frozen, |run| run.numbers().start);
            let mut merge = Merge::of(&merged, sorted(&frozen), counting.start)?;
            let numbers = first.max(counting.start)..counting.end;
            let file = create(Box::new(|to| Run::write(numbers, || merge.next(), to)))?;
            runs.push(Arc::new(Run::open(file)?));
        }
        let files = runs.iter().map(|run| run.file.clone()).collect();

        // What this replaces is freed only after the lock, which every request takes.
        let mut shared = shared.write();
        let is_overtaken = shared.runs.last().is_some_and(|it| it.numbers().end > counting.end);
        if !is_overtaken {
            std::mem::swap(&mut shared.runs, &mut runs);
            shared.frozen.retain(|it| it.first >= counting.end);
        }
        drop(shared);
        Ok(files)
    }
}

/// The place of the first run that the new attempts take in.
fn first_to_merge(runs: &[Arc<Run>], ages: &KeyAges) -> usize {
    let end = ages.numbers().end;
    let is_merged = |run: &Arc<Run>| {
        let own = run.numbers();
        let seconds = ages.log_seconds_of(own.start).zip(ages.log_seconds_of(end - 1));
        seconds.is_some_and(|(first, last)| last - first <= LONGEST_RUN_SECONDS)
            && end - own.end >= MERGE_RATIO * (own.end - own.start)
    };
    runs.iter().position(is_merged).unwrap_or(runs.len())
}

fn sorted(frozen: &[Arc<Frozen>]) -> Vec<Record> {
    let mut records = Vec::with_capacity(frozen.iter().map(|it| it.recent.attempts().len()).sum());
    for (number, attempt) in frozen.iter().flat_map(|it| (it.first..).zip(it.recent.attempts())) {
        let &Attempt { key, fingerprint, position, outcome, .. } = attempt;
        records.push(Record { key: key.rank(), number, fingerprint, position, outcome });
    }
    records.sort_unstable_by_key(|record| record.key);
    records
}

/// The records of several sources, by key, without those that no longer count.
struct Merge<'a> {
    sources: Vec<Source<'a>>,
    /// The next key of each source that has one, and the source's place.
    heads: BinaryHeap<Reverse<(u128, usize)>>,
    oldest: u64,
}

struct Source<'a> {
    ready: std::vec::IntoIter<Record>,
    more: Box<dyn FnMut() -> io::Result<Vec<Record>> + 'a>,
}

impl Source<'_> {
    fn next_key(&mut self) -> io::Result<Option<u128>> {
        if self.ready.len() == 0 {
            self.ready = (self.more)()?.into_iter();
        }
        Ok(self.ready.as_slice().first().map(|record| record.key))
    }
}

impl<'a> Merge<'a> {
    fn of(runs: &'a [Arc<Run>], sorted: Vec<Record>, oldest: u64) -> io::Result<Self> {
        let of_run =
            |run: &'a Arc<Run>| Source { ready: Default::default(), more: Box::new(run.scan()) };
        let mut sources = Vec::from_iter(runs.iter().map(of_run));
        sources.push(Source { ready: sorted.into_iter(), more: Box::new(|| Ok(Vec::new())) });
        let mut heads = BinaryHeap::new();
        for (place, source) in sources.iter_mut().enumerate() {
            heads.extend(source.next_key()?.map(|key| Reverse((key, place))));
        }
        Ok(Self { sources, heads, oldest })
    }

    fn next(&mut self) -> io::Result<Option<Record>> {
        while let Some(Reverse((_, place))) = self.heads.pop() {
            let source = &mut self.sources[place];
            let record = source.ready.next().filter(|record| record.number >= self.oldest);
            self.heads.extend(source.next_key()?.map(|key| Reverse((key, place))));
            if record.is_some() {
                return Ok(record);
            }
        }
        Ok(None)
    }
}
