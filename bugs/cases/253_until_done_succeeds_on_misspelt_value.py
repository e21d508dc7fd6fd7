"""docs/cli.md: with `--until-done`, "If the pattern has never had a job, wait 30 s for one, and
then exit with 1" (bug 31). The jobs of one target are done. A worker whose pattern misspells the
next target must not exit with 0 while that target's jobs wait. CONTROL=1 misspells the first
field."""

import os

from harness.cluster import Cluster, verdict

with Cluster(shards=4) as c:
    h = c.http()
    h.must("out", tuples=[["job", target, n] for target in ("egfr", "kras") for n in range(3)])
    assert c.cli("work", '("job", "egfr", ?int)', "--until-done", "--", "true").returncode == 0
    work = c.cli(
        "work",
        '("jobs", "kras", ?int)' if os.environ.get("CONTROL") else '("job", "KRAS", ?int)',
        "--until-done",
        "--",
        "true",
    )
    verdict(
        work.returncode == 1,
        f"the worker exited with {work.returncode} after {work.took:.1f} s: {(work.stdout + work.stderr).strip()}",
    )
