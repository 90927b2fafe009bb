//! The SDKs: each is installed by its documented command, then put through the conformance suite
//! and its example. What is built for them goes under `target/sdks`.

use std::sync::{Mutex, PoisonError};

use anyhow::Result;

use crate::needs::{self, Need, OPENSSL};
use crate::shell::{sh, sh_with_both_leases};
use crate::stages::{Stage, build_binaries};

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
const MATURIN: Need = Need::Announced("PyPI: maturin, into target/tools");
const TYPESCRIPT: Need =
    Need::Announced("npm: sdks/conformance/node/package.json, into node_modules beside it");
pub(crate) const MAVEN: Need =
    Need::Announced("Maven: sdks/java/pom.xml and its plugins, into target/tools");

pub(crate) const PYTHON: Stage = Stage {
    needs: &[NAMESPACES, OPENSSL, SUITE, FLASK, MATURIN],
    build: || {
        in_turn(|| build_python().and_then(|()| lint_python())).and_then(|()| build_binaries())
    },
    ..Stage::new("python", || {
        pytest("sdks/conformance -k python")?;
        pytest("examples/ward-records")
    })
};

pub(crate) const NODE: Stage = Stage {
    needs: &[needs::NODE, NAMESPACES, OPENSSL, SUITE, TYPESCRIPT],
    build: || in_turn(|| build_node().and_then(|()| lint_node())).and_then(|()| build_binaries()),
    ..Stage::new("node", || conform("nodejs"))
};

pub(crate) const GO: Stage = Stage {
    needs: &[needs::GO, NAMESPACES, OPENSSL, SUITE],
    build: || in_turn(|| build_go().and_then(|()| lint_go())).and_then(|()| build_binaries()),
    ..Stage::new("go", || conform("golang"))
};

pub(crate) const JAVA: Stage = Stage {
    needs: &[needs::JAVA, NAMESPACES, OPENSSL, SUITE, MAVEN],
    build: || in_turn(build_java).and_then(|()| build_binaries()),
    ..Stage::new("java", || conform("java"))
};

/// Built with the server, the administrator's client costs no second build of TLS and the runtime.
pub(crate) const C: Stage = Stage {
    needs: &[NAMESPACES, OPENSSL, SUITE],
    build: || {
        build_c("--package inforce", "debug")?;
        sh(&format!("cargo build --quiet {RUST_DRIVER}"))?;
        build_binaries()
    },
    ..Stage::new("c", || conform("c99"))
};

/// An SDK's build writes beside its sources and in `target/release`, and so does `cargo xtask dist`.
pub(crate) fn in_turn(build: fn() -> Result<()>) -> Result<()> {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    build()
}

fn lint_python() -> Result<()> {
    let ruff =
        "--no-cache --quiet --config sdks/ruff.toml sdks examples/middleware examples/ward-records";
    sh(&format!("{BIN}/ruff format --check {ruff} && {BIN}/ruff check {ruff}"))?;
    sh(&format!(
        "{BIN}/mypy --strict --cache-dir target/sdks/mypy sdks/python/inforce \
         sdks/conformance/python/driver.py examples/ward-records/app.py"
    ))
}

fn lint_node() -> Result<()> {
    sh("cd sdks/conformance/node
        npx tsc --noEmit --strict --checkJs --allowJs --module nodenext driver.mjs")
}

/// With the unit tests, which need no cluster.
fn lint_go() -> Result<()> {
    sh("! gofmt -l sdks examples | grep .")?;
    sh("for it in sdks/go sdks/conformance/go examples/middleware/go; do go -C $it vet; done")?;
    sh("go -C sdks/go test")
}

/// `cargo xtask overhead`.
pub(crate) fn overhead() -> Result<()> {
    let needs = [PYTHON, NODE, GO, JAVA, C].map(|stage| stage.needs).concat();
    needs::announce(&needs);
    needs::meet(&needs)?;
    [build_python, build_node, build_go, build_java].iter().try_for_each(|build| build())?;
    build_c("--release", "release")?;
    sh("cargo build --quiet && cargo build --quiet --release -p inforce-edge --example baseline")?;
    sh(&format!("{BIN}/python sdks/conformance/overhead.py"))
}

/// `cargo xtask bursts`.
pub(crate) fn bursts() -> Result<()> {
    let needs = [NODE, GO].map(|stage| stage.needs).concat();
    needs::announce(&needs);
    needs::meet(&needs)?;
    build_node()?;
    build_go()?;
    sh(&format!("cargo build --quiet --release --bin inforce {RUST_DRIVER}"))?;
    sh(&format!("{BIN}/python sdks/conformance/bursts.py"))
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
    sh("mvn --quiet --batch-mode --file sdks/java install \
            org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies \
            -DoutputDirectory=$PWD/target/sdks/java
        cp sdks/java/target/inforce-*.jar target/sdks/java
        javac -Xlint:all -Werror -cp 'target/sdks/java/*' -d target/sdks/java \
            sdks/conformance/java/*.java examples/middleware/java/Requires.java")
}

/// The driver takes the static library, and the example the shared one.
fn build_c(cargo_flags: &str, profile: &str) -> Result<()> {
    sh(&format!(
        "cargo build --quiet {cargo_flags} --package inforce-c --features inforce-c/admin
         mkdir -p target/sdks
         {CC} -o target/sdks/c-driver sdks/conformance/c/driver.c \
             target/{profile}/libinforce_c.a -ldl -lm -lpthread
         {CC} -o target/sdks/c-guard examples/middleware/c/guard.c \
             -L target/{profile} -Wl,-rpath,\"$PWD/target/{profile}\" -linforce_c"
    ))
}

fn conform(language: &str) -> Result<()> {
    pytest(&format!("sdks/conformance examples/middleware -k {language}"))
}

fn pytest(tests: &str) -> Result<()> {
    sh_with_both_leases(&format!(
        "cargo build --quiet && {BIN}/pytest --quiet -c sdks/conformance/pytest.ini {tests}"
    ))
}
