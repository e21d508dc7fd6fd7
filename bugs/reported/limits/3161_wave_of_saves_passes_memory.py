"""`--memory` is "the memory that the node may use", and an overloaded cluster "goes on working" (reference/cluster.md). Here nodes have 256 MiB, and 1,000 jobs on
500 machines get notice together and save 1 MB each. No node may pass its memory by more than bug 1660's 30%, and all states must be stored in the end.
The case gives up 30 s after a node has passed that. With CONTROL=1 the same jobs run on 10 machines."""

from _limits import *

JOBS, MIB, MACHINES = 1000, 256, 10 if CONTROL else 500

with Cluster("--memory", f"{MIB}MiB") as c:
    elections = c.elections()
    fleet, stored = start_wave(c, JOBS, 1_000_000, MACHINES)
    began, end = time.time(), time.time() + 230
    while len(stored) < JOBS and time.time() < end:
        time.sleep(0.2)
        if (peak := max(c.rss("VmHWM"))) > 1.3 * MIB:
            end = min(end, time.time() + 30)
    count, took = len(stored), time.time() - began
    verdict(
        peak <= 1.3 * MIB and count == JOBS,
        f"a node of {MIB} MiB took {peak} MiB; {count} of {JOBS} states were stored in {took:.0f} s, with {c.elections() - elections:.0f} elections",
    )
