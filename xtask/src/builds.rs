//! The builds in `target/debug`, and the stages' ways of using them.

use anyhow::Result;

use crate::rust_tests::{self, Leases, Program, Selection};
use crate::shell::sh;
use crate::stage::Stage;

/// The lane of whatever takes cargo's lock on `target/debug`.
pub(crate) const DEBUG: &str = "target/debug";

/// Goes before a line of tests in another language, and gives them the binary of [`BINARIES`].
pub(crate) const WITH_BINARY: &str = "export INFORCE_BINARY=\"$PWD/target/bin/inforce\";";

/// `inforce` and `inforce-lab` with the features that ship. They are copied to `target/bin`, since
/// `cargo test` puts its own in their place. Built with them, the C library costs no second build
/// of TLS and the runtime.
pub(crate) const BINARIES: Stage = Stage::in_lane(DEBUG, "build binaries", || {
    sh("cargo build --quiet -p inforce -p inforce-lab -p inforce-c --features inforce-c/admin
        install -D -t target/bin target/debug/inforce target/debug/inforce-lab")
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

/// A stage that runs the programs in `target/bin`.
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
