"""A space that has reached its quota refuses only an update that adds or enlarges a tuple (concepts.md, "Quotas").
Here every update has its match in a wide table, and shrinks it or keeps its size. CONTROL=1 keeps the table on one shard."""

from lib import *

ROWS = 8000
with Cluster(shards=8) as c:
    h = c.http()
    h.must(
        "set_bag",
        pattern=["row", INT, INT, STRING],
        width="ordered" if os.environ.get("CONTROL") else "wide",
    )
    time.sleep(3)  # Until the parts are open and the node knows them, rows go to the home.
    h.must("count", pattern=["row", INT, INT, STRING])
    for first in range(0, ROWS, 1000):
        h.must(
            "out",
            tuples=[["row", i, 0, os.urandom(50).hex()] for i in range(first, first + 1000)],
            id=f"rows-{first}",
        )
    assert h.call("PATCH", "/v1/spaces/default", {"max_bytes": 800_000})[0] == 200
    time.sleep(3)
    assert h.post("out", tuple=["one more", 1])[0] == 429, "the space should be full by now"
    replies = []
    for k in range(0, ROWS, 80):
        replies.append(
            h.post("update", kind="set", pattern=["row", k, INT, STRING], tuple=["row", k, 1, ""])
        )
        replies.append(
            h.post(
                "update",
                kind="add",
                pattern=["row", k, INT, STRING],
                field=2,
                delta=1,
                initial=["row", k, 0, ""],
            )
        )
    refused = [reply for status, reply in replies if status != 200]
    if refused:
        say(refused[0])
verdict(
    not refused,
    f"{len(refused)} of {len(replies)} updates that neither add nor enlarge a tuple were refused",
)
