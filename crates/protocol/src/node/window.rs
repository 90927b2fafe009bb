//! The recent ranges, from which each follower is served at its own position (C1).

use std::collections::VecDeque;

use crate::Position;

/// An unbroken run of encoded ranges, bounded in size.
#[derive(Debug)]
pub struct Window<T> {
    start: Position,
    ranges: VecDeque<Kept<T>>,
    bytes: usize,
    max_bytes: usize,
}

#[derive(Debug)]
struct Kept<T> {
    upto: Position,
    bytes: usize,
    range: T,
}

impl<T> Window<T> {
    /// An empty window, whose first range will come right after `start`.
    pub fn new(start: Position, max_bytes: usize) -> Self {
        Self { start, ranges: VecDeque::new(), bytes: 0, max_bytes }
    }

    /// Adds the range that leads from the last one's end to `upto`, and drops the oldest to make
    /// room. The newest is kept whatever its size.
    pub fn push(&mut self, upto: Position, range: T, bytes: usize) {
        self.bytes += bytes;
        while self.bytes > self.max_bytes
            && let Some(oldest) = self.ranges.pop_front()
        {
            self.start = oldest.upto;
            self.bytes -= oldest.bytes;
        }
        self.ranges.push_back(Kept { upto, bytes, range });
    }

    /// The position that the newest range leads to.
    pub fn end(&self) -> Position {
        self.ranges.back().map_or(self.start, |kept| kept.upto)
    }

    /// The lowest position from which the ranges up to `end` take at most `bytes`.
    pub fn start_of_last(&self, bytes: usize, end: Position) -> Position {
        let mut total = 0;
        let mut earlier = self.ranges.iter().rev().skip_while(|kept| kept.upto > end);
        let left_out = earlier.find(|kept| {
            total += kept.bytes;
            total > bytes
        });
        left_out.map_or(self.start, |kept| kept.upto)
    }

    /// The ranges that a cache at `applied` lacks, each with the position that it leads to.
    /// `None` if some are gone: skipping them would lose a revocation.
    pub fn after(&self, applied: Position) -> Option<impl Iterator<Item = (Position, &T)>> {
        let first = self.ranges.partition_point(|kept| kept.upto <= applied);
        (applied >= self.start)
            .then(|| self.ranges.range(first..).map(|kept| (kept.upto, &kept.range)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cache_gets_every_range_that_it_lacks_or_none() {
        let mut window = Window::new(Position(0), 20);
        for (upto, range) in [(3, 'a'), (6, 'b'), (9, 'c')] {
            window.push(Position(upto), range, 10);
        }
        let after = |at| {
            window.after(Position(at)).map(|ranges| ranges.map(|(_, &it)| it).collect::<String>())
        };
        assert_eq!(after(2), None);
        assert_eq!(after(3).as_deref(), Some("bc"));
        assert_eq!(after(7).as_deref(), Some("c"));
        assert_eq!(after(12).as_deref(), Some(""));
        let start_of_last = |bytes, end| window.start_of_last(bytes, Position(end)).0;
        assert_eq!([start_of_last(9, 9), start_of_last(19, 9), start_of_last(10, 6)], [9, 6, 3]);
    }
}
