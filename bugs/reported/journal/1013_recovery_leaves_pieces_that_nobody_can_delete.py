"""A space's size is that of its tuples and values, and deleting a value frees its room (docs/reference/concepts.md, guarantees.md).
After a recovery, the owner deletes every value that is listed. The space has no tuple either, so its size must fall to nothing.
With CONTROL=1 the same recovery loses no write."""

from placed import *

with Cluster(nodes=5, shards=8) as c:
    loss, h = Loss(c, lagging=not CONTROL), c.http(3)
    with loss:
        for n in range(40):
            assert h.call("POST", "/v1/spaces/default/values", os.urandom(2 << 20))[0] == 200
    for ref in re.findall(r"value-\S{80}", c.cli("value", "list").stdout):
        assert h.call("DELETE", f"/v1/values/{ref}")[0] == 200
    assert "value-" not in c.cli("value", "list").stdout
    freed = until(lambda: size(c, 3) < 10_000, 50, 1)
    assert c.cli("space", "set", "default", "--max-bytes", "1MiB").returncode == 0
    status, _ = c.http(3).post("out", tuple=["job", 1])
    verdict(
        freed,
        f"a space with no tuple and no value holds {size(c, 3) / 2**20:.1f} MiB, and under a quota of 1 MiB an out gets {status}",
    )
