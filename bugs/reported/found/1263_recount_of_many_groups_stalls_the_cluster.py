"""Counting groups again after a recovery holds up only last jobs (cluster.md), and `recover` pauses the nodes "for a moment". Here 500,000 groups
of two are open, and a bystander uses another space from when `recover` has returned. With CONTROL=1 the same jobs are in no groups."""

from placed import *
import shardline


def write(addrs, part):
    with shardline.connect(addrs, space="camp") as space:
        for first in range(part * 1000, 500_000, 2000):
            space.out(f"seed{part}", 1)
            with space.claim(f"seed{part}", int) as job:
                for g in range(first, first + 1000):
                    members = [(JOB, g, 0), (JOB, g, 1)]
                    job.out_many([*members, (LAST, g)]) if CONTROL else job.group(
                        members, (LAST, g)
                    )


with Cluster(nodes=5, shards=16) as c:
    c.cli("space", "create", "camp")
    sound = Loss(c).sound  # So the recovery copies none of these tuples.
    JOB, LAST = (
        name_on(c, sound, "job", INT, INT, space="camp"),
        name_on(c, sound, "last", INT, space="camp"),
    )
    with multiprocessing.get_context("fork").Pool(2) as pool:
        pool.starmap(write, [(c.addrs, 0), (c.addrs, 1)])
    time.sleep(2)
    c.kill(0)
    c.kill(1)
    r = c.cli("recover", "--accept-loss")
    say(r.stderr.strip())
    with Watch(c, nodes=[2, 3, 4]) as w:
        time.sleep(25)
    verdict(
        r.returncode == 0 and w.longest < 5 and not w.errors,
        f"recover exits with {r.returncode} after {r.took:.0f} s; then a request in another space waited {w.longest:.1f} s; errors {w.errors}",
    )
