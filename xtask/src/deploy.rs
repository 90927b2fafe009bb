//! Everything under `deploy`, each by its own validator, and for real where that is possible.

use anyhow::Result;

use crate::builds::{TESTS, WITH_BINARY, both_leases, ignored, with_binaries};
use crate::needs::{IP, MICROMAMBA, Need, OPENSSL, ROOT};
use crate::shell::{sh, sudo};
use crate::stage::Stage;

const BIN: &str = "target/deploy/venv/bin";

const PYTEST: Need =
    Need::PyPi { venv: "target/deploy/venv", packages: "-r deploy/tests/requirements.txt" };
const PROMETHEUS: Need =
    Need::Debian { package: "prometheus", programs: &["usr/bin/prometheus", "usr/bin/promtool"] };

const KUBERNETES: Need = Need::Conda {
    prefix: "target/deploy/kubernetes",
    packages: "kubernetes-server=1.34 kubernetes-client=1.34 kubernetes-helm=4.2 etcd bubblewrap",
};

pub(crate) const CHART: Stage = with_binaries("deploy-chart", chart)
    .needs(&[ROOT, OPENSSL, MICROMAMBA, IP, PYTEST, KUBERNETES]);

pub(crate) const FILES: Stage = with_binaries("deploy", files).needs(&[PYTEST]).places(1);

pub(crate) const ALERTS: Stage =
    Stage::tests("deploy-alerts", both_leases(ignored(&["monitoring::"]))).after(&[TESTS, RULES]);

const RULES: Stage = Stage::untimed("check the alerts' rules", || {
    sh("promtool check rules --lint-fatal deploy/monitoring/alerts.yml
        promtool test rules deploy/tests/alerts.yml")
})
.needs(&[PROMETHEUS]);

fn files() -> Result<()> {
    sh(&format!(
        "{WITH_BINARY} {BIN}/pytest --quiet -p no:cacheprovider deploy/tests/test_files.py"
    ))
}

fn chart() -> Result<()> {
    sh(&format!(
        "PATH=$PWD/target/deploy/kubernetes/bin:$PATH
        {}env INFORCE_BINARY=target/bin/inforce deploy/tests/kubernetes.sh \
            {BIN}/python -B -m pytest --quiet -p no:cacheprovider deploy/tests/test_chart.py",
        sudo()?
    ))
}
