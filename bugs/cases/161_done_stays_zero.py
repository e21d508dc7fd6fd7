"""An earlier campaign of 80,000 jobs that begin with an ID is worked off in one space. Then, in
another space, 600 of 1,000 ordinary jobs are finished. Right: `status` shows 400 waiting and 600
done for that bag, as it does when the earlier jobs began with a name (CONTROL=1)."""

import os

from harness.cluster import INT, Cluster, verdict


def finish(h, space, pattern, count):
    while count:
        claims = h.must("claim", space, pattern=pattern, max=min(count, 1000))["claims"]
        h.must("finish", space, claims=[claim["claim"] for claim in claims])
        count -= len(claims)


with Cluster() as c:
    h = c.http(0)
    for space in ("earlier", "today"):
        assert h.call("PUT", f"/v1/spaces/{space}", {})[0] in (200, 201)
    job = (
        (lambda number, name: [name, number])
        if os.environ.get("CONTROL")
        else (lambda number, name: [number, name])
    )
    for first in range(0, 80_000, 10_000):
        h.must("out", "earlier", tuples=[job(n, "dock") for n in range(first, first + 10_000)])
    finish(h, "earlier", job(INT, "dock"), 80_000)
    h.must("out", "today", tuples=[["job", n] for n in range(1000)])
    finish(h, "today", ["job", INT], 600)
    print(
        "\n".join(
            line
            for line in c.cli("status").stdout.splitlines()
            if line.startswith(("SPACE", "today"))
        )
    )
    row = next(bag for bag in h.call("GET", "/v1/bags")[1]["bags"] if bag["space"] == "today")
    verdict(
        (row["waiting"], row["done"]) == (400, 600),
        f"600 of 1,000 jobs were finished; the list of bags shows {row['waiting']} waiting and {row['done']} done",
    )
