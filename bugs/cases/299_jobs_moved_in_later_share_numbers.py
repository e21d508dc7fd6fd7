"""Numbered loads give no two molecules of one bag the same number, or the user is told (bug 125).
One library is loaded in the campaign's space and one in another, from where it is then moved in.
CONTROL=1 moves it before the other is loaded."""

import os

from harness.cluster import INT, STRING, Cluster, say, verdict

JOBS = '("job", ?int, ?string, ?string)'
with Cluster(nodes=1, shards=1) as c:

    def load(name, atom, space):
        (c.dir / f"{name}.smi").write_text(
            "".join(f"{'C' * n}{atom} {name}{n}\n" for n in range(1, 11))
        )
        assert (
            c.cli(
                "load", c.dir / f"{name}.smi", "--as", "job", "--number", "--space", space
            ).returncode
            == 0
        )

    assert c.cli("space", "create", "staging").returncode == 0
    load("first", "O", "staging")
    if not os.environ.get("CONTROL"):
        load("second", "N", "default")
    move = c.cli("move", JOBS, "--space", "staging", "--to-space", "default")
    if os.environ.get("CONTROL"):
        load("second", "N", "default")
    say(move.stdout, move.stderr)
    numbers = [t[1] for t in c.http().must("scan", pattern=["job", INT, STRING, STRING])["tuples"]]
    verdict(
        len(set(numbers)) == len(numbers),
        f"move exited with {move.returncode}; {len(numbers)} jobs have {len(set(numbers))} different numbers",
    )
