"""1,000 empty spaces that nobody uses get a quota each.
The idle nodes may then use twice the processor time that they did with one such quota.
With CONTROL=1 those spaces are made, but get no quota."""

import os
import time

from harness.cluster import Cluster, threads, verdict

SPACES = 1000


def add_space(h, name, max_bytes):
    assert h.call("PUT", f"/v1/spaces/{name}", {})[0] in (200, 201)
    while max_bytes:
        version = h.call("GET", f"/v1/spaces/{name}")[1]["version"]
        body = {"max_bytes": max_bytes, "version": version}
        if (status := h.call("PATCH", f"/v1/spaces/{name}", body)[0]) != 409:
            assert status == 200
            return


def add_spaces(c, first):
    h = c.http(first % 3)
    for n in range(first, SPACES, 24):
        add_space(h, f"s{n}", 0 if os.environ.get("CONTROL") else 10**9)


def idle_cores(c):
    time.sleep(3)
    before = sum(c.cpu())
    time.sleep(6)
    return (sum(c.cpu()) - before) / 6


with Cluster() as c:
    add_space(c.http(), "first", 10**9)
    before = idle_cores(c)
    threads(24, lambda first: add_spaces(c, first))
    after = idle_cores(c)
    verdict(after <= 2 * before, f"the idle nodes use {after:.2f} cores, against {before:.2f}")
