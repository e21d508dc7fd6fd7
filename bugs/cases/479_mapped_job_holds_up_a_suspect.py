"""A suspect waits only for jobs that are running. Two threads each give their loop to a pool with
`imap_unordered` (or, with HOW=map, `Executor.map`), and keep no job themselves. All those jobs have
ended when a job comes whose workers have died twice.
CONTROL=1 passes the jobs from a `for` statement, which the fix of bug 454 covers."""

import multiprocessing
import os
import subprocess
import threading
import time
from concurrent.futures import ProcessPoolExecutor

from harness.cluster import Cluster, verdict

import shardline

HOW = "for" if os.environ.get("CONTROL") else os.environ.get("HOW", "imap")
WAIT = 75


def run(job: shardline.Job) -> None:
    with job:
        time.sleep(0.3)
        job.out("result", job.tuple[1])


def feed() -> None:
    jobs = space.jobs("job", int, until_done=True)
    if HOW == "imap":
        with multiprocessing.Pool(2) as pool:
            list(pool.imap_unordered(run, jobs))
    elif HOW == "map":
        list(executor.map(run, jobs))
    else:
        for job in jobs:
            executor.submit(run, job)


def hold_last_job() -> subprocess.Popen:
    """Start a worker with two slots, and return once it runs job 99."""
    worker = c.spawn(
        *("work", '("job", 99)', "--jobs", 2, "--lease", "1s", "--", "sh", "-c", "sleep 100")
    )
    while not any(held.process == worker.pid for held in space.held("job", 99)):
        time.sleep(0.1)
    return worker


with Cluster(shards=4) as c, ProcessPoolExecutor(2) as executor:
    executor.submit(int).result()
    space = shardline.connect(c.addrs)
    space.out("job", 99)
    hold_last_job().kill()
    second = hold_last_job()
    for _ in range(2):
        threading.Thread(target=feed, daemon=True).start()
    time.sleep(1)
    for n in range(6):  # one at a time, so that both loops get some
        space.out("job", n)
        space.read("result", n, timeout=20)
    second.kill()
    began = time.monotonic()
    try:
        space.read("result", 99, timeout=WAIT)
    except shardline.Timeout:
        verdict(False, f"the last job has not run in {WAIT} s, though the pools are idle")
    verdict(True, f"the last job ran after {time.monotonic() - began:.1f} s")
