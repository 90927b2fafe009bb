//! The SDKs: each is installed by its documented command, then put through the conformance suite
//! and its example. What is built for them goes under `target/sdks`.

use anyhow::Result;

use crate::shell::{need_package, need_toolchain, need_venv, sh};

const BIN: &str = "target/sdks/venv/bin";
const CC: &str = "cc -std=c99 -O2 -Wall -Wextra -Werror -I sdks/c/include";

pub(crate) fn python() -> Result<()> {
    build_python()?;
    let ruff =
        "--no-cache --quiet --config sdks/ruff.toml sdks examples/middleware examples/ward-records";
    sh(&format!("{BIN}/ruff format --check {ruff} && {BIN}/ruff check {ruff}"))?;
    sh(&format!(
        "{BIN}/mypy --strict --cache-dir target/sdks/mypy sdks/python/inforce \
         sdks/conformance/python/driver.py examples/ward-records/app.py"
    ))?;
    pytest("sdks/conformance -k python")?;
    pytest("examples/ward-records")
}

pub(crate) fn node() -> Result<()> {
    build_node()?;
    sh("cd sdks/conformance/node
        npx tsc --noEmit --strict --checkJs --allowJs --module nodenext driver.mjs")?;
    conform("nodejs")
}

pub(crate) fn go() -> Result<()> {
    build_go()?;
    sh("! gofmt -l sdks examples | grep .")?;
    sh("for it in sdks/go sdks/conformance/go examples/middleware/go; do go -C $it vet; done")?;
    conform("golang")
}

pub(crate) fn java() -> Result<()> {
    build_java()?;
    conform("java")
}

/// Built with the server, the administrator's client costs no second build of TLS and the runtime.
pub(crate) fn c() -> Result<()> {
    build_c("--package inforce", "debug")?;
    conform("c99")
}

/// `cargo xtask overhead`.
pub(crate) fn overhead() -> Result<()> {
    [build_python, build_node, build_go, build_java].iter().try_for_each(|build| build())?;
    build_c("--release", "release")?;
    sh("cargo build --quiet && cargo build --quiet --release -p inforce-edge --example baseline")?;
    sh(&format!("{BIN}/python sdks/conformance/overhead.py"))
}

fn build_python() -> Result<()> {
    suite()?;
    sh(&format!("{BIN}/pip install --quiet -r examples/ward-records/requirements.txt"))?;
    sh(&format!("{BIN}/pip install --quiet ./sdks/python"))
}

fn build_node() -> Result<()> {
    need_toolchain("npm --version && node --eval 'AbortSignal.any([])'", "nodejs npm")?;
    sh("for it in sdks/conformance/node examples/middleware/node; do
            (cd $it && npm install --silent --no-package-lock --no-audit --no-fund)
        done")
}

fn build_go() -> Result<()> {
    need_toolchain("GOTOOLCHAIN=local go -C sdks/go list -m", "golang-go")?;
    sh("go -C sdks/go generate
        go -C sdks/conformance/go build -buildvcs=false -o $PWD/target/sdks/go-driver
        go -C examples/middleware/go build -buildvcs=false -o $PWD/target/sdks/go-server")
}

fn build_java() -> Result<()> {
    need_toolchain("mvn --version && javac --release 17 --version", "maven default-jdk-headless")?;
    sh("mvn --quiet --batch-mode --file sdks/java install \
            org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies \
            -DoutputDirectory=$PWD/target/sdks/java
        cp sdks/java/target/inforce-*.jar target/sdks/java
        javac -Xlint:all -Werror -cp 'target/sdks/java/*' -d target/sdks/java \
            sdks/conformance/java/Driver.java examples/middleware/java/Requires.java")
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

/// The suite itself is written in Python.
fn suite() -> Result<()> {
    need_package("openssl version", "openssl")?;
    need_venv("target/sdks/venv")?;
    sh(&format!("{BIN}/pip install --quiet -r sdks/conformance/requirements.txt"))
}

fn conform(language: &str) -> Result<()> {
    suite()?;
    pytest(&format!("sdks/conformance examples/middleware -k {language}"))
}

fn pytest(tests: &str) -> Result<()> {
    sh(&format!(
        "cargo build --quiet && {BIN}/pytest --quiet -c sdks/conformance/pytest.ini {tests}"
    ))
}
