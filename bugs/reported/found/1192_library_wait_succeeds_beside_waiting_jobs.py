"""With three jobs waiting, HTTP's `wait` does not succeed on a misspelt name."""

from harness.cluster import Cluster, verdict

with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", n] for n in range(3)])
    status, _ = c.http().post("wait", pattern=["jbo", {"any": "int"}], timeout_ms=2000)
    verdict(status != 200, f"beside 3 waiting jobs, a wait for a misspelt name gave {status}")
