"""A score is a number even if it is spelled like the molecule's name (bugs 51 and 254). The
worker's first job is compound "6" with the score 6, and the script prints the score and a pose's
file, but not the name. `top` must find that score, or the job must be parked. CONTROL=1 runs that
job last."""

import os

from harness.cluster import ANY, STRING, Cluster, verdict

JOBS = [["job", "6"], ["job", "7"], ["job", "8"]]
SCRIPT = r'case $2 in 6) s=6 f=a;; 7) s=2 f=b;; 8) s=3 f=c;; esac; printf "result\t%s\tposes/%s.pdb\n" $s $f'
with Cluster(nodes=1, shards=1) as c:
    h = c.http()
    h.must("out", tuples=JOBS[::-1] if os.environ.get("CONTROL") else JOBS)
    work = c.cli(
        "work", '("job", ?string)', "--until-done", "--", "sh", "-c", SCRIPT, "sh", timeout=25
    )
    top = c.cli("top", '("result", ?int, ?string)', "--by", 1, "-n", 1).stdout.strip()
    parked = h.must("count", pattern=["job", "6"])["parked"]
    verdict(
        "a.pdb" in top or parked == 1,
        f"the worker exited with {work.returncode}, and top names {top} of {h.must('scan', pattern=['result', ANY, STRING])['tuples']}",
    )
