"""Forty executors have each had one result, and each has an unfinished call when the space is emptied. Those futures must raise
BrokenExecutor. CONTROL=1 leaves out the first calls, as the project's own test does."""

from userprog import *

PROGRAM = """
import concurrent.futures, json, sys, time, shardline

space = shardline.connect()
executors = []
for _ in range(40):  # Whether one hangs depends on which of its threads asks first.
    executors.append(space.executor()); time.sleep(0.05)
time.sleep(1)
if sys.argv[1] == "first":
    assert all(executor.submit(pow, 2, 10).result() == 1024 for executor in executors)
futures = [executor.submit(time.sleep, 5) for executor in executors]
time.sleep(1)
print("submitted")
done, hanging = concurrent.futures.wait(futures, timeout=12)
print(json.dumps([len(hanging), sorted({type(f.exception()).__name__ for f in done})]))
space.close()
"""
with Cluster(nodes=1, shards=4) as c:
    c.others.append(
        subprocess.Popen([PYTHON, "-m", "shardline.worker"], env=c.env, stderr=subprocess.DEVNULL)
    )
    p = start(c, PROGRAM, "none" if CONTROL else "first")
    await_line(p, "submitted")
    r = c.cli("space", "empty", "default", "--yes")
    assert r.returncode == 0, r.stderr
    assert ends(p, 60), p.errors()
    hanging, raised = json.loads(p.lines()[-1])
verdict(
    hanging == 0,
    f"12 s after `space empty`, {hanging} of 40 futures have not ended; the others raised {raised}",
)
