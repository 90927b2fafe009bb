//! Makes the tests of every crate share one build of the dependencies.
//!
//! Cargo gives a dependency the features that the selected packages ask for, so the tests of one
//! crate would build it anew, and all that lies above it. This crate has no code. Its manifest asks
//! for the features that the whole workspace uses, and every crate with tests depends on it.
//!
//! It is only ever a dev-dependency, so nothing that ships gains a feature by it.
//! `cargo xtask test features` checks that, and says what the manifest lacks.
