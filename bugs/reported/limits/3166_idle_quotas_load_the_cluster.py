"""A quota "affects no other space" (reference/concepts.md), and a cluster may have 4,096 spaces (reference/limits.md). Here 1,000 empty spaces that nobody
uses get a quota each. Writing 1,500 small tuples to another space that has a quota may then take at most three times the nodes' processor time and log
that it took before. With CONTROL=1 those spaces are made, but get no quota."""

from _limits import *

SPACES, WRITES = 1000, 1500


def set_quota(h, name, max_bytes):
    while True:
        version = h.call("GET", f"/v1/spaces/{name}")[1]["version"]
        body = {"max_bytes": max_bytes, "version": version}
        if (status := h.call("PATCH", f"/v1/spaces/{name}", body)[0]) != 409:
            return status == 200


def measure(c, name):
    h = c.http()
    assert h.call("PUT", f"/v1/spaces/{name}", {})[0] in (200, 201) and set_quota(
        h, name, 10_000_000
    )
    time.sleep(2)
    idle = cpu_of(c, lambda: time.sleep(4)) / 4
    logged, began = total(c, "shardline_log_bytes_total"), time.time()
    cpu = cpu_of(
        c,
        lambda: [
            h.must("out", name, tuple=[f"result{n % 16}", n, "x" * 1000]) for n in range(WRITES)
        ],
    )
    took, logged = time.time() - began, total(c, "shardline_log_bytes_total") - logged
    say(
        f"{name}: {idle:.2f} cores while idle; the writes took {took:.1f} s, {cpu:.1f} processor seconds and {logged / 1e6:.0f} MB of log"
    )
    return cpu, logged, idle


def make(c, first):
    h = c.http(first)
    for n in range(first, SPACES, 24):
        assert h.call("PUT", f"/v1/spaces/s{n}", {})[0] in (200, 201)
        assert CONTROL or set_quota(h, f"s{n}", 10**9)


with Cluster() as c:
    before = measure(c, "before")
    threads(24, lambda first: make(c, first))
    assert len(c.http().call("GET", "/v1/spaces")[1]["spaces"]) > SPACES
    after = measure(c, "after")
    cpu, log = after[0] / before[0], after[1] / before[1]
    verdict(
        cpu <= 3 and log <= 3,
        f"beside {SPACES} unused spaces, the writes took {cpu:.1f} times the processor time and {log:.1f} times the log; idle, the nodes use {after[2]:.2f} cores, against {before[2]:.2f}",
    )
