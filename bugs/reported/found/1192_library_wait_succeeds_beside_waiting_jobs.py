"""With three jobs waiting, HTTP's `wait` does not succeed on a misspelt name or a wrong type."""

from harness.cluster import Cluster, verdict

with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", n] for n in range(3)])
    succeeded = [
        pattern
        for pattern in (["jbo", {"any": "int"}], ["job", {"any": "float"}])
        if c.http().post("wait", pattern=pattern, timeout_ms=2000)[0] == 200
    ]
    verdict(not succeeded, f"these waits succeeded beside 3 waiting jobs: {succeeded}")
