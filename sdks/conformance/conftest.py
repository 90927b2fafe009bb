"""Fixtures that run every conformance test once in each language."""

import shutil
import uuid
from pathlib import Path

import pytest
from drivers import DRIVERS, WINE, driving


@pytest.fixture(params=DRIVERS)
def argv(request):
    return DRIVERS[request.param]


@pytest.fixture
def sdk(argv, cluster):
    # Windows cannot read the cache.
    settings = {"FALLBACK": cluster.agent["url"]} if WINE else {}
    with driving(argv, cluster.cache, **settings) as driver:
        yield driver


@pytest.fixture
def bare_argv(argv):
    """The driver with an empty /proc and /dev/shm, which other systems do not have at all."""
    if WINE:
        return argv
    script = 'for it in /proc /dev/shm; do mount -t tmpfs -o ro none $it; done; exec "$@"'
    # Java's launcher finds its own libraries through /proc.
    java = Path(shutil.which("java")).resolve().parents[1] if argv[0] == "java" else None
    libraries = ["env", f"LD_LIBRARY_PATH={java}/lib"] if java else []
    return ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, "-", *libraries, *argv]


@pytest.fixture
def ana():
    """A name that no other test uses."""
    return uuid.uuid4().hex
