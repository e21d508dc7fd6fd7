"""A worker stops as broken only if other workers can do the jobs that it fails. A healthy one "gets through a run of up to 1,000 bad jobs, and
parks them" (C19). Two standing workers here do 50 good jobs, and park 30 bad ones. Their owner drops those, and tries one more job, which is
bad too. Both workers must go on, and do the next 50 good jobs. With CONTROL=1 the parked jobs are left where they are."""

from common import *

JOBS = '("job", ?int, ?string)'
with Cluster(shards=4) as c:
    script = write(c, "job.sh", '#!/bin/sh\n[ "$3" = good ] && echo "(\\"result\\", $2)"\n')
    workers = [
        c.spawn("work", JOBS, "--", script, stderr=open(c.dir / f"worker{i}.txt", "w"))
        for i in range(2)
    ]
    results = lambda: counts(c, '("result", ?int)')["waiting"]
    time.sleep(1)
    out(c, [["job", i, "good"] for i in range(50)])
    assert until(lambda: results() == 50, 20)
    out(c, [["job", i, "bad"] for i in range(30)])
    assert until(lambda: counts(c, JOBS)["parked"] == 30, 200) and all(
        w.poll() is None for w in workers
    )
    if not CONTROL:
        assert c.cli("parked", "drop", JOBS).returncode == 0
    out(c, [["job", 30, "bad"]])
    until(lambda: counts(c, '("job", 30, "bad")')["parked"], 25)
    out(c, [["job", i, "good"] for i in range(50, 100)])
    until(lambda: results() == 100, 10)
    codes, done = [w.poll() for w in workers], results() - 50
    for i in range(2):
        print((c.dir / f"worker{i}.txt").read_text().splitlines()[-1])
verdict(
    codes == [None, None] and done == 50,
    f"the healthy workers' exit codes are {codes}, and {done} of the next 50 good jobs were done",
)
