"""When SIGTERM ends `space.work`, running jobs go back (bug 321). A scheduler signals the jobs'
programs, which trap it and exit with 0, and the worker half a second later. The function stores
what its program printed. CONTROL=1 signals the worker 10 ms later."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness.cluster import INT, Cluster, verdict

SLOTS = 4
PROGRAM = f"""
import subprocess, shardline
SCRIPT = "trap 'exit 0' TERM; echo pose; sleep 600 & wait; echo pose"
def dock(job):
    poses = subprocess.check_output(["bash", "-c", SCRIPT])
    job.out("poses", job.tuple[1], len(poses.split()))
shardline.connect().work(dock, "job", int, processes={SLOTS})
"""


def programs_under(pid):
    if Path(f"/proc/{pid}/comm").read_text() in ("bash\n", "sleep\n"):
        yield pid
    for task in Path(f"/proc/{pid}/task").iterdir():
        for child in (task / "children").read_text().split():
            yield from programs_under(int(child))


with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", n] for n in range(SLOTS)])
    c.others.append(worker := subprocess.Popen([sys.executable, "-c", PROGRAM], env=c.env))
    while len(programs := list(programs_under(worker.pid))) < 2 * SLOTS:
        time.sleep(1)
    for pid in programs:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)
    time.sleep(0.01 if os.environ.get("CONTROL") else 0.5)
    worker.terminate()
    worker.wait()
    cut = c.http().must("count", pattern=["poses", INT, 1])["waiting"]
    verdict(not cut, f"{cut} of {SLOTS} interrupted jobs are stored as done, with half their poses")
