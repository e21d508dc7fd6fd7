"""docs/operating.md: `--memory` is the node's memory, and may be 128MiB. 32 HTTP callers with legal
requests of 4 MB, each to its own bag, take the nodes to twice that. CONTROL=1 sends 60 KB."""

import json
import os

from harness.cluster import Cluster, threads, verdict

size = 7_500 if os.environ.get("CONTROL") else 500_000


def write(i):
    body = json.dumps({"tuples": [[f"big{i}", n, os.urandom(size).hex()] for n in range(4)]})
    for _ in range(8):
        c.http(i).call("POST", "/v1/spaces/default/out", body.encode())


with Cluster("--memory", "128MiB") as c:
    threads(32, write)
    peaks = c.rss("VmHWM")
verdict(max(peaks) <= 160, f"with --memory 128MiB the nodes peaked at {peaks} MiB")
