"""A bag that keeps its best N always holds N here, so `export --top N` must give N rows, as it does without the cap.

The export's scan hides a newcomer, and does not keep the tuple that the newcomer pushes out. CONTROL=1 sets no cap."""

import random
from lib import *
import shardline

N, PATTERN = 100000, '("result", ?int, ?float)'


def write(addrs, stop):
    with shardline.connect(addrs) as space:
        for start in range(0, 30_000_000, 500):
            if stop.is_set():
                break
            space.out_many(
                ("result", i, i + 2 * N * random.random()) for i in range(start, start + 500)
            )


with Cluster(nodes=1, shards=4) as c:
    if os.environ.get("CONTROL") != "1":
        assert c.cli("bag", "set", PATTERN, "--keep", N, "--ordered").returncode == 0
    stop = multiprocessing.Event()
    writer = multiprocessing.Process(target=write, args=(c.addrs, stop), daemon=True)
    writer.start()
    for _ in range(600):
        if c.http().must("count", pattern=["result", INT, FLOAT])["waiting"] >= N:
            break
        time.sleep(0.1)
    sizes = [len(c.cli("export", PATTERN, "--top", N).stdout.splitlines()) for _ in range(20)]
    stop.set()
    writer.join()

verdict(
    set(sizes) == {N},
    f"{sum(n != N for n in sizes)} of 20 exports had fewer than {N} rows, the shortest {min(sizes)}",
)
