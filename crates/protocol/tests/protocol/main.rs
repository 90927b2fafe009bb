//! The protocol through its public interface. The simulation, in `crates/sim`, does the rest.

mod absences;
mod attendance;
mod garbage;
mod races;
mod recoveries;
mod stage;
mod stragglers;
mod turns;
mod twins;
