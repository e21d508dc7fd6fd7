"""A light client is answered within 5 s while others overload the cluster and one node of three
fails. This needs luck, and four cores."""

import os
import shutil
import subprocess

from harness.cluster import verdict

flags = (
    "-strict -seed 5551 -rate 0.3 -nodes 3 -shards 8 -tls"
    " -workloads flood,holders,bag,wake,fleet,views,order,stale,campaign"
    " -faults kill,freeze,isolate,vanish,drop-replies,empty-trap,rollback-trap,rolling,kill-all"
)
source = os.path.join(os.environ["CASE_DIR"], "source")
shutil.copytree(".", source, ignore=shutil.ignore_patterns(".*", "bin", "dist"))
subprocess.run(["git", "apply", "journal/check-of-0.4.patch"], cwd=source, check=True)
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
check = subprocess.run(
    ["go", "run", "./internal/verify/checker", "-dir", os.environ["CASE_DIR"], *flags.split()],
    cwd=source,
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
stalls = [line for line in check.stdout.splitlines() if "VIOLATION live" in line]
assert stalls or check.returncode == 0, check.stdout[-2000:]
verdict(not stalls, stalls[0] if stalls else check.stdout.splitlines()[-1])
