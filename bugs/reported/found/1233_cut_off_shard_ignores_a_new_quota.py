"""Needs root and nft. "An outage never lifts a quota" (docs/reference/concepts.md). A shard is cut off from the catalog while a quota of 1 MiB is set.
Either that must not succeed, or that shard must not take 10 MB. With CONTROL=1 nothing is cut."""

from placed import *

own_namespaces()
with on_own_hosts(Cluster(nodes=5, shards=16)) as c:
    replicas = layout(c)[0]
    name = name_on(
        c, [s for s, held in enumerate(replicas) if held >= {0, 1}], "job", {"any": "string"}
    )
    if not CONTROL:
        nft(
            "ip saddr 127.0.1.1-127.0.1.2 ip daddr 127.0.1.3-127.0.1.5 drop",
            "ip daddr 127.0.1.1-127.0.1.2 ip saddr 127.0.1.3-127.0.1.5 drop",
        )
    time.sleep(3)
    status, _ = c.http(2).call("PATCH", "/v1/spaces/default", {"max_bytes": 1 << 20})
    h = c.http(0)
    stored = sum(
        h.post("out", tuple=[name, "x" * 500_000], timeout_ms=1000)[0] == 200 for _ in range(20)
    )
    verdict(
        status != 200 or stored < 20,
        f"setting the quota gave {status}, and then {stored / 2} MB were stored",
    )
