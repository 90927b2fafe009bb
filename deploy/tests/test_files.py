"""The manifests suit Kubernetes and our command line, and each alert is tested and explained."""

import os
import re
import subprocess
from pathlib import Path

import kubernetes_validate
import pytest
import yaml

DEPLOY = Path(__file__).parents[1]
BINARY = os.environ.get("INFORCE_BINARY", DEPLOY.parent / "target/debug/inforce")

MANIFESTS = [
    manifest
    for file in sorted(DEPLOY.glob("kubernetes/**/*.yaml"))
    for manifest in yaml.safe_load_all(file.read_text())
]
PODS = [it["spec"]["template"]["spec"] for it in MANIFESTS if "template" in it.get("spec", {})]
ALERTS = [
    rule
    for group in yaml.safe_load((DEPLOY / "monitoring/alerts.yml").read_text())["groups"]
    for rule in group["rules"]
]


@pytest.mark.parametrize("manifest", MANIFESTS, ids=lambda it: it["kind"])
def test_a_manifest_fits_its_schema(manifest):
    kubernetes_validate.validate(manifest, kubernetes_validate.latest_version(), strict=True)


@pytest.mark.parametrize("pod", PODS, ids=lambda it: it["containers"][0]["name"])
def test_a_container_gets_past_its_flags_and_names_only_mounted_paths(pod):
    (container,) = pod["containers"]
    for it in [container, *pod.get("initContainers", [])]:
        assert not (it["image"].startswith("inforce:") and "command" in it), "it holds no shell"
    (settings,) = (it["data"] for it in MANIFESTS if it["kind"] == "ConfigMap")
    args = [arg.replace("$(NODES)", settings["nodes"]) for arg in container["args"]]
    mounts = [mount["mountPath"] for mount in container["volumeMounts"]]
    paths = re.findall(r"=(/\S+)", " ".join(args))
    assert all(any(Path(path).is_relative_to(mount) for mount in mounts) for path in paths)

    without_files = [arg.replace("=/", "=/nonexistent/") for arg in args]
    ran = subprocess.run([BINARY, *without_files], capture_output=True, text=True, timeout=60)
    assert re.search(r"/nonexistent/etc/inforce/(tls/cert.pem|machine/enrol.token)", ran.stderr)


@pytest.mark.parametrize("alert", ALERTS, ids=lambda it: it["alert"])
def test_an_alert_has_a_test_and_a_section_of_the_runbook(alert):
    assert f'"{alert["alert"]}"' in (DEPLOY / "tests/alerts.yml").read_text()
    headings = re.findall(r"^## (.*)", (DEPLOY.parent / "docs/runbook.md").read_text(), re.M)
    assert alert["annotations"]["runbook"] in [it.lower().replace(" ", "-") for it in headings]


@pytest.mark.parametrize("pod", PODS, ids=lambda it: it["containers"][0]["name"])
def test_the_kubelet_would_start_each_container(pod):
    for container in pod["containers"] + pod.get("initContainers", []):
        context = pod.get("securityContext", {}) | container.get("securityContext", {})
        user = context.get("runAsUser", 7400 if container["image"].startswith("inforce:") else 0)
        assert user != 0 or not context.get("runAsNonRoot"), container["name"]
        if context.get("privileged"):
            assert user != 0 and context.get("allowPrivilegeEscalation", True), container["name"]


def test_no_unit_or_manifest_hides_the_hosts_clock():
    members = [it for pod in PODS for it in pod["containers"] if it["name"] in ("node", "agent")]
    assert [it["securityContext"].get("privileged") for it in members] == [True, True]
    units = [it for it in (DEPLOY / "systemd/units").rglob("*") if it.is_file()]
    settings = {line for unit in units for line in unit.read_text().splitlines()}
    assert not any(it.startswith("PrivateDevices=") for it in settings)
    assert {f"DeviceAllow={it} r" for it in ["char-ptp", "char-rtc", "/dev/vmclock0"]} <= settings


def test_the_example_proxies_outwait_the_grace_period():
    for file, setting in [("nginx.conf", "proxy_read_timeout"), ("envoy.yaml", "timeout:")]:
        text = (DEPLOY.parent / "examples/proxies" / file).read_text()
        timeouts = re.findall(rf"{setting} ([\d.]+)(m?s)", text)
        assert min(float(number) / (1000 if unit == "ms" else 1) for number, unit in timeouts) > 1
