//! The permissions that the log carries, which the lease protocol never looks into.

mod bits;
mod hospital;
mod names;
mod product;

pub(crate) use bits::Bits;
use bytes::Bytes;
pub(crate) use hospital::Hospital;
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::clock::Time;
use crate::dice::Dice;

/// One bit for each question that can be asked: set if it is allowed.
pub(crate) type Answers = u128;

/// The plain truth about the permissions, which the copies under test must agree with.
pub(crate) trait Model: Clone + Default {
    type Ledger: Ledger;
    type Index: Index;

    /// Makes a random change, and returns it as a command for the log.
    fn write(&mut self, dice: &mut Dice, now: Time) -> Bytes;

    fn answers(&self) -> Answers;
}

/// A node's copy, which turns commands into deltas.
pub(crate) trait Ledger {
    /// The state that was saved, or the empty one.
    fn restore(saved: Option<&[u8]>) -> Self;

    fn save(&self) -> Bytes;

    /// Applies consecutive entries, and returns their deltas merged into one.
    fn apply<'a>(&mut self, entries: impl Iterator<Item = (Position, Option<&'a [u8]>)>) -> Bytes;

    /// The state, for [`Index::load`].
    fn snapshot(&self) -> Bytes;
}

/// A cache's copy, which applies deltas.
pub(crate) trait Index: Clone {
    fn load(snapshot: &[u8], position: Position) -> Self;

    /// Applies a delta, or several that have been put end to end.
    fn apply(&mut self, delta: &[u8], position: Position);

    /// The state, for [`Index::load`].
    fn checkpoint(&self) -> Bytes;

    fn answers(&self) -> Answers;
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("plain data").into()
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    postcard::from_bytes(bytes).expect("what was encoded")
}
