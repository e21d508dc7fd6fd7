"""Promise (docs/operating.md): `node vouch --accept-loss` gives up the missing disk's writes, and
the shard goes on. This is the story of 348 three times over, with node 1 replaced after each. The
third time, node 0 comes back from the same snapshot as the second time. Right: every shard serves
through the gateway, which runs throughout. CONTROL=1 takes a fresh snapshot each time."""

import os
import shutil
import time

from harness.cluster import INT, Cluster, threads, verdict

BAGS = [f"bag{n}" for n in range(30)]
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

    def served(i):
        good = []
        threads(
            len(BAGS),
            lambda n: good.append(
                c.http(i).post("count", pattern=[BAGS[n], INT], timeout_ms=3000)[0] == 200
            ),
        )
        return sum(good)

    def lose(snapshot):
        c.kill(2)
        c.kill(0)
        if not snapshot.exists():
            shutil.copytree(c.folder(0), snapshot)
        c.start(0)
        for i in 1, 0, 1, 0:
            assert c.ready(nodes=[0, 1])
            c.kill(i)
            c.start(i)
            time.sleep(1)
        assert c.ready(nodes=[0, 1]) and served(3) == len(BAGS)
        time.sleep(2)
        c.kill(0)
        c.kill(1)
        for entry in (c.folder(0) / "data").iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        shutil.copytree(snapshot, c.folder(0), dirs_exist_ok=True)
        c.start(0)
        c.start(2)
        time.sleep(3)
        vouched = c.cli("node", "vouch", c.addrs[0], "--accept-loss")
        assert vouched.returncode == 0, vouched.stderr
        assert c.ready(nodes=[0, 2])

    def replace():
        shutil.rmtree(c.folder(1))
        shutil.rmtree(c.dir / "mem1")
        c.start(1, "--listen", c.addrs[1], "--memory-dir", c.dir / "mem1", "--join", c.addrs[0])
        assert c.ready()
        time.sleep(5)

    lose(c.dir / "first")
    replace()
    lose(c.dir / "second")
    replace()
    lose(c.dir / ("third" if os.environ.get("CONTROL") else "second"))
    time.sleep(10)
    counts = [served(i) for i in (0, 2, 3)]
    verdict(
        counts == [len(BAGS)] * 3,
        f"of {len(BAGS)} bags, nodes 0 and 2 and the gateway serve {counts}",
    )
