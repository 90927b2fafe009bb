//! A lease policy that decides at random, for nodes and relays alike.

use std::time::Duration;

use inforce_protocol::policy::Terms;
use inforce_protocol::{MAX_LEASE, Position};

use crate::clock::ms;
use crate::dice::Dice;

/// Any length and any floor, even those that the rules forbid.
pub(crate) fn at_random(usual: Terms, salt: u64) -> Terms {
    let mut dice = Dice::new(salt);
    let length = if dice.chance(0.1) { Duration::ZERO } else { dice.spell(MAX_LEASE + ms(500)) };
    let floors = [Position::ZERO, Position::ZERO, usual.floor, Position(u64::MAX)];
    Terms { length, floor: dice.pick(&floors) }
}
