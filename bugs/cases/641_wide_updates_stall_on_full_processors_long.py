"""Updates and probes of a wide bag are answered within 5 s of an outage, also on processors
that other work keeps full. The second checker shows it; see journal/open/641-wide-updates-stall.md."""

import os
import subprocess

from harness.cluster import verdict

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
FLAGS = "-nodes 3 -shards 64 -rate 0.4 -faults rollback-trap,rollback-trap,rollback-trap"
check = subprocess.run(
    ["go", "run", "./internal/verify/checker", *FLAGS.split(), "-dir", os.environ["CASE_DIR"]],
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
assert "run ended" in check.stdout, check.stdout[-2000:]
stalls = [line.strip() for line in check.stdout.splitlines() if "VIOLATION live" in line]
verdict(not stalls, stalls[0] if stalls else "every request was answered in time")
