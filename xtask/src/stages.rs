//! The stages of `cargo xtask test`.

use anyhow::Result;

use crate::builds::{self, BINARIES, LAB, UNIT_TESTS, WITH_BINARY, tests};
use crate::needs::{CURL, NODE, Need, OPENSSL};
use crate::rust_tests::{Leases, Program, Selection};
use crate::shell::{FIXED_LEASES, sh};
use crate::stage::Stage;
use crate::{dependencies, deploy, dist, lints, releases, sdks, soak, standards};

/// Where two could start, the earlier does, so the longest come first.
#[rustfmt::skip]
pub(crate) const STAGES: &[Stage] = &[
    // 390 s are enough for every kind of fault, and 35 s for both kinds of absence. A fixed lease is
    // held to its length, and an adaptive one to what was granted.
    verifying("verify-long", || verify(1, "--duration 390s")).wide(),
    verifying("verify-fixed", || verify(2, "--lease 500ms --duration 390s")).wide(),
    verifying("verify-adaptive", || verify(3, "--duration 220s")).wide(),
    verifying("verify-private", || verify(4, "--duration 160s --nodes 5 --layout private")).wide(),
    verifying("verify-private-fixed", || verify(5, "--lease 500ms --duration 160s --nodes 5 --layout private")).wide(),
    verifying("verify-sites", || verify(10, "--duration 220s --sites 2 --distances 20ms,85ms --servers 6")),
    verifying("verify-sites-fixed", || verify(11, "--lease 500ms --duration 160s --sites 1 --nodes 5 --layout private")).wide(),
    verifying("verify-large", || verify(12, "--duration 65s --large 50000 --only server")).in_quiet().wide(),
    verifying("verify-scopes", || verify(14, "--duration 40s --scopes --sites 1 --servers 6")),
    verifying("verify-holds", || verify(14, "--holds --duration 40s --sites 1 --only freeze")),
    verifying("verify-absences", || verify(6, "--duration 35s --absences --nodes 5")),
    verifying("verify-restores", || verify(7, "--restores --duration 190s")).places(7),
    verifying("verify-restores-5", || verify(8, "--restores --duration 190s --nodes 5 --clock none")).wide(),
    verifying("verify-no-clock", || verify(9, "--clock none --duration 220s")),
    verifying("verify-sites-no-clock", || verify(15, "--clock none --duration 45s --sites 1 --distances 85ms --only 'all relays'")),
    verifying("verify-witnesses", || verify(16, "--clock none --duration 60s --sites 1 --distances 85ms --separate-hosts --holds --checks 2000")),
    CONSOLE,
    // Packaging rewrites files that the SDKs' tests use, so it must come before their builds.
    dist::SERVERS,
    dist::SDKS,
    dist::PAGES,
    sdks::python("python", || sdks::conform_python("")),
    sdks::python("python-fixed", || sdks::conform_python(FIXED_LEASES)).wide(),
    sdks::LIVE_VIEW,
    sdks::java("java", || sdks::conform("java", "")),
    sdks::java("java-fixed", || sdks::conform("java", FIXED_LEASES)).wide(),
    sdks::node("node", || sdks::conform("nodejs", "")),
    sdks::node("node-fixed", || sdks::conform("nodejs", FIXED_LEASES)).wide(),
    sdks::go("go", || sdks::conform("golang", "")),
    sdks::go("go-fixed", || sdks::conform("golang", FIXED_LEASES)).wide(),
    sdks::c("c", || sdks::conform("c99", "")),
    sdks::c("c-fixed", || sdks::conform("c99", FIXED_LEASES)).wide(),
    deploy::CHART,
    deploy::FILES,
    deploy::ALERTS,
    standards::OPENAPI,
    standards::OPENFGA,
    standards::SCIM,
    standards::SYNC,
    standards::NGINX,
    standards::ENVOY,
    tests("guests", GUESTS).needs(GUESTS_NEED),
    INTEGRATION,
    tests("integration-fixed", FIXED).needs(CLUSTERS_NEED).wide(),
    Stage::tests("unit", UNIT).after(&[UNIT_TESTS]).quick(),
    // Its build comes after those that more tests wait for.
    releases::UPGRADE,
    standards::GUARD,
    // Nothing waits for these, so they come last in their lanes.
    lints::FMT,
    lints::TIDY,
    lints::CLIPPY,
    lints::DOCS,
    lints::EXAMPLES,
    lints::PYTHON,
    lints::JAVASCRIPT,
    lints::SHELL,
    lints::C,
    dependencies::FEATURES,
    dependencies::DENY,
];

const UNIT: Selection = Selection { build: "unit", programs: |_| true, ..builds::INTEGRATION };

const INTEGRATION: Stage = tests("integration", builds::INTEGRATION).needs(CLUSTERS_NEED);

const FIXED: Selection =
    Selection { programs: Program::has_leases, leases: Leases::Fixed, ..builds::INTEGRATION };

/// An area has few enough tests to run them with both kinds of lease.
pub(crate) const AREAS_TESTS: Stage =
    tests("integration", builds::both_leases(builds::INTEGRATION)).needs(CLUSTERS_NEED);

/// If the machine has the kernel installed, apt fetches only the package that names it.
const GUESTS: Selection = Selection {
    setup: || {
        let roots = "$tools/debian/busybox-static:$tools/debian/linux-image-cloud-amd64:/";
        Ok(format!("export GUEST_ROOT=\"{roots}\";"))
    },
    ..builds::ignored(&["guests::"])
};

const GUESTS_NEED: &[Need] = &[
    Need::Machine { what: "an x86-64 processor", probe: "test $(uname -m) = x86_64" },
    Need::Debian { package: "qemu-system-x86", programs: &["usr/bin/qemu-system-x86_64"] },
    Need::DebianFiles("busybox-static"),
    Need::DebianFiles("linux-image-cloud-amd64"),
];

const CLUSTERS_NEED: &[Need] =
    &[OPENSSL, CURL, Need::Debian { package: "xz-utils", programs: &["usr/bin/xz"] }];

pub(crate) const CONSOLE_TOOLS: Stage = Stage::untimed("fetch the console's tools", || {
    sh("cd crates/console && npm ci --no-audit --no-fund")
})
.needs(&[
    NODE,
    Need::Announced("npm: crates/console/package-lock.json, into node_modules beside it"),
]);

pub(crate) const CHROMIUM: Need =
    Need::Debian { package: "chromium", programs: &["usr/lib/chromium/chromium"] };

const CONSOLE: Stage = Stage::timed("console", || {
    let test = format!("{WITH_BINARY} npm --prefix crates/console test --silent");
    sh(&test)?;
    // These two files inject the faults.
    sh(&format!("{FIXED_LEASES} {test} -- fleet.test.js suspend.test.js"))
})
.needs(&[CHROMIUM])
.after(&[BINARIES, CONSOLE_TOOLS]);

/// A run is held to 250 ms, so it gets 5 cores for the 2 that it uses on average. Two do not fit on 8.
const fn verifying(name: &'static str, run: fn() -> Result<()>) -> Stage {
    Stage::timed(name, run).after(&[BINARIES, LAB]).places(10)
}

fn verify(seed: u64, flags: &str) -> Result<()> {
    let seed = seed + soak::seed().unwrap_or(0);
    let servers = if flags.contains("--servers") { "" } else { "--servers 4" };
    let checks = if flags.contains("--checks") { "" } else { "--checks 8000" };
    sh(&format!(
        "target/bin/inforce-lab verify {servers} {checks} --writes 100 --seed {seed} {flags}"
    ))
}
