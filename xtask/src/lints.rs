//! The stages that read the source and run none of it: formatters, linters and type checkers.

use anyhow::Result;

use crate::builds::DEBUG;
use crate::jobs::LOGS;
use crate::needs::Need;
use crate::sdks::{BIN, SUITE};
use crate::shell::{IDLY, sh};
use crate::stage::Stage;
use crate::stages::CONSOLE_TOOLS;
use crate::tidy;

/// Lists the files that match, committed or not, so that a new one is checked wherever it is.
pub(crate) const FILES: &str = "git ls-files --cached --others --exclude-standard";

/// Files that are older than their checker, and would not pass it. The list may only shrink.
const OLD: &str = "xtask/unchecked.txt";

const SCRIPTS: &str = "'*.js' '*.mjs' '*.cjs' '*.ts'";
const NPM: &str = "crates/console/node_modules";

pub(crate) const FMT: Stage = Stage::untimed("fmt", || sh("cargo fmt --all --check"))
    .needs(&[Need::Machine { what: "rustfmt", probe: "cargo fmt --version" }])
    .quick();

pub(crate) const TIDY: Stage = Stage::untimed("tidy", tidy::run).quick();

pub(crate) const CLIPPY: Stage = Stage::filler("clippy", || {
    sh(&format!(
        "{IDLY} cargo clippy --quiet --workspace --all-targets --keep-going -- --deny warnings"
    ))?;
    // In the workspace every feature is on. A worker that uses none must build, and without CEL.
    sh(&format!("{IDLY} cargo clippy --quiet --package inforce-worker -- --deny warnings"))?;
    sh("test -z \"$(cargo tree --package inforce-worker --edges normal | grep inforce-condition)\"")
})
.needs(&[Need::Machine { what: "clippy", probe: "cargo clippy --version" }])
.cores(8)
.quick();

pub(crate) const DOCS: Stage = Stage::filler("docs", || {
    sh(&format!(
        "{IDLY} export RUSTDOCFLAGS='--deny warnings --allow rustdoc::private_intra_doc_links'
        cargo doc --quiet --workspace --no-deps --document-private-items --keep-going"
    ))
})
.cores(8);

pub(crate) const EXAMPLES: Stage =
    Stage::in_lane(DEBUG, "docs-examples", || sh("cargo test --quiet --workspace --doc")).cores(3);

pub(crate) const SHELL: Stage = Stage::untimed("lint-shell", || {
    sh(&format!("shellcheck .ci/run $({FILES} '*.sh' | grep -vxFf {OLD})"))
})
.needs(&[Need::Debian { package: "shellcheck", programs: &["usr/bin/shellcheck"] }]);

pub(crate) const C: Stage = Stage::untimed("lint-c", || {
    sh(&format!("cc -fsyntax-only -Wall -Wextra -Werror -I sdks/c/include $({FILES} '*.c')"))
});

/// The SDK's build checks the types, since that takes the installed package.
pub(crate) const PYTHON: Stage = Stage::untimed("lint-python", || {
    let flags = format!(
        "--no-cache --quiet --config sdks/ruff.toml $({FILES} '*.py' '*.pyi' | grep -vxFf {OLD})"
    );
    sh(&format!("{BIN}/ruff format --check {flags}\n{BIN}/ruff check {flags}"))
})
.needs(&[SUITE]);

pub(crate) const JAVASCRIPT: Stage = Stage::untimed("lint-javascript", || {
    lint_javascript().and_then(|()| check_javascripts_types())
})
.after(&[CONSOLE_TOOLS]);

/// Biome takes the SDK's files for modules, which need no "use strict".
fn lint_javascript() -> Result<()> {
    sh(&format!(
        "npm --prefix crates/console run --silent lint
        {NPM}/.bin/biome lint --error-on-warnings --skip suspicious/noRedundantUseStrict \
            --skip suspicious/noAssignInExpressions $({FILES} {SCRIPTS} ':!crates/console')"
    ))
}

/// Tests need no types. tsc also judges the old files that new ones import, and ends with 2 if it
/// has any complaint, so what counts is whether one is about another file.
fn check_javascripts_types() -> Result<()> {
    sh(&format!(
        "{NPM}/.bin/tsc --noEmit --strict --checkJs --allowJs --target es2023 --module preserve \
            --typeRoots {NPM}/@types $({FILES} {SCRIPTS} ':!*/tests/*' ':!lab' ':!sdks/conformance') \
            >{LOGS}/tsc.txt || test $? = 2
        ! grep -v '^ ' {LOGS}/tsc.txt | awk -F'(' 'NR == FNR {{ old[$0]; next }} !($1 in old)' {OLD} - | grep ."
    ))
}
