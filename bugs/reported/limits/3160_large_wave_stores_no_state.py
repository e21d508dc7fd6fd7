"""An overloaded cluster "slows down, and goes on working" (reference/cluster.md), at a quarter of its peak or more (README). Here 600 jobs on 300
machines get notice together, and each saves 1 MB. Suppose that the machines go when the nodes have logged half of those bytes: at least an eighth
of the states, which is a quarter of what those bytes could hold, must be stored by then. With CONTROL=1 the same jobs run on 10 machines."""

from _limits import *

JOBS, BYTES, MACHINES = 600, 1_000_000, 10 if CONTROL else 300

with Cluster() as c:
    before = c.metric(0, "shardline_log_bytes_total")
    fleet, stored = start_wave(c, JOBS, BYTES, MACHINES)
    points, began = [], time.time()
    while len(stored) < JOBS and fleet.poll() is None and time.time() - began < 230:
        points.append(
            (
                (c.metric(0, "shardline_log_bytes_total") - before) / (JOBS * BYTES),
                len(stored),
                time.time() - began,
            )
        )
        time.sleep(0.05)
    time.sleep(0.5)
    share, count, at = next((p for p in points if p[0] >= 0.5), points[-1])
    verdict(
        count >= JOBS / 8 and len(stored) == JOBS,
        f"when {share:.0%} of the wave's bytes were logged, after {at:.1f} s, {count} of {JOBS} states were stored; {len(stored)} were in the end",
    )
