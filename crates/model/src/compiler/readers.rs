//! Which relations of its own object a tuple bears on, so that a receipt knows what to check.

use std::collections::BTreeSet;

use super::{Plan, References, references};
use crate::Step;

/// The relations that read a label's tuples on their own object, however indirectly.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Readers {
    /// The relations.
    pub relations: BTreeSet<Reader>,
    /// Whether the tuples are links, which decide the access of others than their own user.
    pub are_links: bool,
}

/// One of those relations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reader {
    /// Its place among the definitions.
    pub definition: usize,
    /// Whether it subtracts the tuples.
    pub subtracts: bool,
    /// Whether it also counts on other objects, through a userset or a link.
    pub is_followed: bool,
}

impl Plan {
    /// The readers of the label at this place. With `via`, only those that follow its tuples to
    /// the definition at that place. It takes time in proportion to the plan's steps.
    pub fn readers(&self, label: usize, via: Option<usize>) -> Readers {
        let mut readers = Readers::default();
        let mut unvisited = Vec::new();
        let mut computed_by = vec![Vec::new(); self.definitions.len()];
        let mut is_followed = vec![false; self.definitions.len()];
        for (place, definition) in self.definitions.iter().enumerate() {
            for (step, negated) in signed(&definition.steps) {
                let References { label: read, target } = references(step);
                match (read, target) {
                    (None, Some(target)) => computed_by[target].push((place, negated)),
                    (Some(_), Some(target)) => is_followed[target] = true,
                    (_, None) => {}
                }
                if read != Some(label) {
                    continue;
                }
                if via.is_none() && matches!(step, Step::From { .. }) {
                    readers.are_links = true;
                } else if via.is_none() || via == target {
                    unvisited.push((place, negated));
                }
            }
        }
        while let Some((definition, subtracts)) = unvisited.pop() {
            let is_followed = is_followed[definition];
            if readers.relations.insert(Reader { definition, subtracts, is_followed }) {
                let computed = computed_by[definition].iter();
                unvisited.extend(computed.map(|&(by, negated)| (by, subtracts != negated)));
            }
        }
        readers
    }
}

/// Each step, and whether it is under an odd number of exclusions.
fn signed(steps: &[Step]) -> impl Iterator<Item = (Step, bool)> {
    let mut flips = vec![false; steps.len() + 1];
    let mut negated = false;
    steps.iter().enumerate().map(move |(nth, &step)| {
        if let Step::But { end } = step {
            let subtracted = steps[nth + 1].end().unwrap_or(nth as u32 + 2);
            [subtracted, end].into_iter().for_each(|at| flips[at as usize] ^= true);
        }
        negated ^= flips[nth];
        (step, negated)
    })
}
