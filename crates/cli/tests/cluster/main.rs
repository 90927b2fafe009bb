//! The whole product from outside, on real processes, sockets and disks.
//!
//! This is one binary with a module for each topic, since linking takes longer than most tests.

mod adaptive_leases;
mod administrators;
mod agents;
mod archives;
mod audit;
mod authzen;
mod backups;
mod bad_input;
mod break_glass;
mod certificates;
mod command_line;
mod conditions;
mod decision_log;
mod deployment;
mod diagnosis;
mod directories;
mod disks;
mod enrolment;
mod expiry;
mod fallback;
mod formats;
mod harness;
mod idempotency;
mod import;
mod in_force;
mod limits;
mod lockouts;
mod model;
mod monitoring;
mod oidc;
mod openfga;
mod outside;
mod poison;
mod ports;
mod receipts;
mod relations;
mod rights;
mod roster;
mod scim;
mod sharing;
mod stores;
mod tokens;
mod up;
mod upgrades;
