"""Runs a test of the simulation with its expected failures counted."""

import os
import subprocess

from harness.cluster import verdict


def judge(bug, test):
    command = ["go", "test", "-count=1", "-run", test, "./internal/verify/sim"]
    run = subprocess.run(command, env={**os.environ, "STRICT": "1"}, capture_output=True, text=True)
    misses = [line.strip() for line in run.stdout.splitlines() if f"open bug {bug}:" in line]
    assert misses or run.returncode == 0, run.stdout + run.stderr
    verdict(not misses, misses[0] if misses else "all seeds kept the bound")
