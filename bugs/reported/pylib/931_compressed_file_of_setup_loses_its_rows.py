"""`setup` opens a gzip, a bzip2 and an xz file as text, and each of 50 jobs writes a row to each and flushes it. `work` ends normally.
Each file must then have 50 rows. CONTROL=1 runs the same two functions in a `jobs` loop, which closes nothing either."""

from userprog import *
import bz2, gzip, lzma

PROGRAM = """
import bz2, gzip, lzma, sys, shardline

def setup():
    return [kind.open(f"poses.{kind.__name__}", "wt") for kind in (gzip, bz2, lzma)]

def dock(job):
    for file in job.state:
        print("pose", job.tuple[1], file=file, flush=True)

space = shardline.connect()
space.out_many(("job", n) for n in range(50))

def plain_loop():
    state = setup()
    for job in space.jobs("job", int, until_done=True):
        with job:
            job.state = state; dock(job); del job.state

if sys.argv[1] == "work": space.work(dock, "job", int, setup=setup, until_done=True)
else: plain_loop()
print(sum(space.count("job", int)))
"""


def rows(kind):
    path = c.dir / f"poses.{kind.__name__}"
    try:
        return len(kind.open(path).readlines())
    except EOFError:
        return f"cut short at {path.stat().st_size} bytes"


with Cluster(nodes=1, shards=4) as c:
    assert run(c, PROGRAM, "jobs" if CONTROL else "work") == 0
    found = {kind.__name__: rows(kind) for kind in (gzip, bz2, lzma)}
verdict(set(found.values()) == {50}, f"all 50 jobs are finished, and the files' rows are {found}")
