//! The SDKs: each is installed by its documented command, then put through the conformance suite
//! and its example. What is built for them goes under `target/sdks`.

use anyhow::Result;

use crate::builds::{AS_TESTS, BINARIES, DEBUG, WITH_BINARY};
use crate::lints::FILES;
use crate::needs::{self, CURL, Need, OPENSSL};
use crate::shell::sh;
use crate::stage::Stage;
use crate::stages::{CHROMIUM, CONSOLE_TOOLS};

/// The lane of the builds that write to `target/release`, and beside the SDKs' sources.
pub(crate) const RELEASE: &str = "target/release";

const VENV: &str = "target/sdks/venv";
pub(crate) const BIN: &str = "target/sdks/venv/bin";
const CC: &str = "cc -std=c99 -O2 -Wall -Wextra -Werror -I sdks/c/include";
const RUST_DRIVER: &str = "--package inforce --package inforce-api --example burst";

/// The suite itself is written in Python.
pub(crate) const SUITE: Need =
    Need::PyPi { venv: VENV, packages: "-r sdks/conformance/requirements.txt" };
const NAMESPACES: Need = Need::Machine {
    what: "user namespaces, to hide /proc from the fake",
    probe: "unshare --map-root-user --mount true",
};
const FLASK: Need =
    Need::PyPi { venv: VENV, packages: "-r examples/ward-records/requirements.txt" };
pub(crate) const POSTGRES: Need = Need::Debian {
    package: "postgresql-15",
    programs: &["usr/lib/postgresql/15/bin/initdb", "usr/lib/postgresql/15/bin/postgres"],
};
const MATURIN: Need = Need::Announced("PyPI: maturin, into target/tools");
const TYPESCRIPT: Need =
    Need::Announced("npm: sdks/conformance/node/package.json, into node_modules beside it");
pub(crate) const MAVEN: Need =
    Need::Announced("Maven: sdks/java/pom.xml and its plugins, into target/tools");

pub(crate) const PYTHON: Stage =
    library("build python", || build_python().and_then(|()| lint_python()))
        .needs(&[SUITE, FLASK, MATURIN]);

const NODE: Stage = library("build node", || build_node().and_then(|()| lint_node()))
    .needs(&[needs::NODE, TYPESCRIPT]);

const GO: Stage = library("build go", || build_go().and_then(|()| lint_go())).needs(&[needs::GO]);

pub(crate) const JAVA: Stage = library("build java", build_java).needs(&[needs::JAVA, MAVEN]);

const C: Stage = Stage::in_lane(DEBUG, "build c", || {
    sh(&format!("cargo build --quiet {AS_TESTS} --lib --features inforce-c/admin"))?;
    link_c("debug")
});

/// The Python example and the console, side by side in a browser.
pub(crate) const LIVE_VIEW: Stage = Stage::timed("live-view", || {
    sh(&format!("{WITH_BINARY} npm --prefix crates/console run --silent live-view"))
})
.needs(&[CHROMIUM])
.after(&[BINARIES, PYTHON, CONSOLE_TOOLS]);

const fn library(name: &'static str, build: fn() -> Result<()>) -> Stage {
    Stage::in_lane(RELEASE, name, build).cores(3)
}

const fn suite(name: &'static str, run: fn() -> Result<()>) -> Stage {
    Stage::timed(name, run).needs(&[NAMESPACES, OPENSSL, SUITE])
}

pub(crate) const fn python(name: &'static str, run: fn() -> Result<()>) -> Stage {
    suite(name, run).needs(&[NAMESPACES, OPENSSL, SUITE, POSTGRES, CURL]).after(&[BINARIES, PYTHON])
}

pub(crate) const fn node(name: &'static str, run: fn() -> Result<()>) -> Stage {
    suite(name, run).after(&[BINARIES, NODE]).places(1)
}

pub(crate) const fn go(name: &'static str, run: fn() -> Result<()>) -> Stage {
    suite(name, run).after(&[BINARIES, GO]).places(1)
}

pub(crate) const fn java(name: &'static str, run: fn() -> Result<()>) -> Stage {
    suite(name, run).after(&[BINARIES, JAVA])
}

pub(crate) const fn c(name: &'static str, run: fn() -> Result<()>) -> Stage {
    suite(name, run).after(&[BINARIES, C]).places(1)
}

fn lint_python() -> Result<()> {
    sh(&format!(
        "{BIN}/mypy --strict --cache-dir target/sdks/mypy sdks/python/inforce \
         sdks/conformance/python/driver.py $({FILES} 'examples/*.py' 'deploy/*.py' ':!*test*' ':!*.conf.py')"
    ))
}

fn lint_node() -> Result<()> {
    sh("cd sdks/conformance/node
        npx tsc --noEmit --strict --checkJs --allowJs --module nodenext driver.mjs")
}

/// With the unit tests, which need no cluster.
fn lint_go() -> Result<()> {
    sh("! gofmt -l sdks examples lab | grep .")?;
    sh("for it in sdks/go sdks/conformance/go examples/middleware/go; do go -C $it vet; done")?;
    sh("go -C sdks/go test")
}

/// `cargo xtask overhead`.
pub(crate) fn overhead() -> Result<()> {
    let needs = [PYTHON, NODE, GO, JAVA].map(|build| build.all_needs()).concat();
    needs::announce(&needs);
    needs::meet(&needs)?;
    [build_python, build_node, build_go, build_java].iter().try_for_each(|build| build())?;
    sh("cargo build --quiet --release --package inforce-c --features admin")?;
    link_c("release")?;
    sh("cargo build --quiet && cargo build --quiet --release -p inforce-edge --example baseline")?;
    sh(&format!("{BIN}/python sdks/conformance/overhead.py"))
}

/// `cargo xtask bursts`.
pub(crate) fn bursts() -> Result<()> {
    let needs = [NODE.all_needs(), GO.all_needs(), vec![SUITE]].concat();
    needs::announce(&needs);
    needs::meet(&needs)?;
    build_node()?;
    build_go()?;
    sh(&format!("cargo build --quiet --release --bin inforce {RUST_DRIVER}"))?;
    sh(&format!("{BIN}/python sdks/conformance/bursts.py"))
}

/// `cargo xtask lists`.
pub(crate) fn lists() -> Result<()> {
    let openfga = Need::Announced("Go: lab/openfga/go.mod, into target/tools");
    let needs = [PYTHON.all_needs(), vec![POSTGRES, openfga]].concat();
    needs::announce(&needs);
    needs::meet(&needs)?;
    build_python()?;
    sh("go -C lab/openfga install -buildvcs=false tool
        cargo build --quiet --release -p inforce -p inforce-worker --bin inforce --example plans")?;
    sh(&format!("{BIN}/python sdks/conformance/lists.py"))
}

fn build_python() -> Result<()> {
    sh(&format!("{BIN}/pip install --quiet ./sdks/python"))
}

fn build_node() -> Result<()> {
    sh("for it in sdks/conformance/node examples/middleware/node; do
            (cd $it && npm install --silent --no-package-lock --no-audit --no-fund)
        done")
}

fn build_go() -> Result<()> {
    sh("go -C sdks/go generate
        go -C sdks/conformance/go build -buildvcs=false -o $PWD/target/sdks/go-driver
        go -C examples/middleware/go build -buildvcs=false -o $PWD/target/sdks/go-server")
}

fn build_java() -> Result<()> {
    sh("mvn --quiet --batch-mode --file sdks/java -Dmaven.compiler.failOnWarning install \
            org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies \
            -DoutputDirectory=$PWD/target/sdks/java
        mvn --quiet --batch-mode --file sdks/java \
            org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy \
            -Dartifact=com.google.code.gson:gson:2.10.1 -DoutputDirectory=$PWD/target/sdks/old-gson
        cp sdks/java/target/inforce-*.jar target/sdks/java
        javac -Xlint:all -Werror -cp 'target/sdks/java/*' -d target/sdks/java \
            sdks/conformance/java/*.java examples/middleware/java/Requires.java")
}

/// The driver takes the static library, and the example the shared one.
fn link_c(profile: &str) -> Result<()> {
    sh(&format!(
        "mkdir -p target/sdks
         {CC} -o target/sdks/c-driver sdks/conformance/c/driver.c \
             target/{profile}/libinforce_c.a -ldl -lm -lpthread
         {CC} -o target/sdks/c-guard examples/middleware/c/guard.c \
             -L target/{profile} -Wl,-rpath,\"$PWD/target/{profile}\" -linforce_c"
    ))
}

/// `setup` is a shell statement that chooses the clusters' settings, or is empty.
pub(crate) fn conform(language: &str, setup: &str) -> Result<()> {
    // Pytest imports even the files that `-k` leaves out, and these need Python's SDK built.
    let ignore = "--ignore-glob '*/test_python_sql*.py'";
    pytest(&format!("sdks/conformance examples/middleware {ignore} -k {language}"), setup)
}

pub(crate) fn conform_python(setup: &str) -> Result<()> {
    pytest("sdks/conformance -k python", setup)?;
    pytest("examples/ward-records", setup)
}

fn pytest(tests: &str, setup: &str) -> Result<()> {
    sh(&format!("{setup}{WITH_BINARY} {BIN}/pytest --quiet -c sdks/conformance/pytest.ini {tests}"))
}
