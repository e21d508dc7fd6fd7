"""Once `wait` has returned, the tuple that `--keep-min` keeps is the best one (bugs 34 and 250). Two
scripts end their jobs with the command `finish`, and the better has printed 0 for 0.0 in another
field. CONTROL=1 prints 0.0."""

import os

from harness.cluster import FLOAT, INT, Cluster, verdict

ROUNDS = 100
SCORES = "-7.5, 0.5", "-11.0, 0.0" if os.environ.get("CONTROL") else "-11.0, 0"
with Cluster(shards=8) as c:
    h = c.http()
    for n in range(ROUNDS):
        h.must("out", tuples=[[f"job{n}", 1], [f"job{n}", 2]])
        claims = [c.cli("claim", f'("job{n}", ?int)').stdout.split()[0] for _ in SCORES]
        finishes = [
            c.spawn("finish", claim, f'("best{n}", {score})', "--keep-min", f"best{n}:1")
            for claim, score in zip(claims, SCORES, strict=True)
        ]
        h.must("wait", pattern=[f"job{n}", INT])
        best = h.must("rdp", pattern=[f"best{n}", FLOAT, FLOAT])["tuple"]
        assert not any(finish.wait() for finish in finishes)
        if not (is_right := best and best[1] == -11):
            break
    verdict(is_right, f"in campaign {n + 1}, the best of -7.5 and -11 after `wait` is {best}")
