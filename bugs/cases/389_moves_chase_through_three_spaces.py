"""A move changes each waiting match once, and ends (docs/priorities.md; bugs 261 and 332). Five
nodes are cut into a chain, in which each reaches only its neighbours. Three moves form a circle of
spaces, through two nodes of which only one reaches shard 0. CONTROL=1 cuts nothing."""

import os
import subprocess
import time

from harness.cluster import STRING, Cluster, threads, verdict

TUPLES, SECONDS, TRIES, SPACES = 1500, 10, 3, "abc"
PACE = 0.4  # otherwise the quickest move soon finds its space empty


def cut_into_chain(hosts):
    pairs = [(a, b) for x, a in enumerate(hosts) for y, b in enumerate(hosts) if abs(x - y) > 1]
    rules = "".join(f"ip saddr {a} ip daddr {b} drop;" for a, b in pairs)
    table = f"table ip t {{ chain i {{ type filter hook input priority 0; {rules} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def probe(n):
    count = {"pattern": [f"job{n}", STRING], "timeout_ms": 1500}
    if all(c.http(i).post("count", space, **count)[0] == 200 for i in ends for space in SPACES):
        names.append(f"job{n}")


def move(i):
    h, end = c.http(ends[i % 2]), time.time() + SECONDS
    batch = {"pattern": [name, STRING], "to_space": SPACES[(i + 1) % 3], "max": 100}
    while time.time() < end and (count := h.must("move", SPACES[i], **batch)["moved"]):
        moved[i] += count
        time.sleep(PACE - time.time() % PACE)


c, names = Cluster(nodes=5, shards=32), []
c.addrs = [a.replace("127.0.0.1", f"127.0.1.{i + 1}") for i, a in enumerate(c.addrs)]
with c:
    for space in SPACES:
        assert c.cli("space", "create", space, "--addr", c.addrs[0]).returncode == 0
    time.sleep(8)  # the replicas settle
    zero = c.status()["shards"][0]
    chain = sorted(c.addrs, key=lambda a: (a != zero["leader"], a not in zero["replicas"]))
    if not os.environ.get("CONTROL"):
        cut_into_chain([a.split(":")[0] for a in chain])
    time.sleep(6)
    ends = [c.addrs.index(chain[2]), c.addrs.index(chain[4])]
    threads(200, probe)
    for name in names[:TRIES]:
        for space in SPACES:
            c.http(ends[0]).must("out", space, tuples=[[name, str(n)] for n in range(TUPLES // 3)])
        for i in ends * 3:  # they learn which shards are silent
            c.http(i).must("move", "a", pattern=[name, "none"], priority=1)
        moved = [0, 0, 0]
        threads(3, move)
        if max(moved) > TUPLES:
            break
    verdict(max(moved) <= TUPLES, f"three moves of {TUPLES} tuples moved {moved} in {SECONDS} s")
