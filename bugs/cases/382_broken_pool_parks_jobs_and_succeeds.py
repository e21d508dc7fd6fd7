"""A worker that parks healthy jobs because its machine broke does not succeed, but for a few last
ones (bugs 244 and 293). A `jobs` loop feeds a pool of processes, and a licence expires after 20 of
50 jobs. CONTROL=1 feeds a pool of threads."""

import os
import subprocess
import sys

from harness.cluster import INT, Cluster, say, verdict

JOBS, FEW = 50, 7
POOL = "ThreadPoolExecutor" if os.environ.get("CONTROL") else "ProcessPoolExecutor"
PROGRAM = f"""
import concurrent.futures, shardline
def dock(job):
    with job:
        if job.tuple[1] >= 20:
            raise RuntimeError("the licence has expired")
        job.out("result", job.tuple[1])
if __name__ == "__main__":
    with concurrent.futures.{POOL}(16) as pool:
        jobs = shardline.connect().jobs("job", int, until_done=True, keep_going=True)
        for run in [pool.submit(dock, job) for job in jobs]:
            run.result()
"""
with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", n] for n in range(JOBS)])
    (program := c.dir / "screen.py").write_text(PROGRAM)
    run = subprocess.run([sys.executable, program], env=c.env, capture_output=True, timeout=150)
    parked = c.http().must("count", pattern=["job", INT])["parked"]
    say(run.stderr[-300:])
    verdict(
        run.returncode or parked <= FEW,
        f"{parked} of {JOBS} healthy jobs were parked, and the worker exited with {run.returncode}",
    )
