//! Fuel: counts the work of one entry as it is done, the same on every node.
//!
//! Each step of a scan spends some. Once it has run out every scan ends at once, so whatever search
//! is under way soon returns. Its result is then wrong, and the entry must apply nothing.
//!
//! Whether an entry applies depends on the count. So no read that is made on fuel may depend on the
//! order of a hash table, and after a release a change to those reads needs a new edition.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use inforce_index::{Observer, Read};

use crate::{Edition, Ledger};

/// What a change of a request costs, and each edge that it comes to. A step of a scan costs 1.
pub(crate) const FUEL_PER_CHANGE: usize = 10;
pub(crate) const FUEL_PER_EDGE: usize = 5;

/// Only the log's thread spends it.
pub(crate) struct Fuel {
    given: u64,
    spent: AtomicU64,
    /// Pins may outlive the entry, and must then read freely.
    is_closed: AtomicBool,
}

impl Fuel {
    /// Says whether there was enough.
    pub(crate) fn spend(&self, amount: usize) -> bool {
        if self.is_closed.load(Relaxed) {
            return true;
        }
        let spent = self.spent.load(Relaxed) + amount as u64;
        self.spent.store(spent, Relaxed);
        spent <= self.given
    }

    /// From here on, nothing is counted and nothing runs out.
    pub(crate) fn close(&self) {
        self.is_closed.store(true, Relaxed);
    }
}

impl Observer for Fuel {
    fn note(&self, _: Read<'_>) {}

    fn allows_step(&self) -> bool {
        self.spend(1)
    }
}

impl Ledger {
    /// Has all work spend this `fuel`, until [`take_fuel`](Self::take_fuel).
    pub fn give_fuel(&mut self, fuel: u32) {
        let fuel = Arc::new(Fuel { given: fuel.into(), spent: 0.into(), is_closed: false.into() });
        self.reverse.lens = self.index.observe(Some(fuel.clone()));
        self.fuel = Some(fuel);
    }

    /// Whether what has been read since then may be wrong.
    pub fn is_out_of_fuel(&self) -> bool {
        self.fuel.as_ref().is_some_and(|fuel| !fuel.spend(0))
    }

    /// Spends the fuel for so many `changes`, and says whether there was enough.
    pub fn pay_for(&self, changes: usize) -> bool {
        self.fuel.as_ref().is_none_or(|fuel| fuel.spend(changes * FUEL_PER_CHANGE))
    }

    /// The same for the work of a provider's request, as it goes. Release 0.2 paid only for the
    /// changes that it came to.
    pub fn pay_for_provider(&self, changes: usize) -> bool {
        self.edition < Edition::Third || self.pay_for(changes)
    }

    /// Stops counting, and returns how much was spent.
    pub fn take_fuel(&mut self) -> u64 {
        let Some(fuel) = self.fuel.take() else { return 0 };
        fuel.close();
        self.reverse.lens = self.index.observe(None);
        fuel.spent.load(Relaxed).min(fuel.given)
    }
}
