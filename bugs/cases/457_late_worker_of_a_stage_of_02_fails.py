"""A worker that comes late to a finished stage exits with 0, as in 0.2 (bug 400). Release 0.2
finishes a stage that a later field names. The node is upgraded, and one more worker starts.
CONTROL=1 runs this release from the start."""

import os
import re
import signal
import subprocess
import time

from harness.cluster import BIN, Cluster, verdict
from harness.release import released_program

WORK = "work", '("job", "dock", ?int)', "--until-done", "--", "true"
earlier = BIN if os.environ.get("CONTROL") else released_program()
with Cluster(nodes=1, shards=1, bins={0: earlier}) as c:
    c.http().must("out", tuples=[["job", "dock", n] for n in range(3)])
    for _ in "the first worker", "a late one":
        subprocess.run([earlier, *WORK], env=c.env, check=True, timeout=60)
    c.kill(0, signal.SIGTERM)
    c.bins = {}
    c.start(0)
    assert c.ready()
    deadline = time.monotonic() + 60
    while not re.search(r"The cluster version is (?![12]\.)", c.cli("status").stdout):
        assert time.monotonic() < deadline, "the cluster's version did not rise"
        time.sleep(0.2)
    late = c.cli(*WORK)
    verdict(not late.returncode, f"the late worker exited with {late.returncode}: {late.stderr!r}")
