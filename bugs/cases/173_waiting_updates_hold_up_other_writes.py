"""Past an eighth of `--memory`, writes for a silent shard end as `outcome_unknown`, so that the
node goes on serving the others. An update is such a write. Two of five nodes of 256 MiB die, and
700 callers each `set` a checkpoint of 1 MB on a shard that has lost its majority. An `out` of 200
KB to a healthy shard must still be answered within 5 s. CONTROL=1 writes the checkpoints with
`out`."""

import os
import threading
import time

from harness.cluster import BUG_SHOWN, INT, STRING, Cluster, threads

import shardline

CONTROL, CALLERS, STATE = bool(os.environ.get("CONTROL")), 700, "x" * 1_000_000

with Cluster("--memory", "256MiB", nodes=5, shards=16) as c:
    end = time.time() + 60  # until every node has its share of the replicas
    while time.time() < end and not all(c.metric(i, "shardline_replicas") >= 9 for i in range(5)):
        time.sleep(0.5)
    time.sleep(3)
    spaces = [shardline.connect(c.addrs[0]) for _ in range(CALLERS)]
    for space in spaces:
        space.count("warm")
    c.kill(3)
    c.kill(4)
    time.sleep(4)
    state, endings = {}, []

    def look(i):
        state[i] = (
            c.http(0).post("rdp", pattern=[f"bag{i}", INT, STRING], timeout_ms=2000)[0] == 200
        )

    threads(60, look)
    healthy, bag = (
        next(f"bag{i}" for i in sorted(state) if state[i] == up) for up in (True, False)
    )

    def write(n):
        time.sleep(n * 0.03)
        try:
            spaces[n % len(spaces)].out(bag, n, STATE) if CONTROL else spaces[
                n % len(spaces)
            ].update(shardline.set((bag, n, str), (bag, n, STATE)))
        except shardline.ShardlineError as e:
            endings.append(e.code)

    threading.Thread(target=threads, args=(CALLERS, write), daemon=True).start()
    time.sleep(30)
    waits = []

    def probe(node):
        for _ in range(3):
            began = time.time()
            c.http(node, 30).post("out", tuple=[healthy, 1, "y" * 200_000])
            waits.append(time.time() - began)

    threads(3, probe)
    print(
        f"an out to a healthy shard took up to {max(waits):.1f} s; {endings.count('outcome_unknown')} of {CALLERS} waiting writes were turned away",
        flush=True,
    )
os._exit(BUG_SHOWN if max(waits) > 5 else 0)  # the library is still waiting
