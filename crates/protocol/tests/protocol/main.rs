//! The protocol through its public interface. The simulation, in `lab/sim`, does the rest.

mod census;
mod distance;
mod expiries;
mod failures;
mod garbage;
mod histories;
mod hostile;
mod pacing;
mod races;
mod reference_models;
mod rounds;
mod slow_nodes;
mod waits;
mod world;
