"""docs/operating.md: `--memory` is the node's memory, and may be 128MiB. On busy cores, 32 HTTP callers with legal requests of 4 MB
take the nodes over a quarter past it. CONTROL=1 sends requests of 60 KB."""

import json
import os
import subprocess
import sys

from harness.cluster import Cluster, threads, verdict

size = 7_500 if os.environ.get("CONTROL") else 500_000
body = json.dumps({"tuples": [["big", n, os.urandom(size).hex()] for n in range(4)]}).encode()


def write(i):
    for _ in range(8):
        c.http(i).call("POST", "/v1/spaces/default/out", body)


with Cluster("--memory", "128MiB") as c:
    for _ in range(3 * min(4, len(os.sched_getaffinity(0)))):
        loop = "import time\nend = time.time() + 100\nwhile time.time() < end: pass"
        c.others.append(subprocess.Popen([sys.executable, "-c", loop]))
    threads(32, write)
    peaks = c.rss("VmHWM")
verdict(max(peaks) <= 160, f"with --memory 128MiB the nodes peaked at {peaks} MiB")
