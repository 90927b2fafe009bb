//! The directory and a real ledger, without a cluster.

mod dialects;
mod held_up;
mod hospital;
mod locks;
