"""A cluster with TLS is down for 25 s, as while Slurm requeues its servers, and meanwhile another
group's cluster gets one of its three addresses. Right: Python calls outlast the outage, as
`shardline work` does, and go on with the two nodes that come back. With CONTROL=1 that address
stays unused."""

import os
import subprocess
import time

from harness.cluster import BIN, say, verdict
from harness.tls import TlsCluster

PROGRAM = """
import time, shardline
def dock(job): time.sleep(0.1); job.out("result", job.tuple[1])
shardline.connect().work(dock, "job", int, until_done=True)
"""
with TlsCluster(shards=4) as c:
    for name in "job", "gojob":
        c.load((f"{n}\n" for n in range(100)), "--as", name)
    python = subprocess.Popen(
        [os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM],
        env=c.env,
        stderr=subprocess.PIPE,
        text=True,
    )
    c.others.append(python)
    go = c.spawn("work", '("gojob", ?int)', "--until-done", "--", "sh", "-c", "sleep 0.1")
    time.sleep(2)
    for i in range(3):
        c.kill(i)
    if not os.environ.get("CONTROL"):
        theirs = c.dir / "theirs"
        c.create(theirs)
        c.others.append(
            subprocess.Popen(
                [
                    BIN,
                    "serve",
                    "--data",
                    c.dir / "other",
                    "--memory-dir",
                    c.dir / "othermem",
                    "--listen",
                    c.addrs[2],
                    "--found",
                    "--replicas",
                    "1",
                    "--credentials",
                    theirs / "node.json",
                ],
                stderr=subprocess.DEVNULL,
            )
        )
    time.sleep(25)
    for i in range(2):
        c.start(i)
    error = python.communicate(timeout=90)[1].strip().splitlines()[-1:]
    go.wait(90)
    say(error)
    verdict(
        python.returncode == 0,
        f"the Python worker ended with {python.returncode} {error if python.returncode else ''}; `shardline work` ended with {go.returncode}",
    )
