//! Finds the resource at a place in the list, without walking past all those before it.
//!
//! SCIM asks for a page by its offset, and the directory's trees do not know their sizes. So the ids
//! of one kind are cut into runs of at most [`LONGEST`], and the length of each is kept under its
//! first id. A page is found by adding up lengths, and then walking through one run: among 3 million
//! users that takes some thousands of steps. Nothing in the log depends on where the runs are cut, so
//! nodes may differ in that, and a snapshot leaves them out.

use imbl::OrdMap;

use crate::Id;

const LONGEST: usize = 2_048;

/// The length of each run, under an id that is no higher than any in it. No run is empty.
#[derive(Clone, Default)]
pub(super) struct Runs(OrdMap<Id, usize>);

/// Where a walk begins, and how far it has to go.
pub(super) struct Start {
    pub(super) first: Id,
    pub(super) offset: usize,
    pub(super) runs_passed: usize,
}

impl Runs {
    pub(super) fn of<T>(all: &OrdMap<Id, T>) -> Self {
        let firsts = all.keys().enumerate().step_by(LONGEST / 2);
        Self(firsts.map(|(nth, &id)| (id, (all.len() - nth).min(LONGEST / 2))).collect())
    }

    /// Counts `id`, which has just been added to `all`.
    pub(super) fn add<T>(&mut self, id: Id, all: &OrdMap<Id, T>) {
        let (first, mut length) = self.0.get_prev(&id).map_or((id, 1), |(&it, had)| (it, had + 1));
        if length > LONGEST {
            let (&middle, _) = all.range(first..).nth(LONGEST / 2).expect("the run is that long");
            self.0.insert(middle, length - LONGEST / 2);
            length = LONGEST / 2;
        }
        // A new lowest id joins the first run, or a list that grew backwards would have a run for each.
        match self.0.get_min().copied() {
            Some((next, more)) if length == 1 && id < next && more < LONGEST => {
                self.0.remove(&next);
                self.0.insert(first, more + 1)
            }
            _ => self.0.insert(first, length),
        };
    }

    /// Stops counting `id`.
    pub(super) fn remove(&mut self, id: Id) {
        let (&first, &length) = self.0.get_prev(&id).expect("every id is in a run");
        match self.0.range(..first).next_back() {
            Some((&earlier, &its_length)) if its_length + length <= LONGEST / 2 => {
                self.0.remove(&first);
                self.0.insert(earlier, its_length + length - 1)
            }
            _ if length == 1 => self.0.remove(&first),
            _ => self.0.insert(first, length - 1),
        };
    }

    /// The way to the id that has so many `before` it, if there is one.
    pub(super) fn find(&self, mut before: usize) -> Option<Start> {
        for (runs_passed, (&first, &length)) in self.0.iter().enumerate() {
            match before.checked_sub(length) {
                Some(left) => before = left,
                None => return Some(Start { first, offset: before, runs_passed }),
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, RngExt, SeedableRng};

    use super::*;

    fn id(number: u64) -> Id {
        Id::parse(&format!("user-{number:x}-0")).unwrap()
    }

    fn assert_finds_each(runs: &Runs, all: &OrdMap<Id, ()>) {
        assert!(runs.0.values().all(|it| (1..=LONGEST).contains(it)));
        assert!(runs.0.len() <= 2 + 8 * all.len() / LONGEST, "{} runs", runs.0.len());
        assert!(runs.find(all.len()).is_none());
        for (nth, id) in all.keys().enumerate().step_by(97) {
            let Start { first, offset, .. } = runs.find(nth).unwrap();
            assert_eq!(all.range(first..).nth(offset).unwrap().0, id);
        }
    }

    #[test]
    fn each_id_is_found_at_its_place_in_whatever_order_they_come_and_go() {
        let rng = &mut StdRng::seed_from_u64(1);
        let orders: [fn(u64, &mut StdRng) -> u64; 3] =
            [|nth, _| nth, |nth, _| u64::MAX - nth, |_, rng| rng.next_u64()];
        for order in orders {
            let mut all = OrdMap::new();
            let mut runs = Runs::default();
            let mut ids = Vec::from_iter((0..10_000).map(|nth| id(order(nth, rng))));
            for &id in &ids {
                all.insert(id, ());
                runs.add(id, &all);
            }
            assert_finds_each(&Runs::of(&all), &all);
            while !ids.is_empty() {
                assert_finds_each(&runs, &all);
                for _ in 0..1_000 {
                    let id = ids.swap_remove(rng.random_range(0..ids.len()));
                    all.remove(&id);
                    runs.remove(id);
                }
            }
            assert_finds_each(&runs, &all);
        }
    }
}
