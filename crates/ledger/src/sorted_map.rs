//! A sorted map whose clones share their memory, and which takes its changes in sorted batches.
//!
//! A tree would be searched, and its shared nodes copied, for each change. Here the entries lie in
//! short runs, and a batch merges into each run that it touches once.

use std::sync::Arc;

use imbl::OrdMap;

/// A lone change copies a run, so runs are short. Each also costs a node's share of the tree, so
/// only the first may be shorter than the second figure.
const LONGEST_RUN: usize = 64;
const SHORTEST_RUN: usize = 16;

#[derive(Clone)]
pub(crate) struct SortedMap<K, V> {
    /// By their last keys. None is empty.
    runs: OrdMap<K, Arc<[(K, V)]>>,
    len: usize,
}

impl<K, V> Default for SortedMap<K, V> {
    fn default() -> Self {
        Self { runs: OrdMap::new(), len: 0 }
    }
}

impl<K: Ord + Copy, V: PartialEq + Copy> SortedMap<K, V> {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (K, V)> {
        self.runs.values().flat_map(|run| run.iter().copied())
    }

    pub(crate) fn get(&self, key: K) -> Option<V> {
        let (_, run) = self.runs.get_next(&key)?;
        run.binary_search_by_key(&key, |it| it.0).ok().map(|place| run[place].1)
    }

    /// The entries from the key `first` on.
    pub(crate) fn onward(&self, first: K) -> impl Iterator<Item = (K, V)> {
        let entries = self.runs.range(first..).flat_map(|(_, run)| run.iter().copied());
        entries.skip_while(move |&(key, _)| key < first)
    }

    /// The assignments that make this of an `earlier` map, in order.
    pub(crate) fn changes_since(&self, earlier: &Self) -> impl Iterator<Item = (K, Option<V>)> {
        let mut old = earlier.unshared_with(self).peekable();
        let mut new = self.unshared_with(earlier).peekable();
        std::iter::from_fn(move || {
            loop {
                let key = old.peek().into_iter().chain(new.peek()).map(|it| it.0).min()?;
                let before = old.next_if(|it| it.0 == key).map(|it| it.1);
                let after = new.next_if(|it| it.0 == key).map(|it| it.1);
                if before != after {
                    return Some((key, after));
                }
            }
        })
    }

    /// The entries of the runs that `other` does not have too.
    fn unshared_with(&self, other: &Self) -> impl Iterator<Item = (K, V)> {
        let mut others = other.runs.iter().peekable();
        let unshared = self.runs.iter().filter(move |&(last, run)| {
            while others.next_if(|it| it.0 < last).is_some() {}
            !others.peek().is_some_and(|it| Arc::ptr_eq(it.1, run))
        });
        unshared.flat_map(|(_, run)| run.iter().copied())
    }

    /// Assigns or removes keys, which must ascend. `changed` is told each one whose value differs,
    /// with its values before and after.
    pub(crate) fn assign(
        &mut self,
        mut changes: &[(K, Option<V>)],
        mut changed: impl FnMut(K, Option<V>, Option<V>),
    ) {
        assert!(changes.is_sorted_by(|one, next| one.0 < next.0), "the keys do not ascend");
        let mut merged = Vec::new();
        while let Some(&(first, _)) = changes.first() {
            let found = self.runs.get_next(&first);
            let run = found.map_or(&[][..], |(_, run)| run);
            let last = found.map(|(&last, _)| last);
            let within = changes.iter().take_while(|it| last.is_none_or(|last| it.0 <= last));
            let (own, later) = changes.split_at(within.count());
            changes = later;
            if merge(run, own, &mut merged, &mut changed) {
                self.len = self.len - run.len() + merged.len();
                let keeps_place = (SHORTEST_RUN..=LONGEST_RUN).contains(&merged.len())
                    && merged.last().map(|it| it.0) == last;
                // Storing it then replaces the old run, which spares the tree a removal.
                last.filter(|_| !keeps_place).inspect(|last| _ = self.runs.remove(last));
                self.store(&mut merged);
            }
        }
    }

    /// Adds `entries`, which lie between two runs. Too few join the run before them.
    fn store(&mut self, entries: &mut Vec<(K, V)>) {
        let Some(&(first, _)) = entries.first() else { return };
        if entries.len() < SHORTEST_RUN
            && let Some((&last, earlier)) = self.runs.get_prev(&first)
        {
            entries.splice(..0, earlier.iter().copied());
            self.runs.remove(&last);
        }
        let mut rest = &entries[..];
        for runs_left in (1..=entries.len().div_ceil(LONGEST_RUN)).rev() {
            let (run, later) = rest.split_at(rest.len() / runs_left);
            self.runs.insert(run[run.len() - 1].0, run.into());
            rest = later;
        }
    }
}

/// Says whether `changes` alter `run`. If they do, `merged` has the result.
fn merge<K: Ord + Copy, V: PartialEq + Copy>(
    run: &[(K, V)],
    changes: &[(K, Option<V>)],
    merged: &mut Vec<(K, V)>,
    mut changed: impl FnMut(K, Option<V>, Option<V>),
) -> bool {
    merged.clear();
    merged.reserve(run.len() + changes.iter().filter(|it| it.1.is_some()).count());
    let mut copied = 0;
    let mut at = 0;
    let mut is_altered = false;
    for &(key, after) in changes {
        at += run[at..].iter().take_while(|it| it.0 < key).count();
        let before = run.get(at).filter(|it| it.0 == key).map(|it| it.1);
        if before != after {
            changed(key, before, after);
            merged.extend_from_slice(&run[copied..at]);
            merged.extend(after.map(|value| (key, value)));
            at += usize::from(before.is_some());
            copied = at;
            is_altered = true;
        }
    }
    if is_altered {
        merged.extend_from_slice(&run[copied..]);
    }
    is_altered
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Few or many, dense or sparse, and mostly additions or mostly removals.
    fn random_changes(random: &mut StdRng) -> Vec<(u32, Option<u8>)> {
        let start = random.random_range(0..3_000);
        let width = [1, 20, 300, 3_000][random.random_range(0..4)];
        let count = [1, 5, 100, 2_000][random.random_range(0..4)];
        let adds = [0.0, 0.1, 0.5, 1.0][random.random_range(0..4)];
        let change = |_| {
            let value = random.random_bool(adds).then(|| random.random_range(0..3));
            (start + random.random_range(0..width), value)
        };
        BTreeMap::from_iter((0..count).map(change)).into_iter().collect()
    }

    #[test]
    fn it_agrees_with_a_tree_and_leaves_its_clones_alone() {
        for seed in 0..20 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut map = SortedMap::default();
            let mut tree = BTreeMap::new();
            for _ in 0..150 {
                let clone = map.clone();
                let entries_before = Vec::from_iter(tree.clone());
                let changes = random_changes(&mut random);
                let mut expected = Vec::new();
                for &(key, after) in &changes {
                    let before = tree.remove(&key);
                    tree.extend(after.map(|value| (key, value)));
                    expected.extend((before != after).then_some((key, before, after)));
                }
                let mut told = Vec::new();
                map.assign(&changes, |key, before, after| told.push((key, before, after)));

                assert_eq!(told, expected);
                assert!(map.changes_since(&clone).eq(expected.iter().map(|it| (it.0, it.2))));
                assert!(map.iter().eq(tree.clone()) && map.len() == tree.len());
                let first = random.random_range(0..6_000);
                assert!(map.onward(first).eq(tree.range(first..).map(|(&k, &v)| (k, v))));
                assert!(clone.iter().eq(entries_before));
                assert!(map.runs.values().all(|run| run.len() <= LONGEST_RUN));
                assert!(map.runs.values().skip(1).all(|run| run.len() >= SHORTEST_RUN));
            }
        }
    }

    #[test]
    fn a_batch_that_alters_nothing_copies_nothing() {
        let mut map = SortedMap::default();
        map.assign(&Vec::from_iter((0..1_000).map(|n| (2 * n, Some(())))), |_, _, _| ());
        let clone = map.clone();
        map.assign(&[(7, None), (8, Some(())), (5_000, None)], |_, _, _| unreachable!());
        assert!(map.runs.ptr_eq(&clone.runs));
    }
}
