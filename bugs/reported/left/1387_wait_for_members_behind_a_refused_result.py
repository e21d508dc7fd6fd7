"""A wait for a group's members ends once they are finished. The disk of the last job's shard is nearly full, and has refused the result of
an unrelated job on the members' shard. The members' reports stay in the outbox behind that result. With CONTROL=1 there is no such result."""

import signal

from placed import *

own_namespaces()
disk = Path(tempfile.mkdtemp(dir=os.environ.get("STRESS_DIR")))
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m,mode=700", "small", disk], check=True)
with Cluster(nodes=5, shards=16, dirs={0: disk / "node"}) as c:
    nodes, _ = layout(c)
    full, sound = next(
        (s, t) for s, a in enumerate(nodes) for t, b in enumerate(nodes) if a - b == {0}
    )
    h = c.http(min(nodes[full] - {0}))
    member, other = (name_on(c, {sound}, name, INT) for name in ("job", "other"))
    last, result = (name_on(c, {full}, name, INT) for name in ("last", "result"))
    h.must("out", tuples=[[member, 0]], then=[last, 0])
    h.must("out", tuple=[other, 0])
    for spare in set(range(5)) - nodes[full]:  # Otherwise the replica moves off the full disk.
        c.kill(spare, signal.SIGTERM)
    with open(disk / "fill", "wb") as f:
        os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(disk).free - (70 << 20))
    assert until(lambda: h.post("out", tuple=[result, -1])[0] == 429, 10)
    if not CONTROL:
        claim = h.must("claim", pattern=[other, INT])["claim"]
        h.post("finish", claim=claim, tuples=[[result, 0]], timeout_ms=2000)
    h.must("finish", claim=h.must("claim", pattern=[member, INT])["claim"])
    claimed = h.post("claim", pattern=[last, INT], timeout_ms=10000)
    assert claimed[0] == 200, claimed
    waited = h.post("wait", pattern=[member, INT], timeout_ms=10000)
    verdict(waited[0] == 200, f"the only member is finished; a wait for it: {waited}")
