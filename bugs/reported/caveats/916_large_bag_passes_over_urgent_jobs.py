"""The highest priority "is served first" (docs/guides/steering.md), as it was in a default bag of any size in release 0.3. Three million
jobs are loaded with default settings, and then 20 urgent ones. An HTTP worker that gives each claim an id, as http.md advises, and a
worker that uses `in`, must get those next. With CONTROL=1 the bag has 500,000 jobs, and so does not widen. With OLD=1 the nodes are 0.3."""

from lib import *
import lib

if os.environ.get("OLD"):
    lib.BIN = os.environ["SHARDLINE_03_BIN"]
JOBS, URGENT, TAKES = 500_000 if os.environ.get("CONTROL") else 3_000_000, 20, 2000
with Cluster() as c:
    h, pattern, left = c.http(), ["job", INT, STRING], {}
    c.load((f"{n},CCO\n" for n in range(JOBS)), "--as", "job")
    for op in ("claim", "in"):
        take = lambda n: h.must(
            op,
            pattern=pattern,
            **({"id": f"claim-{n}", "lease_ms": 600_000} if op == "claim" else {}),
        )["tuple"]
        for n in range(20):
            take(-1 - n)
        assert (
            c.cli(
                "out", "--priority", 9, *(f'("job", {n}, "urgent {op}")' for n in range(URGENT))
            ).returncode
            == 0
        )
        time.sleep(2)
        places = [n for n in range(TAKES) if take(n)[2] == f"urgent {op}"]
        say(op, "got urgent jobs at the places", places)
        left[op] = URGENT - sum(n < 200 for n in places)
    verdict(
        not any(left.values()),
        f"after 200 requests, these many of {URGENT} urgent jobs were still waiting: {left}",
    )
