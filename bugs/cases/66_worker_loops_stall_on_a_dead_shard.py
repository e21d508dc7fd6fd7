"""Other shards being down never blocks a take. Here a keyed bag has jobs on 16 shards, and two of
five nodes die, so some shards lose their majority. Workers that start afterwards must still do all
the jobs on the healthy shards: Python's `space.work` with its defaults in one space, and `shardline
work --ahead` in another. With the argument `control`, neither works ahead."""

import os
import subprocess
import sys
import time

from harness.cluster import Cluster, say, threads, verdict

CONTROL, JOBS = "control" in sys.argv, {"python": 32_000, "go": 16_000}
WORKER = f"""
import shardline, time
def run(job): time.sleep(0.002)
if __name__ == "__main__": shardline.connect(space="python").work(run, "job", int, processes=3{", ahead=0" if CONTROL else ""})
"""

with Cluster(nodes=5, shards=16) as c:
    end = time.time() + 60
    while time.time() < end and not all(c.metric(i, "shardline_replicas") >= 9 for i in range(5)):
        time.sleep(0.5)
    for space, jobs in JOBS.items():
        assert c.cli("space", "create", space, "--key", "job:1").returncode == 0
        c.http(0).must("out", space=space, tuples=[["job", n] for n in range(jobs)])
    time.sleep(2)
    c.kill(3)
    c.kill(4)
    time.sleep(4)

    def waiting(space, numbers):
        """Those of these jobs that an `rdp` finds, which it does only on a healthy shard."""
        found = []

        def look(i):
            status, reply = c.http(0, 10).post(
                "rdp", space=space, pattern=["job", numbers[i]], timeout_ms=2000
            )
            if status == 200 and reply["tuple"]:
                found.append(numbers[i])

        threads(len(numbers), look)
        return found

    sample = {space: waiting(space, range(0, jobs, jobs // 150)) for space, jobs in JOBS.items()}
    assert all(20 < len(s) < 150 for s in sample.values()), (
        "some shards, and not all, should be down"
    )

    (c.dir / "worker.py").write_text(WORKER)
    c.env["SHARDLINE_ADDR"] = ",".join(c.addrs[:3])
    c.others.append(
        subprocess.Popen(
            [os.environ.get("SHARDLINE_PYTHON", sys.executable), c.dir / "worker.py"], env=c.env
        )
    )
    c.spawn(
        "work",
        '("job", ?int)',
        "--space",
        "go",
        "--jobs",
        3,
        *([] if CONTROL else ["--ahead"]),
        "--",
        "true",
    )

    left, changed, end = dict(sample), dict.fromkeys(JOBS, time.time()), time.time() + 150

    def stalled(space):
        return left[space] and time.time() - changed[space] > 25

    while time.time() < end and not all(not left[space] or stalled(space) for space in JOBS):
        time.sleep(2)
        for space in JOBS:
            if len(now := waiting(space, left[space])) < len(left[space]):
                left[space], changed[space] = now, time.time()
    stuck = [space for space in JOBS if stalled(space)]
    say("workers still running:", [p.poll() is None for p in c.others])
    verdict(
        not stuck,
        f"stalled for 25 s: {stuck}; share of the healthy shards' jobs still waiting: "
        + ", ".join(f"{space} {100 * len(left[space]) // len(sample[space])}%" for space in JOBS),
    )
