//! A Bloom filter of the names in a volume, so that a search for one can pass over most volumes.
//!
//! All the bits of one name are in one word, so asking costs one small read of the file.

use inforce_api::{Administration, RightsChange};
use inforce_ledger::Op;

use crate::record::Record;
use crate::volume::Volume;

/// With five bits set for each name, about one volume in two hundred is read for nothing.
const NAMES_PER_WORD: usize = 4;
const BITS_SET: u32 = 5;

/// A name as the filter knows it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Probe(u64);

impl Probe {
    pub(crate) fn of(name: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(name.as_bytes()))
    }

    /// Which of `words` holds its bits.
    pub(crate) fn word(self, words: u64) -> u64 {
        (self.0 >> 32) % words
    }

    pub(crate) fn is_in(self, word: u64) -> bool {
        word & self.bits() == self.bits()
    }

    fn bits(self) -> u64 {
        (0..BITS_SET).fold(0, |bits, bit| bits | 1 << (self.0 >> (6 * bit) & 63))
    }
}

pub(crate) fn build(volume: &Volume) -> Vec<u64> {
    let mut probes = Vec::new();
    for linked in &volume.records {
        each_name(&linked.record(), |name| probes.push(Probe::of(name)));
    }
    probes.sort_unstable();
    probes.dedup();
    let words = probes.len() / NAMES_PER_WORD + 1;
    let mut filter = vec![0; words];
    for probe in probes {
        filter[probe.word(words as u64) as usize] |= probe.bits();
    }
    filter
}

/// A grant's action is left out: nobody looks for it, and every volume has the same few.
fn each_name(record: &Record<'_>, mut visit: impl FnMut(&str)) {
    visit(record.request.actor);
    administrator(record).into_iter().for_each(&mut visit);
    for op in &record.request.changes {
        match *op {
            Op::RevokeAll { subject } => visit(subject),
            _ => op.fact().iter().flat_map(|(fact, _)| [fact.from, fact.to]).for_each(&mut visit),
        }
    }
    record.implied.iter().flat_map(|(fact, _)| [fact.from, fact.to]).for_each(visit);
}

/// The administrator whom a record is about.
pub(crate) fn administrator<'a>(record: &'a Record<'_>) -> Option<&'a str> {
    use RightsChange::{Appoint, Dismiss, RevokeToken};
    match record.administration.as_ref()? {
        Administration::Rights(
            Appoint { name, .. } | Dismiss { name } | RevokeToken { name, .. },
        )
        | Administration::IssueToken { name, .. } => Some(name),
        Administration::Trim { .. } => None,
    }
}
