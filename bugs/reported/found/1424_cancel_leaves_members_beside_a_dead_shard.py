"""A request that waits for a dead shard should delay only what depends on it. Some shards of a wide bag are down, so `cancel` cannot end,
but it should remove the jobs on the others. With CONTROL=1 no node is killed."""

from placed import *
import shardline

with Cluster(nodes=5, shards=16) as c:
    replicas = layout(c)[0]
    name = name_on(c, [s for s, held in enumerate(replicas) if not held >= {3, 4}], "job", INT)
    space = shardline.connect(c.addrs[0])
    space.group([(name, n) for n in range(10)], ("last",))
    space.set_bag(name, int, width="wide")
    time.sleep(3)
    if not CONTROL:
        c.kill(3)
        c.kill(4)
    c.cli("cancel", f'("{name}", ?int)', "--timeout", "8s")
    left = c.http().post("rdp", pattern=[name, INT], timeout_ms=2000)[1].get("tuple")
    verdict(left is None, f"after the cancel, a probe of the live shards gave {left}")
