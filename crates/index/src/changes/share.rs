//! One thread's share of a long stretch of deltas, decoded whole.

use super::section::Section;
use super::{Change, WINDOW, keep_the_latest};
use crate::{Id, Space};

/// Ids are dealt out in runs of this many, so that two threads seldom write to one cache line of heads.
const RUN: u32 = 64;

pub(crate) struct Share<'a> {
    /// For each space: by owner, part and key, with no two in one place.
    changes: [Vec<Change>; Space::ALL.len()],
    /// What follows the stretch.
    pub(crate) rest: &'a [u8],
}

impl<'a> Share<'a> {
    /// Takes the `nth` of so many `shares` of the sections that begin within the first `bytes` of
    /// `encoded`. Gives nothing if any of those is malformed.
    pub(crate) fn gather(
        encoded: &'a [u8],
        bytes: usize,
        nth: usize,
        shares: usize,
    ) -> Option<Self> {
        let mut this = Self { changes: Default::default(), rest: encoded };
        while !this.rest.is_empty() && encoded.len() - this.rest.len() < bytes {
            let mut section = Section::open(this.rest)?;
            let changes = &mut this.changes[section.space as usize];
            section.read_up_to(Id(u32::MAX), |change| {
                if change.owner.0 / RUN % shares as u32 == nth as u32 {
                    changes.push(change);
                }
            })?;
            this.rest = section.rest();
        }
        for changes in &mut this.changes {
            // It is stable, so the later of two assignments stays later.
            changes.sort_by_key(|change| (change.owner, change.part));
            keep_the_latest(changes);
        }
        Some(this)
    }

    pub(crate) fn of(&self, space: Space) -> &[Change] {
        &self.changes[space as usize]
    }

    /// Cuts `changes` into all those to a few records at a time.
    pub(crate) fn windows(mut changes: &[Change]) -> impl Iterator<Item = &[Change]> {
        std::iter::from_fn(move || {
            let last = changes.get(WINDOW).or(changes.last())?.owner;
            let beyond = changes.iter().position(|it| it.owner > last);
            changes.split_off(..beyond.unwrap_or(changes.len()))
        })
    }
}
