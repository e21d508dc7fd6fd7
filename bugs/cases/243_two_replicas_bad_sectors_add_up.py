"""With --replicas 2, each node loses one sector of its newest log file, which held only records of
one shard, a different one on each node. Right: "Damage counts for each shard by itself"
(docs/guarantees.md), so both shards serve again. CONTROL=1 damages only the first node."""

import os

from harness.cluster import STRING, Cluster, verdict

with Cluster(nodes=2, shards=16) as c:
    bags = ["bag0", "bag1"]  # on shards 10 and 6
    for bag in bags:
        for n in range(20):
            c.http().must("out", tuple=[bag, f"{bag}-{n}-"])
    for i in 0, 1:
        c.procs[i].kill()
    for i in 0, 1:
        c.procs[i].wait()
    for i in [0] if os.environ.get("CONTROL") else [0, 1]:
        [log] = (c.folder(i) / "data/log").glob("*.log")
        data = bytearray(log.read_bytes())
        at = data.index(f"{bags[i]}-10-".encode()) // 512 * 512
        data[at : at + 512] = bytes(512)
        log.write_bytes(data)
    for i in 0, 1:
        c.start(i)
    c.ready(20)
    counts = [
        c.http().post("count", pattern=[bag, STRING], timeout_ms=2000)[1].get("waiting")
        for bag in bags
    ]
    verdict(counts == [20, 20], f"the two bags of 20 count {counts}")
