"""A value that a job puts appears only if that job finishes, and "in a script under `shardline work`, `shardline value put FILE` does the same"
(guides/large-values.md). This script names its own space in every command, as a script for several spaces may. All five tries fail,
so no value may be left. With CONTROL=1 it leaves --space out."""

from lib import *

with Cluster(nodes=1, shards=4) as c:
    c.cli("out", '("job", 1)')
    flag = "" if os.environ.get("CONTROL") else '--space "$SHARDLINE_SPACE"'
    worked = c.cli(
        "work",
        '("job", ?int)',
        "--until-done",
        "--signal-grace",
        0,
        "--",
        "sh",
        "-c",
        f'echo pose | "{BIN}" value put - {flag}; exit 1',
    )
    assert worked.returncode == 5, worked.stderr
    left = len(c.cli("value", "list").stdout.splitlines())
verdict(left == 0, f"a job that never finished left {left} values")
