//! The stages that judge other people's crates: their features, their licences and their versions.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

use crate::needs::{self, Need};
use crate::shell::{read, sh};
use crate::stage::Stage;

const HACK: &str = "workspace-hack";
const CARGO_DENY: &[Need] = &[Need::Crate("cargo-deny@0.22.3")];

pub(crate) const FEATURES: Stage = Stage::untimed("features", features).quick();

/// Not quick, since its first run builds the tool.
pub(crate) const DENY: Stage = Stage::untimed("deny", || {
    sh("cargo-deny --locked check --deny warnings licenses bans sources")
})
.needs(CARGO_DENY);

/// No stage, since it needs the network, and its verdict changes while the code does not.
pub(crate) fn advisories() -> Result<()> {
    needs::announce(CARGO_DENY);
    needs::meet(CARGO_DENY)?;
    sh("cargo-deny --locked check advisories")
}

fn features() -> Result<()> {
    hack_does_not_ship()?;
    hack_is_not_stale()?;
    tests_share_one_build()
}

fn hack_does_not_ship() -> Result<()> {
    let users =
        read(&format!("cargo tree --workspace --all-features --edges no-dev --invert {HACK}"))?;
    ensure!(users.lines().count() == 1, "{HACK} may only be a dev-dependency:\n{users}");
    Ok(())
}

fn hack_is_not_stale() -> Result<()> {
    let used = builds(&format!("--workspace --exclude {HACK} --prune {HACK}"))?;
    let mut stale = builds(&format!("--package {HACK} --depth 1"))?;
    stale.retain(|listed| used.iter().all(|it| it.package != listed.package));
    ensure!(stale.is_empty(), "only {HACK} uses these, so remove them from it: {stale:#?}");
    Ok(())
}

fn tests_share_one_build() -> Result<()> {
    let shared = builds("--workspace")?;
    for manifest in read("ls crates/*/Cargo.toml lab/*/Cargo.toml sdks/edge/Cargo.toml")?.lines() {
        let alone = builds(&format!("--manifest-path {manifest}"))?;
        let rebuilt: BTreeSet<_> = alone.difference(&shared).map(|it| &it.package).collect();
        let wanted: Vec<_> = shared.iter().filter(|it| rebuilt.contains(&it.package)).collect();
        ensure!(
            wanted.is_empty(),
            "the tests of {manifest} would build dependencies anew. It must have {HACK} as a \
             dev-dependency, and lab/{HACK}/Cargo.toml must ask for: {wanted:#?}"
        );
    }
    Ok(())
}

/// One compilation of a crate from outside the workspace.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Build {
    /// Its name and version.
    package: String,
    features: String,
}

/// What `cargo test` compiles for the packages that the flags in `selection` choose.
fn builds(selection: &str) -> Result<BTreeSet<Build>> {
    let tree = read(&format!("cargo tree --prefix none --format '{{p}}|{{f}}|' {selection}"))?;
    let build = |line: &str| {
        let mut fields = line.split('|').map(str::to_owned);
        Some(Build { package: fields.next()?, features: fields.next()? })
    };
    let has_a_path = |build: &Build| build.package.contains("(/");
    Ok(tree.lines().filter_map(build).filter(|build| !has_a_path(build)).collect())
}
