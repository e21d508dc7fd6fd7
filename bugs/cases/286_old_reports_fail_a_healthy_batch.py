"""docs/workers.md: a loop ends with an error only if more than 7 new jobs that failed last are not
known. Yesterday's batch ended with 20 bad molecules, which stay parked. Today's ends with 6, so its
two healthy workers must exit with 0. CONTROL=1 drops yesterday's parked jobs."""

import os
import subprocess

from harness.cluster import Cluster, verdict

with Cluster(nodes=1, shards=4) as c:

    def batch(first, bad):
        c.http().must(
            "out",
            tuples=[["job", n] for n in [*range(first, first + 20), *range(-first - bad, -first)]],
        )
        workers = [
            c.spawn(
                "work",
                '("job", ?int)',
                "--tries",
                2,
                "--until-done",
                "--",
                "sh",
                "-c",
                "sleep 0.1; [ $2 -ge 0 ]",
                "sh",
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for _ in range(2)
        ]
        return [w.wait(200) for w in workers]

    batch(0, 20)
    if os.environ.get("CONTROL"):
        assert c.cli("parked", "drop", '("job", ?int)').returncode == 0
    codes = batch(1000, 6)
    verdict(
        not any(codes),
        f"today's batch has 20 good jobs and 6 bad ones, and its workers exited with {codes}",
    )
