//! The writer's side of a region: what it knows that readers need not, and how it changes records.

pub(crate) mod arena;
mod bitmap;
pub(crate) mod catalog;
mod growth;
pub(crate) mod heap;
mod record;
mod replay;
pub(crate) mod tree;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use inforce_protocol::{Moment, Position};
use smallvec::SmallVec;

use self::catalog::{Catalog, LOOKAHEAD};
use self::heap::Heap;
use self::record::Rewriter;
use self::tree::Levels;
use crate::changes::{Change, Changes};
use crate::edge::IdLimits;
use crate::layout::names::Hint;
use crate::layout::tables::Extent;
use crate::region::Region;
use crate::region::header::Header;
use crate::region::word::before_reuse;
use crate::{Footprint, Space, WriteError, boottime};

/// What a batch replaced is left alone for this many batches, so that only a reader that was
/// stopped ever has to read again. Under loom there is no grace, so that readers are overtaken.
const GRACE_BATCHES: usize = if cfg!(test) { 0 } else { 64 };
/// Unless that would keep more than this: large batches are slow, and so are grace enough.
const GRACE_WORDS: usize = 1 << 14;

/// Garbage that is too young to be freed may take 8 MiB, and this part of the state's size besides.
const YOUNG_WORDS: usize = 1 << 20;
const YOUNG_ONE_IN: usize = 16;

/// A batch frees so many blocks and hints, and twice as many as the last one replaced. So the end of
/// a long pin holds up no batch, and garbage still goes faster than it comes.
const FREED_AT_ONCE: usize = 4_096;

/// Room for this many changes is kept from one batch to the next.
const KEPT_WINDOW: usize = 128;

/// What one batch made useless to readers at its position and later.
#[derive(Default)]
pub(crate) struct Garbage {
    position: Position,
    /// Those of a turn's few changes need no allocation.
    extents: SmallVec<[Extent; 16]>,
    hints: Vec<(Space, Hint)>,
    words: usize,
    /// The words of the buckets that new hints had to pass, where those were unusually many.
    crowded_words: usize,
    young_until: Moment,
}

impl Garbage {
    fn items(&self) -> usize {
        self.extents.len() + self.hints.len()
    }

    fn retire(&mut self, extent: Extent) {
        self.extents.extend((extent != Extent::NONE).then_some(extent));
        self.words += extent.words as usize;
    }
}

/// The writer's private bookkeeping.
pub(crate) struct Store {
    pub(crate) heap: Heap,
    pub(crate) catalogs: [Catalog; Space::ALL.len()],
    /// Oldest first.
    garbage: VecDeque<Garbage>,
    garbage_words: usize,
    /// The bytes of all the garbage that there has ever been.
    retired: Arc<AtomicU64>,
    pub(crate) time_for_readers: Duration,
    /// Scratch space, kept so that a small batch need not allocate it.
    body: Vec<u64>,
    window: Vec<Change>,
    levels: Levels,
}

impl Store {
    pub(crate) fn new(header: Header) -> Self {
        Self {
            heap: Heap::new(),
            catalogs: Space::ALL.map(|space| Catalog::new(header, space)),
            garbage: VecDeque::new(),
            garbage_words: 0,
            retired: Arc::default(),
            time_for_readers: Duration::ZERO,
            body: Vec::new(),
            window: Vec::new(),
            levels: Levels::default(),
        }
    }

    pub(crate) fn id_limits(&self) -> IdLimits {
        self.catalogs.each_ref().map(Catalog::id_limit)
    }

    /// The cost of a pin that is taken now.
    pub(crate) fn footprint(&self) -> Footprint {
        Footprint::begin(&self.retired, self.state_words() as u64 * 8)
    }

    fn state_words(&self) -> usize {
        self.heap.words_in_use() - self.garbage_words
    }

    /// Writes the records of `position`. Readers ignore them until it is published.
    pub(crate) fn apply(
        &mut self,
        region: &Region,
        changes: &mut Changes,
        position: Position,
    ) -> Result<(), WriteError> {
        let mut garbage = Garbage { position, ..Garbage::default() };
        let mut batch = Batch { region, heap: &mut self.heap, garbage: &mut garbage };
        for catalog in &mut self.catalogs {
            let id_limit @ 1.. = changes.id_limit(catalog.space) else { continue };
            let heads = catalog.heads(&mut batch, id_limit)?;
            let body = &mut self.body;
            let levels = &mut self.levels;
            let encoded = changes.encoded;
            let mut rewriter = Rewriter { batch: &mut batch, catalog, encoded, body, levels };
            let mut hints = Vec::new();
            loop {
                changes.take_window(catalog.space, &mut self.window);
                if self.window.is_empty() {
                    break;
                }
                rewriter.rewrite_window(heads, &self.window, &mut hints)?;
            }
            catalog.add_hints(&mut batch, &hints)?;
        }
        self.window.shrink_to(KEPT_WINDOW);
        self.retired.fetch_add((garbage.words + garbage.crowded_words) as u64 * 8, Relaxed);
        if garbage.words > 0 {
            if !self.time_for_readers.is_zero() {
                garbage.young_until = boottime() + self.time_for_readers;
            }
            self.garbage_words += garbage.words;
            self.garbage.push_back(garbage);
        }
        Ok(())
    }

    /// Frees some garbage whose grace is over, except what the state at `oldest_needed` uses.
    pub(crate) fn reclaim(
        &mut self,
        region: &Region,
        oldest_needed: Position,
    ) -> Result<(), WriteError> {
        let mut left = FREED_AT_ONCE + 2 * self.garbage.back().map_or(0, Garbage::items);
        while left > 0
            && self.is_grace_over()
            && let Some(garbage) = self.garbage.pop_front_if(|it| it.position <= oldest_needed)
        {
            region.header()?.horizon().publish(garbage.position.0);
            before_reuse();
            left = left.saturating_sub(garbage.items());
            self.garbage_words -= garbage.words;
            garbage.extents.into_iter().for_each(|extent| self.heap.free(extent));
            for (nth, &(space, hint)) in garbage.hints.iter().enumerate() {
                if let Some(&(space, ahead)) = garbage.hints.get(nth + 2 * LOOKAHEAD) {
                    self.catalogs[space as usize].prefetch_hint(region, ahead)?;
                }
                self.catalogs[space as usize].remove_hint(region, hint)?;
            }
        }
        Ok(())
    }

    /// Whether the oldest garbage has had its grace.
    fn is_grace_over(&self) -> bool {
        let is_young = |it: &Garbage| it.young_until > Moment::ZERO && boottime() < it.young_until;
        let has_room = self.garbage_words <= YOUNG_WORDS + self.state_words() / YOUNG_ONE_IN;
        (self.garbage.len() > GRACE_BATCHES || self.garbage_words > GRACE_WORDS)
            && !(has_room && self.garbage.front().is_some_and(is_young))
    }
}

/// A batch under way: where it writes, and what it has replaced so far.
pub(crate) struct Batch<'a, H = Heap> {
    pub(crate) region: &'a Region,
    pub(crate) heap: &'a mut H,
    pub(crate) garbage: &'a mut Garbage,
}
