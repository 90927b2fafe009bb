//! The protocol through its public interface. The simulation, in `lab/sim`, does the rest.

mod census;
mod congestion;
mod cuts;
mod distance;
mod expiries;
mod feeders;
mod garbage;
mod holds;
mod hostile;
mod learners;
mod line;
mod links;
mod pacing;
mod pauses;
mod races;
mod recoveries;
mod reference_models;
mod relayed;
mod rounds;
mod stage;
mod stragglers;
mod suppression;
mod thaws;
mod turns;
