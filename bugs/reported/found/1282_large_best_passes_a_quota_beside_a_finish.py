"""A space refuses a write that takes it over a tenth past its quota, and "an outage never lifts a quota" (concepts.md, "Quotas").
In a wide bag, clients offer tuples of 500 kB with keep_max and a small `initial`, to a space whose quota is 100 kB. At that moment, a job
finishes with a small keep_max of the same pattern. No large tuple may be stored. CONTROL=1 gives the finishes other patterns."""

from placed import *

with Cluster(shards=8) as c:
    h, stored = c.http(), []
    assert h.call("PATCH", "/v1/spaces/default", {"max_bytes": 100_000})[0] == 200
    h.must("set_bag", pattern=["best", INT, INT, STRING], width="wide")
    h.must("out", tuples=[["job", i] for i in range(200)])
    claims = [
        each["claim"]
        for each in h.must("claim", pattern=["job", INT], max=200, lease_ms=120_000)["claims"]
    ]
    time.sleep(2)
    best = lambda key, score, text: dict(
        kind="keep_max",
        pattern=["best", key, INT, STRING],
        field=2,
        tuple=["best", key, score, text],
        initial=["best", key, 0, ""],
    )
    links = [c.http(0), c.http(0)]
    for key, claim in enumerate(claims):

        def send(k):
            if k:
                time.sleep(key % 20 / 1000)
                links[k].must("finish", claim=claim, updates=[best(key + 1000 * CONTROL, 1, "")])
            elif links[k].post("update", **best(key, 2, "x" * 500_000))[0] == 200:
                stored.append(key)

        threads(2, send)
    time.sleep(3)
    verdict(
        not stored,
        f"{len(stored)} of {len(claims)} updates of 500 kB were stored; the space holds {size(c, 0)} bytes, with a quota of 100000",
    )
