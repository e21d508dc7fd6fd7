"""An election adds at most a second, or a twentieth, to a lease, unless the new leader has just restarted (G20, G22).
64 jobs are claimed for 60 s and never renewed. After 45 s a node is added and another drained. No node restarts or fails.
All must be back after 80 s, which allows for six elections of each shard. With CONTROL=1 the members stay."""

from lib import *

with Cluster(shards=16) as c:
    h = c.http(2)
    for i in range(64):
        h.must("out", tuple=[f"job{i}", i])
        h.must("claim", pattern=[f"job{i}", INT], lease_ms=60000)
    began = time.time()
    time.sleep(45)
    if not os.environ.get("CONTROL"):
        c.addrs.append("127.0.0.1:8290")
        c.start(3, "--listen", c.addrs[3], "--memory-dir", c.dir / "mem3", "--join", c.addrs[1])
        assert c.ready()
        assert c.cli("node", "drain", c.addrs[0]).returncode == 0
    back = []
    while len(back) < 64 and time.time() < began + 120:
        if h.post("in", pattern=[STRING, INT], timeout_ms=1000)[0] == 200:
            back.append(round(time.time() - began))
    late = 64 - sum(t <= 80 for t in back)
    verdict(
        not late,
        f"{late} of 64 jobs with a lease of 60 s were late; they came back after {sorted(set(back))} s",
    )
