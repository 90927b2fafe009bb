"""A TCP proxy in front of a node, which can drop replies or terminate TLS."""

import select
import socket
import subprocess
import threading
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit


@contextmanager
def relay(url, *, lose_replies=False, tls=None):
    """Yields the relay's URL. Afterwards its connections are cut, and new ones are refused."""
    node, sockets = urlsplit(url), [listener := socket.create_server(("127.0.0.1", 0))]

    def accept():
        while True:
            in_background(serve, listener.accept()[0])

    def serve(client):
        client = tls.wrap_socket(client, server_side=True) if tls else client
        sockets.extend([client, server := socket.create_connection((node.hostname, node.port))])
        peers = {client: server, server: client}
        while True:
            for source in select.select(list(peers), [], [])[0]:
                if not (data := source.recv(1 << 16)):
                    return
                # A node that has just stalled turns writes away, and the client must try again.
                if source is client or not lose_replies or data.startswith(b"HTTP/1.1 503"):
                    peers[source].sendall(data)

    in_background(accept)
    try:
        yield f"{'https' if tls else 'http'}://127.0.0.1:{listener.getsockname()[1]}"
    finally:
        for each in sockets:
            with each, suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


def certify(directory):
    """Makes the files `cert`, which is self-signed for loopback, and `key`."""
    script = """openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node
        -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:false -keyout key -out cert
    """
    subprocess.run(script.split(), cwd=directory, check=True, capture_output=True)
    return directory / "cert", directory / "key"


def in_background(work, *arguments):
    def run():
        # The sockets are closed under it when the relay ends.
        with suppress(OSError, ValueError):
            work(*arguments)

    threading.Thread(target=run, daemon=True).start()
