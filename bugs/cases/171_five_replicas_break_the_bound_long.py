"""The fault check keeps its bound of 5 s with five replicas of 64 shards."""

import os
import subprocess
import sys

from harness.cluster import verdict

flags = "--replicas 5 --small-thresholds --deep 5000 --duration 8m --seed 19649732"
check = subprocess.run(
    ["go", "run", "./cmd/faultcheck", "--python", sys.executable, *flags.split()],
    env={**os.environ, "TMPDIR": os.environ["CASE_DIR"]},
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
stalls = [line for line in check.stdout.splitlines() if "BROKEN live" in line]
assert stalls or check.returncode == 0, check.stdout[-2000:]
verdict(not stalls, stalls[0] if stalls else "the bound held")
