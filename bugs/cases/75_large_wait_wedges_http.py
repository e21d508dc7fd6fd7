"""One HTTP request must not stop other callers' requests. A `wait` whose `after` has seven patterns
of 1 MB is within every documented limit (16 stages, 1 MiB for a pattern, 16 MiB for a body). It
must be answered or refused, and other callers must be served meanwhile."""

import os
import threading
import time

from harness.cluster import INT, Cluster, say, threads, verdict

with Cluster(nodes=1, shards=2) as c:

    def others():
        answers = [None] * 8

        def one(i):
            answers[i] = c.http(0, 10).post("out", tuple=["other", i], timeout_ms=3000)[0]

        threads(8, one)
        return answers

    assert others() == [200] * 8
    stages = [
        [f"stage{i}", "x" * 1_000_000] for i in range(int(os.environ.get("STAGES", 7)))
    ]  # STAGES=5 is the control
    waits = []
    for _ in range(4):  # a token's requests go through four sessions in turn
        threading.Thread(
            target=lambda: waits.append(
                c.http(0, 40).post("wait", pattern=["job", INT], after=stages)[0]
            ),
            daemon=True,
        ).start()
        time.sleep(0.5)
    time.sleep(2)
    rounds = [others() for _ in range(3)]
    say("waits answered:", waits, "other callers:", rounds)
    failed = sum(status != 200 for r in rounds for status in r)
    verdict(
        len(waits) == 4 and 0 not in waits and not failed,
        f"{len(waits)} of 4 waits were answered; {failed} of 24 outs of other callers failed",
    )
