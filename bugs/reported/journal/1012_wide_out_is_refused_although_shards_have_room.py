"""Needs root. A wide bag "can use the processors and disks of every server" (docs/reference/concepts.md). One disk of five is full, and has a replica of the bag's home.
Small outs must go to the shards that have room. With CONTROL=1 the home is on other nodes."""

from placed import *

own_namespaces()
import shardline

disk = Path(tempfile.mkdtemp(dir=os.environ.get("STRESS_DIR")))
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", disk], check=True)
with Cluster("--log-size", "32MiB", nodes=5, shards=8, dirs={4: disk / "node"}) as c:
    nodes, _ = layout(c)
    name = name_on(c, [s for s in range(8) if (4 in nodes[s]) != CONTROL], "result", STRING)
    space = shardline.connect(c.addrs[0])
    space.set_bag(name, str, width="wide")
    time.sleep(2)
    for n in range(20):
        space.out(name, "x" * 20_000)
    with open(disk / "other", "wb") as other:
        os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - (100 << 20))
    time.sleep(5)
    refused = 0
    for n in range(200):
        try:
            space.out(name, "x" * 20_000, timeout=5)
        except shardline.DiskFull:
            refused += 1
    roomy = sum(4 not in held for held in layout(c)[0])
    verdict(
        refused == 0,
        f"{refused} of 200 outs were refused with disk_full, while {roomy} of the bag's 8 shards had room",
    )
