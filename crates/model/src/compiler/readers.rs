//! Which relations of its own object a tuple bears on, so that a receipt knows what to check.

use std::collections::BTreeSet;

use super::{Plan, references};
use crate::Step;

/// The relations that read a label's tuples on their own object, however indirectly.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Readers {
    /// Their places among the definitions, and whether each subtracts the tuples.
    pub relations: BTreeSet<(usize, bool)>,
    /// Whether the tuples also count on other objects, through a userset or a link.
    pub reach_further: bool,
}

impl Plan {
    /// The readers of the label at this place. It takes time in proportion to the plan's steps.
    pub fn readers(&self, label: usize) -> Readers {
        let (mut readers, mut unvisited) = (Readers::default(), Vec::new());
        let mut computed_by = vec![Vec::new(); self.definitions.len()];
        let mut is_followed = vec![false; self.definitions.len()];
        for (place, definition) in self.definitions.iter().enumerate() {
            for (step, negated) in signed(&definition.steps) {
                match (step, references(step)) {
                    (_, (None, Some(target))) => computed_by[target].push((place, negated)),
                    (Step::From { .. }, (read, _)) => readers.reach_further |= read == Some(label),
                    (_, (read, _)) => {
                        unvisited.extend((read == Some(label)).then_some((place, negated)))
                    }
                }
                if let (Some(_), Some(target)) = references(step) {
                    is_followed[target] = true;
                }
            }
        }
        while let Some((place, negated)) = unvisited.pop() {
            if readers.relations.insert((place, negated)) {
                readers.reach_further |= is_followed[place] && !negated;
                unvisited.extend(computed_by[place].iter().map(|&(by, too)| (by, negated != too)));
            }
        }
        readers
    }
}

/// Each step, and whether it is under an odd number of exclusions.
fn signed(steps: &[Step]) -> impl Iterator<Item = (Step, bool)> {
    let (mut flips, mut negated) = (vec![false; steps.len() + 1], false);
    steps.iter().enumerate().map(move |(nth, &step)| {
        if let Step::But { end } = step {
            let subtracted = steps[nth + 1].end().expect("its operands are operators");
            [subtracted, end].into_iter().for_each(|at| flips[at as usize] ^= true);
        }
        negated ^= flips[nth];
        (step, negated)
    })
}
