"""P22: each space is a separate set of tuples. A cluster has had its catalog rebuilt in the last
4.5 hours. Then a loss is accepted twice from the same snapshots, and a space is made after each. A
worker of the first, which is lost, stays connected. Right: it does not take the second's tuple.
CONTROL=1 leaves out the earlier rebuild."""

import os
import shutil
import time

from harness.cluster import Cluster, verdict

import shardline

with Cluster(shards=8) as c:

    def must(*args):
        done = c.cli(*args)
        assert done.returncode == 0, (args, done.stderr)

    def take_snapshots():
        for i in 0, 1:
            c.kill(i)
            shutil.rmtree(c.dir / f"snapshot{i}", ignore_errors=True)
            shutil.copytree(c.folder(i), c.dir / f"snapshot{i}")
            c.start(i)
            assert c.ready(nodes=[0, 1])

    def go_back():
        c.kill(0)
        c.kill(1)
        for i in 0, 1:
            for entry in (c.folder(i) / "data").iterdir():
                shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
            shutil.copytree(c.dir / f"snapshot{i}", c.folder(i), dirs_exist_ok=True)
            c.start(i)
        time.sleep(3)
        for i in 0, 1:
            must("node", "vouch", c.addrs[i], "--accept-loss")
        time.sleep(3)

    def create(name):
        must("space", "create", name)
        print(c.http().call("GET", "/v1/spaces")[1], flush=True)

    c.env["SHARDLINE_ADDR"] = c.addrs[0]
    take_snapshots()
    c.kill(2)
    if not os.environ.get("CONTROL"):
        go_back()
        take_snapshots()
    go_back()
    create("first")
    with shardline.connect(c.addrs[:2]) as client:
        first = client.space("first")
        assert first.try_take("job", str, timeout=10) is None
        go_back()
        create("second")
        must("out", '("job", "of second")', "--space", "second")
        try:
            got = first.try_take("job", str, timeout=20)
        except shardline.NoSpace as gone:
            got = gone
    left = c.cli("rdp", '("job", ?string)', "--space", "second")
verdict(
    left.returncode == 0, f"a take in first got {got!r}, and second has {left.stdout.strip()!r}"
)
