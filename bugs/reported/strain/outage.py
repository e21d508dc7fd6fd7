"""Shared by these cases: five nodes, of which two die, so that some shards lose their majority and the rest go on."""

from wirelib import *

CONTROL = bool(os.environ.get("CONTROL"))
DEAD, LIVE = (3, 4), (0, 1, 2)


def five_nodes(*flags):
    return Cluster("--rebuild-after", "1h", *flags, nodes=5, shards=20)


def healthy_shards(c):
    """Returns the shards that will keep their majority, once the replicas have stopped moving."""
    look = lambda: [{c.addrs.index(a) for a in s["replicas"]} for s in c.status()["shards"]]
    for _ in range(15):
        holders = look()
        time.sleep(2)
        if holders == look():
            return {s for s, nodes in enumerate(holders) if len(nodes & set(DEAD)) < 2}
    raise RuntimeError("the shards did not settle")


def home_of(c, space, *pattern):
    return c.http().must("bag", space, pattern=pattern)["shards"][0]


def name_on(c, shards, space, prefix, *types):
    """Returns a first field whose bag has its home on one of these shards."""
    return next(
        name
        for name in (f"{prefix}{n}" for n in range(999))
        if home_of(c, space, name, *types) in shards
    )


def code_of(answer):
    return "ok" if answer[0] == 200 else answer[1]["error"]["code"] if answer[0] else "no answer"
