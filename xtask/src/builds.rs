//! The builds in `target/debug`, and the stages' ways of using them.

use anyhow::Result;

use crate::rust_tests::{self, Leases, Program, Selection};
use crate::shell::sh;
use crate::stage::Stage;

/// The lane of whatever takes cargo's lock on `target/debug`.
pub(crate) const DEBUG: &str = "target/debug";

/// Goes before a line of tests in another language, and gives them the binary of [`BINARIES`].
pub(crate) const WITH_BINARY: &str = "export INFORCE_BINARY=\"$PWD/target/bin/inforce\";";

/// Lets a build with a `--target-dir` of its own use what the others have compiled.
pub(crate) const SHARED: &str = "CARGO_BUILD_BUILD_DIR=${CARGO_BUILD_BUILD_DIR:-$PWD/target}";

/// With the whole workspace and an example chosen, programs share the tests' build of every crate.
pub(crate) const AS_TESTS: &str = "--workspace --example burst";

/// `inforce` with the features that ship. It is copied to `target/bin`, since `cargo test` puts its
/// own in its place.
pub(crate) const BINARIES: Stage = Stage::in_lane(DEBUG, "build inforce", || {
    sh("cargo build --quiet -p inforce && install -D -t target/bin target/debug/inforce")
})
.cores(16);

/// `inforce-lab`, in `target/bin`.
pub(crate) const LAB: Stage = Stage::in_lane(DEBUG, "build inforce-lab", || {
    sh(&format!(
        "cargo build --quiet {AS_TESTS} --bin inforce-lab
        install -D -t target/bin target/debug/inforce-lab"
    ))
})
.cores(16);

pub(crate) const TESTS: Stage =
    Stage::in_lane(DEBUG, "build tests", || rust_tests::build("tests", "--lib --bins --test '*'"))
        .cores(16);

/// After [`TESTS`] it finds nothing to compile.
pub(crate) const UNIT_TESTS: Stage =
    Stage::in_lane(DEBUG, "build unit tests", || rust_tests::build("unit", "--lib --bins"))
        .cores(16);

/// The integration tests of [`TESTS`] that are not ignored.
pub(crate) const INTEGRATION: Selection = Selection {
    build: "tests",
    programs: Program::is_integration,
    ignored: &[],
    leases: Leases::Adaptive,
    setup: || Ok(String::new()),
};

/// A stage that runs `target/bin/inforce`.
pub(crate) const fn with_binaries(name: &'static str, run: fn() -> Result<()>) -> Stage {
    Stage::timed(name, run).after(&[BINARIES])
}

/// A stage of Rust tests from [`TESTS`].
pub(crate) const fn tests(name: &'static str, selection: Selection) -> Stage {
    Stage::tests(name, selection).after(&[TESTS])
}

/// The integration tests whose names start so, and which are ignored because they need more than Rust.
pub(crate) const fn ignored(ignored: &'static [&'static str]) -> Selection {
    Selection { ignored, ..INTEGRATION }
}

/// Runs each test with adaptive leases, and then with fixed ones if that could differ.
pub(crate) const fn both_leases(selection: Selection) -> Selection {
    Selection { leases: Leases::Both, ..selection }
}
