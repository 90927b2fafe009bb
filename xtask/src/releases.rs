//! The test of two real builds: a fleet of the last release is upgraded to this one, and goes back.

use anyhow::Result;

use crate::builds::{AS_TESTS, BINARIES, DEBUG, LAB, SHARED};
use crate::needs::Need;
use crate::shell::sh;
use crate::soak;
use crate::stage::Stage;

/// The commit of the last release.
macro_rules! last_release {
    () => {
        "99dc770c44930292b66c00a4078ce76c773b9b05"
    };
}

/// Has that release's `inforce` and `inforce-lab`, once they are built.
pub(crate) const FOLDER: &str = concat!("target/tools/releases/", last_release!());

const HISTORY: Need = Need::Machine {
    what: "the last release's commit, which a shallow clone lacks: run `git fetch --unshallow`",
    probe: concat!("git cat-file -e ", last_release!()),
};

pub(crate) const LAST_RELEASE: Stage =
    Stage::in_lane(DEBUG, "build the last release", build).needs(&[HISTORY]).cores(6);

pub(crate) const UPGRADE: Stage =
    Stage::timed("verify-upgrade", upgrade).after(&[BINARIES, LAB, LAST_RELEASE]).in_quiet();

/// It shares the tests' build directory, so that only the release's own crates are compiled. Their
/// version number keeps them apart from today's.
fn build() -> Result<()> {
    let commit = last_release!();
    sh(&format!(
        "test -x {FOLDER}/inforce-lab && exit
        source=$(mktemp -d) && trap 'rm -r $source' EXIT
        git archive {commit} | tar -x -C $source
        {SHARED} cargo build --quiet --locked --manifest-path $source/Cargo.toml \
            --target-dir $source/target {AS_TESTS} --bin inforce --bin inforce-lab
        install -D -t {FOLDER} $source/target/debug/inforce $source/target/debug/inforce-lab"
    ))
}

fn upgrade() -> Result<()> {
    let seed = 16 + soak::seed().unwrap_or(0);
    sh(&format!(
        "target/bin/inforce-lab verify --upgrade-from {FOLDER}/inforce --servers 4 --sites 1 --holds \
         --large 20000 --checks 8000 --writes 100 --seed {seed}"
    ))
}
