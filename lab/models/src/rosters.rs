//! The nodes that count at each position of a model's log, and what their vouches put in force.

/// The roster once each position is applied, from position 0 on.
#[derive(Clone, Copy)]
pub(crate) struct Rosters(pub(crate) &'static [&'static [usize]]);

impl Rosters {
    pub(crate) fn last(self) -> u8 {
        self.0.len() as u8 - 1
    }

    pub(crate) fn at(self, position: u8) -> &'static [usize] {
        self.0[usize::from(position)]
    }

    pub(crate) fn has(self, node: usize) -> bool {
        self.0.iter().any(|roster| roster.contains(&node))
    }

    pub(crate) fn change_at(self, position: u8) -> bool {
        self.at(position) != self.at(position - 1)
    }

    /// R1: the roster before a position vouches for it, and for each change of roster on the way.
    pub(crate) fn in_force(self, vouched_by: impl Fn(usize) -> u8) -> Option<u8> {
        let is_vouched = |position: u8| {
            let roster = self.at(position - 1);
            roster.iter().filter(|&&it| vouched_by(it) >= position).count() > roster.len() / 2
        };
        let is_reached = |end| (1..end).all(|it| !self.change_at(it) || is_vouched(it));
        (1..=self.last()).rfind(|&it| is_vouched(it) && is_reached(it))
    }

    /// Nodes that are in the same rosters differ only in their names, so one order stands for all.
    /// Those before `from` keep their places.
    pub(crate) fn sort_alike<Node: Ord>(self, nodes: &mut [Node], from: usize) {
        for first in from..nodes.len() {
            for second in first + 1..nodes.len() {
                let is_alike = |it: &&[usize]| it.contains(&first) == it.contains(&second);
                if nodes[second] < nodes[first] && self.0.iter().all(is_alike) {
                    nodes.swap(first, second);
                }
            }
        }
    }
}
