//! What a model's rules alone say of an object whose tuples are not known.

use super::{Plan, References, references};
use crate::Step;

/// Beyond this many operators and relations inside each other, nothing is certain.
const MAX_NESTING: usize = 128;

/// One way in which a relation reads tuples.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Leaf {
    /// The place of their label.
    pub label: usize,
    /// That of the definition which they are followed to, unless they name the user.
    pub via: Option<usize>,
}

impl Leaf {
    fn of(step: Step) -> Option<Self> {
        let References { label, target } = references(step);
        Some(Self { label: label?, via: target })
    }
}

impl Plan {
    /// Every leaf, as often as a relation has it.
    pub fn leaves(&self) -> impl Iterator<Item = Leaf> {
        self.definitions.iter().flat_map(|it| &it.steps).filter_map(|&it| Leaf::of(it))
    }

    /// Whether somebody has a definition on every object, or on none, on which each `leaf` holds or
    /// fails as given. `None` stands for either.
    pub fn decides(&self, definition: usize, leaf: impl Fn(Leaf) -> Option<bool>) -> Option<bool> {
        let known = vec![None; self.definitions.len()];
        Decision { plan: self, leaf, known }.definition(definition, 0)
    }
}

struct Decision<'a, F> {
    plan: &'a Plan,
    leaf: F,
    /// For each definition that has been begun.
    known: Vec<Option<Option<bool>>>,
}

impl<F: Fn(Leaf) -> Option<bool>> Decision<'_, F> {
    fn definition(&mut self, place: usize, depth: usize) -> Option<bool> {
        if self.known[place].is_none() {
            self.known[place] = Some(None);
            self.known[place] = Some(self.step(&self.plan.definitions[place].steps, 0, depth));
        }
        self.known[place].flatten()
    }

    fn step(&mut self, steps: &[Step], at: usize, depth: usize) -> Option<bool> {
        let decisive = match steps[at] {
            _ if depth > MAX_NESTING => return None,
            Step::Computed { target } => return self.definition(target as usize, depth + 1),
            Step::Any { .. } | Step::Group { .. } => true,
            Step::All { .. } | Step::But { .. } => false,
            leaf => return (self.leaf)(Leaf::of(leaf)?),
        };
        let mut outcome = Some(!decisive);
        for (nth, operand) in Step::operands(steps, at).enumerate() {
            let is_subtracted = nth > 0 && matches!(steps[at], Step::But { .. });
            match self.step(steps, operand, depth + 1).map(|it| it != is_subtracted) {
                Some(holds) if holds == decisive => return Some(decisive),
                Some(_) => {}
                None => outcome = None,
            }
        }
        outcome
    }
}
