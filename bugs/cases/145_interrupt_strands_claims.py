"""A long-lived process, like a notebook, runs the manual's loop and is interrupted 600 times at
random moments. Right: Ctrl-C hands the job back (python.md, Jobs), so nothing stays claimed and the
cell can end when run again."""

import os
import subprocess
import sys

from harness.cluster import Cluster, verdict

PROGRAM = """
import gc, random, signal, time, shardline
space = shardline.connect(); space.out_many(("job", i) for i in range(100000))
signal.signal(signal.SIGALRM, signal.default_int_handler)
def cell():
    signal.setitimer(signal.ITIMER_REAL, 0.002 + random.random() * 0.02)
    for job in space.jobs("job", int, until_done=True):
        with job: job.out("result", job.tuple[1])
for _ in range(600):
    try: cell()
    except KeyboardInterrupt: pass
gc.collect(); time.sleep(12)  # longer than a lease
print(space.count("job", int).claimed)
"""
with Cluster(nodes=1, shards=4) as c:
    r = subprocess.run(
        [os.environ.get("SHARDLINE_PYTHON", sys.executable), "-c", PROGRAM],
        env=c.env,
        capture_output=True,
        text=True,
        timeout=55,
    )
    assert r.returncode == 0, r.stderr
    verdict(
        int(r.stdout) == 0,
        f"{int(r.stdout)} jobs still claimed 12 s after 600 interrupts (right: 0)",
    )
