"""An HTTP take waits until its `timeout_ms`, whatever other shards are down. Two of five nodes die,
which leaves the catalog and some shards without a majority. At each living node, one caller waits
for each of 24 bags. Those whose shard still serves must get the tuples that are written 25 s later.
CONTROL=1 kills two other nodes, so that some shards lose their majority and the catalog keeps its
own."""

import itertools
import os
import signal
import threading
import time

from harness.cluster import INT, Cluster, say, threads, verdict

BAGS = [f"bag{n}" for n in range(24)]
with Cluster(nodes=5, shards=16) as c:
    time.sleep(8)  # for the replicas to spread
    for i in range(5):
        [c.http(i).must("rdp", pattern=[bag, INT]) for bag in BAGS]

    def stalls_catalog(pair):
        [c.kill(i, signal.SIGSTOP) for i in pair]
        status, _ = c.http(min(set(range(5)) - set(pair)), 4).call("GET", "/v1/spaces")
        [c.kill(i, signal.SIGCONT) for i in pair]
        c.ready()
        time.sleep(1)
        return status != 200

    sets = [{c.addrs.index(addr) for addr in shard["replicas"]} for shard in c.status()["shards"]]
    pairs = [
        pair
        for pair in itertools.combinations(range(5), 2)
        if any(set(pair) <= replicas for replicas in sets)
    ]
    dead = next(pair for pair in pairs if stalls_catalog(pair) != bool(os.environ.get("CONTROL")))
    living = [i for i in range(5) if i not in dead]
    [c.kill(i) for i in dead]
    time.sleep(3)
    healthy = []
    threads(
        len(BAGS),
        lambda n: (
            c.http(living[0]).post("rdp", pattern=[BAGS[n], INT], timeout_ms=2000)[0] == 200
            and healthy.append(BAGS[n])
        ),
    )
    say("killed", dead, "and", len(healthy), "bags still serve")
    assert 0 < len(healthy) < len(BAGS)
    callers, ends, began = list(itertools.product(living, BAGS)), {}, time.time()

    def call(n):
        ends[callers[n]] = (
            *c.http(callers[n][0]).post("in", pattern=[callers[n][1], INT], timeout_ms=35000),
            round(time.time() - began),
        )

    waiting = threading.Thread(target=threads, args=(len(callers), call))
    waiting.start()
    time.sleep(25)
    for bag in healthy:
        c.http(living[0]).must("out", tuples=[[bag, i] for i in living])
    waiting.join()
    missed = [end for (_, bag), end in ends.items() if bag in healthy and end[0] != 200]
    say(*missed[:1], {(status, after) for status, _, after in missed})
    verdict(
        not missed,
        f"{len(missed)} of {len(healthy) * len(living)} takes on shards with a majority were ended before their tuple came, with statuses {sorted({end[0] for end in missed})}",
    )
