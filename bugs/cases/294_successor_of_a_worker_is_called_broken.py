""" "A healthy worker passes over a run of up to 1,000 bad jobs, and parks them when nothing else is
left" (docs/workers.md; bug 245). A worker passes over 12 bad jobs and does good ones again, until
its scheduler kills it. The healthy worker that takes its place must exit with 0. CONTROL=1 lets the
first one go on."""

import os
import subprocess
import time

from harness.cluster import INT, Cluster, verdict

BAD, GOOD = 12, 200
SCRIPT = r'[ $2 -ge 0 ] || exit 1; sleep 0.01; printf "result\t%s\n" $2'
with Cluster(nodes=1, shards=1) as c:
    h = c.http()
    h.must("out", tuples=[["job", n] for n in [*range(5), *range(-BAD, 0), *range(5, GOOD)]])

    def start():
        return c.spawn(
            "work",
            '("job", ?int)',
            "--lease",
            "1s",
            "--until-done",
            "--",
            "sh",
            "-c",
            SCRIPT,
            "sh",
            stderr=subprocess.DEVNULL,
        )

    def done():
        return h.must("count", pattern=["result", INT])["waiting"]

    worker = start()
    if not os.environ.get("CONTROL"):
        while done() < 10:
            time.sleep(0.02)
        worker.kill()
        while h.must("count", pattern=["job", INT])["claimed"]:
            time.sleep(0.1)
        worker = start()
    code = worker.wait(60)
    verdict(
        code == 0,
        f"{done()} of {GOOD} good jobs are done, {h.must('count', pattern=['job', INT])['parked']} of {BAD} bad ones are parked, and the healthy worker exited with {code}",
    )
