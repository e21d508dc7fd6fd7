"""Jobs are never dropped by a cap: "a bag that workers have claimed from cannot get a cap" (concepts.md, "Keeping only the best").
Jobs of a wide bag are claimed and finished on its parts, and the bag then narrows. A cap on it must still be refused, or it drops
the next jobs. CONTROL=1 leaves the bag wide."""

from lib import *
import base64

with Cluster() as c:
    h = c.http()
    for name in (
        f"job{i}" for i in range(8)
    ):  # One batch in 64 goes to the home, which would remember its claims.
        pattern = [name, INT, STRING]
        home = h.must("set_bag", pattern=pattern, width="wide")["shards"][0]
        time.sleep(1)
        h.must("count", pattern=pattern)
        h.must("out", tuples=[[name, i, "x" * 70] for i in range(500)], id=f"{name}-first")
        claims = [job["claim"] for job in h.must("claim", pattern=pattern, max=500)["claims"]]
        h.must("finish", claims=claims)
        assert len(claims) == 500
        if int.from_bytes(base64.urlsafe_b64decode(claims[0] + "=")[8:12], "big") != home:
            break
    if not os.environ.get("CONTROL"):
        h.must("set_bag", pattern=pattern, width="ordered")
        for _ in range(100):
            if len(h.must("bag", pattern=pattern)["shards"]) == 1:
                break
            time.sleep(0.1)
    status, reply = h.post("set_bag", pattern=pattern, keep=10, field=1)
    say("the cap was answered", status, reply)
    h.must("out", tuples=[[name, i, "x" * 70] for i in range(500, 1000)])
    left = h.must("count", pattern=pattern)["waiting"]
verdict(
    status != 200,
    f"the cap on a bag with 500 finished jobs was {'accepted' if status == 200 else 'refused'}, and {left} of the next 500 jobs are there",
)
