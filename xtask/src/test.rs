//! `cargo xtask test`: every check, cheapest first, each installing what it needs.
//!
//! Stages run one after another, because several hold real clusters to real leases and must not
//! compete for the machine. A failed stage does not stop the later ones.

use std::time::Instant;

use anyhow::{Result, ensure};

use crate::shell::{NoToolchain, need, need_package, need_toolchain, sh};
use crate::{deploy, sdks, standards, tidy};

#[derive(clap::Args)]
#[command(after_help = format!("Stages: {}", STAGES.iter().map(|it| it.name).collect::<Vec<_>>().join(", ")))]
pub(crate) struct Args {
    /// Leave out the stages that take minutes
    #[arg(long)]
    quick: bool,
    /// Run only these stages
    stages: Vec<String>,
}

struct Stage {
    name: &'static str,
    quick: bool,
    run: fn() -> Result<()>,
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Passed,
    Failed,
    /// For want of a toolchain. In CI that is a failure.
    NotRun,
}

impl Outcome {
    fn of(result: &Result<()>) -> Self {
        let in_ci = std::env::var_os("CI").is_some();
        match result {
            Ok(()) => Self::Passed,
            Err(error) if error.is::<NoToolchain>() && !in_ci => Self::NotRun,
            Err(_) => Self::Failed,
        }
    }

    fn word(self) -> &'static str {
        match self {
            Self::Passed => "ok",
            Self::Failed => "FAILED",
            Self::NotRun => "NOT RUN",
        }
    }
}

const STAGES: &[Stage] = &[
    Stage { name: "fmt", quick: true, run: fmt },
    Stage { name: "tidy", quick: true, run: tidy::run },
    Stage { name: "clippy", quick: true, run: clippy },
    Stage { name: "docs", quick: false, run: docs },
    Stage { name: "unit", quick: true, run: unit },
    Stage { name: "integration", quick: false, run: integration },
    Stage { name: "console", quick: false, run: console },
    Stage { name: "python", quick: false, run: sdks::python },
    Stage { name: "node", quick: false, run: sdks::node },
    Stage { name: "go", quick: false, run: sdks::go },
    Stage { name: "java", quick: false, run: sdks::java },
    Stage { name: "c", quick: false, run: sdks::c },
    Stage { name: "nginx", quick: false, run: standards::nginx },
    Stage { name: "envoy", quick: false, run: standards::envoy },
    Stage { name: "scim", quick: false, run: standards::scim },
    Stage { name: "openapi", quick: false, run: standards::openapi },
    Stage { name: "deploy", quick: false, run: deploy::run },
    Stage { name: "verify", quick: false, run: verify },
];

pub(crate) fn run(args: &Args) -> Result<()> {
    for name in &args.stages {
        ensure!(STAGES.iter().any(|stage| stage.name == name), "no stage is called {name}");
    }
    let named =
        |stage: &Stage| args.stages.is_empty() || args.stages.iter().any(|it| it == stage.name);
    let mut outcomes = Vec::new();
    for stage in STAGES.iter().filter(|stage| named(stage) && (stage.quick || !args.quick)) {
        eprintln!("\n== {}", stage.name);
        let started = Instant::now();
        let result = (stage.run)().inspect_err(|error| eprintln!("error: {error:#}"));
        outcomes.push((stage.name, Outcome::of(&result), started.elapsed().as_secs()));
    }
    println!();
    for (name, outcome, seconds) in &outcomes {
        println!("{name:12} {:7} {seconds:4} s", outcome.word());
    }
    let [passed, failed, skipped] = [Outcome::Passed, Outcome::Failed, Outcome::NotRun]
        .map(|wanted| outcomes.iter().filter(|(_, outcome, _)| *outcome == wanted).count());
    println!("stages: {passed} passed, {failed} failed, {skipped} skipped");
    ensure!(failed == 0, "run a failed stage alone with `cargo xtask test STAGE`");
    Ok(())
}

fn fmt() -> Result<()> {
    need("cargo fmt --version", "rustup component add rustfmt")?;
    sh("cargo fmt --all --check")
}

fn clippy() -> Result<()> {
    need("cargo clippy --version", "rustup component add clippy")?;
    sh("cargo clippy --quiet --workspace --all-targets -- --deny warnings")
}

fn docs() -> Result<()> {
    sh("export RUSTDOCFLAGS='--deny warnings --allow rustdoc::private_intra_doc_links'
        cargo doc --quiet --workspace --no-deps --document-private-items
        cargo test --quiet --workspace --doc")
}

/// Always the whole workspace: fewer packages would mean other features, and a second build.
fn unit() -> Result<()> {
    sh("cargo test --workspace --lib --bins --no-fail-fast")
}

fn integration() -> Result<()> {
    need_package("openssl version", "openssl")?;
    need_package("curl --version", "curl")?;
    sh("cargo test --workspace --test '*' --no-fail-fast")
}

fn console() -> Result<()> {
    // Playwright needs Node 20, which is where `toSorted` arrived.
    need_toolchain("npm --version && node --eval '[].toSorted()'", "nodejs npm")?;
    need_toolchain("chromium --version", "chromium")?;
    sh("cargo build --quiet
        cd crates/console
        npm ci --no-audit --no-fund
        npm run --silent lint
        npm test --silent")
}

/// Long enough for every kind of fault in the first run; the second has the other layout and size.
/// Both hold a fixed lease to its length. The third has the default, and is judged by what was granted.
/// The last has time for both kinds of absence.
fn verify() -> Result<()> {
    sh("cargo build --quiet")?;
    let small = "target/debug/inforce-lab verify --servers 4 --checks 8000 --writes 100";
    sh(&format!("{small} --lease 500ms --duration 390s"))?;
    sh(&format!("{small} --lease 500ms --duration 160s --nodes 5 --layout private"))?;
    sh(&format!("{small} --duration 220s"))?;
    sh(&format!("{small} --duration 35s --absences --nodes 5"))
}
