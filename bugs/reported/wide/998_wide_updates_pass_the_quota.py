"""A space that has reached its quota refuses an update that enlarges a tuple (concepts.md, "Quotas"), wherever that tuple lies.
Here each keep-max stores a better score with a pose of 500 KB in a row of a wide table. CONTROL=1 keeps the table on one shard."""

from lib import *

QUOTA, ROWS = 800_000, 8000
with Cluster(shards=8) as c:
    h = c.http()
    h.must(
        "set_bag",
        pattern=["best", INT, INT, STRING],
        width="ordered" if os.environ.get("CONTROL") else "wide",
    )
    time.sleep(3)  # Until the parts are open and the node knows them, rows go to the home.
    h.must("count", pattern=["best", INT, INT, STRING])
    for first in range(0, ROWS, 1000):
        h.must(
            "out",
            tuples=[["best", i, 0, os.urandom(50).hex()] for i in range(first, first + 1000)],
            id=f"rows-{first}",
        )
    assert h.call("PATCH", "/v1/spaces/default", {"max_bytes": QUOTA})[0] == 200
    time.sleep(3)
    status, reply = h.post("out", tuple=["one more", 1])
    assert status == 429 and reply["error"]["code"] == "disk_full", (
        "the space should be full by now"
    )
    keys = range(0, ROWS, 40)
    statuses = [
        h.post(
            "update",
            kind="keep_max",
            field=2,
            pattern=["best", k, INT, STRING],
            tuple=["best", k, 1, "y" * 500_000],
        )[0]
        for k in keys
    ]
    assert set(statuses) <= {200, 429}, set(statuses)
    accepted = statuses.count(200)
    size = h.call("GET", "/v1/spaces")[1]["spaces"][0]["bytes"]
verdict(
    accepted == 0,
    f"a full space accepted {accepted} of {len(keys)} enlarging updates, and holds {size / QUOTA:.1f} times its quota",
)
