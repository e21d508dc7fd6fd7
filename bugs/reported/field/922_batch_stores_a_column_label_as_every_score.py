# needs: pandas
"""A model returns a data frame of one column, which goes to out_columns. The scores must be stored, or the frame refused.
CONTROL=1 passes the frame's column."""

from lib import *
import pandas, shardline

CONTROL, N = bool(os.environ.get("CONTROL")), 100


def predict(jobs):
    scores = pandas.DataFrame([-1.5 - n for n in jobs.column(1)])
    jobs.out_columns("result", jobs.column(1), scores[0] if CONTROL else scores)


with Cluster(nodes=1) as c, shardline.connect(c.addrs) as space:
    space.out_many(("job", n) for n in range(N))
    ending = "succeeded"
    try:
        space.work(predict, "job", int, batch=32, until_done=True, stop_after=40)
    except shardline.ShardlineError as error:
        ending = f"raised {type(error).__name__}"
    results = list(space.scan("result", int, ...))
wrong = [r for r in results if r[2] != -1.5 - r[1]]
verdict(
    not wrong and (len(results) == N or ending != "succeeded"),
    f"work {ending}; {len(wrong)} of {len(results)} results are wrong {wrong[:3]}",
)
