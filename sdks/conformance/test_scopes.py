"""Conformance tests of a server that holds only some stores."""

import subprocess

from cluster import BINARY, grant, running
from drivers import driving
from test_checks import LONG_MS
from test_stores import PATIENT, Hospital

OUTSIDE = ["unanswerable", "out_of_scope"]


def test_a_question_outside_the_scope_is_an_error(argv):
    with running() as cluster, driving(argv, cluster.cache) as local:
        cluster.write(grant("ana"))
        own = Hospital(local, cluster.urls, cluster.token)
        own.relate("treats")
        other = Hospital(local, cluster.urls, cluster.token)
        other.relate("treats")
        scope = [BINARY, "cert", "scope", "server-1", "--stores", own.name]
        subprocess.run([*scope, "--cluster", cluster.directory], check=True)

        for cache, settings in (cluster.cache, {}), ("", {"FALLBACK": cluster.agent["url"]}):
            with driving(argv, cache, **settings) as sdk:
                assert sdk.check("ana", "read", "ward/4", wait_ms=LONG_MS) == OUTSIDE
                sdk.store(other.name)
                assert sdk.check(other.user, "reader", PATIENT, wait_ms=LONG_MS) == OUTSIDE
                sdk.store(own.name)
                assert sdk.check(own.user, "reader", PATIENT, wait_ms=LONG_MS)[0] == "allow"
