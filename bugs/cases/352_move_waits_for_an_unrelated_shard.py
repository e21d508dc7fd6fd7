"""A move between bags on healthy shards needs no other shard. One node of three is down, with one
replica, and no space has had a load. CONTROL=1 has a string as the jobs' second field, so that the
client does not look for the numbers of loads."""

import os
import time

from harness.cluster import Cluster, threads, verdict

FIELDS = ('"x", 1', "?string, ?int") if os.environ.get("CONTROL") else ('1, "x"', "?int, ?string")
JOB, JOBS = (f'("job", {fields})' for fields in FIELDS)
PAIRS = 48


class Unreplicated(Cluster):
    def start(self, i, *flags):
        pairs = zip((None, *flags), flags, strict=False)
        super().start(i, *(1 if before == "--replicas" else flag for before, flag in pairs))


with Unreplicated(nodes=3, shards=9) as c:
    time.sleep(6)  # the shards spread out
    c.env["SHARDLINE_ADDR"], codes = c.addrs[0], []
    for i in range(PAIRS):
        c.cli("space", "create", f"a{i}")
        c.cli("space", "create", f"b{i}")
        c.cli("out", JOB, "--space", f"a{i}")
    c.kill(2)
    time.sleep(3)

    def move(i):
        counts = (c.cli("count", JOBS, "--space", f"{s}{i}", "--timeout", "2s") for s in "ab")
        if not any(count.returncode for count in counts):
            spaces = "--space", f"a{i}", "--to-space", f"b{i}"
            codes.append(c.cli("move", JOBS, *spaces, "--timeout", "8s").returncode)

    threads(PAIRS, move)
    verdict(
        codes and not any(codes),
        f"{sum(map(bool, codes))} of {len(codes)} moves between healthy shards timed out",
    )
