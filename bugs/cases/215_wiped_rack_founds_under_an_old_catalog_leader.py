"""A cluster of an earlier release began as a, b and c, with the manual's flags, and has grown by
three nodes. The first rack is switched off for longer than --rebuild-after, and is reinstalled with
this release. Its nodes start from empty folders with their usual flags, a with its --found. Right:
it "never founds if a cluster calls it or one of those nodes as its member", so no probe says "none"
for a stored tuple. CONTROL=1 starts from a cluster of this release."""

import os
import shutil
import subprocess
import time

from harness.cluster import BIN, INT, Cluster, verdict
from harness.release import released_program

first = BIN if os.environ.get("CONTROL") else released_program("0.3")
with Cluster(
    "--zone", "rack1", "--rebuild-after", "3s", shards=8, bins=dict.fromkeys(range(6), first)
) as c:
    for i in 3, 4, 5:
        c.addrs.append(f"127.0.0.1:{8200 + i}")
        c.start(
            i,
            "--listen",
            c.addrs[i],
            "--join",
            ",".join(c.addrs[:2]),
            "--zone",
            f"rack{i - 1}",
            "--rebuild-after",
            "3s",
            "--memory-dir",
            c.dir / f"mem{i}",
        )
    assert c.ready()
    c.http().must("out", tuple=["job", 1])
    time.sleep(10)
    for i in range(3):
        c.kill(i)
        shutil.rmtree(c.folder(i))
        shutil.rmtree(c.dir / f"mem{i}")
    time.sleep(15)
    assert c.http(3).must("rdp", pattern=["job", INT])["tuple"] == ["job", 1]
    for i in range(3):
        c.procs[i] = subprocess.Popen([BIN, *c.procs[i].args[1:]], stderr=subprocess.DEVNULL)
    time.sleep(10)
    clusters = {c.status(i).get("cluster") for i in range(6)} - {None}
    codes = [c.cli("rdp", '("job", ?int)', "--timeout", "5s").returncode for _ in range(30)]
    verdict(
        len(clusters) == 1 and 1 not in codes,
        f"the six addresses belong to {len(clusters)} clusters, and {codes.count(1)} of 30 probes say that the stored tuple is not there",
    )
