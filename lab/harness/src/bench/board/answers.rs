//! A ring buffer for each worker, of answers that cannot be verified until a write is announced.
//!
//! They are kept on the board so that a killed worker's successor can judge them.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use inforce_protocol::Position;

use super::Words;
use crate::bench::data::{Key, Question};

/// An answer is one word: two flags, the key, and the position in the bits that are left.
const ALLOWED: u64 = 1;
const BESIDE: u64 = 2;
const KEY_SHIFT: u32 = 2;
const POSITION_SHIFT: u32 = 32;
pub(super) const MAX_KEYS: u64 = 1 << (POSITION_SHIFT - KEY_SHIFT);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Answer {
    pub question: Question,
    pub allowed: bool,
    pub position: Position,
}

/// One worker's ring. Its answers are numbered from 0, through all its runs.
#[derive(Clone, Copy)]
pub(crate) struct Ring<'a> {
    pub(super) words: &'a Words,
    pub(super) worker: usize,
    pub capacity: u64,
}

impl Ring<'_> {
    /// Takes the ring's page faults now, rather than during the first minute's scenarios.
    pub(crate) fn prefault(&self) {
        (0..self.capacity).for_each(|number| _ = self.word(number).fetch_or(0, Relaxed));
    }

    pub(crate) fn put(&self, number: u64, answer: Answer) {
        let (Key(key), beside) = match answer.question {
            Question::About(key) => (key, 0),
            Question::Beside(key) => (key, BESIDE),
        };
        let position = u32::try_from(answer.position.0).expect("no run is that long");
        let word = u64::from(position) << POSITION_SHIFT | key << KEY_SHIFT | beside;
        self.word(number).store(word | u64::from(answer.allowed), Relaxed);
    }

    pub(crate) fn get(&self, number: u64) -> Answer {
        let word = self.word(number).load(Relaxed);
        let key = Key((word >> KEY_SHIFT) % MAX_KEYS);
        Answer {
            question: if word & BESIDE == 0 { Question::About(key) } else { Question::Beside(key) },
            allowed: word & ALLOWED != 0,
            position: Position(word >> POSITION_SHIFT),
        }
    }

    fn word(&self, number: u64) -> &AtomicU64 {
        &self.words[self.worker * self.capacity as usize + (number % self.capacity) as usize]
    }
}
