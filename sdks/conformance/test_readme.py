"""The README's example, run as a newcomer runs it: beside `inforce up`, with its env.sh."""

import re
import subprocess
import sys

from cluster import ROOT, TIMEOUT, eventually, grant, revoke


def test_the_python_example_runs_as_printed(cluster):
    [example] = re.findall(r"```python\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)
    eventually((cluster.directory / "env.sh").exists)
    argv = ["sh", "-ec", '. ./env.sh; "$0" -c "$1"', sys.executable, example]
    for change, printed in [(grant("cy"), "allow\n"), (revoke("cy"), "deny\n")]:
        cluster.write(change)
        # An earlier test may have left the agent catching up.
        cluster.allows("cy", "read", "ward/4")
        said = subprocess.check_output(argv, cwd=cluster.directory, text=True, timeout=TIMEOUT)
        assert said == printed
