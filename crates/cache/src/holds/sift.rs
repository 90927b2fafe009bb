//! Applying a range while there are holds, so that the blame for each one's end falls on one write (L3).
//!
//! The range's entries are applied together, up to the first that touches the watchlist. The holds that it
//! touches are checked there, and then the rest follows in the same way.

use bytes::Bytes;
use inforce_index::relate::Stop;
use inforce_index::{Watchlist, WriteError, Writer};
use inforce_protocol::{Blame, Position, Sections};

use super::desk::Request;
use super::{Desk, RevokeReason};

/// Holds of this weight are checked in about a millisecond.
const QUICK_WEIGHT: usize = 4_000;

/// Merely finding many more holds than these can take as long as a lease.
const QUICK_HOLDS: usize = 500;

/// One range may cost this much, which is twice the most that a server holds. Any further hold that it
/// touches is revoked unchecked, or the cache would fall behind and refuse every check.
const MOST_WEIGHT: usize = 2 * super::MAX_WEIGHT;

/// An expiry's delta can look like a revocation's, and the leader's clock may be this far ahead.
const CLOCKS_DIFFER_MS: u64 = 1_000;

/// A hold that an entry has taken away.
pub(super) struct Fallen {
    pub(super) id: u64,
    pub(super) blame: Blame,
    pub(super) reason: RevokeReason,
    pub(super) has_expired: bool,
}

/// What a [`Sifting`] needs of a cache's holds.
pub(crate) struct Loan {
    pub(super) watchlist: Box<Watchlist>,
    pub(super) desk: Desk,
}

/// A range that is being applied.
pub(crate) struct Sifting {
    watchlist: Box<Watchlist>,
    desk: Desk,
    /// What is left of it.
    delta: Bytes,
    sections: Sections,
    next_section: usize,
    end: Position,
    spent: usize,
    /// The last write that has been told to wait.
    announced: Option<Blame>,
    fallen: Vec<Fallen>,
}

impl Sifting {
    pub(crate) fn new(
        Loan { watchlist, desk }: Loan,
        delta: Bytes,
        sections: Sections,
        end: Position,
    ) -> Self {
        Self {
            watchlist,
            desk,
            delta,
            sections,
            next_section: 0,
            end,
            spent: 0,
            announced: None,
            fallen: Vec::new(),
        }
    }

    /// Does as much as takes only a moment, and says whether that was all.
    pub(crate) fn run_quickly(&mut self, writer: &mut Writer) -> Result<bool, WriteError> {
        Ok(writer.is_quick(&self.delta) && self.go_on(writer, true)?)
    }

    /// Does the rest.
    pub(crate) fn run(&mut self, writer: &mut Writer) -> Result<(), WriteError> {
        self.go_on(writer, false).map(drop)
    }

    pub(super) fn finish(self) -> (Box<Watchlist>, Vec<Fallen>) {
        (self.watchlist, self.fallen)
    }

    fn go_on(&mut self, writer: &mut Writer, is_in_haste: bool) -> Result<bool, WriteError> {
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
            let mut touched = self.watchlist.some_touched_by(writer, encoded, QUICK_HOLDS + 1)?;
            if touched.is_empty() {
                continue;
            }
            let cost: usize = touched.iter().map(|&id| self.watchlist.weight_of(id)).sum();
            if touched.len() > QUICK_HOLDS || self.spent + cost > QUICK_WEIGHT {
                // The cache may be fenced out meanwhile, and the write must wait all the same.
                if self.announced.replace(blame) != Some(blame) {
                    self.desk.leave(Request::Checking(blame));
                }
                if is_in_haste {
                    return Ok(false);
                }
                touched = self.watchlist.touched_by(writer, encoded)?;
            }
            writer.apply(&self.delta.split_to(std::mem::take(&mut start)), upto)?;
            self.next_section = next_section;
            for id in touched {
                self.spent += self.watchlist.weight_of(id);
                let has_expired = self.watchlist.expires_within(writer, id, CLOCKS_DIFFER_MS)?;
                let reason = judge(&mut self.watchlist, writer, id, self.spent <= MOST_WEIGHT)?;
                self.fallen.extend(reason.map(|reason| Fallen { id, blame, reason, has_expired }));
            }
        }
        writer.apply(&self.delta, self.end).map(|()| true)
    }
}

/// Why a hold ends at the writer's position, if it does.
pub(super) fn judge(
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

#[cfg(test)]
mod tests {
    use inforce_index::{Asks, Delta, Edge, Id, Question, Space};
    use inforce_protocol::{Incarnation, Origin, Section};

    use super::*;
    use crate::inbox::Inbox;

    struct Held;

    impl Asks for Held {
        fn question(&self) -> Question<'_> {
            Question::new("it", "it", "it")
        }
    }

    /// The writes that are told to wait, when the second entry takes so many `holds` away.
    fn told_to_wait(holds: u64) -> Vec<Position> {
        let delta = |is_granted| {
            let mut delta = Delta::default();
            Space::ALL.into_iter().for_each(|space| delta.set_name(space, Id(0), Some("it")));
            delta.set_edge(Edge::grant(Id(0), Id(0), Id(0)), is_granted);
            Bytes::from(delta.encode())
        };
        let mut writer = Writer::create(None, Origin(1), Incarnation([7; 16])).unwrap();
        writer.apply(&delta(true), Position(1)).unwrap();
        let mut watchlist = Box::<Watchlist>::default();
        assert!((0..holds).all(|id| watchlist.add(&writer, id, Box::new(Held)) == Ok(true)));

        let desk = Desk::default();
        desk.open(Inbox::new().unwrap().door());
        let section = Section { upto: Position(2), bytes: delta(false).len() as u32, part: None };
        let loan = Loan { watchlist, desk: desk.clone() };
        let mut sifting =
            Sifting::new(loan, delta(false), Sections::from_iter([section]), Position(2));
        if !sifting.run_quickly(&mut writer).unwrap() {
            sifting.run(&mut writer).unwrap();
        }
        assert_eq!(sifting.finish().1.len() as u64, holds);
        let position = |it| if let Request::Checking(blame) = it { Some(blame.upto) } else { None };
        desk.take_requests().into_iter().filter_map(position).collect()
    }

    #[test]
    fn only_a_write_that_touches_many_holds_is_told_to_wait_for_their_checks() {
        assert_eq!(told_to_wait(10), []);
        assert_eq!(told_to_wait(2_000), [Position(2)]);
    }
}
