"""Jobs are never dropped by a cap: a bag that workers have claimed from cannot get one, and a claim on a capped bag is refused (docs/reference/concepts.md).
A cap and a claim are sent together, on 60 bags of one job each. A job whose claim succeeded must still be there after its release.
With CONTROL=1 the cap is sent after the claim's answer."""

from placed import *

with Cluster(nodes=3, shards=4) as c:
    owner, worker, both, dropped = c.http(0), c.http(1), 0, 0
    for n in range(60):
        pattern, got = [f"job{n}", INT], {}
        owner.must("out", tuple=[f"job{n}", 1])

        def act(i):
            if i:
                got["cap"] = owner.post("set_bag", pattern=pattern, keep=1, field=1)
            else:
                time.sleep(n % 6 * 0.0004)
                got["claim"] = worker.post("claim", pattern=pattern, timeout_ms=2000)

        [act(0), act(1)] if CONTROL else threads(2, act)
        if got["claim"][0] != 200:
            continue
        both += got["cap"][0] == 200
        owner.must("out", tuple=[f"job{n}", 2])
        worker.must("release", claim=got["claim"][1]["claim"])
        dropped += owner.must("rdp", pattern=[f"job{n}", 1])["tuple"] is None
    verdict(
        not dropped,
        f"in {both} of 60 bags both the claim and the cap succeeded, and {dropped} released jobs were dropped",
    )
