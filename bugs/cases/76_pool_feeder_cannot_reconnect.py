"""A Python process claims jobs and passes them to a pool, whose processes finish them. After
600,000 jobs its node restarts. Right: it reconnects and goes on, as it does after 60,000. It need
not remember the claims that have ended elsewhere."""

import os
import signal
import subprocess

from harness.cluster import Cluster, verdict

PROGRAM = """
import multiprocessing, sys, time, shardline
space = shardline.connect()
def run(jobs):
    space.finish_many(jobs)
if __name__ == "__main__":
    with multiprocessing.get_context("fork").Pool(2) as pool:
        for total in 60_000, 540_000:
            space.out_many(("job", i) for i in range(total))
            while total:
                jobs = space.claim_many("job", int, limit=1000); total -= len(jobs)
                pool.apply(run, [jobs])
            assert space.count("job", int) == (0, 0, 0)
            print(flush=True); input()
            began = time.time()
            try: space.count("job", int, timeout=40); print(f"reconnected in {time.time() - began:.1f} s", file=sys.stderr)
            except shardline.ShardlineError as error: sys.exit(repr(error))
"""
with Cluster(nodes=1, shards=4) as c:
    p = subprocess.Popen(
        [os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM],
        env=c.env,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    c.others.append(p)
    for _ in range(2):
        assert p.stdout.readline()
        c.kill(0, signal.SIGTERM)
        c.start(0)
        assert c.ready()
        p.stdin.write(b"\n")
    verdict(
        p.wait(100) == 0,
        f"after 600,000 finished jobs and a restart of its node, the feeder ended with {p.returncode}",
    )
