"""The chart's page works as printed. Run this with kubernetes.sh."""

import http.client
import http.server
import json
import os
import re
import ssl
import subprocess
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from kubelet import Pod, get, kubectl

KUBERNETES = Path(__file__).parents[1] / "kubernetes"
CHART = KUBERNETES / "chart"
BINARY = Path(os.environ["INFORCE_BINARY"]).resolve()
BLOCKS = re.findall(r"```sh\n(.*?)```", (KUBERNETES / "README.md").read_text(), re.S)
KEYS, INSTALL, LIST_A_TEAM, ADD_A_GUARD, ADD_A_SITE = BLOCKS


def create_restricted(namespace):
    kubectl("create", "namespace", namespace)
    kubectl("label", "namespace", namespace, "pod-security.kubernetes.io/enforce=restricted")


def eventually(what, find):
    deadline = time.monotonic() + 120
    while not (found := find()):
        assert time.monotonic() < deadline, what
        time.sleep(0.2)
    return found


class Installation:
    def __init__(self, home):
        self.home, self.processes = home, []

    def shell(self, script):
        path = f"{BINARY.parent}:{os.environ['PATH']}"
        env = os.environ | {"CHART": str(CHART), "IMAGE": "inforce:test", "PATH": path}
        subprocess.run(["bash", "-ec", script], cwd=self.home, env=env, check=True)

    def start(self, namespace, app, count):
        """Starts that many of an app's new pods, which exist only if Pod Security admits them."""

        def new():
            pods = get(namespace, "pods", "-l", f"app={app}")["items"]
            pods = [it for it in pods if not (self.home / it["metadata"]["name"]).exists()]
            return pods[:count] if len(pods) >= count else None

        found = enumerate(eventually(f"there are pods of {app}", new), len(self.processes) + 1)
        pods = [Pod(pod, f"127.0.1.{nth}", self.home, BINARY) for nth, pod in found]
        self.processes += [pod.start() for pod in pods]
        return pods

    def request(self, url, token=None, body=None):
        """The status and the body. Without a token it is a probe, which trusts any certificate."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(self.home / "cluster/operator/ca.pem")
        context.check_hostname = token is not None
        data = None if token is None else json.dumps(body).encode()
        request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}".strip()})
        try:
            reply = urllib.request.urlopen(request, context=context, timeout=60)
        except urllib.error.HTTPError as refusal:
            reply = refusal
        except urllib.error.URLError as error:
            return None, str(error)
        return reply.status, reply.read().decode()

    def await_ready(self, pod, nth=0):
        probe = pod.containers[nth]["readinessProbe"]["httpGet"]
        url = f"https://{pod.address}:{pod.port(probe['port'])}{probe['path']}"

        def is_ready():
            assert all(it.poll() is None for it in self.processes), "a container has ended"
            return self.request(url)[0] == 200

        eventually(f"{pod.name} is ready", is_ready)

    def trade(self, *flags: str) -> int | None:
        token = kubectl("-n", "cafe", "create", "token", "till", *flags)
        return self.request("https://api.inforce.svc/v1/servers/account-tokens/1", token)[0]

    def read_accounts(self) -> None:
        """Gives the node that serves the API the chart's list, as a kubelet would."""
        accounts = get("inforce", "configmap", "nodes")["data"]["service-accounts.json"]
        for text, status in [("[", 503), (accounts, 200)]:
            (self.nodes[1].home / "settings/service-accounts.json").write_text(text)
            eventually(
                "the node reads it", lambda it=status: self.trade("--audience=inforce") == it
            )

    def operate(self, *args):
        ran = self.nodes[0].inforce(*args)
        assert ran.returncode == 0, ran
        return ran.stdout


@pytest.fixture(scope="module")
def installed(tmp_path_factory):
    it = Installation(tmp_path_factory.mktemp("chart"))
    try:
        it.shell(KEYS + INSTALL)
        it.nodes = it.start("inforce", "inforce-node", 5)
        it.operate("init")
        for node in it.nodes:
            it.await_ready(node)
        it.nodes[1].serve("api")
        yield it
    finally:
        for log in it.home.glob("*/log"):
            print(log, log.read_text()[-1500:], sep="\n")


def test_the_pool_enrols_and_a_revocation_is_in_force_there(installed):
    (agent,) = installed.start("inforce", "inforce-pool", 1)
    installed.await_ready(agent)
    agent.serve("checks")
    token = (installed.home / "cluster/servers/checks.token").read_text()
    check = {"subject": "ana", "action": "read", "resource": "ward/4", "wait_ms": 30_000}
    for change, decision in [("grant", "allow"), ("revoke", "deny")]:
        installed.operate(change, "ana", "read", "ward/4")
        _, reply = installed.request("https://checks.inforce.svc/v1/check", token, check)
        assert json.loads(reply)["decision"] == decision


def test_a_pod_behind_a_service_outlasts_its_removal_from_that(installed):
    for workload in ["deployment/pool", "statefulset/node"]:
        (container,) = get("inforce", workload)["spec"]["template"]["spec"]["containers"]
        assert container["lifecycle"]["preStop"]["sleep"]["seconds"] >= 5


def test_an_identity_provider_reaches_nodes_that_are_not_ready(installed):
    assert get("inforce", "service", "scim")["spec"]["publishNotReadyAddresses"]
    installed.nodes[2].serve("scim")
    token = (installed.home / "cluster/nodes/root.token").read_text()
    url = "https://scim.inforce.svc/scim/v2/Users"
    assert installed.request(url, token, {"userName": "cy"})[0] == 201


def test_a_sidecar_enrols_once_its_account_is_listed_and_holds_only_its_scope(installed):
    create_restricted("cafe")
    kubectl("-n", "cafe", "apply", "-f", KUBERNETES / "sidecar.yaml")
    installed.operate("store", "create", "cafe")
    teams = (KUBERNETES.parents[1] / "docs/teams.md").read_text()
    model = re.search(r"<<'END'\n(.*?)END", teams, re.S)[1]
    (installed.nodes[0].home / "settings/cafe.json").write_text(model)
    installed.operate("model", "write", "cafe", "/etc/inforce/settings/cafe.json")
    cashier = ["user:ana", "cashier", "till:1", "--store=cafe"]
    installed.operate("grant", *cashier)

    assert installed.trade("--audience=inforce") == 403
    installed.shell(LIST_A_TEAM)
    installed.read_accounts()
    (scope,) = json.loads(installed.operate("status", "--json"))["scopes"]
    assert len(scope["servers"]) == 32, "a key of an earlier pod could keep a wider scope"
    assert installed.trade() == 401, "a token that is meant for the API server"

    (till,) = installed.start("cafe", "till", 1)
    check = ["check", "--cache=/run/inforce/region/cache", "--wait=60s"]
    agent = till.containers[0]
    probe = till.command(agent, agent["startupProbe"]["exec"]["command"][1:])
    eventually("the agent has started", lambda: subprocess.run(probe).returncode == 0)
    assert (ran := till.inforce(*check, *cashier)).returncode == 0, ran
    ran = till.inforce(*check, "ana", "read", "ward/4")
    assert ran.returncode == 2 and "outside this server's scope" in ran.stdout, ran
    assert "cafe-pod-" in installed.operate("audit", "--actor=system:serviceaccount:cafe:till")


class Till(http.server.BaseHTTPRequestHandler):
    """An application whose replies never end."""

    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.rfile.read()


def test_a_guard_in_that_pod_serves_only_its_front_proxy_and_cuts_a_reply(
    installed: Installation,
) -> None:
    (installed.home / "routes.toml").write_text(
        """subject_header = "X-User"
        [[route]]
        path = "/tills/{id}"
        store = "cafe"
        subject_prefix = "user:"
        action = "cashier"
        resource = "till:{id}"
        """
    )
    secret = "a secret of the front proxy"
    installed.shell(
        f"""mkdir till-guard; cp api/cert.pem till-guard/tls.crt; cp api/key.pem till-guard/tls.key
        echo {secret} >till-guard/secret; {ADD_A_GUARD}"""
    )
    installed.read_accounts()
    (till,) = installed.start("cafe", "till", 1)
    assert [it["name"] for it in till.containers] == ["inforce", "guard", "till"]
    installed.processes.append(till.start(1))
    installed.await_ready(till, 1)
    application = http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Till)
    threading.Thread(target=application.serve_forever, daemon=True).start()

    def ask(headers: dict[str, str]) -> http.client.HTTPResponse:
        context = ssl.create_default_context(cafile=installed.home / "cluster/operator/ca.pem")
        context.check_hostname = False
        client = http.client.HTTPSConnection(till.address, 7490, context=context, timeout=60)
        client.request("GET", "/tills/1", headers={"X-User": "ana", **headers})
        return client.getresponse()

    assert ask({}).status == 403
    reply = eventually(
        "it is served", lambda: (it := ask({"Inforce-Secret": secret})).status == 200 and it
    )
    installed.nodes[0].inforce("revoke", "user:ana", "cashier", "till:1", "--store=cafe")
    with pytest.raises((ConnectionResetError, http.client.IncompleteRead)):
        reply.read()
    assert ask({"Inforce-Secret": secret}).status == 403


def test_a_new_agent_follows_the_relays_of_its_site(installed):
    installed.shell(ADD_A_SITE)
    for relay in installed.start("inforce", "inforce-relay", 3):
        installed.await_ready(relay)
    installed.await_ready(*installed.start("inforce", "inforce-pool", 1))

    def sites():
        return [it["site"] for it in json.loads(installed.operate("status", "--json"))["caches"]]

    eventually("a cache follows a relay", lambda: "east" in sites())


@pytest.mark.parametrize(
    ("values", "complaint"),
    [
        ("site.name=west", "true or false"),
        ("site.name=west,site.separateHosts=no", "true or false"),
        ("site.name=west,site.separateHosts=true,site.relays=2", "needs 3 relays"),
    ],
)
def test_a_new_site_must_say_whether_its_hosts_are_separate(values: str, complaint: str) -> None:
    command = ["helm", "template", "inforce", CHART, "--set", f"authority=none,{values}"]
    ran = subprocess.run(command, capture_output=True, text=True)
    assert ran.returncode != 0 and complaint in ran.stderr, ran


@pytest.mark.parametrize("option", ["machines.enabled", "hostClock"])
def test_an_option_that_needs_privileges_is_valid_but_not_restricted(option):
    namespace = option.lower().replace(".", "-")
    create_restricted(namespace)
    values = f"authority=none,site.name=east,site.separateHosts=false,{option}=true"
    flags = ["-n", namespace, "--set", values]
    manifests = subprocess.check_output(["helm", "template", "inforce", CHART, *flags], text=True)
    apply = [
        "kubectl",
        "-n",
        namespace,
        "apply",
        "--dry-run=server",
        "--validate=strict",
        "-f",
        "-",
    ]
    ran = subprocess.run(apply, input=manifests, capture_output=True, text=True)
    assert ran.returncode == 0 and 'would violate PodSecurity "restricted' in ran.stderr, ran
