"""Needs root and nft, and takes 22 minutes, so run it by hand. Workers that wait for a job outlast
a network outage, and run the jobs that come after it. Three workers and a plain `take` have waited
for 19 minutes when their network fails for 90 s. Meanwhile 40 other clients have each taken 1 MB
from the same shard. CONTROL=1 leaves those 40 takes out. OUTAGE=0 leaves the outage out."""

import os
import subprocess
import sys
import time

from harness.cluster import INT, Cluster, say, verdict

import shardline

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_NS": "1"}
    )
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
CONTROL, OUTAGE, GROUP = bool(os.environ.get("CONTROL")), float(os.environ.get("OUTAGE", 90)), 4321
CUT_AT = float(os.environ.get("CUT_AT", 1170))
PYTHON = {
    "Python work": "space.work(lambda job: job.out('done', job.tuple[1]), 'job', 2, str, limit=1)",
    "Python jobs": "for job in space.jobs('job', 3, str, limit=1):\n    with job: job.out('done', 3)",
    "Python take": "space.out('done', space.take('job', 4, str)[1])",
}


def network(works):
    """The workers are told from the rest by their group."""
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="flush ruleset\ntable ip t { chain o { type filter hook output priority 0;\n"
        f"meta skgid {GROUP} ct mark set 1\n{'' if works else 'ct mark 1 drop'}\n}}\n}}\n",
    )


network(True)
with Cluster(shards=4) as c:
    began = time.time()
    logs = {name: open(c.dir / f"{name}.log", "w+") for name in ["shardline work", *PYTHON]}
    workers = {
        "shardline work": c.spawn(
            "work",
            '("job", 1, ?string)',
            "--",
            "printf",
            r"done\t1\n%.0s%.0s%.0s",
            group=GROUP,
            stderr=logs["shardline work"],
        )
    }
    for name, code in PYTHON.items():
        workers[name] = subprocess.Popen(
            [sys.executable, "-c", "import shardline\nspace = shardline.connect()\n" + code],
            env=c.env,
            group=GROUP,
            stderr=logs[name],
        )
        c.others.append(workers[name])
    time.sleep(10)
    collectors = [] if CONTROL else [shardline.connect(c.addrs) for _ in range(40)]
    for collector in collectors:
        collector.out("job", 0, "x" * 1_000_000)
        collector.take("job", 0, str)
    time.sleep(began + CUT_AT - time.time())
    assert all(w.poll() is None for w in workers.values())
    say("the workers' network fails")
    network(not OUTAGE)
    time.sleep(OUTAGE or 90)
    say("it is back")
    network(True)
    time.sleep(15)
    c.http(0).must("out", tuples=[["job", n, ""] for n in (1, 2, 3, 4)])
    time.sleep(10)
    done = {t[1] for t in c.http(0).must("scan", pattern=["done", INT])["tuples"]}
    for n, (name, worker) in enumerate(workers.items(), 1):
        logs[name].seek(0)
        say(
            f"{name}: job {'done' if n in done else 'NOT done'}, exit code {worker.poll()};",
            logs[name].read().strip().splitlines()[-1:],
        )
    verdict(
        len(done) == 4,
        f"{4 - len(done)} of 4 waiting workers did not outlast an outage of {OUTAGE:.0f} s",
    )
