"""Conformance tests of writes, run against every language's SDK."""

import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import eventually, grant, revoke
from drivers import DRIVERS, driving
from relay import certify, relay

NOBODY = "http://127.0.0.1:2"


def test_a_write_is_in_force_and_its_id_is_used_once(sdk, cluster, ana):
    name = f"{ana} 看護師 😀 <&>"
    outcome, position, token = sdk.write(cluster.urls, cluster.token, ana, grant(name))
    assert outcome == "in_force" and sdk.answer(name, token=token)[0] == "allow"
    assert sdk.write(cluster.urls, cluster.token, ana, grant(name))[1] == position
    assert sdk.write(cluster.urls, cluster.token, ana, revoke(name)) == ["not_applied", "id_reused"]


def test_every_change_is_spelt_as_the_api_spells_it(sdk, cluster, ana):
    """The node returns the first position only if the id comes again with the same changes."""
    every = {**grant(ana, "a", "r"), "op": "every"}
    position = sdk.write(cluster.urls, cluster.token, ana, every)[1]
    again = cluster.write(
        {**grant(ana, "a", "r"), "expires_at": "2100-01-01T00:00:00Z"},
        {"op": "revoke_all", "subject": ana},
        {"op": "suspend", "subject": ana},
        {"op": "resume", "subject": ana},
        {"op": "join", "subject": ana, "group": "r"},
        {"op": "leave", "subject": ana, "group": "r"},
        {"op": "define_role", "role": ana, "actions": ["a", "r"]},
        {"op": "set_parent", "resource": ana, "parent": "r"},
        {"op": "unset_parent", "resource": ana, "parent": "r"},
        id=ana,
        reason="conformance",
    )
    assert str(again["position"]) == position


def test_a_write_is_refused_for_the_mistakes_that_it_names(sdk, cluster, ana):
    firm, empty = f"firm of {ana}", {**grant(f"new {ana}"), "op": "revoke_all"}
    unknown = sdk.write(cluster.urls, cluster.token, ana, empty)
    assert unknown == ["not_applied", "unknown_subject"]
    cluster.write(
        {"op": "join", "subject": f"new {ana}", "group": firm}, {"op": "suspend", "subject": firm}
    )
    leave = {**empty, "op": "leave", "resource": firm}
    assert sdk.write(cluster.urls, cluster.token, firm, leave) == ["not_applied", "lifts_lockout"]
    waived = sdk.receipt(cluster.urls[0], cluster.token, leave.values(), mode="waive")
    assert waived["changed"] == 1


def test_a_dry_run_and_its_write_say_what_happened(sdk, cluster, ana):
    team, firm = f"{ana}/team", f"{ana}/firm"
    held = {"subject": team, "action": "read", "resource": "ward/4"}
    held["expires_at"] = "2100-01-01T00:00:00Z"
    cluster.write(
        {"op": "grant", **held},
        {"op": "join", "subject": ana, "group": team},
        {"op": "join", "subject": f"{ana}/old", "group": firm},
    )
    check = {"subject": ana, "action": "read", "resource": "ward/4"}
    granted = {"kind": "granted", "grant": held, "groups": [team]}
    suspended = {"kind": "suspended", "suspended": firm, "groups": [firm]}
    expected = {
        "verdict": "access_remains",
        "changed": 3,
        "unchanged": [0],
        "still_allowed": [{"change": 0, "check": check, "because": granted}],
        "still_denied": [{"change": 2, "because": suspended}],
        "people_reached": 2,
        "reached_nobody": [3],
        "unverified": [3],
    }
    for mode in ("dry", "real"):
        receipt = sdk.receipt(cluster.urls[0], cluster.token, *mixed_changes(ana), mode=mode)
        more = {"dry_run": True} if mode == "dry" else {"holds": {"closed": 0}}
        assert plain(receipt) == plain(expected | more)


def test_a_verdict_says_whether_a_lock_out_reached_anybody_in_either_spelling(sdk, cluster, ana):
    def lock_out():
        suspend = ("suspend", f"user:{ana}", "", "")
        return plain(sdk.receipt(cluster.urls[0], cluster.token, suspend, mode="dry"))

    of_nobody = lock_out()
    assert of_nobody["verdict"] == "unverified" and of_nobody["unverified"] == [0]
    cluster.write(grant(ana))
    of_ana = lock_out()
    assert of_ana["verdict"] == "verified" and of_ana["alsocovered"] == [{"subject": ana}]


def mixed_changes(subject):
    """Changes of which a receipt has much to say."""
    return [
        ("revoke", subject, "read", "ward/4"),
        ("suspend", f"{subject}/firm", "", ""),
        ("join", f"{subject}/new", "", f"{subject}/firm"),
        ("suspend", f"{subject}/nobody", "", ""),
    ]


def plain(value):
    """Without a language's spelling of keys, its empty values, and what differs from run to run."""
    if isinstance(value, list):
        return [plain(it) for it in value]
    if not isinstance(value, dict):
        return value
    spelt = {key.lower().replace("_", ""): plain(it) for key, it in value.items() if it}
    varying = {"position", "token", "waitedms", "timing", "caches", "fenced"}
    return {key: it for key, it in spelt.items() if key not in varying}


def test_it_passes_over_a_dead_node_and_a_frozen_one(sdk, cluster, ana):
    with cluster.frozen(cluster.nodes[0]):
        began = time.monotonic()
        assert sdk.write([NOBODY, *cluster.urls], cluster.token, ana, grant(ana))[0] == "in_force"
        assert time.monotonic() - began < 3, "it waited for the attempt's timeout"
        assert sdk.answer(ana)[0] == "allow"


def test_a_retry_does_not_undo_what_came_after_the_lost_reply(sdk, cluster, ana):
    with ThreadPoolExecutor() as pool:
        with relay(cluster.urls[0], lose_replies=True) as lossy:
            writing = pool.submit(sdk.write, [lossy, *cluster.urls], cluster.token, ana, grant(ana))
            eventually(lambda: cluster.allows(ana, "read", "ward/4"))
            revoked = cluster.write(revoke(ana))
        outcome, position, _ = writing.result()
    assert outcome == "in_force" and int(position) < revoked["position"]
    assert sdk.answer(ana)[0] == "deny"


def test_an_attempt_in_doubt_leaves_the_whole_write_in_doubt(sdk, cluster, ana):
    # An earlier test has frozen that node, which must be taking writes again.
    cluster.write(revoke(ana), node=0)
    with ThreadPoolExecutor() as pool:
        with relay(cluster.urls[0], lose_replies=True) as lossy:
            writing = pool.submit(
                sdk.write, [lossy], cluster.token, ana, grant(ana), timeout_ms=2000
            )
            eventually(lambda: cluster.allows(ana, "read", "ward/4"))
        assert writing.result() == ["unknown", "no_reply"]


def test_what_cannot_have_been_applied_says_so(argv, sdk, cluster, ana):
    # C makes up no id, so it cannot know that a call is the first with its id.
    id, outcome = (ana, "unknown") if argv == DRIVERS.get("c99") else ("", "not_applied")

    def failure(urls=cluster.urls, bearer=cluster.token, name=ana):
        return " ".join(sdk.write(urls, bearer, id, grant(name)))

    assert failure(bearer="wrong") == f"{outcome} unauthenticated"
    assert failure(name="a~") == "not_applied bad_request"
    assert failure(name="x" * 1025) == "not_applied bad_request"
    assert failure(bearer="a\x01b") == "bad_argument bad_config"
    assert failure(urls=["http://127.0.0.1.invalid"]) == "bad_argument bad_config"
    assert sdk.write([NOBODY], cluster.token, id, timeout_ms=1000) == [outcome, "no_reply"]


def test_a_repeat_that_fails_does_not_deny_what_the_first_call_did(sdk, cluster, ana):
    assert sdk.write(cluster.urls, cluster.token, ana, grant(ana))[0] == "in_force"
    assert sdk.write(cluster.urls, "wrong", ana, grant(ana)) == ["unknown", "unauthenticated"]
    unreachable = sdk.write([NOBODY], cluster.token, ana, grant(ana), timeout_ms=500)
    assert unreachable == ["unknown", "no_reply"]


def test_a_url_is_refused_if_a_part_of_it_would_be_dropped(sdk, cluster, ana):
    for rest in ["/production", "/production/", "/?cluster=production"]:
        refusal = sdk.write([cluster.urls[0] + rest], cluster.token, ana, grant(ana))
        assert refusal == ["bad_argument", "bad_config"]
    assert sdk.write([f"{it}/" for it in cluster.urls], cluster.token, ana)[0] == "in_force"


def test_it_speaks_tls_only_to_a_node_that_it_trusts(argv, sdk, cluster, ana, tmp_path):
    certify(tmp_path)
    if argv[0] == "java":
        script = "keytool -importcert -noprompt -file cert -keystore store -storepass secret"
        subprocess.run(script.split(), cwd=tmp_path, check=True, capture_output=True)
    cert, store = str(tmp_path / "cert"), f"-Djavax.net.ssl.trustStore={tmp_path}/store"
    java = f"{store} -Djavax.net.ssl.trustStorePassword=secret"
    trust = {"SSL_CERT_FILE": cert, "NODE_EXTRA_CA_CERTS": cert, "JAVA_TOOL_OPTIONS": java}
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(cert, tmp_path / "key")
    tls.set_alpn_protocols(["http/1.1", "h2"])
    with relay(cluster.urls[0], tls=tls) as url, driving(argv, cluster.cache, **trust) as trusting:
        assert sdk.write([url], cluster.token, ana, timeout_ms=500)[1] == "no_reply"
        assert trusting.write([url], cluster.token, ana)[0] == "in_force"
