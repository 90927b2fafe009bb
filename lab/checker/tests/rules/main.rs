//! Each rule can fail: a sound history passes, and one flaw in it breaks just the rule it should.

mod checks;
mod history;
mod holds;
mod leases;
mod meaning;
mod restores;
mod runs;
mod scopes;
mod stores;
mod upgrades;
mod writes;
