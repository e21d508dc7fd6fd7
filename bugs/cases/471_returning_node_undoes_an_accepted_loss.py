"""Promise (docs/operating.md): after `node vouch --accept-loss` the cluster goes on, and P41: requests
are answered while a majority is reachable. Snapshots of nodes 0 and 1 are taken, and both reboot twice.
A gateway is stopped. Node 2 is lost, the others go back to their snapshots, and the loss is accepted.
The cluster serves. The gateway starts. Right: it still serves. CONTROL=1 leaves the reboots out."""

import os
import shutil
import time

from harness.cluster import Cluster, verdict

with Cluster(shards=8) as c:
    c.env["SHARDLINE_ADDR"] = c.addrs[0]
    c.addrs.append(f"127.0.0.1:{int(c.addrs[0].split(':')[1]) + 3}")
    flags = ["--join", c.addrs[0], "--gateway-only", "--memory-dir", c.dir / "mem3"]
    c.start(3, "--listen", c.addrs[3], *flags)
    assert c.ready()
    time.sleep(1)
    for i in 0, 1:
        c.kill(i)
        shutil.copytree(c.folder(i), c.dir / f"snapshot{i}")
        c.start(i)
        assert c.ready()
    for i in () if os.environ.get("CONTROL") else (0, 1, 0, 1):
        c.kill(i)
        shutil.rmtree(c.dir / f"mem{i}")
        c.start(i)
        assert c.ready()
        c.status(3)
    c.http(3).must("out", tuple=["lost", 1])
    for i in 3, 2, 1, 0:
        c.kill(i)
    for i in 0, 1:
        for entry in (c.folder(i) / "data").iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        shutil.copytree(c.dir / f"snapshot{i}", c.folder(i), dirs_exist_ok=True)
        c.start(i)
    time.sleep(2)
    for i in 0, 1:
        assert c.cli("node", "vouch", c.addrs[i], "--accept-loss").returncode == 0
    time.sleep(3)
    c.http().must("out", tuple=["before", 1], timeout_ms=5000)
    c.start(3)
    time.sleep(10)
    code, _ = c.http().post("out", tuple=["after", 1], timeout_ms=10000)
    print(c.cli("status").stdout)
    leaderless = sum(not shard.get("leader") for shard in c.status()["shards"])
    for i in 0, 1:
        c.cli("node", "vouch", c.addrs[i], "--accept-loss")
    again, _ = c.http().post("rd", pattern=["before", 1], timeout_ms=10000)
    verdict(
        code == 200,
        f"after the gateway's return an out gets {code}, and {leaderless} of 8 shards have no leader; after accepting a loss again, a read gets {again}",
    )
