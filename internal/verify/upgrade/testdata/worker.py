"""The twin of worker.go."""

import sys
import time

import shardline

for job in shardline.connect().jobs("job", int):
    with job:
        time.sleep(0.001)
        job.out("result", job.tuple[1], sys.argv[1])
        job.update(shardline.add(("done", int), 1, 1, initial=("done", 0)))
