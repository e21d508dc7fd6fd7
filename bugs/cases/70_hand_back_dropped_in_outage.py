"""A job's own call times out while the cluster is down for 6 s, so its `with job:` ends with the
cluster's own trouble. The program logs that and goes on. Right: the job goes back at no cost once
the cluster is back, runs again, and the loop ends."""

import contextlib
import os
import subprocess
import time

from harness.cluster import INT, Cluster, verdict

PROGRAM = """
import sys, time, shardline
space, runs = shardline.connect(), []
for job in space.jobs("job", int, until_done=True, lease=2, tries=1):
    try:
        with job:
            runs.append(job.tuple[1])
            if runs == [0]:
                print("stop the node", flush=True); time.sleep(1)
                space.try_read("param", int, timeout=1)
            job.out("result", job.tuple[1])
    except (shardline.Unavailable, shardline.OutcomeUnknown) as error:
        print("goes on after", repr(error), file=sys.stderr)
"""
seen = []
for jobs in 1, 3:
    with Cluster(nodes=1, shards=4) as c:
        c.http().must("out", tuples=[["job", i] for i in range(jobs)])
        worker = subprocess.Popen(
            [os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM], env=c.env, stdout=subprocess.PIPE
        )
        c.others.append(worker)
        worker.stdout.readline()
        c.kill(0)
        time.sleep(6)
        c.start(0)
        assert c.ready()
        with contextlib.suppress(subprocess.TimeoutExpired):
            worker.wait(40)
        left, results = (c.http().must("count", pattern=[name, INT]) for name in ("job", "result"))
        seen.append(
            (
                worker.poll() == 0 and results["waiting"] == jobs,
                f"{jobs} jobs: exit {worker.poll()}, {results['waiting']} results, {left['claimed']} claimed, {left['parked']} parked",
            )
        )
verdict(all(ok for ok, _ in seen), "; ".join(text for _, text in seen))
