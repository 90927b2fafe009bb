//! Takes the stages that need 32 cores to a machine that has them, but no compiler and no network.

use anyhow::Result;

use crate::jobs::LOGS;
use crate::rust_tests;
use crate::shell::sh;

const ARCHIVE: &str = "target/wide.tar.gz";

/// What those stages run, besides the checkout and the test programs.
const BUILT: &str = "target/bin target/sdks target/debug/inforce target/debug/inforce-lab \
    target/debug/libinforce_c.so target/debug/examples/burst sdks/node/lib/inforce.node \
    sdks/conformance/node/node_modules examples/middleware/node/node_modules";

/// Call it once their builds have ended.
pub(crate) fn run() -> Result<()> {
    let programs = rust_tests::gather("tests", "target/bin/tests")?;
    let this = std::env::current_exe()?;
    sh(&format!(
        "install '{}' target/bin/xtask.new && mv target/bin/xtask.new target/bin/xtask
        tar --create --use-compress-program 'gzip -1' --file {ARCHIVE} {BUILT} {programs}",
        this.display()
    ))?;
    eprintln!(
        "\nOn the other machine, in a checkout of this commit at the same path:\n\
         \x20   tar -xf {ARCHIVE} && target/bin/xtask test --wide --built\n\
         Its logs will be in {LOGS}."
    );
    Ok(())
}
