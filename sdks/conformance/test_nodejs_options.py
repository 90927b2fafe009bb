"""Only JavaScript lets a caller give an option that a call does not have."""

import subprocess

import pytest
from drivers import ROOT

CALLS = [
    "fake.admin.write([change.grant('ana', 'read', 'ward/4')], { dry_run: true })",
    "fake.cache.check('ana', 'read', 'ward/4', { contextualTuples: [] })",
    "fake.cache.decideManyWaiting([], { at_least: '1' })",
    "fake.cache.plan('ana', 'read', 'ward', { links: {} })",
    "fake.cache.hold('ana', 'read', 'ward/4', { on_revoke() {} })",
    "fake.cache.store('h', { contextual_tuples: [] })",
    "Cache.open('nowhere', { decision_log: 'log' })",
    "new Admin(['https://node.example'], 'token', { caFile: 'ca.pem' })",
]


@pytest.mark.parametrize("call", CALLS, ids=range(len(CALLS)))
def test_an_option_is_never_dropped(call):
    script = f"""
        const {{ Admin, Cache, Fake, change }} = require("inforce");
        const fake = new Fake();
        (async () => {call})().catch((error) => console.log(error.name, error.message));
    """
    said = subprocess.check_output(
        ["node", "--eval", script], cwd=ROOT / "sdks/conformance/node", text=True
    )
    assert said.startswith("BadArgument") and "has no option" in said
