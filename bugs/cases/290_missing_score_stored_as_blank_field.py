"""A missing score fails the try, and is not stored as the job's blank field (docs/cli.md; bugs 118
and 256). The script prints a job's number, its score and a time, and has no score for the worker's
first job, whose note is blank. Each job must have a result with a score, or be parked. CONTROL=1
runs that job last."""

import os

from harness.cluster import ANY, FLOAT, INT, STRING, Cluster, verdict

JOBS = [["job", 8, ""], ["job", 9, ""], ["job", 10, ""]]
with Cluster(nodes=1, shards=1) as c:
    h = c.http()
    h.must("out", tuples=JOBS[::-1] if os.environ.get("CONTROL") else JOBS)
    work = c.cli(
        "work",
        '("job", ?int, ?string)',
        "--until-done",
        "--",
        "sh",
        "-c",
        r'[ $2 = 8 ] || score=-7.5; printf "result\t%s\t%s\t0.5\n" $2 "$score"',
        "sh",
        timeout=25,
    )
    results, parked = (
        h.must("scan", pattern=["result", INT, ANY, FLOAT])["tuples"],
        h.must("count", pattern=["job", INT, STRING])["parked"],
    )
    scored = sum(r[2] == -7.5 for r in results)
    verdict(
        scored + parked == len(JOBS),
        f"the worker exited with {work.returncode}, parked {parked} jobs and stored {results}",
    )
