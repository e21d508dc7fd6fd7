"""A put is given up only if its client is silent (limits.md: "Time for which an unfinished put outlasts its client").
One program uploads 48 values of 2.25 MiB from a pool of 48 threads, over a steady link of 2.2 MB/s. That is 52 s of traffic,
and there is no fault. All must be stored within twice that time. With CONTROL=1 the pool has 4 threads."""

from lib import *
from concurrent.futures import ThreadPoolExecutor, wait
from forwarder import Forwarder
import shardline

COUNT, RATE = 48, 2.2e6
data = os.urandom(9 << 18)
needed = COUNT * len(data) / RATE
with Cluster(nodes=1, shards=8) as c:
    link = Forwarder(int(c.addrs[0].split(":")[1]) + 50, c.addrs[0], rate=RATE)
    space = shardline.connect(link.addr)
    pool, began = ThreadPoolExecutor(4 if os.environ.get("CONTROL") else COUNT), time.time()
    done, _ = wait([pool.submit(space.put, data) for _ in range(COUNT)], 2 * needed)
    took, sent = time.time() - began, link.uploaded
    stored = sum(f.exception() is None for f in done)
    listed = len(c.cli("value", "list").stdout.splitlines())
    space.close()
verdict(
    stored == COUNT,
    f"after {took:.0f} s, {stored} of {COUNT} puts had ended and {listed} values were listed; "
    f"{sent >> 20} MiB had been sent for {COUNT * len(data) >> 20} MiB of values",
)
