//! Everything under `deploy`, each by its own validator, and for real where that is possible.

use anyhow::Result;

use crate::builds::{TESTS, WITH_BINARY, both_leases, ignored, with_binaries};
use crate::needs::Need;
use crate::shell::sh;
use crate::stage::Stage;

const BIN: &str = "target/deploy/venv/bin";

const PYTEST: Need =
    Need::PyPi { venv: "target/deploy/venv", packages: "-r deploy/tests/requirements.txt" };
const PROMETHEUS: Need =
    Need::Debian { package: "prometheus", programs: &["usr/bin/prometheus", "usr/bin/promtool"] };

pub(crate) const FILES: Stage = with_binaries("deploy", files).needs(&[PYTEST]).cores(1);

pub(crate) const ALERTS: Stage =
    Stage::tests("deploy-alerts", both_leases(ignored(&["monitoring::"]))).after(&[TESTS, RULES]);

const RULES: Stage = Stage::untimed("check the alerts' rules", || {
    sh("promtool check rules --lint-fatal deploy/monitoring/alerts.yml
        promtool test rules deploy/tests/alerts.yml")
})
.needs(&[PROMETHEUS]);

fn files() -> Result<()> {
    sh(&format!("{WITH_BINARY} {BIN}/pytest --quiet -p no:cacheprovider deploy/tests"))
}
