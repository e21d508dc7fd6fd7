"""Promise (docs/cluster.md): if most of the catalog's disks are gone, `node rebuild-catalog
--accept-loss` starts the catalog again on the nodes that answer. Node 0 once started from an old
snapshot, and has long caught up with the other two. Then those two are lost, and the operator
rebuilds the catalog. Right: the command succeeds, and a space can be made. CONTROL=1 restarts node
0 once more after it has caught up. VOUCH=1 tries the ways out afterwards."""

import os
import shutil
import time

from harness.cluster import Cluster, say, verdict

with Cluster(shards=8) as c:
    c.kill(0)
    shutil.copytree(c.folder(0), c.dir / "snapshot")
    c.start(0)
    assert c.ready()
    for n in range(20):
        c.http().must("out", tuple=[f"bag{n}", 1])
    c.kill(0)
    for entry in (c.folder(0) / "data").iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    shutil.copytree(c.dir / "snapshot", c.folder(0), dirs_exist_ok=True)
    c.start(0)
    assert c.ready()
    time.sleep(4)
    assert "unvouched" not in c.cli("status").stdout
    if os.environ.get("CONTROL"):
        c.kill(0)
        c.start(0)
        assert c.ready()
    c.kill(1)
    c.kill(2)
    time.sleep(3)
    rebuilt = c.cli("node", "rebuild-catalog", "--accept-loss")
    made = c.cli("space", "create", "after", "--timeout", "5s")
    if os.environ.get("VOUCH"):
        say(c.cli("status").stdout)
        for words in (
            ["rebuild-catalog", "--accept-loss"],
            ["vouch", c.addrs[0]],
            ["vouch", c.addrs[0], "--accept-loss"],
        ):
            tried = c.cli("node", *words)
            say(words, tried.returncode, tried.stderr)
        say(c.cli("space", "create", "after", "--timeout", "5s").returncode)
    verdict(
        rebuilt.returncode == made.returncode == 0,
        f"rebuild-catalog exits {rebuilt.returncode} ({rebuilt.stderr.strip()}), and space create {made.returncode}",
    )
