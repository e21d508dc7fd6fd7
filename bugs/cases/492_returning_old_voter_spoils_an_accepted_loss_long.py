"""Promise (docs/cluster.md): after `node vouch --accept-loss` the shards go on, and P41: requests are
answered while a majority is reachable. Snapshots of nodes 0 and 1 are taken. Node 2 dies, and node 3 replaces it.
A gateway runs throughout. Node 3 is lost for good, and 0 and 1 go back to their snapshots. The operator
starts node 2, which still has its disk, and accepts the loss. Right: 30 s later all shards take writes,
also without node 0. It is a race, so there are up to twelve clusters. CONTROL=1 has no gateway,
so that nobody keeps the lost time's catalog."""

import os
import shutil
import time

from harness.cluster import Cluster, verdict

CONTROL = os.environ.get("CONTROL")
RUNNING = (0, 1, 2) if CONTROL else (0, 1, 2, 4)


def refused(c, i):
    """How many of 30 bags take no write through node i."""
    return sum(
        c.http(i).post("out", tuple=[f"b{b}", 3], timeout_ms=700)[0] != 200 for b in range(30)
    )


for trial in range(12):
    with Cluster("--rebuild-after", "3s", shards=16) as c:
        c.env["SHARDLINE_ADDR"] = c.addrs[0]

        def add(*flags):
            i = len(c.addrs)
            c.addrs.append(f"127.0.0.1:{int(c.addrs[0].split(':')[1]) + i}")
            place = ["--listen", c.addrs[i], "--memory-dir", c.dir / f"mem{i}"]
            c.start(i, *place, "--join", c.addrs[0], *c.flags, *flags)

        def accept_loss():
            for i in 0, 1:
                assert c.cli("node", "vouch", c.addrs[i], "--accept-loss").returncode == 0

        c.http().must("out", tuples=[[f"b{b}", 1] for b in range(60)])
        time.sleep(1)
        for i in 0, 1:
            c.kill(i)
            shutil.copytree(c.folder(i), c.dir / f"snapshot{i}")
            c.start(i)
            assert c.ready()
        c.kill(2)
        add()
        assert c.ready(60, [0, 1, 3])
        if not CONTROL:
            add("--gateway-only")
        time.sleep(2)
        c.http().must("out", tuples=[[f"b{b}", 2] for b in range(60)])
        for i in 3, 1, 0:
            c.kill(i)
        for i in 0, 1:
            for entry in (c.folder(i) / "data").iterdir():
                shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
            shutil.copytree(c.dir / f"snapshot{i}", c.folder(i), dirs_exist_ok=True)
            c.start(i)
        time.sleep(2)
        c.start(2)
        time.sleep(2)
        accept_loss()
        time.sleep(4)
        if not any(0 < shard["term"] < 1000 for shard in c.status()["shards"]) and trial < 11:
            continue  # every shard has skipped its terms, so the race was not met
        time.sleep(30)
        first = [refused(c, i) for i in RUNNING]
        ready = [c.http(i).call("GET", "/readyz")[0] for i in RUNNING]
        accept_loss()
        time.sleep(3)
        again = refused(c, 0)
        for i in RUNNING:
            c.kill(i)
        for i in RUNNING:
            c.start(i)
        time.sleep(20)
        restarted = refused(c, 1)
        c.kill(0)
        time.sleep(3)
        leaderless = sum(not shard["leader"] for shard in c.status(1)["shards"])
        verdict(
            not any(first) and not leaderless,
            f"cluster {trial + 1}: of 30 bags, {first} take no write through each node, and /readyz is {ready}; after a second accepted loss {again}, "
            f"and after a restart of all {restarted}; without node 0, {leaderless} of 16 shards then have no leader",
        )
