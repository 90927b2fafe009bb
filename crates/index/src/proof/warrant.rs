//! The [`Warrant`] of a region, in the words that follow its contacts, and what its proofs have shown
//! of the nodes' wall clock (Q2, Q3).
//!
//! It changes many times a second, and a check that finds none crosses the long line. So there are two
//! copies, each with a checksum, and a writer that loses its core in one leaves the other whole.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use inforce_protocol::MAX_LEASE;
use inforce_protocol::witness::Warrant;

use super::table::{TABLE_END, checksum};
use crate::region::header::RESERVED_WORDS;
use crate::region::word::Word;
use crate::region::{Address, Region};

const COPIES: usize = 2;

/// No pause that a lease hides is longer.
const LONGEST_LEAD_MS: u64 = MAX_LEASE.as_millis() as u64;

/// Each copy's checksum, and its words.
fn copies(region: &Region) -> impl Iterator<Item = (&Word, &[Word])> + Clone {
    let room = region.words(TABLE_END as Address, RESERVED_WORDS.saturating_sub(TABLE_END));
    let places = room.unwrap_or_default().chunks_exact(1 + Warrant::WORDS);
    places.take(COPIES).filter_map(<[Word]>::split_first)
}

pub(crate) fn write(region: &Region, warrant: Warrant) {
    let words = warrant.to_words();
    let whole = checksum(region, words);
    for (sum, place) in copies(region) {
        place.iter().zip(words).for_each(|(word, value)| word.set(value));
        sum.publish(whole);
    }
}

/// The second copy is read only while the first is being written, and so before anything is sent that
/// rests on the change.
pub(crate) fn read(region: &Region) -> Option<Warrant> {
    let read_whole = |(sum, place): (&Word, &[Word])| {
        let sum = sum.acquire();
        let words = std::array::from_fn(|nth| place[nth].get());
        (sum == checksum(region, words)).then(|| Warrant::from_words(words))
    };
    copies(region).cycle().take(2 * COPIES).find_map(read_whole)
}

/// C8: the latest that the nodes' wall clocks may have shown when this process's proofs began. After a
/// short pause that is ahead of the cache's, which has stood still.
#[derive(Debug, Default)]
pub(crate) struct WitnessedTime(AtomicU64);

impl WitnessedTime {
    /// Call it before the proof is known to be complete. The nodes' clocks may have been stepped back.
    pub(super) fn note(&self, unix_ms: u64) {
        let is_news = |last: u64| last < unix_ms || last > unix_ms + LONGEST_LEAD_MS;
        _ = self.0.fetch_update(Relaxed, Relaxed, |last| is_news(last).then_some(unix_ms));
    }

    /// The time for a check to go by, if the cache's wall clock shows `unix_ms`.
    pub(crate) fn advance(&self, unix_ms: u64) -> u64 {
        let witnessed = self.0.load(Relaxed);
        if witnessed > unix_ms + 2 * LONGEST_LEAD_MS { unix_ms } else { witnessed.max(unix_ms) }
    }
}
