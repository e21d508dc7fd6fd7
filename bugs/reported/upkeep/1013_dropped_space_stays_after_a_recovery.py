"""A space that was dropped before a recovery, and that the recovered catalog knows to be gone, must not stay on the disks and in backups.
CONTROL=1 drops it before node 2 goes down."""

from lib import *

with Cluster("--memory", "256MiB", nodes=4, shards=16) as c:
    h = c.http(3)
    for _ in range(200):  # The fourth node must have its share of the replicas.
        if all(
            sum(addr in shard["replicas"] for shard in c.status()["shards"]) >= 11
            for addr in c.addrs
        ):
            break
        time.sleep(0.1)
    assert h.call("PUT", "/v1/spaces/old", {"keys": {"row": 1}})[0] == 200
    for first in range(0, 20_000, 1000):
        h.must(
            "out",
            "old",
            tuples=[["row", n, os.urandom(500).hex()] for n in range(first, first + 1000)],
        )
    time.sleep(1)

    def drop():
        assert c.cli("space", "drop", "old").returncode == 0

    if os.environ.get("CONTROL"):
        drop()
        time.sleep(1)
    c.kill(2, signal.SIGTERM)
    if not os.environ.get("CONTROL"):
        drop()
    time.sleep(1)
    for i in 0, 1:
        c.kill(i)
        shutil.rmtree(c.folder(i))
    c.start(2)
    time.sleep(2)
    r = c.cli("recover", "--accept-loss", "--addr", c.addrs[3])
    assert r.returncode == 0, r
    for i in 0, 1:
        c.start(
            i,
            "--listen",
            c.addrs[i],
            "--memory-dir",
            c.dir / f"new{i}",
            "--join",
            c.addrs[3],
            *c.flags,
        )
    assert c.ready(60)

    for n in range(6):
        time.sleep(5)
        backup = json.loads(c.cli("backup", c.dir / f"backup{n}", "--json").stdout)
        if backup["bytes"] < 500_000:
            break
    spaces = {space["name"]: space["bytes"] for space in h.call("GET", "/v1/spaces")[1]["spaces"]}
    say("dropping it again:", c.cli("space", "drop", "old").stderr.strip())
    verdict(
        backup["bytes"] < 500_000,
        f"the spaces and their sizes are {spaces}, and a backup has {backup['bytes']} bytes",
    )
