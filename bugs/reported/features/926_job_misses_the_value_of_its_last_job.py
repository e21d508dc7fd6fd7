"""The manual says that "a job's own calls still see the results of earlier jobs" (workers.md, "Working ahead"), and a job's values appear "no later than any of its
results" (guarantees.md). One process runs 100 steps in order. Each puts a checkpoint, and reads that of the step before, whose reference it has kept.
With CONTROL=1 the loop has ahead=0."""

from lib import *
import shardline


def step(job):
    kept = job.state
    if kept:
        try:
            space.get(kept[-1])
        except shardline.NoValue:
            job.out("missed", job.tuple[1])
    kept.append(job.put(b"weights"))
    job.out("checkpoint", job.tuple[1], kept[-1])


with Cluster(nodes=1, shards=4) as c:
    space = shardline.connect(c.addrs)
    space.out_many(("step", n) for n in range(100))
    space.work(
        step,
        "step",
        int,
        setup=list,
        until_done=True,
        **({"ahead": 0} if os.environ.get("CONTROL") else {}),
    )
    missed = space.count("missed", int).waiting
verdict(
    missed == 0, f"{missed} of 99 jobs got no_value for the value that the job before them had put"
)
