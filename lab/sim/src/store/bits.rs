//! Permissions as one word of grants: quick, and enough to show a change skipped or undone.

use bytes::Bytes;
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use super::{Answers, Index, Ledger, Model, decode, encode};
use crate::clock::Time;
use crate::dice::Dice;

/// One bit for each grant.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Bits(u64);

/// Assigns `values` to the bits of `mask`. It serves as both command and delta.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Assignment {
    mask: u64,
    values: u64,
}

impl Assignment {
    fn over(self, bits: u64) -> u64 {
        bits & !self.mask | self.values & self.mask
    }
}

impl Model for Bits {
    type Ledger = Self;
    type Index = Self;

    fn write(&mut self, dice: &mut Dice, _: Time) -> Bytes {
        let change = Assignment { mask: dice.word() & dice.word(), values: dice.word() };
        self.0 = change.over(self.0);
        encode(&change)
    }

    fn answers(&self) -> Answers {
        self.0.into()
    }
}

impl Ledger for Bits {
    fn restore(saved: Option<&[u8]>) -> Self {
        saved.map(decode).unwrap_or_default()
    }

    fn save(&self) -> Bytes {
        encode(self)
    }

    fn apply<'a>(&mut self, entries: impl Iterator<Item = (Position, Option<&'a [u8]>)>) -> Bytes {
        let mut mask = 0;
        for change in entries.filter_map(|(_, command)| command.map(decode::<Assignment>)) {
            self.0 = change.over(self.0);
            mask |= change.mask;
        }
        encode(&Assignment { mask, values: self.0 })
    }

    fn snapshot(&self) -> Bytes {
        encode(self)
    }
}

impl Index for Bits {
    fn load(snapshot: &[u8], _: Position) -> Self {
        decode(snapshot)
    }

    fn apply(&mut self, mut deltas: &[u8], _: Position) {
        while let Ok((delta, rest)) = postcard::take_from_bytes::<Assignment>(deltas) {
            self.0 = delta.over(self.0);
            deltas = rest;
        }
    }

    fn checkpoint(&self) -> Bytes {
        encode(self)
    }

    fn answers(&self) -> Answers {
        self.0.into()
    }
}
