"""Bug 349, and 0.2: a healthy campaign with scattered bad molecules ends with 0. Here jobs take 1.2
to 3 s, and the script gives up on one in ten after 3 s, as under its own `timeout`. Such a failure
is the longest run there is, but not 1.5 times the mean. CONTROL=1 gives up after 5 s."""

import json
import os
import random
import subprocess
import time

from harness.cluster import Cluster, threads, verdict

JOBS = '("job", ?int, ?float, ?int)'
LIMIT = 5 if os.environ.get("CONTROL") else 3
with Cluster(nodes=1, shards=4) as c:
    codes, parked = {}, {}

    def campaign(k):
        workers, slots, jobs = [(2, 64, 120), (1, 128, 120), (16, 8, 120)][k]
        space, lengths = f"w{workers}-j{slots}-n{jobs}", random.Random(k)
        time.sleep(k)
        c.cli("space", "create", space)
        c.load(
            (
                f"{n},{LIMIT}.0,1\n" if n % 10 == 7 else f"{n},{lengths.uniform(1.2, 3):.2f},0\n"
                for n in range(jobs)
            ),
            "--as",
            "job",
            "--space",
            space,
        )
        fleet = [
            c.spawn(
                "work",
                JOBS,
                "--space",
                space,
                "--until-done",
                "-j",
                slots,
                "--tries",
                2,
                "--",
                "sh",
                "-c",
                "sleep $2; exit $3",
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for _ in range(workers)
        ]
        codes[space] = [code for w in fleet if (code := w.wait())]
        parked[space] = json.loads(c.cli("count", JOBS, "--space", space, "--json").stdout)[
            "parked"
        ]

    threads(3, campaign)
    verdict(not any(codes.values()), f"exit codes other than 0: {codes}; parked: {parked}")
