//! Applying a range while there are holds, so that the blame for each one's end falls on one write (L3).
//!
//! The range's entries are applied together, up to the first that touches the watchlist. The holds that it
//! touches are checked there, and then the rest follows in the same way.

use bytes::Bytes;
use inforce_index::relate::Stop;
use inforce_index::{Watchlist, WriteError, Writer};
use inforce_protocol::{Blame, Position, Sections};

use super::RevokeReason;

/// Holds of this weight are checked in about a millisecond.
const QUICK_WEIGHT: usize = 4_000;

/// One range may cost this much, which is twice the most that a server holds. Any further hold that it
/// touches is revoked unchecked, or the cache would fall behind and refuse every check.
const MOST_WEIGHT: usize = 2 * super::MAX_WEIGHT;

type Fallen = (u64, Blame, RevokeReason);

/// A range that is being applied.
pub(crate) struct Sifting {
    watchlist: Box<Watchlist>,
    /// What is left of it.
    delta: Bytes,
    sections: Sections,
    next_section: usize,
    end: Position,
    spent: usize,
    fallen: Vec<Fallen>,
}

impl Sifting {
    pub(crate) fn new(
        watchlist: Box<Watchlist>,
        delta: Bytes,
        sections: Sections,
        end: Position,
    ) -> Self {
        Self { watchlist, delta, sections, next_section: 0, end, spent: 0, fallen: Vec::new() }
    }

    /// Does as much as takes only a moment, and says whether that was all.
    pub(crate) fn run_quickly(&mut self, writer: &mut Writer) -> Result<bool, WriteError> {
        Ok(writer.is_quick(&self.delta) && self.run_within(writer, QUICK_WEIGHT)?)
    }

    /// Does the rest.
    pub(crate) fn run(&mut self, writer: &mut Writer) -> Result<(), WriteError> {
        self.run_within(writer, usize::MAX).map(drop)
    }

    pub(super) fn finish(self) -> (Box<Watchlist>, Vec<Fallen>) {
        (self.watchlist, self.fallen)
    }

    fn run_within(&mut self, writer: &mut Writer, weight: usize) -> Result<bool, WriteError> {
        let mut after = writer.position();
        let mut start = 0;
        let mut next_section = self.next_section;
        for entry in self.sections[self.next_section..].chunk_by(|a, b| a.upto == b.upto) {
            let upto = entry[0].upto;
            let end = start + entry.iter().map(|it| it.bytes as usize).sum::<usize>();
            let encoded = self.delta.get(start..end).filter(|_| upto <= self.end);
            let encoded = encoded.ok_or(WriteError::BadDelta)?;
            start = end;
            next_section += entry.len();
            if upto <= after {
                continue;
            }
            let blame = Blame { upto, after: std::mem::replace(&mut after, upto) };
            let touched = self.watchlist.touched_by(writer, encoded)?;
            if touched.is_empty() {
                continue;
            }
            let cost: usize = touched.iter().map(|&id| self.watchlist.weight_of(id)).sum();
            if self.spent + cost > weight {
                return Ok(false);
            }
            writer.apply(&self.delta.split_to(std::mem::take(&mut start)), upto)?;
            self.next_section = next_section;
            for id in touched {
                self.spent += self.watchlist.weight_of(id);
                let reason = judge(&mut self.watchlist, writer, id, self.spent <= MOST_WEIGHT)?;
                self.fallen.extend(reason.map(|reason| (id, blame, reason)));
            }
        }
        writer.apply(&self.delta, self.end).map(|()| true)
    }
}

/// Why a hold ends at the writer's position, if it does.
fn judge(
    watchlist: &mut Watchlist,
    writer: &Writer,
    id: u64,
    is_affordable: bool,
) -> Result<Option<RevokeReason>, WriteError> {
    if !is_affordable {
        watchlist.remove(id);
        return Ok(Some(RevokeReason::Overloaded));
    }
    match watchlist.ask_again(writer, id) {
        Ok(is_allowed) => Ok((!is_allowed).then_some(RevokeReason::Denied)),
        Err(Stop::Unanswerable(_)) => Ok(Some(RevokeReason::Unanswerable)),
        Err(Stop::Damaged) => Err(WriteError::Damaged),
    }
}
