"""Each alert is tested and explained, and the units and proxies have the settings that matter."""

import re
from pathlib import Path

import pytest
import yaml

DEPLOY = Path(__file__).parents[1]
ALERTS = [
    rule
    for group in yaml.safe_load((DEPLOY / "monitoring/alerts.yml").read_text())["groups"]
    for rule in group["rules"]
]


@pytest.mark.parametrize("alert", ALERTS, ids=lambda it: it["alert"])
def test_an_alert_has_a_test_and_a_section_of_the_runbook(alert):
    assert f'"{alert["alert"]}"' in (DEPLOY / "tests/alerts.yml").read_text()
    headings = re.findall(r"^## (.*)", (DEPLOY.parent / "docs/runbook.md").read_text(), re.M)
    assert alert["annotations"]["runbook"] in [it.lower().replace(" ", "-") for it in headings]


def test_no_unit_hides_the_hosts_clock():
    units = [it for it in (DEPLOY / "systemd/units").rglob("*") if it.is_file()]
    settings = {line for unit in units for line in unit.read_text().splitlines()}
    assert not any(it.startswith("PrivateDevices=") for it in settings)
    assert {f"DeviceAllow={it} r" for it in ["char-ptp", "char-rtc", "/dev/vmclock0"]} <= settings


def test_the_example_proxies_outwait_the_grace_period():
    for file, setting in [("nginx.conf", "proxy_read_timeout"), ("envoy.yaml", "timeout:")]:
        text = (DEPLOY.parent / "examples/proxies" / file).read_text()
        timeouts = re.findall(rf"{setting} ([\d.]+)(m?s)", text)
        assert min(float(number) / (1000 if unit == "ms" else 1) for number, unit in timeouts) > 1


def test_the_example_of_envoy_closes_an_idle_connection_before_the_agent_does():
    limit = (DEPLOY.parent / "crates/http/src/budget.rs").read_text()
    agents = re.search(r"IDLE_TIMEOUT: Duration = Duration::from_secs\((\d+)\)", limit)
    example = (DEPLOY.parent / "examples/proxies/envoy.yaml").read_text()
    envoys = re.search(r"idle_timeout: (\d+)s", example)
    assert envoys and int(envoys[1]) < int(agents[1])
