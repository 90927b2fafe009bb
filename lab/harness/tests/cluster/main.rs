//! `inforce-lab` on tiny clusters. `cargo test --workspace` builds the `inforce` that it runs.

mod bench;
mod harness;
mod recorders;
mod verify;
