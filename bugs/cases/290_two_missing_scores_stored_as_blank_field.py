"""A missing score is not stored as the job's blank field (docs/cli.md). The script prints a job's
number, its score and a time, and has no score for the worker's first two jobs, whose notes are
blank. Those lines are also what a script prints that echoes the note. CONTROL=1 runs them last."""

import os

from harness.cluster import FLOAT, INT, STRING, Cluster, verdict

JOBS = [["job", 8, ""], ["job", 9, ""], ["job", 10, ""]]
SCRIPT = r'[ $2 = 10 ] && score=-7.5; printf "result\t%s\t%s\t0.5\n" $2 "$score"'
with Cluster(nodes=1, shards=1) as c:
    h = c.http()
    h.must("out", tuples=JOBS[::-1] if os.environ.get("CONTROL") else JOBS)
    work = c.cli("work", '("job", ?int, ?string)', "--until-done", "--", "sh", "-c", SCRIPT, "sh")
    blank = h.must("scan", pattern=["result", INT, STRING, FLOAT])["tuples"]
    verdict(not blank, f"the worker exited with {work.returncode}, and stored {blank}")
