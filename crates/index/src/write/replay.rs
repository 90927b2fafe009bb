//! Applying many deltas on all cores, to a region that nobody reads yet.
//!
//! The deltas are taken a stretch at a time, and the ids are dealt out among the threads. Each thread
//! reads the whole stretch, which is quick, keeps the changes to its own ids, and sorts them. So a
//! record is rewritten once for the stretch, and by one thread. With no reader to spare, what it
//! replaces is reused at once, and the region grows hardly more than the state does.

use inforce_protocol::Position;

use super::arena::{Arena, SharedHeap};
use super::catalog::Catalog;
use super::record::Rewriter;
use super::tree::Levels;
use super::{Batch, Garbage, Store};
use crate::changes::{Change, Share};
use crate::crew::{on_all_cores, threads};
use crate::layout::names::Hint;
use crate::region::Region;
use crate::{Space, WriteError};

/// A stretch is this fraction of the region, within these bytes. Decoded and being sorted, it takes
/// about 25 times as much memory.
const STRETCH_DIVISOR: usize = 512;
const STRETCH_BYTES: [usize; 2] = [512 << 10, 8 << 20];

/// So many bytes of deltas repay starting a thread.
const BYTES_PER_THREAD: usize = 16 << 10;

/// Each thread keeps some room of its own, by which the region grows. So beyond a few threads, there is
/// one for each so many bytes of the region.
const FEW_THREADS: usize = 4;
const REGION_BYTES_PER_THREAD: usize = 2 << 20;

/// The hints that one thread's changes add, and those that they make useless.
#[derive(Default)]
struct Renamed {
    new: Vec<Hint>,
    old: Vec<(Space, Hint)>,
}

impl Store {
    pub(crate) fn replay(
        &mut self,
        region: &Region,
        mut encoded: &[u8],
        position: Position,
    ) -> Result<(), WriteError> {
        let most = FEW_THREADS.max(self.heap.words() * 8 / REGION_BYTES_PER_THREAD);
        let threads = threads().min(most).min(encoded.len().div_ceil(BYTES_PER_THREAD));
        let heap = SharedHeap::new(&mut self.heap);
        let mut arenas = Vec::from_iter((0..threads).map(|_| heap.arena()));
        while !encoded.is_empty() {
            let [least, most] = STRETCH_BYTES;
            let bytes = (heap.lock().words() * 8 / STRETCH_DIVISOR).clamp(least, most);
            let gather = |nth| Share::gather(encoded, bytes, nth, threads);
            let shares: Option<Vec<_>> = on_all_cores(0..threads, gather).into_iter().collect();
            let shares = shares.ok_or(WriteError::BadDelta)?;
            for catalog in &mut self.catalogs {
                let stretch = Stretch { region, encoded, shares: &shares, position };
                stretch.rewrite_space(&heap, &mut arenas, catalog)?;
            }
            encoded = shares[0].rest;
        }
        heap.take_back(arenas);
        Ok(())
    }
}

struct Stretch<'a> {
    region: &'a Region,
    encoded: &'a [u8],
    shares: &'a [Share<'a>],
    position: Position,
}

impl Stretch<'_> {
    fn rewrite_space(
        &self,
        heap: &SharedHeap,
        arenas: &mut [Arena],
        catalog: &mut Catalog,
    ) -> Result<(), WriteError> {
        let Self { region, shares, .. } = *self;
        let space = catalog.space;
        let last = shares.iter().filter_map(|it| it.of(space).last()).map(|it| it.owner).max();
        let Some(last) = last else { return Ok(()) };
        let mut old_tables = Garbage::default();
        let garbage = &mut old_tables;
        catalog.heads(&mut Batch { region, heap: &mut heap.lock(), garbage }, last.0 + 1)?;

        let rewrite = |(arena, share): (&mut Arena, &Share)| {
            self.rewrite_share(arena, catalog, share.of(space))
        };
        let renamed = on_all_cores(arenas.iter_mut().zip(shares), rewrite);
        let heap = &mut heap.lock();
        for renamed in renamed {
            let Renamed { new, old } = renamed?;
            catalog.add_hints(&mut Batch { region, heap, garbage }, &new)?;
            old.into_iter().try_for_each(|(_, hint)| catalog.remove_hint(region, hint))?;
        }
        old_tables.extents.into_iter().for_each(|extent| heap.free(extent));
        Ok(())
    }

    fn rewrite_share(
        &self,
        arena: &mut Arena,
        catalog: &Catalog,
        changes: &[Change],
    ) -> Result<Renamed, WriteError> {
        let Self { region, encoded, position, .. } = *self;
        let heads = catalog.present_heads(region)?;
        let mut garbage = Garbage { position, ..Garbage::default() };
        let mut body = Vec::new();
        let mut levels = Levels::default();
        let mut new = Vec::new();
        for window in Share::windows(changes) {
            let batch = &mut Batch { region, heap: arena, garbage: &mut garbage };
            Rewriter { batch, catalog, encoded, body: &mut body, levels: &mut levels }
                .rewrite_window(heads, window, &mut new)?;
            garbage.extents.drain(..).for_each(|extent| arena.free(extent));
        }
        Ok(Renamed { new, old: garbage.hints })
    }
}
