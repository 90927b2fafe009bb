//! Making a space's first two tables, at their full size and on all cores.
//!
//! Buckets are in the order of their hashes, so hints that are sorted into [`Bins`] by hash fall into
//! separate stretches of the table. One thread fills each stretch, which fits in its core's cache. The
//! few hints that would cross into the next stretch are added afterwards, by one thread.

use std::ops::Range;

use super::{Catalog, aligned, names_words};
use crate::WriteError;
use crate::crew::on_all_cores;
use crate::layout::bucket::BUCKET_WORDS;
use crate::layout::heads::Heads;
use crate::layout::names::{Hint, Names};
use crate::layout::tables::Extent;
use crate::write::Batch;
use crate::write::growth::Growth;

/// A thread takes the heads, or the hints, of this many ids at a time.
const IDS_AT_ONCE: usize = 1 << 15;
const MOST_BINS: usize = 1 << 10;

/// The hints that one thread has found, by the stretch of the table in which they belong.
pub(crate) struct Bins(Vec<Vec<Hint>>);

impl Bins {
    pub(crate) fn new(id_limit: u32) -> Self {
        Self(vec![Vec::new(); (id_limit as usize / IDS_AT_ONCE).clamp(1, MOST_BINS)])
    }

    pub(crate) fn push(&mut self, hint: Hint) {
        let nth = hint.hash().one_of(self.0.len());
        self.0[nth].push(hint);
    }
}

impl Catalog {
    /// Makes the table of heads of a space that has none, with no record for any id.
    pub(crate) fn first_heads<'a>(
        &mut self,
        batch: &mut Batch<'a>,
        id_limit: u32,
    ) -> Result<Heads<'a>, WriteError> {
        assert_eq!(self.heads, Extent::NONE, "only a new region is loaded");
        let region = batch.region;
        let none = Heads::at(region, self.space, self.heads)?;
        if id_limit == 0 {
            return Ok(none);
        }
        self.id_limit = id_limit;
        let words = self.grown_heads_words();
        self.heads = Growth::begin(batch, words)?.allocation;
        let heads = Heads::at(region, self.space, self.heads)?;
        let fill = |first: usize| {
            let part = first..words.min(first + IDS_AT_ONCE);
            region.back(words_of(self.heads, part.clone()))?;
            Ok(heads.copy_from(none, part)?)
        };
        let filled = on_all_cores((0..words).step_by(IDS_AT_ONCE), fill);
        filled.into_iter().collect::<Result<(), WriteError>>()?;
        self.heads.publish(region.header()?.heads(self.space));
        Ok(heads)
    }

    /// Makes the table of names of a space that has none. No id has a hint twice.
    pub(crate) fn first_names(
        &mut self,
        batch: &mut Batch,
        found: Vec<Bins>,
    ) -> Result<(), WriteError> {
        assert_eq!(self.names, Extent::NONE, "only a new region is loaded");
        self.hints = found.iter().flat_map(|it| &it.0).map(Vec::len).sum();
        if self.hints == 0 {
            return Ok(());
        }
        let region = batch.region;
        let allocation = Growth::begin(batch, names_words(self.hints))?.allocation;
        let extent = aligned(allocation);
        region.back(words_of(allocation, 0..BUCKET_WORDS))?;
        let names = Names::at(region, self.space, extent)?;
        let buckets = extent.words as usize / BUCKET_WORDS;
        let stretches = found[0].0.len();
        let fill = |nth: usize| {
            let own = nth * buckets / stretches..(nth + 1) * buckets / stretches;
            region.back(words_of(extent, own.start * BUCKET_WORDS..own.end * BUCKET_WORDS))?;
            names.clear(own.clone());
            let mut crossing = Vec::new();
            for &hint in found.iter().flat_map(|it| &it.0[nth]) {
                if names.stays_within(hint, own.clone()) {
                    names.insert(hint)?;
                } else {
                    crossing.push(hint);
                }
            }
            Ok::<_, WriteError>(crossing)
        };
        let crossing =
            on_all_cores(0..stretches, fill).into_iter().collect::<Result<Vec<_>, _>>()?;
        for hint in crossing.into_iter().flatten() {
            names.insert(hint)?;
        }
        extent.publish(region.header()?.names(self.space));
        self.names = extent;
        self.names_allocation = allocation;
        Ok(())
    }
}

fn words_of(table: Extent, part: Range<usize>) -> Range<usize> {
    table.at as usize + part.start..table.at as usize + part.end
}
