"""Fixtures that run every conformance test once in each language."""

import uuid

import pytest
from drivers import DRIVERS, driving


@pytest.fixture(params=DRIVERS)
def argv(request):
    return DRIVERS[request.param]


@pytest.fixture
def sdk(argv, cluster):
    with driving(argv, cluster.cache) as driver:
        yield driver


@pytest.fixture
def ana():
    """A name that no other test uses."""
    return uuid.uuid4().hex
