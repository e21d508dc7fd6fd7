"""Promise (docs/cluster.md): `node vouch --accept-loss` loses only the writes that the missing disk
had, and the cluster goes on; "no answer about spaces or tokens rests on [a node's copy] alone";
spaces are separate. Node 2 is away, node 0 is snapshotted, and the space `old` is made. Then node 1
is lost, node 0 comes back from its snapshot, node 2 returns, and the operator accepts the loss. A
gateway runs throughout. Two spaces are made afterwards. Right: each exists once `space create` has
succeeded, all nodes list the same spaces, and no tuple shows up in a space that it was not written
to. CONTROL=1 makes `old` before the snapshot."""

import os
import shutil
import signal
import time

from harness.cluster import INT, Cluster, verdict

with Cluster(shards=8) as c:
    c.addrs.append("127.0.0.1:8203")
    c.start(
        3,
        "--listen",
        c.addrs[3],
        "--join",
        ",".join(c.addrs[:3]),
        "--gateway-only",
        "--memory-dir",
        c.dir / "mem3",
    )
    assert c.ready()

    def space(i, *words):
        done = c.cli("space", *words, "--addr", c.addrs[i])
        assert done.returncode == 0, done.stderr
        return done.stdout.split()

    def count(i, name):
        status, reply = c.http(i).post("count", name, pattern=["job", INT], timeout_ms=5000)
        return reply["waiting"] if status == 200 else reply["error"]["code"]

    if os.environ.get("CONTROL"):
        space(0, "create", "old")
    time.sleep(1)
    c.kill(2)
    c.kill(0)
    shutil.copytree(c.folder(0), c.dir / "snapshot")
    c.start(0)
    assert c.ready(nodes=[0, 1])
    if not os.environ.get("CONTROL"):
        space(3, "create", "old")
    time.sleep(2)
    c.kill(0)
    c.kill(1)
    for entry in (c.folder(0) / "data").iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    shutil.copytree(c.dir / "snapshot", c.folder(0), dirs_exist_ok=True)
    c.start(0)
    c.start(2)
    time.sleep(3)
    vouched = c.cli("node", "vouch", c.addrs[0], "--accept-loss")
    assert vouched.returncode == 0, vouched.stderr
    assert c.ready(nodes=[0, 2, 3])
    time.sleep(3)
    space(0, "create", "new")
    time.sleep(1)
    first = count(0, "new")
    space(0, "create", "newer")
    time.sleep(1)
    wrote = c.http(3).post("out", "old", tuple=["job", 1], timeout_ms=5000)[0]
    leaked = [count(i, "new") for i in (0, 2, 3)]
    for i in 0, 2, 3:
        c.kill(i, signal.SIGTERM)
        c.start(i)
        assert c.ready(nodes=[0, 2, 3])
    time.sleep(2)
    lists = [space(i, "list") for i in (0, 2, 3)]
    verdict(
        first == 0 and leaked == [0] * 3 and lists[0] == lists[1] == lists[2],
        f"the fresh space `new` counts {first}; after an out to `old` ({wrote}) it counts {leaked} on nodes 0, 2 and the gateway; after restarts they list {lists}",
    )
