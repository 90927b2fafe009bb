//! The directory and a real ledger, without a cluster.

mod dialects;
mod hospital;
mod locks;
