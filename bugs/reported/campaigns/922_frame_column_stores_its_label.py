"""A batch's model returns its scores as a pandas frame of one column, which goes to `out_columns`. Each job must get its score, or
stay undone with an error. CONTROL=1 passes the frame's column."""

# needs: pandas
from userlib import *

with Cluster(nodes=1, shards=4) as c:
    ending, results, left = program(
        c,
        """
import json, os, pandas, shardline

def predict(jobs):
    scores = pandas.DataFrame([[-0.5 * n] for n in jobs.column(1)], columns=["score"])
    jobs.out_columns("result", jobs.column(1), scores["score"] if os.environ.get("CONTROL") else scores)

space, ending = shardline.connect(), "returned"
space.out_many(("job", n) for n in range(1, 101))
try: space.work(predict, "job", int, batch=50, tries=1, until_done=True, stop_after=60)
except shardline.ShardlineError as error: ending = "raised " + type(error).__name__
print(json.dumps([ending, list(space.scan("result", int, ...)), sum(space.count("job", int))]))
""",
    )
wrong = [r for r in results if r[2] != -0.5 * r[1]]
verdict(
    not wrong and len(results) + left == 100 and (left == 0 or ending != "returned"),
    f"work {ending}: of 100 jobs, {left} are left and {len(wrong)} have a wrong result {wrong[:1]}",
)
