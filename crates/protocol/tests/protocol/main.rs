//! The protocol through its public interface. The simulation, in `lab/sim`, does the rest.

mod cadence;
mod census;
mod distance;
mod expiries;
mod failures;
mod garbage;
mod histories;
mod holds;
mod hostile;
mod late;
mod moves;
mod pacing;
mod races;
mod reference_models;
mod roll_calls;
mod rounds;
mod scale;
mod slow_lines;
mod slow_nodes;
mod splits;
mod waits;
mod witnesses;
mod world;
