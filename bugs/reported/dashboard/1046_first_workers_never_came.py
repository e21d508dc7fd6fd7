"""A page that is open throughout counts every worker that comes and goes, also the first."""

from browser import *
from lib import *

with Cluster(nodes=1, shards=2) as c, Page(c) as page:
    add_jobs(c, 500)
    workers = []
    for _ in range(3):
        workers.append(c.spawn("work", JOBS, "--", "sh", "-c", "sleep 1"))
        assert until(lambda: page.figures("#fleets").get("Workers") == str(len(workers)))
    for worker in workers:
        worker.terminate()
        worker.wait()
    assert until(lambda: page.figures("#fleets")["Workers"] == "0")
    shown = page.figures("#fleets")
came, went = shown["Came"], shown["Went"]
verdict(came == went == "3", f"of 3 workers, {came} came and {went} went")
