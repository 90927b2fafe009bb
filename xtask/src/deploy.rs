//! Everything under `deploy`, each by its own validator, and for real where that is possible.

use anyhow::Result;

use crate::shell::{need, need_toolchain, sh, sudo};

const BIN: &str = "target/deploy/venv/bin";
const RUFF: &str = "--no-cache --quiet --config sdks/ruff.toml deploy";

pub(crate) fn run() -> Result<()> {
    need_toolchain(
        "promtool --version && systemd-analyze --version && ip -V \
         && openssl version && python3 -c 'import ensurepip'",
        "--no-install-recommends prometheus systemd iproute2 openssl python3-venv",
    )?;
    need(&format!("{BIN}/pip --version"), "python3 -m venv --clear target/deploy/venv")?;
    sh(&format!(
        "cargo build --quiet
        {BIN}/pip install --quiet -r deploy/tests/requirements.txt
        {BIN}/hadolint deploy/Dockerfile
        {BIN}/ruff format --check {RUFF} && {BIN}/ruff check {RUFF}
        {BIN}/pytest --quiet -p no:cacheprovider deploy/tests
        promtool check rules --lint-fatal deploy/monitoring/alerts.yml
        promtool test rules deploy/tests/alerts.yml"
    ))?;
    sh(&format!("{}deploy/tests/rehearse.sh target/debug/inforce", sudo()?))?;
    sh("cargo test --workspace --test cluster -- --ignored monitoring::")
}
