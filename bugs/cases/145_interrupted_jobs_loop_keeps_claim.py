"""A notebook's cell runs a `jobs` loop of short jobs, and is interrupted 1,000 times by SIGINT from
another process. The program lives on. Right: Ctrl-C costs no try, and a claim that had won is
released, so no job is claimed or parked afterwards. With CONTROL=1 the interrupt always comes
inside `with job:`."""

import os
import random
import select
import signal
import subprocess
import time

from harness.cluster import INT, Cluster, verdict

PROGRAM = """
import gc, os, signal, sys, shardline
space = shardline.connect()
space.out_many(("job", n) for n in range(200000))
def cell():
    print(flush=True)
    for count, job in enumerate(space.jobs("job", int, lease=1, tries=1)):
        with job:
            job.out("result", job.tuple[1])
            if count == 5 and os.environ.get("CONTROL"): signal.raise_signal(signal.SIGINT)
signal.signal(signal.SIGINT, signal.default_int_handler)
for _ in range(1000):
    try: cell()
    except KeyboardInterrupt: pass
gc.collect(); print("end", flush=True); sys.stdin.read()
"""
with Cluster(nodes=1, shards=4) as c:
    kernel = subprocess.Popen(
        [os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM],
        env=c.env,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    c.others.append(kernel)
    while True:
        if (
            select.select([kernel.stdout], [], [], 10)[0]
            and os.read(kernel.stdout.fileno(), 9) != b"\n"
        ):
            break
        if not os.environ.get("CONTROL"):
            time.sleep(random.uniform(0.003, 0.01))
            kernel.send_signal(signal.SIGINT)
    time.sleep(20)
    assert kernel.poll() is None
    left = c.http().must("count", pattern=["job", INT])
    verdict(
        left["claimed"] == left["parked"] == 0,
        f"after 1,000 interrupts and 20 leases, {left['claimed']} jobs are still claimed and {left['parked']} have lost their try",
    )
