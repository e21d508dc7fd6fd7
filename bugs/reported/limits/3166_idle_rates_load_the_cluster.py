"""A space may have 1,024 bags with settings (reference/limits.md). Here 1,000 bags that have no tuples and no workers get a rate each. The idle nodes may then use
three times the processor time that they did before, or a fifth of a core. With CONTROL=1 the bags require a tag instead."""

from _limits import *

BAGS, SETTING = 1000, {"require_tag": "v1"} if CONTROL else {"rate": 5}


def idle(c):
    time.sleep(3)
    return cpu_of(c, lambda: time.sleep(6)) / 6


def make(c, first):
    h = c.http(first)
    for n in range(first, BAGS, 6):
        status, reply = h.call(
            "POST", "/v1/spaces/default/set_bag", {"pattern": [f"job{n}", INT], **SETTING}
        )
        assert status == 200, reply


with Cluster() as c:
    c.http().must("out", tuples=[[f"other{n}", n] for n in range(500)])
    before = idle(c)
    threads(6, lambda first: make(c, first))
    after = idle(c)
    verdict(
        after <= max(3 * before, 0.2),
        f"with {BAGS} unused settings, the idle nodes use {after:.2f} cores, against {before:.2f}",
    )
