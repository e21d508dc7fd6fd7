"""A worker with --until-done ends when its campaign is over (C21), and `held --take-back` and `cancel` are how an operator gets rid of a stuck
job (C58). One of 20 jobs here names a receptor that does not exist, so its slot waits for that parameter, as documented. The operator takes the
job back and cancels it. No program was ever started for it. The worker must then do the other jobs and exit.
With CONTROL=1 the operator writes the missing receptor too."""

from common import *

JOBS, BAD = '("job", ?int, ?string)', '("job", ?int, "kinsae")'
with Cluster(shards=4) as c:
    out(
        c,
        [["receptor", "kinase", 1]]
        + [["job", i, "kinsae" if i == 5 else "kinase"] for i in range(20)],
    )
    worker = c.spawn(
        "work",
        JOBS,
        "--until-done",
        "--read",
        '("receptor", @2, ?int)',
        "--",
        write(c, "job.sh", '#!/bin/sh\necho "(\\"result\\", $2)"\n'),
    )
    time.sleep(4)
    for step in (["pause", JOBS], ["held", BAD, "--take-back"], ["cancel", BAD], ["unpause", JOBS]):
        r = c.cli(*step)
        assert r.returncode == 0, r.stderr
    assert not any(counts(c, BAD).values())
    if CONTROL:
        out(c, [["receptor", "kinsae", 1]])
    until(lambda: worker.poll() is not None, 75)
    code, results, left = worker.poll(), counts(c, '("result", ?int)')["waiting"], counts(c, JOBS)
verdict(
    code == 0 and results == 19,
    f"the worker {'still runs 75 s later' if code is None else f'exited with {code}'}: {results} of 19 results, {left['waiting']} jobs wait, {left['claimed']} are claimed",
)
