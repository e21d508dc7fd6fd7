"""A program that exits with 0 within its time limit has its output stored (C27), and a frozen worker keeps its jobs (G19). Sixteen programs
here take 2 s of their 5. Their worker alone is suspended for 6 s, as by Ctrl-Z, which does not reach the programs' sessions.
No job may lose a try. With CONTROL=1 it is suspended for 2 s."""

from common import *

with Cluster(shards=4) as c:
    out(c, [["job", i] for i in range(16)])
    worker = c.spawn(
        "work",
        '("job", ?int)',
        "--jobs",
        16,
        "--time-limit",
        "5s",
        "--until-done",
        "--json",
        "--",
        write(c, "job.sh", '#!/bin/sh\nsleep 2\necho "(\\"result\\", $2)"\n'),
        stdout=subprocess.PIPE,
    )
    assert until(lambda: counts(c, '("job", ?int)')["claimed"] == 16, 10)
    time.sleep(0.7)
    worker.send_signal(signal.SIGSTOP)
    time.sleep(2 if CONTROL else 6)
    worker.send_signal(signal.SIGCONT)
    totals = json.loads(worker.communicate(timeout=60)[0])
verdict(
    totals["failed"] + totals["released"] == 0,
    f"of 16 programs that had ended in time, {totals['failed']} lost a try, and {totals['released']} more were run again",
)
