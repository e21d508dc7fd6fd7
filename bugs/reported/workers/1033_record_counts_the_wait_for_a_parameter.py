"""A record's `seconds` is "how long it ran" (docs/reference/workers.md, C25). The job here is `true`, and its worker waits 5 s for a parameter
before it starts that. The record must say under a second. With CONTROL=1 the parameter is there from the start."""

from common import *

with Cluster(shards=4) as c:
    out(c, [["job", 1]] + ([["params", 1]] if CONTROL else []))
    worker = c.spawn(
        "work",
        '("job", ?int)',
        "--read",
        '("params", ?int)',
        "--record",
        "--until-done",
        "--",
        "true",
    )
    time.sleep(5)
    out(c, [["params", 1]])
    assert worker.wait(30) == 0
    seconds = json.loads(c.cli("history", '("job", ?int)', "--json").stdout)["seconds"]
verdict(seconds < 1, f"the record says that `true` ran for {seconds:.3f} s")
