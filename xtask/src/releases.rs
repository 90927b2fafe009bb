//! The test of two real builds: a fleet of the last release is upgraded to this one, and goes back.

use anyhow::Result;

use crate::builds::{BINARIES, DEBUG};
use crate::needs::Need;
use crate::shell::sh;
use crate::soak;
use crate::stage::Stage;

/// The commit of the last release.
macro_rules! last_release {
    () => {
        "b8d87f4a9c6c20984b58fe4cec27dd298a2265a8"
    };
}

/// Has that release's `inforce` and `inforce-lab`, once they are built.
pub(crate) const FOLDER: &str = concat!("target/releases/", last_release!());

const HISTORY: Need = Need::Machine {
    what: "the last release's commit, which a shallow clone lacks: run `git fetch --unshallow`",
    probe: concat!("git cat-file -e ", last_release!()),
};

pub(crate) const LAST_RELEASE: Stage =
    Stage::in_lane(DEBUG, "build the last release", build).needs(&[HISTORY]).cores(6);

pub(crate) const UPGRADE: Stage =
    Stage::timed("verify-upgrade", upgrade).after(&[BINARIES, LAST_RELEASE]).cores(7);

/// It asks for the same packages as [`BINARIES`], and in the same build directory, so that only the
/// release's own crates are compiled. Their version number keeps them apart from today's.
/// The C library is left out, since its file has no version in its name.
fn build() -> Result<()> {
    let commit = last_release!();
    sh(&format!(
        "test -x {FOLDER}/inforce-lab && exit
        rm -rf {FOLDER} && mkdir -p {FOLDER}/source
        git archive {commit} | tar -x -C {FOLDER}/source
        CARGO_BUILD_BUILD_DIR=$PWD/target cargo build --quiet --locked \
            --manifest-path {FOLDER}/source/Cargo.toml --target-dir {FOLDER}/source/target \
            -p inforce -p inforce-lab -p inforce-c --features inforce-c/admin --bins
        install -t {FOLDER} {FOLDER}/source/target/debug/inforce {FOLDER}/source/target/debug/inforce-lab
        rm -r {FOLDER}/source"
    ))
}

fn upgrade() -> Result<()> {
    let seed = 16 + soak::seed().unwrap_or(0);
    sh(&format!(
        "target/bin/inforce-lab verify --upgrade-from {FOLDER}/inforce --servers 4 --sites 1 --holds \
         --large 20000 --checks 8000 --writes 100 --seed {seed}"
    ))
}
