"""One request must not stall a cluster, or take its nodes far past their --memory. A refusal is right too.
A settle of 4 MiB finishes eight jobs, each of which writes a group of 262,000 tiny members.
CONTROL=1 writes the same tuples without groups."""

from wirelib import *

MEMORY, JOBS, MEMBERS = 256, 8, 262_000
last, members = pack(["last"]), pack([1]) * MEMBERS
effects = (
    last + members
    if os.environ.get("CONTROL")
    else pack({"delay_ms": 2**53 - 1}) + last + pack({"member": True}) + members
)

with Cluster("--memory", f"{MEMORY}MiB") as c:
    assert (
        c.http().call("PUT", "/v1/spaces/screen", {})[0] == 200
    )  # the bystanders use another space
    w = Wire(c.addrs[0], wait=100)
    space = w.space("screen")
    w.call(op=3, space=space, tuples=pack(["job"]) * JOBS)
    claims = w.call(op=9, space=space, pattern=pack(["job"]), max=JOBS)["claims"]
    groups = [{"end": 1, "claims": [secret], "bytes": len(effects)} for _, secret in claims]
    with Watch(c, "settle") as watch:
        try:
            answer = (
                w.call(op=20, space=space, shard=claims[0][0], groups=groups, tuples=effects * JOBS)
                or {"code": "a hang-up"}
            ).get("code", "success")
        except OSError as error:
            answer = repr(error)
        time.sleep(3)
    peak = max(c.rss("VmHWM"))

verdict(
    peak <= 1.5 * MEMORY and watch.longest < 5,
    f"{answer}; a bystander waited {watch.longest:.1f} s; {watch.elections:.0f} elections; peak {peak} MiB with --memory {MEMORY}MiB",
)
