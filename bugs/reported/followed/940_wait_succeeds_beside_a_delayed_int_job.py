"""`wait` and `--until-done` fail if jobs are left that differ from their pattern only by int against float (C23), and a campaign does not
end without a delayed job (C61). Here such a job is delayed. CONTROL=1 does not delay it."""

from common import *

with Cluster(shards=4) as c:
    must(c, "out", '("job", 1.5)')
    must(c, "out", '("job", 2)', *([] if CONTROL else ["--delay", "20s"]))
    codes = [
        c.cli("work", '("job", ?float)', "--until-done", "--", "true").returncode,
        c.cli("wait", '("job", ?float)').returncode,
    ]
verdict(0 not in codes, f"work and wait exited with {codes}, and one of two jobs will never run")
