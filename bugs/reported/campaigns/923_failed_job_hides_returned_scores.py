"""A batch's function marks its bad molecules with `fail`, and returns the others' scores instead of writing them. Those jobs must not
count as done with their scores thrown away. CONTROL=1 has no bad molecule, so `work` refuses."""

from userlib import *

with Cluster(nodes=1, shards=4) as c:
    ending, left = program(
        c,
        """
import json, os, shardline

def predict(jobs):
    for job in jobs:
        if job.tuple[1] % 50 == 7 and not os.environ.get("CONTROL"): job.fail("RDKit cannot read this SMILES")
    return [-0.5 * n for n in jobs.column(1)]

space, ending = shardline.connect(), "returned"
space.out_many(("job", n) for n in range(300))
try: space.work(predict, "job", int, batch=100, until_done=True, allow_parked=True)
except shardline.Invalid: ending = "raised Invalid"
print(json.dumps([ending, sum(space.count("job", int))]))
""",
    )
verdict(left == 300, f"work {ending}: {300 - left} of 300 jobs are gone, with no result")
