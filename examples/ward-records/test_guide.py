"""Runs docs/application.md as its reader would, and holds its Python to the application's."""

import os
import re
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

from cluster import BINARY, ROOT, TIMEOUT, eventually, running, started
from test_ward_records import HERE, reaching, serving

BLOCKS = re.findall(r"^```(.*)\n((?:.*\n)*?)```", (ROOT / "docs/application.md").read_text(), re.M)

# A busy machine can make the cache refuse, and the application then answers 503.
CURL = 'curl() { command curl --silent --retry 30 --noproxy "*" "$@"; }'


def test_its_python_is_that_of_the_application():
    excerpts = [code for kind, code in BLOCKS if kind == "python"]
    assert excerpts and [it for it in excerpts if it not in (HERE / "app.py").read_text()] == []


def test_its_commands_print_what_it_shows(tmp_path, postgres):
    shutil.copy(HERE / "model.json", tmp_path)
    with (
        running() as cluster,
        postgres(tmp_path) as database_url,
        serving(tmp_path, **reaching(cluster, database_url)) as (url, _),
        ExitStack() as feeds,
    ):
        eventually((cluster.directory / "env.sh").exists)
        environment = os.environ | {"PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}"}

        def run(script):
            prelude = f". {cluster.directory}/env.sh; {CURL}"
            argv = ["sh", "-ec", f"{prelude}\n{script.replace('localhost:8000', url)}"]
            options = {"cwd": tmp_path, "env": environment, "text": True, "timeout": TIMEOUT}
            lines = subprocess.check_output(argv, **options).splitlines(keepends=True)
            return "".join(it for it in lines if not it.startswith('{"error"'))

        assert {kind for kind, _ in BLOCKS} == {"sh", "sh untested", "console", "python"}
        for kind, code in BLOCKS:
            if code == "inforce sync charts.toml\n":
                argv = ["sh", "-ec", f". {cluster.directory}/env.sh; exec {code}"]
                feeds.enter_context(started(argv, cwd=tmp_path, env=environment))
                eventually(lambda: "chart#ward" in run("inforce status"))
            elif kind == "sh":
                run(code)
            if kind == "console":
                for command, shown in re.findall(r"^\$ (.*)\n((?:[^$].*\n)*)", code, re.M):
                    printed = run(command)
                    assert command.startswith("inforce") or printed == shown, command
