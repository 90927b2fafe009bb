//! The formats in the ledger's snapshot, held to their golden file. The node's has a whole snapshot.

use inforce_golden::Golden;

use crate::clock::LogClock;
use crate::idempotency::Attempt;
use crate::stores::Stores;

#[test]
fn snapshot() {
    Golden::default()
        .shape::<LogClock>("the clock")
        .shape::<Attempt>("an idempotency key")
        .shape::<Stores>("the stores")
        .check("ledger");
}
