"""`work --until-done` succeeds only when no job is waiting, claimed or delayed. If it reaches its idle limit sooner, it exits with 3
(docs/reference/workers.md, "When a loop is done"). Here another worker still holds a job, and one job is parked.
With CONTROL=1 the idle limit is given as --timeout, and not as --exit-when-idle."""

from lib import *

with Cluster() as c:
    h = c.http()
    h.must("out", tuples=[["job", n] for n in range(4)])
    h.must("claim", pattern=["job", INT], lease_ms=600_000)
    limit = "--timeout" if os.environ.get("CONTROL") else "--exit-when-idle"
    worker = c.spawn(
        "work",
        '("job", ?int)',
        "--until-done",
        limit,
        "3s",
        "--tries",
        1,
        "--",
        "sh",
        "-c",
        "test $2 != 2",
        "sh",
    )
    try:
        code = worker.wait(30)
    except subprocess.TimeoutExpired:
        code = None  # to go on waiting is right too
    verdict(
        code != 0,
        f"the worker exited with {code}, and the jobs were then {h.must('count', pattern=['job', INT])}",
    )
