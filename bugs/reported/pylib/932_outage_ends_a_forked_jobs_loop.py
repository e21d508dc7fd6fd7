"""A program starts two `multiprocessing` workers while two of three nodes are down, for 15 s. Each runs `jobs(idle_timeout=3)`, and
20 jobs wait all the time. An outage must not end a loop, so all must get done. CONTROL=1 leaves the nodes up."""

from userprog import *

PROGRAM = """
import json, multiprocessing, shardline

def worker(space):
    for job in space.jobs("job", int, idle_timeout=3):
        with job:
            job.out("result", job.tuple[1])

if __name__ == "__main__":
    space = shardline.connect()
    space.out_many(("job", n) for n in range(20))
    print("loaded"); input()
    workers = [multiprocessing.Process(target=worker, args=[space]) for _ in range(2)]
    for each in workers: each.start()
    for each in workers: each.join()
    print(json.dumps([[each.exitcode for each in workers], space.count("result", int).waiting]))
"""
with Cluster(nodes=3, shards=4) as c:
    p = start(c, PROGRAM)
    await_line(p, "loaded")
    down = [] if CONTROL else [1, 2]
    for i in down:
        c.kill(i)
    time.sleep(2)
    go(p)
    time.sleep(13)
    for i in down:
        c.start(i)
    assert ends(p, 60), p.errors()
    codes, done = json.loads(p.lines()[-1])
verdict(
    done == 20,
    f"the workers exited with {codes}, having done {done} of the 20 jobs that were waiting all along",
)
