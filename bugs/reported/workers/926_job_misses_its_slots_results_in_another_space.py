"""A job's own calls see the results of its slot's earlier jobs (C6). One slot here serves two spaces. Each job counts the results in both,
and writes one more, so the 12 jobs must see 0 to 11. With CONTROL=1 all the jobs are in one of the two spaces."""

from common import *

with Cluster(shards=4) as c:
    for space in "ab":
        assert c.cli("space", "create", space).returncode == 0
    for space in "aa" if CONTROL else "ab":
        out(c, [["job", i] for i in range(6)], "--space", space)
    count = f"""$({BIN} count '("seen", ?int)' --space %s)"""
    script = write(
        c, "job.sh", f'#!/bin/sh\necho "(\\"seen\\", $(({count % "a"} + {count % "b"})))"\n'
    )
    r = c.cli("work", '("job", ?int)', "--space", "a,b", "--limit", 12, "--", script)
    assert r.returncode == 0, r.stderr
    seen = sorted(t[1] for space in "ab" for t in scan(c, '("seen", ?int)', space))
verdict(seen == list(range(12)), f"the jobs saw {seen} earlier results")
