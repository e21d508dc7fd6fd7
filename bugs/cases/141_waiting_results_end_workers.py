"""Workers wait out an outage with their results, and go on. Two of three nodes of 128 MiB freeze
for 15 s while two workers each run 24 jobs at once, with results of 1 MB. Every worker must stay,
and every job must run once. CONTROL=1 makes the results 1 KB."""

import os
import signal
import subprocess
import sys
import time

from harness.cluster import INT, STRING, Cluster, say, verdict

SIZE, JOBS = 1000 if os.environ.get("CONTROL") else 1_000_000, 24

with Cluster("--memory", "128MiB", shards=4) as c:
    runs, gate = c.dir / "runs", c.dir / "gate"
    (
        c.dir / "dock.sh"
    ).write_text(f"""echo $1 >>{runs}; until [ -e {gate} ]; do sleep 0.1; done; sleep $(($2 % 8)).$(($2 % 10))
        printf 'result\\t%s\\t' $2; head -c {SIZE} /dev/zero | tr '\\0' x; echo""")
    (c.dir / "dock.py").write_text(f"""import os, sys, threading, time, shardline
def dock(job):
    with open({str(runs)!r}, 'a') as f: print(job.tuple[0], file=f)
    while not os.path.exists({str(gate)!r}): time.sleep(0.1)
    time.sleep(job.tuple[1] % 8 + job.tuple[1] % 10 / 10)
    job.out('result', job.tuple[1], 'x' * {SIZE})
space = shardline.connect()
space.work(dock, sys.argv[1], int, processes={JOBS}, until_done=True)
""")
    c.http(0).must("out", tuples=[[bag, n] for bag in ("shell", "python") for n in range(JOBS)])
    logs = {name: open(c.dir / f"{name}.log", "w+") for name in ("shell", "python")}
    workers = {
        "shell": c.spawn(
            "work",
            '("shell", ?int)',
            "--jobs",
            JOBS,
            "--until-done",
            "--",
            "sh",
            c.dir / "dock.sh",
            stderr=logs["shell"],
        ),
        "python": subprocess.Popen(
            [sys.executable, c.dir / "dock.py", "python"], env=c.env, stderr=logs["python"]
        ),
    }
    c.others.append(workers["python"])
    while not runs.exists() or len(runs.read_text().split()) < 2 * JOBS:
        time.sleep(0.1)
    for i in 1, 2:
        c.kill(i, signal.SIGSTOP)
    gate.touch()
    time.sleep(15)
    for i in 1, 2:
        c.kill(i, signal.SIGCONT)
    codes = {name: w.wait(90) for name, w in workers.items()}
    for name, log in logs.items():
        log.seek(0)
        say(name, "exited with", codes[name], log.read().strip().splitlines()[-1:])
    stored = c.http(0).must("count", pattern=["result", INT, STRING])["waiting"]
    verdict(
        not any(codes.values()) and stored == 2 * JOBS,
        f"exit codes {codes}; {len(runs.read_text().split())} jobs were run, and {stored} of {2 * JOBS} results are stored",
    )
