"""A claim outlives its worker's node by six leases, however the worker has moved before. The
order of reports that breaks this is too rare for real processes, so the simulation shows it."""

import subprocess

from harness.cluster import verdict

test = subprocess.run(
    ["go", "test", "./internal/verify/sim", "-run", "KeepsMoving", "-leases", "23"],
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
losses = [line.strip() for line in test.stdout.splitlines() if "finish was refused" in line]
assert losses or test.returncode == 0, test.stdout[-2000:]
verdict(not losses, losses[0] if losses else "every claim lasted")
