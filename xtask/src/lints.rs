//! The stages that read the source and run none of it: formatters, linters and type checkers.

use crate::builds::DEBUG;
use crate::needs::Need;
use crate::shell::sh;
use crate::stage::Stage;
use crate::tidy;

pub(crate) const FMT: Stage = Stage::untimed("fmt", || sh("cargo fmt --all --check"))
    .needs(&[Need::Machine { what: "rustfmt", probe: "cargo fmt --version" }])
    .quick();

pub(crate) const TIDY: Stage = Stage::untimed("tidy", tidy::run).quick();

pub(crate) const CLIPPY: Stage = Stage::in_lane(DEBUG, "clippy", || {
    sh("cargo clippy --quiet --workspace --all-targets -- --deny warnings")?;
    // In the workspace every feature is on. A worker that uses none must build, and without CEL.
    sh("cargo clippy --quiet --package inforce-worker -- --deny warnings")?;
    sh("test -z \"$(cargo tree --package inforce-worker --edges normal | grep inforce-condition)\"")
})
.needs(&[Need::Machine { what: "clippy", probe: "cargo clippy --version" }])
.cores(3)
.quick();

pub(crate) const DOCS: Stage = Stage::in_lane(DEBUG, "docs", || {
    sh("export RUSTDOCFLAGS='--deny warnings --allow rustdoc::private_intra_doc_links'
        cargo doc --quiet --workspace --no-deps --document-private-items
        cargo test --quiet --workspace --doc")
})
.cores(3);
