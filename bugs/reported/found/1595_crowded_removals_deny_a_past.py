"""A wait for cancelled jobs succeeds. Here 3,200 bags with the same types are taken from first. CONTROL=1 leaves that out."""

from placed import *

with Cluster(nodes=1, shards=1) as c:
    h = c.http()
    h.must("out", tuple=["job", 1])
    h.must("cancel", pattern=["job", INT])
    for n in range(0 if CONTROL else 3200):
        h.must("out", tuple=[f"reply-{n}", 1])
        h.must("inp", pattern=[f"reply-{n}", INT], id=f"take-{n}")
    waited = c.cli("wait", '("job", ?int)')
    verdict(waited.returncode == 0, f"wait exits with {waited.returncode}: {waited.stderr.strip()}")
