"""A worker process for the fault check: the twin of Work in workers.go."""

import random
import sys
import time

import shardline

LEASE_SECONDS = 2.0


def work(space: shardline.Space) -> None:
    for job in space.jobs("job", int, lease=LEASE_SECONDS, max_age=LEASE_SECONDS, tries=1000):
        number, token = job.tuple[1], random.randrange(1, 2**31)
        best = ("best", float(number * 7919 % 1_000_003))
        try:
            with job:
                time.sleep(random.random() / 10)
                job.out("result", number, token)
                job.update(shardline.add(("done", int), 1, 1, initial=("done", 0)))
                job.update(shardline.keep_max(("best", float), 1, best, initial=("best", 0.0)))
            outcome = "finished"
        except shardline.ClaimLost:
            outcome = "lost"
        sys.stdout.write(f"{outcome} {number} {token}\n")
        sys.stdout.flush()


work(shardline.connect(space=sys.argv[1]))
