"""Promise (docs/cluster.md): after `node vouch --accept-loss`, a shard "keeps what its best
remaining replica has". Node 2 is down, and nodes 3 and 4 have taken its place. Then node 1's disk
is lost, node 0 comes back from an earlier snapshot, node 2 returns, and the loss is accepted while
node 4 is stopped. Node 4 starts again. Right: with every node but one up, every bag takes writes,
at the latest after a second vouch. CONTROL=1 starts node 4 before the vouch."""

import os
import shutil
import subprocess
import time

from harness.cluster import Cluster, threads, verdict

BAGS = [f"bag{n}" for n in range(100)]
with Cluster(shards=32) as c:
    c.env["SHARDLINE_ADDR"] = c.addrs[0]

    def written():
        good = []
        threads(
            len(BAGS),
            lambda n: good.append(
                c.http().post("out", tuple=[BAGS[n], 1], timeout_ms=3000)[0] == 200
            ),
        )
        return sum(good)

    def accept_loss(i):
        vouched = c.cli("node", "vouch", c.addrs[i], "--accept-loss")
        assert vouched.returncode == 0, vouched.stderr

    written()
    time.sleep(1)
    c.kill(2)
    c.kill(0)
    shutil.copytree(c.folder(0), c.dir / "snapshot")
    c.start(0)
    assert c.ready(nodes=[0, 1])
    written()
    for i in 3, 4:
        c.addrs.append(f"127.0.0.1:{int(c.addrs[0].split(':')[1]) + i}")
        c.start(i, "--listen", c.addrs[i], "--join", c.addrs[0], "--memory-dir", c.dir / f"mem{i}")
        time.sleep(2)
    drain = c.spawn("node", "drain", c.addrs[2], stderr=subprocess.DEVNULL)
    while any(c.addrs[2] in s["replicas"] for s in c.status()["shards"]):
        pass
    drain.kill()
    c.procs[1].kill()
    c.kill(0)
    c.kill(1)
    c.kill(4)
    for entry in (c.folder(0) / "data").iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    shutil.copytree(c.dir / "snapshot", c.folder(0), dirs_exist_ok=True)
    if os.environ.get("CONTROL"):
        c.start(4)
    c.start(0)
    c.start(2)
    time.sleep(4)
    accept_loss(0)
    time.sleep(4)
    if not os.environ.get("CONTROL"):
        c.start(4)
    time.sleep(6)
    first = written()
    accept_loss(0)
    accept_loss(4)
    time.sleep(6)
    good = written()
    verdict(
        good == len(BAGS),
        f"{first} of {len(BAGS)} bags take a write, and {good} after more vouches; {sum(not s.get('leader') for s in c.status()['shards'])} of 32 shards have no leader",
    )
