//! The whole product from outside, on real processes, sockets and disks.
//!
//! This is one binary with a module for each topic, since linking takes longer than most tests.

mod administrators;
mod agents;
mod audit;
mod authzen;
mod backups;
mod bad_input;
mod certificates;
mod diagnosis;
mod directories;
mod disks;
mod expiry;
mod formats;
mod harness;
mod import;
mod limits;
mod lockouts;
mod main_job;
mod manners;
mod model;
mod monitoring;
mod outside;
mod poison;
mod ports;
mod provider;
mod retries;
mod rights;
mod roster;
mod scim;
mod sharing;
mod tokens;
mod up;
