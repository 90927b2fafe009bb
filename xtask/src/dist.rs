//! `cargo xtask dist`: what a release would publish, in `target/dist`; and the stages that install it.

use std::env::consts::ARCH;

use anyhow::Result;

use crate::builds::{SHARED, SHIPPED, TESTS, ignored};
use crate::needs::{self, GO, IP, JAVA, NODE, Need, OPENSSL, ROOT};
use crate::rust_tests::Selection;
use crate::sdks::{self, MAVEN, RELEASE, SUITE};
use crate::shell::{sh, sudo};
use crate::stage::Stage;

const VERSION: &str = env!("CARGO_PKG_VERSION");
const DIST: &str = "target/dist";
/// Where packages are put together.
const WORK: &str = "target/packaging";
/// With a directory of its own, its build replaces nobody's binary.
const BINARY: &str = "target/static/inforce";
const DEBIAN: &str = "target/tools/machine.tar";

const BILLS_NEED: Need = Need::All(&[
    Need::Debian { package: "jq", programs: &["usr/bin/jq"] },
    Need::Crate("cargo-sbom@0.10.0"),
]);

const CONTAINERS_NEED: &[Need] =
    &[ROOT, OPENSSL, IP, Need::Debian { package: "runc", programs: &["usr/sbin/runc"] }];

/// It shares pytest's environment with Python's build, and Maven's repository with Java's.
pub(crate) const SDKS: Stage = Stage::timed("packages-sdks", test_sdks)
    .needs(&[SUITE])
    .after(&[PACKAGES, sdks::PYTHON, sdks::JAVA])
    .places(6);

pub(crate) const SERVERS: Stage = Stage::timed("packages-servers", test_servers)
    .needs(CONTAINERS_NEED)
    .after(&[PACKAGES, MACHINE]);

pub(crate) const PAGES: Stage = Stage::tests("deploy-pages", PAGES_TEST)
    .needs(CONTAINERS_NEED)
    .after(&[PACKAGES, MACHINE, TESTS]);

const PAGES_TEST: Selection = Selection {
    setup: || Ok(format!("export BOOT='{}deploy/tests/boot.sh {DEBIAN}';", sudo()?)),
    ..ignored(&["deployment::the_operators_pages_work_as_printed"])
};

const EMPTY: Stage = Stage::untimed("remove old packages", empty);

/// For the tests it is of the everyday profile, and so shares all crates but the last with `inforce`.
const STATIC: Stage =
    Stage::in_lane(SHIPPED, "build static binary", || static_binary("dev", "debug"))
        .cores(6)
        .needs(&[Need::Machine {
            what: "Debian or Ubuntu, with libc6-dev and ca-certificates",
            probe: "dpkg-query --status libc6-dev ca-certificates",
        }]);

const SERVER: Stage = Stage::untimed("build server packages", server)
    .needs(&[BILLS_NEED, Need::Debian { package: "umoci", programs: &["usr/bin/umoci"] }])
    .after(&[EMPTY, STATIC]);

const LIBRARIES: Stage = Stage::in_lane(RELEASE, "build SDK packages", libraries)
    .needs(&[
        NODE,
        GO,
        JAVA,
        MAVEN,
        Need::PyPi { venv: "target/tools/maturin", packages: "maturin==1.16.0" },
    ])
    .after(&[EMPTY])
    .cores(4);

const PACKAGES: Stage =
    Stage::untimed("finish packages", finish).needs(&[BILLS_NEED]).after(&[LIBRARIES, SERVER]);

const MACHINE: Stage = Stage::untimed("build Debian system", bootstrap_debian).needs(&[
    ROOT,
    Need::Debian { package: "mmdebstrap", programs: &["usr/bin/mmdebstrap"] },
    Need::Announced("Debian: a minimal system with systemd and Prometheus, into target/tools"),
]);

/// One part at a time, so that each prints to the terminal as it goes.
pub(crate) fn run() -> Result<()> {
    let needs = PACKAGES.all_needs();
    needs::announce(&needs);
    needs::meet(&needs)?;
    static_binary("release", "release")?;
    [empty, server, libraries, finish].iter().try_for_each(|part| part())?;
    sh(&format!("ls -sh1 {DIST}"))
}

fn empty() -> Result<()> {
    sh(&format!("rm -rf {DIST} {WORK} && mkdir -p {DIST} {WORK}"))
}

fn finish() -> Result<()> {
    bill("python", "inforce-python")?;
    bill("node", "inforce-nodejs")?;
    bill("java", "inforce-java")?;
    bill("go", "inforce-c")?;
    bill("c", "inforce-c --features admin")?;
    sh(&format!("cd {DIST} && sha256sum * >SHA256SUMS"))
}

/// The object's name changes with its source, since cargo watches only the flags.
fn static_binary(profile: &str, directory: &str) -> Result<()> {
    sh(&format!(
        "resolver=target/static/resolver-$(cksum <deploy/packages/resolver.c | cut -d' ' -f1).o
        mkdir -p target/static
        cc -O2 -fPIC -c -o $resolver deploy/packages/resolver.c
        {SHARED}/shipped cargo rustc --quiet --profile {profile} --locked --target-dir target/static --package inforce \
            --bin inforce -- -C strip=symbols -C target-feature=+crt-static -C link-arg=$PWD/$resolver
        install target/static/{directory}/inforce {BINARY}"
    ))
}

fn server() -> Result<()> {
    sh(&format!(
        "deploy/packages/deb.sh {BINARY} {DIST}
        deploy/packages/image.sh {BINARY} {DIST}/inforce-{VERSION}-{ARCH}-oci.tar"
    ))?;
    archive("inforce", &format!("cp -r {BINARY} deploy/systemd $to"))?;
    sh(&format!(
        r#"bill=$(deploy/packages/sbom.sh inforce)
        printf %s "$bill" | jq --arg version "$(dpkg-query --show -f '${{Version}}' libc6-dev)" \
            '.components += [{{type: "library", name: "glibc", $version, licenses: [{{expression: "LGPL-2.1-or-later"}}]}}]' \
            >{DIST}/inforce-{VERSION}.cdx.json"#
    ))
}

/// C and Go build one library with different features. Go's comes last, so that its tests find it built.
fn libraries() -> Result<()> {
    [c, python, node, java, go].iter().try_for_each(|package| package())
}

/// maturin reads the library's symbols, and tags the wheel with the oldest glibc that has them.
fn python() -> Result<()> {
    sh(&format!(
        "target/tools/maturin/bin/maturin build --release --locked --out {DIST} \
            --manifest-path sdks/python/Cargo.toml"
    ))
}

fn node() -> Result<()> {
    sh(&format!(
        "npm --prefix sdks/node run --silent prepare
        mkdir {WORK}/node
        cp -r LICENSE sdks/node/package.json sdks/node/lib {WORK}/node
        (cd {WORK}/node
            npm pkg delete private scripts
            npm pkg set 'os[0]=linux' 'libc[0]=glibc' \"cpu[0]=$(node --print process.arch)\"
            npm pack --silent)
        mv {WORK}/node/*.tgz {DIST}/inforce-node-{VERSION}-{ARCH}-linux.tgz"
    ))
}

fn java() -> Result<()> {
    sh(&format!(
        "mvn --quiet --batch-mode --file sdks/java -Dmaven.compiler.failOnWarning package
        cp sdks/java/target/inforce-{VERSION}.jar {DIST}/inforce-{VERSION}-{ARCH}-linux.jar
        cp sdks/java/pom.xml {DIST}/inforce-{VERSION}.pom"
    ))
}

/// Go links every `.syso` file that it finds, so none may be left from an earlier build.
fn go() -> Result<()> {
    sh("rm -f sdks/go/*.syso && go -C sdks/go generate")?;
    archive("inforce-go", "cp -r sdks/go/. $to")
}

fn c() -> Result<()> {
    sh("cargo build --release --locked --package inforce-c --features admin")?;
    let libraries =
        "install -D -m 644 -t $to/lib target/release/libinforce_c.so target/release/libinforce_c.a";
    archive("inforce-c", &format!("cp -r sdks/c/include $to; {libraries}"))
}

/// Packs a directory called `name`, which the shell line `fill` knows as `$to`.
fn archive(name: &str, fill: &str) -> Result<()> {
    sh(&format!(
        "to={WORK}/{name}; mkdir $to; cp LICENSE $to
        {fill}
        tar --create --gzip --sort=name --owner=0 --group=0 --directory {WORK} \
            --file {DIST}/{name}-{VERSION}-{ARCH}-linux.tar.gz {name}"
    ))
}

fn bill(language: &str, package: &str) -> Result<()> {
    sh(&format!("deploy/packages/sbom.sh {package} >{DIST}/inforce-{language}-{VERSION}.cdx.json"))
}

fn bootstrap_debian() -> Result<()> {
    sh(&format!(
        "test -e {DEBIAN} && exit
        mkdir -p target/tools
        {}mmdebstrap --quiet --variant=essential \
            --include=apt,systemd,rsync,iproute2,dnsmasq-base,prometheus bookworm >{DEBIAN}.part
        mv {DEBIAN}.part {DEBIAN}",
        sudo()?
    ))
}

fn test_sdks() -> Result<()> {
    sh(&format!(
        "(cd {DIST} && sha256sum --quiet --check SHA256SUMS)
        INFORCE_BINARY=$PWD/{BINARY} {}/pytest --quiet -c sdks/conformance/pytest.ini deploy/packages",
        sdks::BIN
    ))
}

fn test_servers() -> Result<()> {
    let sudo = sudo()?;
    sh(&format!("{sudo}deploy/packages/test-image.sh {DIST}/*-oci.tar"))?;
    sh(&format!("{sudo}deploy/tests/boot.sh {DEBIAN} /media/deploy/tests/rehearse.sh"))
}
