//! The stages of `cargo xtask test`, and which of them may run side by side.

use anyhow::Result;

use crate::needs::{CURL, NODE, Need, OPENSSL};
use crate::shell::{FIXED_LEASES, sh};
use crate::{dependencies, deploy, dist, sdks, standards, tidy};

pub(crate) struct Stage {
    pub(crate) name: &'static str,
    pub(crate) quick: bool,
    pub(crate) needs: &'static [Need],
    /// What may compete for the machine. Every stage's `build` comes before any stage's `run`.
    pub(crate) build: fn() -> Result<()>,
    pub(crate) run: Option<fn() -> Result<()>>,
}

/// Stages that run side by side, as many as can have `cores_each`. The longest come first.
///
/// `cargo build` and `cargo test` each put their own binary at `target/debug/inforce`, so the
/// stages of one group must all use the one or all use the other.
pub(crate) struct Group {
    pub(crate) cores_each: usize,
    pub(crate) stages: &'static [Stage],
}

const WHOLE_MACHINE: usize = usize::MAX;

/// Three times what such a stage has on the smallest machine, so that it competes with no other.
const ONE_CLUSTER: usize = 6;

pub(crate) const GROUPS: &[Group] = &[
    Group {
        cores_each: WHOLE_MACHINE,
        stages: &[
            FMT,
            TIDY,
            dependencies::FEATURES,
            dependencies::DENY,
            CLIPPY,
            DOCS,
            UNIT,
            INTEGRATION,
            FIXED,
        ],
    },
    // With the binary of `cargo test`.
    Group {
        cores_each: ONE_CLUSTER,
        stages: &[
            standards::OPENAPI,
            standards::OPENFGA,
            deploy::ALERTS,
            dist::PAGES,
            standards::SCIM,
            standards::NGINX,
            standards::ENVOY,
        ],
    },
    // With the binary of `cargo build`.
    Group {
        cores_each: ONE_CLUSTER,
        stages: &[
            CONSOLE,
            dist::SERVERS,
            dist::SDKS,
            sdks::JAVA,
            sdks::PYTHON,
            sdks::NODE,
            sdks::GO,
            sdks::C,
            deploy::FILES,
        ],
    },
    // 390 s are enough for every kind of fault, and 35 s for both kinds of absence. A fixed lease is
    // held to its length, and an adaptive one to what was granted.
    Group {
        cores_each: ONE_CLUSTER,
        stages: &[
            Stage::new("verify-long", || verify("--seed 1 --duration 390s")),
            Stage::new("verify-fixed", || verify("--seed 2 --lease 500ms --duration 390s")),
            Stage::new("verify-adaptive", || verify("--seed 3 --duration 220s")),
            Stage::new("verify-private", || {
                verify("--seed 4 --duration 160s --nodes 5 --layout private")
            }),
            Stage::new("verify-private-fixed", || {
                verify("--seed 5 --lease 500ms --duration 160s --nodes 5 --layout private")
            }),
            Stage::new("verify-absences", || {
                verify("--seed 6 --duration 35s --absences --nodes 5")
            }),
        ],
    },
];

impl Stage {
    /// A stage that runs the binaries of `cargo build`.
    pub(crate) const fn new(name: &'static str, run: fn() -> Result<()>) -> Self {
        Self { name, quick: false, needs: &[], build: build_binaries, run: Some(run) }
    }

    pub(crate) const fn lint(name: &'static str, lint: fn() -> Result<()>) -> Self {
        Self { name, quick: true, needs: &[], build: lint, run: None }
    }
}

const FMT: Stage = Stage {
    needs: &[Need::Machine { what: "rustfmt", probe: "cargo fmt --version" }],
    ..Stage::lint("fmt", || sh("cargo fmt --all --check"))
};

const TIDY: Stage = Stage::lint("tidy", tidy::run);

const CLIPPY: Stage = Stage {
    needs: &[Need::Machine { what: "clippy", probe: "cargo clippy --version" }],
    ..Stage::lint("clippy", || {
        sh("cargo clippy --quiet --workspace --all-targets -- --deny warnings")?;
        // In the workspace every feature is on. A worker that uses none must build, and without CEL.
        sh("cargo clippy --quiet --package inforce-worker -- --deny warnings")?;
        sh(
            "test -z \"$(cargo tree --package inforce-worker --edges normal | grep inforce-condition)\"",
        )
    })
};

const DOCS: Stage = Stage { quick: false, ..Stage::lint("docs", docs) };

const UNIT: Stage = Stage {
    quick: true,
    build: || sh("cargo test --quiet --workspace --lib --bins --no-run"),
    ..Stage::new("unit", || sh("cargo test --workspace --lib --bins --no-fail-fast"))
};

const INTEGRATION: Stage = Stage {
    needs: &[OPENSSL, CURL, Need::Debian { package: "xz-utils", programs: &["usr/bin/xz"] }],
    build: || sh("cargo test --quiet --workspace --test '*' --no-run"),
    ..Stage::new("integration", || sh("cargo test --workspace --test '*' --no-fail-fast"))
};

/// The cluster tests again. Fixed leases are renewed in another way, so faults take other paths.
const FIXED: Stage = Stage {
    name: "fixed-leases",
    run: Some(|| {
        sh(&format!("{FIXED_LEASES} cargo test --workspace --test cluster --no-fail-fast"))
    }),
    ..INTEGRATION
};

const CONSOLE: Stage = Stage {
    needs: &[
        NODE,
        Need::Debian { package: "chromium", programs: &["usr/lib/chromium/chromium"] },
        Need::Announced("npm: crates/console/package-lock.json, into node_modules beside it"),
    ],
    build: || {
        sh("cd crates/console && npm ci --no-audit --no-fund && npm run --silent lint")?;
        build_binaries()
    },
    ..Stage::new("console", || {
        let test = "npm --prefix crates/console test --silent";
        sh(&format!("cargo build --quiet && {test}"))?;
        // These two files inject the faults.
        sh(&format!("{FIXED_LEASES} {test} -- fleet.test.js suspend.test.js"))
    })
};

pub(crate) fn build_binaries() -> Result<()> {
    sh("cargo build --quiet")
}

fn docs() -> Result<()> {
    sh("export RUSTDOCFLAGS='--deny warnings --allow rustdoc::private_intra_doc_links'
        cargo doc --quiet --workspace --no-deps --document-private-items
        cargo test --quiet --workspace --doc")
}

fn verify(flags: &str) -> Result<()> {
    build_binaries()?;
    sh(&format!("target/debug/inforce-lab verify --servers 4 --checks 8000 --writes 100 {flags}"))
}
