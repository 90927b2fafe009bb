//! Everything under `deploy`, each by its own validator, and for real where that is possible.

use anyhow::Result;

use crate::needs::Need;
use crate::shell::{sh, sh_with_both_leases};
use crate::stages::Stage;
use crate::standards;

const BIN: &str = "target/deploy/venv/bin";
const RUFF: &str = "--no-cache --quiet --config sdks/ruff.toml deploy";

const PYTEST: Need =
    Need::PyPi { venv: "target/deploy/venv", packages: "-r deploy/tests/requirements.txt" };
const PROMETHEUS: Need =
    Need::Debian { package: "prometheus", programs: &["usr/bin/prometheus", "usr/bin/promtool"] };

pub(crate) const FILES: Stage = Stage { needs: &[PYTEST], ..Stage::new("deploy", files) };

pub(crate) const ALERTS: Stage =
    Stage { needs: &[PROMETHEUS], build: standards::build, ..Stage::new("deploy-alerts", alerts) };

fn files() -> Result<()> {
    sh(&format!(
        "cargo build --quiet
        {BIN}/ruff format --check {RUFF}
        {BIN}/ruff check {RUFF}
        {BIN}/pytest --quiet -p no:cacheprovider deploy/tests"
    ))
}

fn alerts() -> Result<()> {
    sh("promtool check rules --lint-fatal deploy/monitoring/alerts.yml
        promtool test rules deploy/tests/alerts.yml")?;
    sh_with_both_leases("cargo test --workspace --test cluster -- --ignored monitoring::")
}
