"""From its eighth loss, a job "runs alone on its worker", so that only a job that kills its worker is parked (C20). One job here kills its
worker, as by using up the machine's memory, and a healthy job takes a little longer. A supervisor restarts the worker. The healthy job must be
done in the end, although it is in another space. With CONTROL=1 both jobs are in the same one of the worker's two spaces."""

from common import *

JOBS, home = '("job", ?string)', "a" if CONTROL else "b"
with Cluster(shards=4) as c:
    for name in "ab":
        assert c.cli("space", "create", name).returncode == 0
    out(c, [["job", "killer"]], "--space", "a")
    out(c, [["job", "healthy"]], "--space", home)
    script = write(
        c,
        "job.sh",
        '#!/bin/sh\nsleep 0.3\n[ "$2" = killer ] && kill -9 $PPID\nsleep 1\necho "(\\"result\\", \\"$2\\")"\n',
    )
    total = lambda key: sum(counts(c, JOBS, name)[key] for name in "ab")
    deaths = 0
    while total("waiting") and deaths < 30:
        r = c.cli(
            "work",
            JOBS,
            "--space",
            "a,b",
            "--jobs",
            2,
            "--lease",
            "1s",
            "--exit-when-idle",
            "3s",
            "--",
            script,
            timeout=90,
        )
        deaths += r.returncode == -9
        assert until(lambda: total("claimed") == 0, 20)
    parked = [
        line
        for name in "ab"
        for line in c.cli("parked", "list", JOBS, "--space", name).stdout.splitlines()
    ]
    print(*parked, sep="\n")
    done, wrongly = (
        counts(c, '("result", "healthy")', home)["waiting"],
        counts(c, '("job", "healthy")', home)["parked"],
    )
verdict(
    done == 1 and not wrongly,
    f"after {deaths} deaths of the worker, the healthy job has {done} result, and is {'parked' if wrongly else 'not parked'}",
)
