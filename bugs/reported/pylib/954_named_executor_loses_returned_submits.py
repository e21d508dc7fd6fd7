"""A program submits 300 calls to a named executor and exits, as in the manual's example. For two seconds on the way, the space is over
its quota. Every call whose `submit` returned must be among `futures` after a restart. CONTROL=1 sets no quota."""

from userprog import *

SUBMIT = """
import time, shardline

returned = 0
with shardline.connect() as space:
    executor = space.executor("sweep")
    for n in range(300):
        if n in (100, 200):
            print(n); input()
        try: executor.submit(pow, n, 2); returned += 1
        except shardline.Refused: pass  # A refusal that is raised here is right.
print(returned)
"""
COLLECT = """
import json, shardline

with shardline.connect() as space, space.executor("sweep", processes=1) as executor:
    print(json.dumps([future.result() for future in executor.futures()]))
"""


def await_status(h, wanted):
    for _ in range(200):
        if all(h.post("out", tuple=[f"probe{n}"])[0] == wanted for n in range(16)):
            return
        time.sleep(0.1)
    assert False, wanted


with Cluster(nodes=1, shards=4) as c:
    h, p = c.http(), start(c, SUBMIT)
    await_line(p, "100")
    h.must(
        "out", tuples=[["result", n, "x" * 1000] for n in range(1100)]
    )  # Another campaign's results fill the space.
    if not CONTROL:
        r = c.cli("space", "set", "default", "--max-bytes", "1MiB")
        assert r.returncode == 0, r.stderr
        await_status(h, 429)
    go(p)
    await_line(p, "200")
    assert c.cli("cancel", '("result", ?int, ?string)').returncode == 0
    await_status(h, 200)
    go(p)
    assert ends(p, 30)
    returned, results = int(p.lines()[-1]), run(c, COLLECT)
verdict(
    len(results) == returned,
    f"{returned} submits returned, and the program exited with {p.returncode}; "
    f"after the restart, futures() gave {len(results)}, and the 101st was {results[100]}",
)
