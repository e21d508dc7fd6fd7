"""A node with 128 MiB stays under 160 MiB beside large writes over HTTP, also while other
programs keep the processors busy. CONTROL=1 leaves those out."""

import os
import subprocess

from harness.cluster import verdict

TEST = ["go", "test", "./internal/server", "-run", "KeepASmallNodeNearItsMemory", "-count", "10"]

rivals = 0 if os.environ.get("CONTROL") else 2 * len(os.sched_getaffinity(0))
spinning = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(rivals)]
try:
    test = subprocess.run(
        TEST, env=os.environ | {"SHARDLINE_OPEN_BUGS": "1"}, capture_output=True, text=True
    )
finally:
    for process in spinning:
        process.kill()
peaks = [line.strip() for line in test.stdout.splitlines() if "is not less than" in line]
assert peaks or test.returncode == 0, test.stdout[-2000:]
verdict(not peaks, peaks[0] if peaks else "every node stayed under 160 MiB")
