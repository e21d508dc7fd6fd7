"""A worker's --read is misspelt, so it starts no job. A second worker with the right one should finish the
campaign. With CONTROL=1 the first worker is stopped before that."""

import os
import subprocess
import time

from harness.cluster import INT, Cluster, verdict

WORK = "work", '("job", ?int)', "--jobs", 2, "--until-done"
with Cluster(nodes=1, shards=2) as c:
    h = c.http()
    h.must("out", tuples=[["receptor", "1iep"], *(["job", n] for n in range(6))])
    log = c.dir / "worker.log"
    with log.open("w") as errors:
        misspelt = "--read", '("recepter", ?string)'
        first = c.spawn(*WORK, *misspelt, "--", "true", stdout=subprocess.DEVNULL, stderr=errors)
    end = time.time() + 60
    while "recepter" not in log.read_text():
        assert time.time() < end, "the worker has not named its read"
        time.sleep(0.1)
    if os.environ.get("CONTROL"):
        first.terminate()
        first.wait()
    second = c.cli(*WORK, "--read", '("receptor", ?string)', "--timeout", "40s", "--", "true")
    held = h.must("count", pattern=["job", INT])["claimed"]
verdict(
    second.returncode == 0,
    f"the second worker exited with {second.returncode}, and {held} jobs are still held",
)
