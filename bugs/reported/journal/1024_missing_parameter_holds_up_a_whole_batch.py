"""A batch "starts once its first job has waited for a second" (docs/reference/workers.md). Of 100 jobs, one reads a parameter that does not exist.
The other 99 must run, as they do without batches. With CONTROL=1 the loop has no batches."""

from placed import *

PROGRAM = """
import os, shardline
def one(job): job.out("result", job.tuple[1])
def many(jobs):
    for job in jobs: one(job)
function, options = (one, {}) if os.environ.get("CONTROL") else (many, {"batch": 100})
shardline.connect().work(function, "job", int, int, reads=[("target", shardline.field(2), str)], processes=2, **options)
"""
with Cluster(nodes=1, shards=2) as c:
    (c.dir / "worker.py").write_text(PROGRAM)
    c.http().must(
        "out", tuples=[["target", 0, "EGFR"]] + [["job", n, int(n == 50)] for n in range(100)]
    )
    c.others.append(
        subprocess.Popen(
            [os.environ.get("SHARDLINE_PYTHON", sys.executable), "worker.py"], cwd=c.dir, env=c.env
        )
    )
    ran = until(lambda: count(c, 0, "result", INT)["waiting"] == 99, 40, 0.5)
    verdict(
        ran,
        f"{count(c, 0, 'result', INT)['waiting']} of the 99 jobs that have their parameter ran within 40 s; the jobs: {count(c, 0, 'job', INT, INT)}",
    )
