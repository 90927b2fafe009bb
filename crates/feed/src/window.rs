//! The recent log, from which each follower is served at its own position (C1).
//!
//! A quiet log makes a range for each write, and a follower that has missed ten minutes would be sent
//! 300,000 of them, which are mostly headers. So ranges are joined as they age, up to the size of a
//! part. The newest stay apart, since most followers lack only one or two.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use inforce_protocol::{Allotment, Position, Range};

/// How much of the log a cache can miss and still need no snapshot. At 500 changes a second that is
/// some hours.
pub const WINDOW_BYTES: usize = 256 << 20;

/// Long deltas and snapshots go in parts of this size.
pub const PART_BYTES: usize = 64 << 10;

/// What keeping a range costs besides its delta, and what each of its sections does.
const RANGE_OVERHEAD: usize = 192;
const SECTION_OVERHEAD: usize = 24;

/// This many of the newest ranges are never joined.
const KEPT_APART: usize = 256;

/// An unbroken run of ranges, bounded in size.
#[derive(Debug)]
pub struct Window {
    start: Position,
    stretches: VecDeque<Stretch>,
    /// The newest, which have yet to be joined to those.
    newest: VecDeque<Stretch>,
    bytes: usize,
    max_bytes: usize,
    has_overflowed: bool,
}

/// One range of a window, or several that have been joined.
#[derive(Clone, Debug)]
pub struct Stretch {
    /// Where it leads to at least, and where the window's next stretch goes on from.
    pub upto: Position,
    /// When its first entry reached the window.
    pub since: Instant,
    /// What is left to be sent of it.
    pub range: Range,
}

/// What a follower is sent next.
pub enum Piece {
    /// The beginning of a long delta, or more of it.
    Part(Bytes),
    /// The range, with the rest of its delta.
    Last(Range),
}

/// The window begins after the position that was asked for. Skipping to it would lose a revocation.
#[derive(Debug, PartialEq, Eq)]
pub struct Gone;

impl Stretch {
    /// What it weighs in a window, which is more than it takes on a link.
    pub fn bytes(&self) -> usize {
        RANGE_OVERHEAD + SECTION_OVERHEAD * self.range.sections.len() + self.range.bytes()
    }

    /// See [`Range::narrowed`].
    pub fn narrowed(self, position: Position, allotment: &Allotment) -> Option<Self> {
        Some(Self { range: self.range.narrowed(position, allotment)?, ..self })
    }

    /// Takes the next piece off `unsent`, which is empty after the last.
    pub fn take_piece(unsent: &mut Option<Self>) -> Option<Piece> {
        let delta = &mut unsent.as_mut()?.range.delta;
        if delta.len() > PART_BYTES {
            return Some(Piece::Part(delta.split_to(PART_BYTES)));
        }
        unsent.take().map(|it| Piece::Last(it.range))
    }

    fn join(&mut self, next: &Self, max_bytes: usize) -> bool {
        let is_joined = self.bytes() + next.bytes() <= max_bytes && self.range.join(&next.range);
        if is_joined {
            self.upto = next.upto;
        }
        is_joined
    }
}

impl Window {
    /// An empty window, whose first range will come right after `start`.
    pub fn new(start: Position, max_bytes: usize) -> Self {
        Self {
            start,
            stretches: VecDeque::new(),
            newest: VecDeque::new(),
            bytes: 0,
            max_bytes,
            has_overflowed: false,
        }
    }

    /// The lowest position that a follower may have.
    pub fn start(&self) -> Position {
        self.start
    }

    /// The position that the newest range leads to.
    pub fn end(&self) -> Position {
        self.newest.back().or(self.stretches.back()).map_or(self.start, |it| it.upto)
    }

    /// Its weight.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether it has had to drop a range, and so has no room for earlier ones.
    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// Adds the next range, and drops the oldest to make room. The newest is kept whatever its size.
    pub fn push(&mut self, range: Range) {
        let after = range.span.after;
        let upto = range.span.upto;
        assert!(after <= self.end() && self.end() < upto, "C1: a window has no gap");
        let stretch = Stretch { upto, since: Instant::now(), range };
        self.bytes += stretch.bytes();
        while self.bytes > self.max_bytes
            && let Some(oldest) = self.stretches.pop_front().or_else(|| self.newest.pop_front())
        {
            self.start = oldest.upto;
            self.bytes -= oldest.bytes();
            self.has_overflowed = true;
        }
        self.newest.push_back(stretch);
        if self.newest.len() > KEPT_APART {
            self.age_one();
        }
    }

    /// Puts `earlier` in front, if that reaches this window's start.
    pub fn prepend(&mut self, earlier: Self) {
        if earlier.start >= self.start || earlier.end() < self.start {
            return;
        }
        let mut wanted = Vec::new();
        for stretch in earlier.stretches.into_iter().chain(earlier.newest) {
            if wanted.last().is_none_or(|last: &Stretch| last.upto < self.start) {
                wanted.push(Stretch { upto: stretch.upto.min(self.start), ..stretch });
            }
        }
        self.bytes += wanted.iter().map(Stretch::bytes).sum::<usize>();
        wanted.into_iter().rev().for_each(|it| self.stretches.push_front(it));
        self.start = earlier.start;
    }

    /// What a follower at `position` needs next, if anything. Ranges that end by `upto` are joined
    /// for as long as they weigh at most `max_bytes` together.
    pub fn next_after(
        &self,
        position: Position,
        upto: Position,
        max_bytes: usize,
    ) -> Result<Option<Stretch>, Gone> {
        let mut lacking = self.after(position)?;
        let Some(mut first) = lacking.next().cloned() else { return Ok(None) };
        _ = lacking.all(|next| next.upto <= upto && first.join(next, max_bytes));
        Ok(Some(first))
    }

    /// All that a follower at `position` lacks.
    pub fn after(&self, position: Position) -> Result<impl Iterator<Item = &Stretch>, Gone> {
        let lacking = [&self.stretches, &self.newest].into_iter().flat_map(move |stretches| {
            stretches.range(stretches.partition_point(|it| it.upto <= position)..)
        });
        if position < self.start { Err(Gone) } else { Ok(lacking) }
    }

    /// The position before the newest ranges that weigh at most `bytes` together, and those.
    pub(crate) fn last(&self, bytes: usize) -> (Position, Vec<Range>) {
        let mut total = 0;
        let left_out = self.stretches.iter().chain(&self.newest).rev().find(|it| {
            total += it.bytes();
            total > bytes
        });
        let start = left_out.map_or(self.start, |it| it.upto);
        (start, self.after(start).into_iter().flatten().map(|it| it.range.clone()).collect())
    }

    fn age_one(&mut self) {
        let Some(aged) = self.newest.pop_front() else { return };
        if let Some(last) = self.stretches.back_mut() {
            let apart = last.bytes() + aged.bytes();
            if last.join(&aged, PART_BYTES) {
                self.bytes = self.bytes + last.bytes() - apart;
                return;
            }
        }
        self.stretches.push_back(aged);
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use inforce_protocol::{Author, Head};

    use super::*;

    /// The ranges of a log, each of `entries` entries. Each entry's delta is its position.
    pub(crate) fn log(ranges: usize, entries: u32) -> Vec<Range> {
        let mut head = Head::default();
        let next = |_| {
            let before = head.clone();
            let delta = Vec::from_iter((0..entries).flat_map(|_| {
                head.history.append(Author::Leader { term: 1, run_id: 1 });
                head.history.position().0.to_le_bytes()
            }));
            head.range_since(&before, delta.into())
        };
        (0..ranges).map(next).collect()
    }

    fn window(start: u64, ranges: &[Range], max_bytes: usize) -> Window {
        let mut window = Window::new(Position(start), max_bytes);
        ranges.iter().for_each(|range| window.push(range.clone()));
        window
    }

    /// The number of ranges that take a follower to the end, each of which must leave no gap.
    fn ranges_from(window: &Window, mut sent: u64) -> usize {
        let mut count = 0;
        let mut has = sent;
        while let Some(next) = window.next_after(Position(sent), window.end(), PART_BYTES).unwrap()
        {
            for &entry in next.range.delta.as_chunks().0 {
                assert!(u64::from_le_bytes(entry) <= has + 1, "an entry is left out");
                has = has.max(u64::from_le_bytes(entry));
            }
            sent = next.upto.0;
            count += 1;
        }
        assert_eq!(has, window.end().0);
        count
    }

    #[test]
    fn ten_minutes_of_lone_writes_come_in_a_few_ranges_and_the_last_write_comes_alone() {
        let window = window(0, &log(300_000, 1), WINDOW_BYTES);
        assert!(ranges_from(&window, 0) < 200 && window.bytes() < 10 << 20);
        assert_eq!(ranges_from(&window, 299_000), 2);
        let last = window.next_after(Position(299_999), window.end(), PART_BYTES).unwrap();
        assert_eq!(last.unwrap().range.delta.len(), 8);
    }

    #[test]
    fn a_follower_gets_every_range_that_it_lacks_or_none() {
        let window = window(0, &log(100, 1_000), 100_000);
        assert!(window.has_overflowed() && window.bytes() <= 100_000);
        ranges_from(&window, window.start().0);
        assert_eq!(window.after(window.start().previous()).err(), Some(Gone));
    }

    #[test]
    fn earlier_ranges_that_were_cut_otherwise_go_in_front_only_if_they_leave_no_gap() {
        let mut later = window(50, &log(60, 1)[50..], WINDOW_BYTES);
        later.prepend(window(0, &log(7, 7), WINDOW_BYTES));
        assert_eq!(later.start(), Position(50));
        later.prepend(window(0, &log(9, 7), WINDOW_BYTES));
        assert_eq!((later.start(), later.end()), (Position(0), Position(60)));
        (0..60).for_each(|from| _ = ranges_from(&later, from));
    }
}
