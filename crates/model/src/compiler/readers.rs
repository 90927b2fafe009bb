//! Which relations of its own object a tuple bears on, so that a receipt knows what to check.

use std::collections::BTreeSet;

use super::{Plan, References, references};
use crate::Step;

/// The relations that read a label's tuples on their own object, however indirectly.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Readers {
    /// The relations.
    pub relations: BTreeSet<Reader>,
    /// If the tuples are links, the definitions that they are followed to. They then decide the
    /// access of others than their own user.
    pub link_targets: BTreeSet<usize>,
    /// The relations that subtract what subtracts the tuples, be that a relation or a part of their own rule.
    pub lifted: BTreeSet<usize>,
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
            for (step, depth) in nested(&definition.steps) {
                let References { label: read, target } = references(step);
                match (read, target) {
                    (None, Some(target)) => computed_by[target].push((place, depth)),
                    (Some(_), Some(target)) => is_followed[target] = true,
                    (_, None) => {}
                }
                if read != Some(label) {
                    continue;
                }
                if via.is_none() && matches!(step, Step::From { .. }) {
                    readers.link_targets.extend(target);
                } else if via.is_none() || via == target {
                    readers.lifted.extend((depth >= 2).then_some(place));
                    unvisited.push((place, depth % 2 == 1));
                }
            }
        }
        while let Some((definition, subtracts)) = unvisited.pop() {
            let is_followed = is_followed[definition];
            if readers.relations.insert(Reader { definition, subtracts, is_followed }) {
                let computed = computed_by[definition].iter();
                let lifted = computed.clone().filter(|it| i32::from(subtracts) + it.1 >= 2);
                readers.lifted.extend(lifted.map(|it| it.0));
                unvisited.extend(computed.map(|&(by, depth)| (by, subtracts != (depth % 2 == 1))));
            }
        }
        readers
    }

    /// The places of these definitions and of all that depend on them, on any object. Sorted.
    pub fn dependents(&self, of: impl Iterator<Item = usize>) -> Vec<u32> {
        let mut read_by = self.read_by();
        let mut found = BTreeSet::new();
        let mut unvisited = Vec::from_iter(of);
        while let Some(place) = unvisited.pop() {
            found.insert(place as u32);
            unvisited.append(&mut read_by[place]);
        }
        Vec::from_iter(found)
    }

    /// The names of the relations that subtract the label at this place, on any object.
    pub fn subtracting(&self, label: usize) -> BTreeSet<&str> {
        let mut read_by = vec![Vec::new(); self.definitions.len()];
        let mut unvisited = Vec::new();
        for (place, definition) in self.definitions.iter().enumerate() {
            for (step, depth) in nested(&definition.steps) {
                let negated = depth % 2 == 1;
                let References { label: read, target } = references(step);
                target.inspect(|&target| read_by[target].push((place, negated)));
                unvisited.extend((read == Some(label)).then_some((place, negated)));
            }
        }
        let mut found = BTreeSet::new();
        while let Some((place, subtracts)) = unvisited.pop() {
            if found.insert((place, subtracts)) {
                unvisited.extend(read_by[place].iter().map(|&(by, it)| (by, subtracts != it)));
            }
        }
        found.into_iter().filter(|it| it.1).map(|it| self.definitions[it.0].name.as_str()).collect()
    }

    /// The places of the labels whose tuples can lift a block: a relation subtracts one that subtracts
    /// them, on any object.
    pub fn lifting(&self) -> BTreeSet<usize> {
        let mut labels = BTreeSet::new();
        let mut seen = BTreeSet::new();
        let mut unvisited = Vec::from_iter((0..self.definitions.len()).map(|place| (place, 0)));
        while let Some((place, above)) = unvisited.pop() {
            if !seen.insert((place, above)) {
                continue;
            }
            for (step, depth) in nested(&self.definitions[place].steps) {
                let References { label, target } = references(step);
                let exclusions = (above + depth).min(2);
                labels.extend(label.filter(|_| exclusions == 2));
                unvisited.extend(target.map(|it| (it, exclusions)));
            }
        }
        labels
    }

    /// For each definition, those that refer to it.
    pub(super) fn read_by(&self) -> Vec<Vec<usize>> {
        let mut read_by = vec![Vec::new(); self.definitions.len()];
        for (place, definition) in self.definitions.iter().enumerate() {
            let targets = definition.steps.iter().filter_map(|&it| references(it).target);
            targets.for_each(|target| read_by[target].push(place));
        }
        read_by.iter_mut().for_each(Vec::dedup);
        read_by
    }
}

/// Each step, and how many exclusions it is under.
fn nested(steps: &[Step]) -> impl Iterator<Item = (Step, i32)> {
    let mut changes = vec![0; steps.len() + 1];
    let mut depth = 0;
    steps.iter().enumerate().map(move |(nth, &step)| {
        if let Step::But { end } = step {
            let subtracted = steps[nth + 1].end().unwrap_or(nth as u32 + 2);
            changes[subtracted as usize] += 1;
            changes[end as usize] -= 1;
        }
        depth += changes[nth];
        (step, depth)
    })
}
