"""A page that was just opened gives about the true time left for steady jobs of 3 s."""

from browser import *
from lib import *

N, SLOTS, LENGTH = 300, 4, 3
UNITS = {"h": 3600, "min": 60, "s": 1}
with Cluster(nodes=1, shards=2) as c:
    add_jobs(c, N)
    c.spawn("work", JOBS, "--jobs", SLOTS, "--", "sh", "-c", f"sleep {LENGTH}")
    earliest_end = time.monotonic() + N * LENGTH / SLOTS
    time.sleep(20)
    readings = []
    with Page(c) as page:
        for _ in range(20):
            parts = re.findall(r"(\d+) (h|min|s)", page.figures("#campaigns")["Time left"])
            if shown := sum(int(n) * UNITS[unit] for n, unit in parts):
                readings.append((shown, earliest_end - time.monotonic()))
            time.sleep(1)
assert readings, "the page gave no time left"
say([shown for shown, _ in readings])
shown, left = min(readings, key=lambda reading: reading[0] / reading[1])
verdict(shown >= 0.75 * left, f"the page said {shown} s with at least {left:.0f} s left")
