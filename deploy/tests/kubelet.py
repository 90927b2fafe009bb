"""Stands in for a kubelet, kube-proxy and DNS: runs the API server's pods as local processes.

Each container gets its user, its variables, its volumes and a read-only root. Pods share one
network, so each has a loopback address of its own, which replaces 0.0.0.0 in its arguments.
"""

import base64
import contextlib
import json
import os
import re
import socket
import subprocess
import threading
from pathlib import Path


def kubectl(*args):
    return subprocess.run(["kubectl", *args], stdout=subprocess.PIPE, text=True, check=True).stdout


def get(namespace, *what):
    found = kubectl("-n", namespace, "get", *what, "-o", "json", "--ignore-not-found")
    return json.loads(found or '{"items": []}')


def name_host(address, host):
    with open("/etc/hosts", "a") as hosts:
        print(address, host, file=hosts)


def forward(address, to):
    """Passes each connection to `address` on, until the process ends."""

    def copy(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def accept(listener):
        while True:
            client, _ = listener.accept()
            server = socket.create_connection(to)
            for ends in [(client, server), (server, client)]:
                threading.Thread(target=copy, args=ends, daemon=True).start()

    threading.Thread(target=accept, args=[socket.create_server(address)], daemon=True).start()


class Pod:
    def __init__(self, pod, address, home, binary):
        self.metadata, self.spec = pod["metadata"], pod["spec"]
        self.name, self.namespace = self.metadata["name"], self.metadata["namespace"]
        self.address, self.home, self.binary = address, home / self.name, binary
        self.containers = self.spec.get("initContainers", []) + self.spec["containers"]
        for volume in self.spec["volumes"]:
            self.make_volume(volume)
        if "subdomain" in self.spec:
            assert get(self.namespace, "service", self.spec["subdomain"])["spec"]
            name_host(address, f"{self.name}.{self.spec['subdomain']}.{self.namespace}.svc")

    def make_volume(self, volume):
        directory = self.home / volume["name"]
        directory.mkdir(parents=True)
        os.chown(directory, 0, self.spec["securityContext"]["fsGroup"])
        is_on_disk = "persistentVolumeClaim" in volume or volume.get("emptyDir") == {}
        directory.chmod(0o2777 if is_on_disk else 0o3777)
        (settings,) = (it for key, it in volume.items() if key != "name")
        for source in settings.get("sources", [volume]):
            for path, content in self.files(source).items():
                file = directory / path
                file.parent.mkdir(exist_ok=True)
                file.write_bytes(content)
                file.chmod(settings["defaultMode"])

    def files(self, source):
        if token := source.get("serviceAccountToken"):
            flags = ["--bound-object-kind=Pod", f"--bound-object-name={self.name}"]
            flags += [f"--audience={token['audience']}"] if "audience" in token else []
            account = self.spec["serviceAccountName"]
            issued = kubectl("-n", self.namespace, "create", "token", account, *flags)
            return {token["path"]: issued.encode()}
        for kind, decode in [("secret", base64.b64decode), ("configMap", str.encode)]:
            if wanted := source.get(kind):
                found = get(self.namespace, kind, wanted.get("name") or wanted["secretName"])
                if "data" not in found and wanted.get("optional"):
                    return {}
                items = wanted.get("items") or [{"key": it, "path": it} for it in found["data"]]
                return {it["path"]: decode(found["data"][it["key"]]) for it in items}
        return {}

    def command(self, container, args):
        """What runs `inforce ARGS` in the container."""
        variables = {}

        def expand(text):
            text = re.sub(r"\$\((\w+)\)", lambda it: variables[it[1]], text)
            return text.replace("0.0.0.0", self.address)

        line = ["bwrap", "--die-with-parent", "--unshare-uts", "--hostname", self.name]
        line += ["--clearenv", "--proc", "/proc", "--dev", "/dev", "--cap-add", "ALL"]
        for it in container.get("env", []):
            field = it.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath")
            variables[it["name"]] = self.name if field == "metadata.name" else expand(it["value"])
            line += ["--setenv", it["name"], variables[it["name"]]]
        binds = [
            ("--ro-bind-try", it, it) for it in ["/usr", "/lib", "/lib64", "/sys", "/etc/hosts"]
        ]
        binds.append(("--ro-bind", self.binary, "/inforce"))
        for it in container["volumeMounts"]:
            how = "--ro-bind" if it.get("readOnly") else "--bind"
            binds.append((how, self.home / it["name"], it["mountPath"]))
        for bind in binds:
            line += ["--dir", Path(bind[2]).parent, *bind]
        context = self.spec["securityContext"] | container["securityContext"]
        line += ["--remount-ro", "/", "/usr/bin/setpriv", f"--reuid={context['runAsUser']}"]
        # The runtime takes the group from the image's list of users, which inforce's image lacks.
        images_group = 0 if container["image"].startswith("inforce:") else context["runAsUser"]
        line += [f"--regid={context.get('runAsGroup', images_group)}"]
        line += [f"--groups={context['fsGroup']}"]
        return [*line, "--inh-caps=-all", "/inforce", *map(expand, args)]

    def start(self, nth=0):
        """Starts one of its containers."""
        with open(self.home / "log", "a") as log:
            line = self.command(self.containers[nth], self.containers[nth]["args"])
            return subprocess.Popen(line, stdout=log, stderr=log)

    def inforce(self, *args):
        """As `kubectl exec` would run it, in the last container."""
        line = self.command(self.containers[-1], args)
        return subprocess.run(line, capture_output=True, text=True, timeout=120)

    def port(self, name):
        ports = (it for container in self.containers for it in container.get("ports", []))
        return next(it["containerPort"] for it in ports if it["name"] == name)

    def serve(self, name):
        """Becomes the one endpoint of that service."""
        service = get(self.namespace, "service", name)["spec"]
        assert service["selector"].items() <= self.metadata["labels"].items()
        (port,) = service["ports"]
        name_host(self.address, f"{name}.{self.namespace}.svc")
        forward((self.address, port["port"]), (self.address, self.port(port["targetPort"])))
