"""Each SDK's package installs without Rust, and works against a cluster of the static binary."""

import os
import shutil
import subprocess
import sys

import pytest
from cluster import ROOT, grant, revoke
from drivers import driving

DIST = ROOT / "target/dist"

# In a copy of a language's driver: how to install, as docs/install.md says, and what to run then.
LANGUAGES = {
    "python": (
        f"{sys.executable} -m venv venv && venv/bin/pip install --no-index {DIST}/inforce-*.whl",
        "venv/bin/python driver.py",
    ),
    "node": (
        f"echo {{}} >package.json && npm install --offline {DIST}/inforce-node-*.tgz",
        "node driver.mjs",
    ),
    "go": (
        f"""tar -xf {DIST}/inforce-go-*.tar.gz
        go mod edit -replace inforce=./inforce-go && go build -buildvcs=false -o driver""",
        "./driver",
    ),
    "java": (
        f"""cp {DIST}/inforce-*.pom pom.xml
        mvn --quiet --batch-mode -DoutputDirectory=. \
            org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies
        cp {DIST}/inforce-*.jar .
        javac -cp '*' *.java""",
        "java -cp '.:*' Driver",
    ),
    "c": (
        f"""tar -xf {DIST}/inforce-c-*.tar.gz
        cc -o driver driver.c -I inforce-c/include -L inforce-c/lib -linforce_c -lpthread""",
        "env LD_LIBRARY_PATH=inforce-c/lib ./driver",
    ),
}


@pytest.fixture
def without_rust(tmp_path_factory, monkeypatch):
    directory = tmp_path_factory.mktemp("path")
    for program in ("cargo", "rustc"):
        (directory / program).symlink_to(shutil.which("false"))
    monkeypatch.setenv("PATH", str(directory), prepend=os.pathsep)


@pytest.mark.usefixtures("without_rust")
@pytest.mark.parametrize("language", LANGUAGES)
def test_a_package_writes_and_checks(language, cluster, tmp_path, monkeypatch):
    install, run = LANGUAGES[language]
    driver = ROOT / "sdks/conformance" / language
    ignore = shutil.ignore_patterns("node_modules")
    monkeypatch.chdir(shutil.copytree(driver, tmp_path / language, ignore=ignore))
    subprocess.run(["sh", "-ec", install], check=True)

    with driving(["sh", "-c", f'exec {run} "$0"'], cluster.cache) as sdk:
        for change, answer in [(grant(language), "allow"), (revoke(language), "deny")]:
            id = f"{language}-{answer}"
            assert sdk.write(cluster.urls, cluster.token, id, change)[0] == "in_force"
            assert sdk.answer(language)[0] == answer
