//! The nodes whose leases and vouches count, and how that set changes (R1).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{NodeName, Position};

/// The nodes whose leases and vouches count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster(pub BTreeSet<NodeName>);

impl Roster {
    /// How many of its nodes make a majority.
    pub fn majority(&self) -> usize {
        self.0.len() / 2 + 1
    }

    /// The highest value that a majority of the roster reaches, or the default for an empty roster.
    pub fn reached_by_majority<T: Copy + Ord + Default>(&self, of: impl Fn(&NodeName) -> T) -> T {
        let mut values: SmallVec<[T; 8]> = self.0.iter().map(of).collect();
        values.sort_unstable_by(|a, b| b.cmp(a));
        values.get(self.majority() - 1).copied().unwrap_or_default()
    }
}

/// The roster's past, back to its last change that the log records as being in force.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rosters {
    settled_at: Position,
    settled: Roster,
    unsettled: Vec<(Position, Roster)>,
}

impl Rosters {
    /// The roster at the applied position.
    pub fn latest(&self) -> &Roster {
        self.unsettled.last().map_or(&self.settled, |(_, roster)| roster)
    }

    /// R1: the roster that vouches for `position`, or the oldest that may still be there.
    pub(crate) fn before(&self, position: Position) -> &Roster {
        self.unsettled.iter().rfind(|(at, _)| *at < position).map_or(&self.settled, |(_, it)| it)
    }

    /// The latest change, unless the log already records that it is in force.
    pub fn unsettled(&self) -> Option<Position> {
        self.unsettled.last().map(|&(at, _)| at)
    }

    /// The latest change that the log records as being in force, or zero.
    pub(crate) fn settled_at(&self) -> Position {
        self.settled_at
    }

    /// Applies an entry that names the roster. The first roster replaces none, so it waits for none.
    pub fn change(&mut self, at: Position, roster: Roster) {
        if self.latest().0.is_empty() {
            self.settled = roster;
        } else if *self.latest() != roster {
            self.unsettled.push((at, roster));
        }
    }

    /// Applies an entry that records `position` as being in force. From then on the rosters
    /// before it are never consulted, so their nodes may go for good.
    pub fn settle(&mut self, position: Position) {
        let count = self.unsettled.partition_point(|&(at, _)| at <= position);
        if let Some((at, roster)) = self.unsettled.drain(..count).next_back() {
            self.settled_at = at;
            self.settled = roster;
        }
    }

    /// R1: the highest P that a majority of the roster at P-1 has vouched for, with every earlier
    /// roster change in force. `vouched` must not exceed the applied position.
    pub fn in_force(&self, vouched: impl Fn(&NodeName) -> Position) -> Position {
        let mut since = self.settled_at;
        let mut roster = &self.settled;
        for (at, next) in &self.unsettled {
            if roster.reached_by_majority(&vouched) < *at {
                break;
            }
            since = *at;
            roster = next;
        }
        since.max(roster.reached_by_majority(&vouched))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// A roster with one node for each letter.
    pub(crate) fn roster(letters: &str) -> Roster {
        Roster(letters.chars().map(|letter| letter.to_string().parse().unwrap()).collect())
    }

    fn vouches(by: &str, position: u64) -> impl Fn(&NodeName) -> Position {
        move |node| Position(if by.contains(node.as_str()) { position } else { 0 })
    }

    #[test]
    fn half_of_an_even_roster_is_no_majority() {
        assert_eq!(roster("abcd").reached_by_majority(vouches("ab", 9)), Position::ZERO);
        assert_eq!(roster("abcd").reached_by_majority(vouches("abd", 9)), Position(9));
    }

    #[test]
    fn a_new_roster_counts_only_once_the_old_one_has_vouched_for_the_change() {
        let mut rosters = Rosters::default();
        rosters.change(Position(1), roster("abc"));
        rosters.change(Position(5), roster("cde"));
        assert_eq!(rosters.in_force(vouches("de", 9)), Position::ZERO);
        assert_eq!(rosters.in_force(vouches("ab", 9)), Position(5));
        assert_eq!(rosters.in_force(vouches("abde", 9)), Position(9));

        rosters.settle(Position(6));
        assert_eq!(rosters.unsettled(), None);
        assert_eq!(rosters.in_force(vouches("de", 9)), Position(9));
    }
}
