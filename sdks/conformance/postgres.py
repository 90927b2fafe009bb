"""A PostgreSQL of the tests' own, which listens only on a socket in its directory."""

import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import psycopg
from cluster import eventually

# PostgreSQL will not run as root.
USER = "nobody" if os.geteuid() == 0 else None


@contextmanager
def running_postgres(*settings: str) -> Iterator[str]:
    """Yields the directory of its socket. The user and the database are `postgres`."""
    with tempfile.TemporaryDirectory(prefix="inforce-pg-") as home:
        if USER:
            shutil.chown(home, USER)
        options: dict[str, Any] = {"user": USER, "cwd": home, "stdout": subprocess.DEVNULL}
        initdb = ["initdb", "data", "--username=postgres", "--auth=trust", "--no-sync"]
        subprocess.run([*initdb, "--encoding=UTF8", "--locale=C"], check=True, **options)
        flags = ["listen_addresses=", f"unix_socket_directories={home}", "fsync=off", *settings]
        argv = ["postgres", "-D", "data", *(f"--{it}" for it in flags), "--log_min_messages=fatal"]
        with subprocess.Popen(argv, **options) as server:
            try:
                eventually(lambda: server.poll() is not None or _answers(home))
                yield home
            finally:
                server.send_signal(signal.SIGINT)


def url(home: str) -> str:
    """For SQLAlchemy."""
    return f"postgresql+psycopg://postgres@/postgres?host={home}"


def _answers(home: str) -> bool:
    try:
        psycopg.connect(host=home, user="postgres").close()
    except psycopg.OperationalError:
        return False
    return True
