"""A last job "appears a moment after the last member's finish". The disk of its shard is nearly full, and has refused the result of
an unrelated job on the members' shard. The members' reports wait behind that result. With CONTROL=1 there is no such result."""

from placed import *

own_namespaces()
disk = Path(tempfile.mkdtemp(dir=os.environ.get("STRESS_DIR")))
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m,mode=700", "small", disk], check=True)
with Cluster(nodes=5, shards=16, dirs={0: disk / "node"}) as c:
    h, (nodes, _) = c.http(1), layout(c)
    sound, full = (
        next(s for s, held in enumerate(nodes) if (0 in held) == on_it) for on_it in (False, True)
    )
    member, other = (name_on(c, {sound}, name, INT) for name in ("job", "other"))
    last, result = (name_on(c, {full}, name, INT) for name in ("last", "result"))
    h.must("out", tuples=[[member, 0]], then=[last, 0])
    h.must("out", tuple=[other, 0])
    with open(disk / "fill", "wb") as f:
        os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(disk).free - (70 << 20))
    assert until(lambda: h.post("out", tuple=[result, -1])[0] == 429, 10)
    if not CONTROL:
        claim = h.must("claim", pattern=[other, INT])["claim"]
        h.post("finish", claim=claim, tuples=[[result, 0]], timeout_ms=2000)
    h.must("finish", claim=h.must("claim", pattern=[member, INT])["claim"])
    claimed = h.post("claim", pattern=[last, INT], timeout_ms=10000)
    verdict(claimed[0] == 200, f"the only member is finished; claim of the last job: {claimed}")
