"""Takes 23 minutes, so run it by hand. A finish waits for as long as its results' shard is down,
and its worker goes on afterwards. Two of five nodes are dead for 21 minutes, and 40 other clients
have each taken 1 MB from the jobs' shard. The operator then restarts the three living nodes one at
a time, and brings the two others back. Each worker must then run its second job. CONTROL=1 leaves
the 40 takes out."""

import os
import signal
import subprocess
import sys
import time

from harness.cluster import INT, STRING, Cluster, say, threads, verdict

import shardline

CONTROL, DOWN_FOR = bool(os.environ.get("CONTROL")), float(os.environ.get("DOWN_FOR", 1245))

with Cluster("--rebuild-after", "10h", nodes=5, shards=16) as c:
    end = time.time() + 60  # until every node has its share of the replicas
    while time.time() < end and not all(c.metric(i, "shardline_replicas") >= 9 for i in range(5)):
        time.sleep(0.5)
    time.sleep(3)
    c.http(0).must("rdp", pattern=["warm"])
    c.kill(3)
    c.kill(4)
    began = time.time()
    time.sleep(4)
    state = {}

    def look(i):
        state[i] = (
            c.http(1).post("rdp", pattern=[f"bag{i}", INT, STRING], timeout_ms=2000)[0] == 200
        )

    threads(60, look)
    jobs, results = (
        next(f"bag{i}" for i in sorted(state) if state[i] == healthy) for healthy in (True, False)
    )
    c.http(0).must("out", tuples=[[jobs, n, "first"] for n in (1, 2, 3)])
    PYTHON = {
        "Python work": f"space.work(lambda job: job.out('{results}', *job.tuple[1:]), '{jobs}', 2, str)",
        "Python jobs": f"for job in space.jobs('{jobs}', 3, str):\n    with job: job.out('{results}', *job.tuple[1:])",
    }
    logs = {name: open(c.dir / f"{name}.log", "w+") for name in ["shardline work", *PYTHON]}
    workers = {
        "shardline work": c.spawn(
            "work",
            f'("{jobs}", 1, ?string)',
            "--",
            "printf",
            results + r"\t%.0s%s\t%s\n",
            stderr=logs["shardline work"],
        )
    }
    for name, code in PYTHON.items():
        workers[name] = subprocess.Popen(
            [sys.executable, "-c", "import shardline\nspace = shardline.connect()\n" + code],
            env=c.env,
            stderr=logs[name],
        )
        c.others.append(workers[name])
    time.sleep(10)
    collectors = [] if CONTROL else [shardline.connect(c.addrs[:3]) for _ in range(40)]
    for collector in collectors:
        collector.out(jobs, 0, "x" * 1_000_000)
        collector.take(jobs, 0, str)
    time.sleep(began + DOWN_FOR - time.time())
    assert all(w.poll() is None for w in workers.values())
    for i in range(3):
        c.kill(i, signal.SIGTERM)
        c.start(i)
        time.sleep(5)
    c.start(3)
    c.start(4)
    assert c.ready(60)
    c.http(0).must("out", tuples=[[jobs, n, "second"] for n in (1, 2, 3)])
    time.sleep(15)
    stored = sorted(
        tuple(t[1:]) for t in c.http(0).must("scan", pattern=[results, INT, STRING])["tuples"]
    )
    say("results:", stored)
    for name, worker in workers.items():
        logs[name].seek(0)
        say(f"{name}: exit code {worker.poll()};", logs[name].read().strip().splitlines()[-1:])
    gone = sum(w.poll() is not None for w in workers.values())
    verdict(
        not gone and len(stored) == 6,
        f"{gone} of 3 workers exited, and {len(stored)} of 6 results are stored",
    )
