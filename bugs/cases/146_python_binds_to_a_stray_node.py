"""After a restore on the same hosts, a host that was down comes back and starts its folder of the
old cluster. The new cluster runs on two of the old hosts and a new one, and clients still have the
three old addresses. The lone old node can serve nothing, so every Python client must end up on the
new cluster, as Go clients do. CONTROL=1 leaves that host down."""

import collections
import os
import threading
import time

from harness.cluster import Cluster, verdict

import shardline

with Cluster(shards=8) as old:
    assert old.cli("backup", old.dir / "backup").returncode == 0
    for i in range(3):
        old.kill(i)
    assert old.cli("restore", old.dir / "backup", "--data", old.dir / "new0").returncode == 0
    old.addrs.append("127.0.0.1:8203")
    for new, i in ((10, 0), (11, 1), (13, 3)):
        old.dirs[new] = old.dir / f"new{i}"
        old.start(
            new,
            "--listen",
            old.addrs[i],
            "--join",
            old.addrs[0],
            "--memory-dir",
            old.dir / f"mem{i}",
        )
    assert old.ready(30, [0, 1, 3])
    if not os.environ.get("CONTROL"):
        old.start(2)
    time.sleep(3)
    ends = []

    def worker(i):
        try:
            with shardline.connect(",".join(old.addrs[:3])) as space:
                space.out("n", i)
                ends.append("done")
        except shardline.ShardlineError as error:
            ends.append(repr(error))

    for i in range(30):
        threading.Thread(target=worker, args=(i,), daemon=True).start()
    end = time.time() + 60
    while len(ends) < 30 and time.time() < end:
        time.sleep(0.2)
    ends = list(ends)
    print(collections.Counter(ends))
    verdict(
        ends.count("done") == 30,
        f"{ends.count('done')} of 30 Python clients wrote their tuple within 60 s, {30 - len(ends)} still wait, and {len(ends) - ends.count('done')} raised",
    )
