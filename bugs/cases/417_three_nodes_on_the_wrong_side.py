"""Any request is answered within 5 s of a majority being reachable. Here six nodes are split three
and three, and clients reach them all. Each of 300 idle clients then makes one probe, whose shard
has a majority on one side. CONTROL=1 cuts off only one node."""

import os
import subprocess
import time

from harness.cluster import Cluster, threads, verdict

import shardline

CLIENTS, IPS = 300, [f"127.0.1.{i + 1}" for i in range(6)]
CUT = 1 if os.environ.get("CONTROL") else 3


def split(one: list[str], other: list[str]) -> None:
    rules = "".join(
        f"ip saddr {{ {','.join(source)} }} ip daddr {{ {','.join(target)} }} drop;"
        for source, target in ((one, other), (other, one))
    )
    table = f"table ip cut {{ chain c {{ type filter hook input priority 0; {rules} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def probe(i: int) -> None:
    began = time.monotonic()
    clients[i].try_read("job", int, timeout=30)
    waits.append(time.monotonic() - began)


c = Cluster(shards=4, nodes=len(IPS))
c.addrs = [f"{ip}:8200" for ip in IPS]
with c:
    time.sleep(8)  # replicas and leaders spread
    clients = [shardline.connect(c.addrs) for _ in range(CLIENTS)]
    for client in clients:
        client.try_read("job", int)
    split(IPS[:CUT], IPS[CUT:])
    time.sleep(3)  # elections end
    waits: list[float] = []
    threads(CLIENTS, probe)
    late = sum(wait > 5 for wait in waits)
    verdict(
        len(waits) == CLIENTS and not late,
        f"{late} of {len(waits)} probes took over 5 s, and the longest {max(waits):.1f} s",
    )
