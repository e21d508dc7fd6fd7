"""A node keeps within its --memory while workers wait out an outage (cluster.md, "Memory"; troubleshooting.md).
Two of five nodes die, which stops the shard of the results and not that of the jobs. The others have --memory 192MiB.
One asyncio program has 16,000 jobs whose finishes wait for that shard, and one task that waits to take a result.
It then does nothing at all for 100 s. With CONTROL=1 it has no such task, and so is not sent from node to node."""

from outage import *
import asyncio
from shardline import aio

MEMORY, ALLOWED, SECONDS = 192, 256, 100


async def main(c):
    healthy = healthy_shards(c)
    job, result = (
        name_on(c, healthy, "default", "job", INT),
        name_on(c, set(range(20)) - healthy, "default", "result", INT, FLOAT),
    )
    space = await aio.connect([c.addrs[i] for i in LIVE])
    await space.out_many([(job, n) for n in range(16_000)])
    jobs = await asyncio.gather(*(space.claim(job, int) for _ in range(16_000)))
    for i in DEAD:
        c.kill(i)
    await asyncio.sleep(3)
    for j in jobs:
        j.out(result, j.tuple[1], -7.5)
    tasks = [asyncio.create_task(j.finish()) for j in jobs]
    if not CONTROL:
        tasks.append(asyncio.create_task(space.take(result, int, float)))
    for second in range(1, SECONDS + 1):
        await asyncio.sleep(1)
        if second % 10 == 0:
            say(
                f"after {second} s: RSS {c.rss()[:3]} MiB; {sum(t.done() for t in tasks)} calls have ended"
            )
        if max(c.rss()) > 3 * MEMORY:
            break
    return second, max(c.rss("VmHWM"))


with five_nodes("--memory", f"{MEMORY}MiB") as c:
    seconds, peak = asyncio.new_event_loop().run_until_complete(main(c))
print(
    f"after {seconds} s of an outage, a node with --memory {MEMORY}MiB has peaked at {peak} MiB",
    flush=True,
)
os._exit(0 if peak <= ALLOWED else 1)
