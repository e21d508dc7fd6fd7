"""The fifth promise, and python.md: `try_claim` gives None only "if none is waiting or its bag is paused". Its pattern matches paused
bags, and one that is not paused and always has jobs. Each node is frozen in turn. CONTROL=1 pauses nothing."""

from common import *
import shardline

got = []
with Cluster(shards=8) as c:
    with shardline.connect(c.addrs) as space:
        space.out_many(("live", n) for n in range(100))
        for n in range(12):
            space.out(f"target{n}", n)
            if not CONTROL:
                space.pause(f"target{n}", int)
    for frozen in 0, 1, 2, 0, 1, 2:
        with shardline.connect(c.addrs[frozen - 1]) as space:
            time.sleep(2)
            c.kill(frozen, signal.SIGSTOP)
            try:
                job = space.try_claim(str, int, timeout=20)
                got.append(job and job.tuple)
            finally:
                c.kill(frozen, signal.SIGCONT)
verdict(None not in got, f"beside over 90 free jobs that are not paused, try_claim gave {got}")
