//! A line in which callers take turns, by start-time fair queueing.
//!
//! Its time is virtual, and passes by the work that is let through. Each item starts when its
//! caller's last one ends, or now if that is later, and the earliest goes first. So a caller with a
//! backlog holds up another by one item at most.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

pub(super) struct Turns<T> {
    now: u64,
    arrivals: u64,
    /// When each caller's next item may start.
    next_start: HashMap<Arc<str>, u64>,
    /// By start, and then by arrival.
    waiting: BTreeMap<(u64, u64), T>,
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self { now: 0, arrivals: 0, next_start: HashMap::new(), waiting: BTreeMap::new() }
    }
}

impl<T> Turns<T> {
    pub(super) fn push(&mut self, caller: &Arc<str>, work: usize, item: T) {
        if self.next_start.len() == self.next_start.capacity() {
            self.next_start.retain(|_, start| *start > self.now);
        }
        let next_start = self.next_start.entry(caller.clone()).or_default();
        let start = self.now.max(*next_start);
        *next_start = start + work as u64;
        self.arrivals += 1;
        self.waiting.insert((start, self.arrivals), item);
    }

    pub(super) fn pop(&mut self) -> Option<T> {
        let ((start, _), item) = self.waiting.pop_first()?;
        self.now = start;
        // With nobody waiting, nobody is owed a turn.
        if self.waiting.is_empty() {
            self.next_start.clear();
        }
        Some(item)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &T> {
        self.waiting.values()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn remove(&mut self, is_unwanted: impl Fn(&T) -> bool) -> Vec<T> {
        self.waiting.extract_if(.., |_, item| is_unwanted(item)).map(|(_, item)| item).collect()
    }
}
