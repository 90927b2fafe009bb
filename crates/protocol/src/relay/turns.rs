//! A table's open links, and the order in which they are served.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use super::link::{Link, Queue};
use crate::Moment;

/// Links by their driver's numbers. A queue may name a link that has closed since.
#[derive(Clone, Debug, Default)]
pub(super) struct Turns {
    links: Vec<Option<Link>>,
    queues: [VecDeque<usize>; Queue::COUNT],
    timers: BinaryHeap<Reverse<(Moment, usize)>>,
}

impl Turns {
    pub(super) fn open(&mut self, index: usize, link: Link) {
        self.links.resize_with(self.links.len().max(index + 1), || None);
        self.links[index] = Some(link);
    }

    pub(super) fn close(&mut self, index: usize) -> Option<Link> {
        self.links.get_mut(index)?.take()
    }

    pub(super) fn link(&mut self, index: usize) -> Option<&mut Link> {
        self.links.get_mut(index)?.as_mut()
    }

    /// Changes every link, and has it looked at as if it had spoken.
    pub(super) fn disturb_all(&mut self, mut change: impl FnMut(&mut Link)) {
        for index in 0..self.links.len() {
            self.link(index).into_iter().for_each(&mut change);
            self.push(Queue::Heard, index);
        }
    }

    pub(super) fn push(&mut self, queue: Queue, index: usize) {
        if self
            .link(index)
            .is_some_and(|it| !std::mem::replace(&mut it.is_in[queue as usize], true))
        {
            self.queues[queue as usize].push_back(index);
        }
    }

    pub(super) fn pop(&mut self, queue: Queue) -> Option<usize> {
        while let Some(index) = self.queues[queue as usize].pop_front() {
            if self.link(index).is_some_and(|it| std::mem::take(&mut it.is_in[queue as usize])) {
                return Some(index);
            }
        }
        None
    }

    pub(super) fn len(&self, queue: Queue) -> usize {
        self.queues[queue as usize].len()
    }

    /// Has the link looked at again at `at`, or sooner.
    pub(super) fn set_timer(&mut self, index: usize, at: Moment) {
        if let Some(link) = self.link(index).filter(|link| link.timer.is_none_or(|set| at < set)) {
            link.timer = Some(at);
            self.timers.push(Reverse((at, index)));
        }
    }

    pub(super) fn next_timer(&self) -> Option<Moment> {
        self.timers.peek().map(|&Reverse((at, _))| at)
    }

    pub(super) fn pop_timer(&mut self, now: Moment) -> Option<usize> {
        while self.next_timer().is_some_and(|at| at <= now) {
            let Reverse((at, index)) = self.timers.pop()?;
            if self.link(index).is_some_and(|link| link.timer.take_if(|set| *set == at).is_some()) {
                return Some(index);
            }
        }
        None
    }
}
