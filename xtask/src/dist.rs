//! `cargo xtask dist`: what a release would publish, in `target/dist`; and the stages that install it.

use std::env::consts::ARCH;
use std::sync::LazyLock;

use anyhow::{Result, anyhow};

use crate::jobs::{self, Job};
use crate::needs::{self, GO, IP, JAVA, NODE, Need, OPENSSL, ROOT};
use crate::sdks::{self, MAVEN, SUITE};
use crate::shell::{sh, sudo};
use crate::stages::Stage;
use crate::standards;

const VERSION: &str = env!("CARGO_PKG_VERSION");
const DIST: &str = "target/dist";
/// Where packages are put together.
const WORK: &str = "target/packaging";
/// With a directory of its own, its build waits for no other, and replaces nobody's binary.
const BINARY: &str = "target/static/release/inforce";
const DEBIAN: &str = "target/tools/machine.tar";

const NEEDS: &[Need] = &[
    Need::Machine {
        what: "Debian or Ubuntu, with libc6-dev and ca-certificates",
        probe: "dpkg-query --status libc6-dev ca-certificates",
    },
    NODE,
    GO,
    JAVA,
    MAVEN,
    Need::Debian { package: "jq", programs: &["usr/bin/jq"] },
    Need::Debian { package: "umoci", programs: &["usr/bin/umoci"] },
    Need::PyPi { venv: "target/tools/maturin", packages: "maturin==1.16.0" },
    Need::Crate("cargo-sbom@0.10.0"),
];

const SDK_TESTS_NEED: &[Need] = &[Need::All(NEEDS), SUITE];
const CONTAINERS_NEED: &[Need] = &[
    ROOT,
    Need::All(NEEDS),
    OPENSSL,
    IP,
    Need::Debian { package: "runc", programs: &["usr/sbin/runc"] },
    Need::Debian { package: "mmdebstrap", programs: &["usr/bin/mmdebstrap"] },
    Need::Announced("Debian: a minimal system with systemd and Prometheus, into target/tools"),
];

pub(crate) const SDKS: Stage =
    Stage { needs: SDK_TESTS_NEED, build: build_once, ..Stage::new("packages-sdks", test_sdks) };

pub(crate) const SERVERS: Stage = Stage {
    needs: CONTAINERS_NEED,
    build: build_machines,
    ..Stage::new("packages-servers", test_servers)
};

pub(crate) const PAGES: Stage = Stage {
    needs: CONTAINERS_NEED,
    build: || build_machines().and_then(|()| standards::build()),
    ..Stage::new("deploy-pages", test_pages)
};

pub(crate) fn run() -> Result<()> {
    needs::announce(NEEDS);
    needs::meet(NEEDS)?;
    // One part at a time, so that each prints to the terminal as it goes.
    build(usize::MAX)?;
    sh(&format!("ls -sh1 {DIST}"))
}

fn build_once() -> Result<()> {
    static BUILT: LazyLock<Result<()>> = LazyLock::new(|| build(jobs::CORES_FOR_A_BUILD));
    outcome(&BUILT)
}

/// Waits for work that stages share. Side by side, each would spoil the other's files.
fn outcome(shared: &Result<()>) -> Result<()> {
    shared.as_ref().copied().map_err(|error| anyhow!("{error:#}"))
}

fn build(cores_each: usize) -> Result<()> {
    sh(&format!("rm -rf {DIST} {WORK} && mkdir -p {DIST} {WORK}"))?;
    let parts = vec![
        Job { name: "server packages".into(), work: Box::new(server) },
        Job { name: "SDK packages".into(), work: Box::new(|| sdks::in_turn(libraries)) },
    ];
    jobs::run(parts, cores_each).into_iter().try_for_each(|done| done.result)?;
    sh(&format!("cd {DIST} && sha256sum * >SHA256SUMS"))
}

/// The object's name changes with its source, since cargo watches only the flags.
fn server() -> Result<()> {
    sh(&format!(
        "resolver=target/static/resolver-$(cksum <deploy/packages/resolver.c | cut -d' ' -f1).o
        mkdir -p target/static
        cc -O2 -fPIC -c -o $resolver deploy/packages/resolver.c
        cargo rustc --release --locked --target-dir target/static --package inforce \
            --bin inforce -- -C strip=symbols -C target-feature=+crt-static -C link-arg=$PWD/$resolver
        deploy/packages/deb.sh {BINARY} {DIST}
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

fn libraries() -> Result<()> {
    [python, node, java, go, c].iter().try_for_each(|package| package())
}

/// maturin reads the library's symbols, and tags the wheel with the oldest glibc that has them.
fn python() -> Result<()> {
    sh(&format!(
        "target/tools/maturin/bin/maturin build --release --locked --out {DIST} \
            --manifest-path sdks/python/Cargo.toml"
    ))?;
    bill("python", "inforce-python")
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
    ))?;
    bill("node", "inforce-nodejs")
}

fn java() -> Result<()> {
    sh(&format!(
        "mvn --quiet --batch-mode --file sdks/java package
        cp sdks/java/target/inforce-{VERSION}.jar {DIST}/inforce-{VERSION}-{ARCH}-linux.jar
        cp sdks/java/pom.xml {DIST}/inforce-{VERSION}.pom"
    ))?;
    bill("java", "inforce-java")
}

/// Go links every `.syso` file that it finds, so none may be left from an earlier build.
fn go() -> Result<()> {
    sh("rm -f sdks/go/*.syso && go -C sdks/go generate")?;
    archive("inforce-go", "cp -r sdks/go/. $to")?;
    bill("go", "inforce-c")
}

fn c() -> Result<()> {
    sh("cargo build --release --locked --package inforce-c --features admin")?;
    let libraries =
        "install -D -m 644 -t $to/lib target/release/libinforce_c.so target/release/libinforce_c.a";
    archive("inforce-c", &format!("cp -r sdks/c/include $to; {libraries}"))?;
    bill("c", "inforce-c --features admin")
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

fn build_machines() -> Result<()> {
    static BOOTSTRAPPED: LazyLock<Result<()>> = LazyLock::new(bootstrap_debian);
    outcome(&BOOTSTRAPPED).and_then(|()| build_once())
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

fn test_pages() -> Result<()> {
    sh(&format!(
        "BOOT='{}deploy/tests/boot.sh {DEBIAN}' {}",
        sudo()?,
        standards::ignored("deployment::the_operators_pages_work_as_printed")
    ))
}
