"""A finish's updates of one bag must keep their order, also if the bag is wide (guarantees.md, "Wide bags").
A table of 1.5 million rows widens by itself. Each finish sets a data row to n, and then a flag row to n. A reader that has seen
the flag at n must therefore find the data at n or later. There is no fault. CONTROL=1 keeps the table on one shard."""

from lib import *

ROWS, ROUNDS = 1_500_000, 200
FLAG, DATA = 0, ROWS - 1
with Cluster() as c:
    h = c.http()
    if os.environ.get("CONTROL"):
        h.must("set_bag", pattern=["row", INT, INT], width="ordered")
    for first in range(0, ROWS, 25_000):
        h.must(
            "out", tuples=[["row", i, 0] for i in range(first, first + 25_000)], id=f"rows-{first}"
        )
    say("the table is on", len(h.must("bag", pattern=["row", INT, INT])["shards"]), "shards")
    # The last rows were written to parts. Three are used, in case a batch has gone to the home.
    data = [DATA, DATA - 25_000, DATA - 50_000]
    for key in (FLAG, *data):
        h.must("rdp", pattern=["row", key, INT])
    stale = []
    for n in range(1, ROUNDS + 1):
        key = data[n % 3]

        def read():
            r = c.http(n)
            r.must("rd", pattern=["row", FLAG, {"any": "int", "ge": n}])
            seen = r.must("rdp", pattern=["row", key, INT])["tuple"]
            if seen[2] < n:
                stale.append((n, seen))

        reader = threading.Thread(target=read)
        reader.start()
        h.must("out", tuple=["job", n])
        claim = h.must("claim", pattern=["job", INT], lease_ms=60000)["claim"]
        time.sleep(0.01)
        h.must(
            "finish",
            claim=claim,
            updates=[
                {"kind": "set", "pattern": ["row", k, INT], "tuple": ["row", k, n]}
                for k in (key, FLAG)
            ],
        )
        reader.join()
    for n, seen in stale[:3]:
        say(f"after reading the flag at {n}, a reader got the data row {seen}")
verdict(
    not stale, f"{len(stale)} of {ROUNDS} finishes showed their second update before their first"
)
