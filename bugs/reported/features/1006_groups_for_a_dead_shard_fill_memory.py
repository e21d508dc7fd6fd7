"""A node keeps within its --memory, and writes for a shard that is down wait in their library once their share is full (cluster.md, "Memory").
Two of five nodes are dead, which stops the members' shard and not the last jobs'. A program writes 300 groups of 2 MB from 300 threads.
The other nodes have --memory 256MiB. With CONTROL=1 the same members are written with out_many."""

from lib import *
import shardline


def holders(c):
    return [{c.addrs.index(a) for a in shard["replicas"]} for shard in c.status()["shards"]]


with Cluster("--memory", "256MiB", "--rebuild-after", "1h", nodes=5, shards=20) as c:
    for _ in range(15):
        placed = holders(c)
        time.sleep(2)
        if placed == holders(c):
            break
    h = c.http()
    home = lambda *pattern: placed[h.must("bag", pattern=pattern)["shards"][0]]
    dead = set(sorted(home("relax", INT, {"any": "bytes"}))[-2:])
    last = next(
        name for name in (f"choose{n}" for n in range(99)) if len(home(name, INT) & dead) < 2
    )
    space = shardline.connect([a for i, a in enumerate(c.addrs) if i not in dead])
    space.out("hello")
    for i in dead:
        c.kill(i)
    time.sleep(3)
    members = [("relax", n, os.urandom(20_000)) for n in range(100)]

    def write(n):
        try:
            space.out_many(members) if os.environ.get("CONTROL") else space.group(
                members, then=(last, n)
            )
        except shardline.ShardlineError:
            pass

    for n in range(300):
        threading.Thread(target=write, args=(n,), daemon=True).start()
        time.sleep(0.05)
    time.sleep(10)
    peak = max(c.rss("VmHWM"))
    space.close()
verdict(peak <= 320, f"a node with --memory 256MiB peaked at {peak} MiB")
