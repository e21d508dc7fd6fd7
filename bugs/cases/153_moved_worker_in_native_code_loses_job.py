"""Workers run jobs that are a series of native calls, each of which holds the interpreter lock for
1.5 to 5 s, and the operator drains their node. Nothing fails, and the drained node runs on. Right:
a client that is moved keeps its claims, so every job is stored at its first try. With CONTROL=1 the
node is not drained."""

import os
import subprocess

from harness.cluster import INT, Cluster, verdict

PROGRAM = """
import ctypes, sys, time, shardline
step = ctypes.PyDLL(None).usleep  # native code that keeps the lock
with shardline.connect(sys.argv[1]).claim("job", int) as job:
    print("started", flush=True)
    end = time.time() + 100
    while time.time() < end: step(int(sys.argv[2]) * 1000)
    job.out("result", job.tuple[1])
"""
STEPS = range(1500, 5250, 250)
with Cluster(nodes=4, shards=4) as c:
    c.http().must("out", tuples=[["job", ms] for ms in STEPS])
    workers = [
        subprocess.Popen(
            [os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM, c.addrs[3], str(ms)],
            env=c.env,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        for ms in STEPS
    ]
    c.others += workers
    for worker in workers:
        worker.stdout.readline()
    if not os.environ.get("CONTROL"):
        assert c.cli("node", "drain", c.addrs[3]).returncode == 0
    lost = [
        ms
        for ms, worker in zip(STEPS, workers, strict=False)
        if "ClaimLost" in worker.communicate(timeout=150)[1]
    ]
    stored = c.http().must("count", pattern=["result", INT])["waiting"]
    verdict(
        stored == len(STEPS),
        f"{stored} of {len(STEPS)} results stored; ClaimLost for calls of {lost} ms",
    )
