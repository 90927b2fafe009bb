//! The builds in `target/debug`, and the stages' ways of using them.

use anyhow::Result;

use crate::rust_tests::{self, Leases, Program, Selection};
use crate::shell::sh;
use crate::stage::Stage;

/// The lane of whatever takes cargo's lock on `target/debug`.
pub(crate) const DEBUG: &str = "target/debug";

/// Goes before a line of tests in another language, and gives them the binary of [`BINARIES`].
pub(crate) const WITH_BINARY: &str = "export INFORCE_BINARY=\"$PWD/target/bin/inforce\";";

/// Goes before a build with a `--target-dir` of its own, and names where the others keep their crates.
pub(crate) const SHARED: &str = "CARGO_BUILD_BUILD_DIR=${CARGO_BUILD_BUILD_DIR:-$PWD/target}";

/// With the whole workspace and an example chosen, programs share the tests' build of every crate.
pub(crate) const AS_TESTS: &str = "--workspace --example burst";

/// The lane of `inforce` with the features that ship. With a directory of its own, it has the cores that
/// the last and largest test program leaves idle.
pub(crate) const SHIPPED: &str = "target/shipped";

/// That `inforce`, in `target/bin`.
pub(crate) const BINARIES: Stage = Stage::in_lane(SHIPPED, "build inforce", || {
    sh(&format!(
        "{SHARED}/shipped cargo build --quiet --target-dir {SHIPPED} -p inforce
        install -D -t target/bin {SHIPPED}/debug/inforce"
    ))
})
.cores(8);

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
