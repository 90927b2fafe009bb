//! Collecting what the nodes say of holds, to decide what a write's receipt says of them (L6).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use smallvec::SmallVec;

use super::holders::{MOST_SUMS, SUMS_KEPT_FOR};
use crate::bulletin::Bulletin;
use crate::leftovers::Leftovers;
use crate::{
    Blame, HoldCount, Leftover, Moment, NodeHolds, NodeName, Origin, Position, Rosters, Token,
};

/// No hold has more than 1 s to close. After this long, its server must have fallen silent.
pub const CLOSING_FOR: Duration = Duration::from_millis(1_250);

/// A node that has holds open, which another has all closed, gets this long to hear the same.
const CATCHING_UP_FOR: Duration = Duration::from_millis(250);

/// What became of the holds that one write took away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Closed {
    /// Their applications have confirmed that they are closed.
    pub closed: u32,
    /// Theirs have not.
    pub unconfirmed: u32,
    /// The caches with holds that have not said whether it took any of theirs.
    pub unheard: u32,
    /// The further agents that may have sessions, and have been silent for too long to be among those (L8).
    pub missing: u32,
    /// Whether there may be more of those, of which the nodes that have vouched do not know (L5).
    pub is_unsure: bool,
    /// Whether some of the unconfirmed still have time, so that the write should wait.
    pub is_closing: bool,
}

/// All that one node has said on its present link.
#[derive(Debug, Default)]
struct Word {
    origin: Origin,
    has_holders: bool,
    sums: Bulletin<Blame, Sum>,
    unheard: Steps,
    missing: Steps,
    unsure_upto: Position,
}

/// What has become of the holds that some entries took away.
#[derive(Clone, Copy, Debug)]
struct Sum {
    count: HoldCount,
    /// When the last of them began to close, or to be checked. A confirmation gives the others no more time.
    began: Moment,
}

/// A count that changes at some positions.
#[derive(Debug, Default)]
struct Steps(BTreeMap<Position, u32>);

impl Steps {
    fn extend(&mut self, steps: &[(Position, u32)]) {
        self.0.extend(steps.iter().copied());
        while self.0.len() > MOST_SUMS {
            self.0.pop_first();
        }
    }

    fn at(&self, position: Position) -> u32 {
        self.0.range(..=position).next_back().map_or(0, |(_, &count)| count)
    }

    fn all(&self) -> Vec<(Position, u32)> {
        self.0.iter().map(|(&from, &count)| (from, count)).collect()
    }
}

/// What one node has said of one write.
#[derive(Clone, Copy, Default)]
struct Said {
    count: HoldCount,
    /// Those of the closed that are not left to a later entry.
    has_closed: u32,
    unheard: u32,
    missing: u32,
    is_unsure: bool,
}

impl Word {
    fn sums_of(&self, position: Position) -> impl Iterator<Item = (Blame, &Sum)> {
        let onward = self.sums.range(Blame { upto: position, after: Position::ZERO }..);
        onward.filter(move |(blame, _)| blame.after < position)
    }

    fn is_fresh(&self, now: Moment, position: Position) -> bool {
        self.sums_of(position).any(|(blame, _)| now < self.sums.posted_at(&blame) + CATCHING_UP_FOR)
    }

    /// Where several entries share the blame, each answers for what is open, and the last has closed it.
    fn at(&self, now: Moment, position: Position) -> Said {
        let own = self.sums_of(position).map(|(_, &Sum { count, began })| {
            match now < began + CLOSING_FOR {
                true => count,
                false => HoldCount { closing: 0, checking: 0, unconfirmed: count.open(), ..count },
            }
        });
        let last = self.sums_of(position).filter(|(blame, _)| blame.upto == position);
        Said {
            count: own.sum(),
            has_closed: last.map(|(_, sum)| sum.count).sum::<HoldCount>().closed,
            unheard: self.unheard.at(position),
            missing: self.missing.at(position),
            is_unsure: false,
        }
    }
}

/// What each node has said of holds. Tell it that before the vouches that followed.
#[derive(Debug, Default)]
pub struct Closings {
    words: BTreeMap<NodeName, Word>,
    leftovers: Leftovers,
}

impl Closings {
    /// Takes what the node that has proved to be `from` has said.
    pub fn hear(&mut self, now: Moment, from: NodeName, news: &NodeHolds) {
        news.leftovers.iter().for_each(|&it| _ = self.leftovers.hear(now, it));
        let word = self.words.entry(from).or_default();
        word.origin = news.origin;
        word.has_holders = news.has_holders;
        word.unsure_upto = news.unsure_upto;
        for &(blame, count) in &news.sums {
            let is_same = |it: &&Sum| {
                it.count.total() == count.total() && it.count.checking == count.checking
            };
            let began = word.sums.get(&blame).filter(is_same).map_or(now, |it| it.began);
            word.sums.post(now, blame, Sum { count, began });
        }
        word.sums.forget(now, SUMS_KEPT_FOR, MOST_SUMS);
        word.unheard.extend(&news.unheard);
        word.missing.extend(&news.missing);
    }

    /// A new link to `node` has opened, on which it will say [everything](Self::said_by) again.
    pub fn start_over(&mut self, node: NodeName) {
        self.words.remove(&node);
    }

    /// Everything that `node` has said, if it has said anything.
    pub fn said_by(&self, now: Moment, node: NodeName) -> Option<NodeHolds> {
        self.words.get(&node).map(|word| NodeHolds {
            origin: word.origin,
            has_holders: word.has_holders,
            unsure_upto: word.unsure_upto,
            sums: word.sums.since(0).map(|(blame, sum)| (blame, sum.count)).collect(),
            unheard: word.unheard.all(),
            missing: word.missing.all(),
            leftovers: self.leftovers.current(now).collect(),
        })
    }

    /// L7: the sessions that should have ended before `position`, and may not have.
    pub fn left_over(&self, now: Moment, position: Position) -> Vec<Leftover> {
        self.leftovers.current(now).filter(|it| it.sessions > 0 && it.since < position).collect()
    }

    /// The entries before `write` whose holds some node says are still being checked or closed.
    pub fn pending_before(&self, now: Moment, write: Token) -> BTreeSet<Blame> {
        let words = self.words.values().filter(|word| word.origin == write.origin);
        let sums = words.flat_map(|word| word.sums.recent(now, CLOSING_FOR));
        let open = sums.filter(|(blame, it)| blame.upto < write.position && it.count.is_pending());
        open.map(|(blame, _)| blame).collect()
    }

    /// L6: what is known of the holds that `write` took away, once a majority has `vouched` for it.
    ///
    /// Every cache with holds is known to some node of any majority, so the majority that has the least
    /// to complain of decides whether anything is open. Each node counts a hold at most once, so the
    /// highest total is never too high, and the receipt only divides that.
    pub fn of(
        &self,
        now: Moment,
        write: Token,
        rosters: &Rosters,
        vouched: impl Fn(&NodeName) -> Position,
    ) -> Option<Closed> {
        let roster = rosters.before(write.position);
        let said = |node: &NodeName| {
            let word = self.words.get(node);
            // A node states its doubt before it knows its history.
            let is_unsure = word.is_some_and(|word| write.position <= word.unsure_upto);
            let word = word.filter(|word| word.origin == write.origin);
            Said { is_unsure, ..word.map(|word| word.at(now, write.position)).unwrap_or_default() }
        };
        let vouchers = roster.0.iter().filter(|node| vouched(node) >= write.position);
        let mut words = SmallVec::<[_; 8]>::from_iter(vouchers.map(said));
        words.sort_unstable_by_key(|it| {
            (it.unheard, it.is_unsure, it.count.checking, it.count.closing, it.count.unconfirmed)
        });
        let majority = words.get(..roster.majority())?;
        let most = |among: &[Said], of: fn(HoldCount) -> u32| {
            among.iter().map(|it| of(it.count)).max().unwrap_or(0)
        };
        let closed = most(&words, |it| it.closed);
        let left = most(&words, HoldCount::total) - closed;
        // A node that counts these is either stale, or knows of a cache that the others do not.
        let disputed = if left == 0 { most(majority, HoldCount::open) } else { 0 };
        let may_agree =
            disputed > 0 && self.words.values().any(|it| it.is_fresh(now, write.position));
        // L8: every node has the whole record, so one that has heard all who are on it is enough.
        let silent = |it: &Said| it.unheard.saturating_add(it.missing);
        let best = words.iter().min_by_key(|it| (it.is_unsure, silent(it)))?;
        let unheard = majority.last()?.unheard.max(best.unheard);
        Some(Closed {
            closed: words.iter().map(|it| it.has_closed).max().unwrap_or(0).min(closed - disputed),
            unconfirmed: left + disputed,
            unheard,
            missing: silent(best).saturating_sub(unheard),
            // The roster that vouched for so early a write is no longer known.
            is_unsure: write.position <= rosters.settled_at()
                || majority.iter().any(|it| it.is_unsure),
            is_closing: may_agree || majority.iter().any(|it| it.count.is_pending()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Roster;

    /// Closed, unconfirmed and whether to wait, `later` than two nodes have said that so many of ten are closed.
    fn receipt(closed: [u32; 2], later: Duration) -> (u32, u32, bool) {
        receipt_of(Position(5), closed, later)
    }

    /// The same for either of the entries 4 and 5, which share the blame.
    fn receipt_of(position: Position, closed: [u32; 2], later: Duration) -> (u32, u32, bool) {
        let names = ["a", "b"].map(|it| it.parse::<NodeName>().unwrap());
        let mut rosters = Rosters::default();
        rosters.change(Position(1), Roster(names.into()));
        let write = Token { origin: Origin::default(), position };
        let blame = Blame { upto: Position(5), after: Position(3) };
        let mut closings = Closings::default();
        for (name, closed) in names.into_iter().zip(closed) {
            let sums = vec![(
                blame,
                HoldCount { closed, unconfirmed: 10 - closed, ..HoldCount::default() },
            )];
            closings.hear(Moment::default(), name, &NodeHolds { sums, ..NodeHolds::default() });
        }
        let it =
            closings.of(Moment::default() + later, write, &rosters, |_| write.position).unwrap();
        (it.closed, it.unconfirmed, it.is_closing)
    }

    #[test]
    fn a_confirmation_gives_a_silent_servers_session_no_more_time_and_a_further_session_does() {
        let name = "a".parse::<NodeName>().unwrap();
        let blame = Blame { upto: Position(5), after: Position(4) };
        let two = HoldCount { closing: 2, ..HoldCount::default() };
        for (closing, still_closing) in [(1, 0), (2, 2)] {
            let mut closings = Closings::default();
            let later = HoldCount { closing, closed: 1, ..two };
            for (ms, count) in [(0, two), (500, later)] {
                let news = NodeHolds { sums: vec![(blame, count)], ..NodeHolds::default() };
                closings.hear(Moment::ZERO + Duration::from_millis(ms), name, &news);
            }
            let said = closings.words[&name].at(Moment::ZERO + CLOSING_FOR, blame.upto);
            assert_eq!(said.count.closing, still_closing);
        }
    }

    #[test]
    fn a_late_confirmation_that_only_one_node_has_heard_is_not_also_unconfirmed() {
        assert_eq!(receipt([7, 4], Duration::ZERO), (7, 3, false));
    }

    #[test]
    fn a_node_that_alone_has_holds_open_is_waited_for_and_then_believed() {
        assert_eq!(receipt([10, 8], Duration::ZERO), (8, 2, true));
        assert_eq!(receipt([10, 8], CATCHING_UP_FOR), (8, 2, false));
    }

    #[test]
    fn an_entry_that_only_shares_the_blame_waits_for_that_node_too() {
        assert_eq!(receipt_of(Position(4), [10, 8], Duration::ZERO), (0, 2, true));
        assert_eq!(receipt_of(Position(4), [10, 10], Duration::ZERO), (0, 0, false));
    }
}
