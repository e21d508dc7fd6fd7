"""A stopped program's job is not stored if its worker is signalled within the grace (docs/known-issues.md, 387), and "SIGTERM stops `space.work` at once" (docs/reference/workers.md).
The program has a handler that sets `stop_event`, as docs/guides/spot.md advises. It gets SIGTERM first, and its scripts just after. They trap it and exit with 0.
With CONTROL=1 the program has no handler."""

from placed import *

PROGRAM = """
import os, signal, subprocess, sys, threading, shardline
def dock(job):
    for line in subprocess.run(["sh", "dock.sh", str(job.tuple[1])], stdout=subprocess.PIPE, text=True, check=True).stdout.split():
        job.out("pose", job.tuple[1], int(line))
stop = threading.Event()
if not os.environ.get("CONTROL"): signal.signal(signal.SIGTERM, lambda *_: stop.set())
shardline.connect().work(dock, "job", int, processes=4, stop_event=stop, grace=10)
"""
with Cluster(nodes=1, shards=2) as c:
    (c.dir / "worker.py").write_text(PROGRAM)
    (c.dir / "dock.sh").write_text(
        'trap "exit 0" TERM\necho 1\nsleep 60 >/dev/null &\necho $$ > $1.new; mv $1.new $1.pid\nwait\necho 2\n'
    )
    c.http().must("out", tuples=[["job", n] for n in range(4)])
    c.others.append(
        worker := subprocess.Popen(
            [os.environ.get("SHARDLINE_PYTHON", sys.executable), "worker.py"], cwd=c.dir, env=c.env
        )
    )
    assert until(lambda: len(list(c.dir.glob("*.pid"))) == 4, 60)
    worker.terminate()
    time.sleep(0.05)
    for file in c.dir.glob("*.pid"):
        try:
            os.kill(int(file.read_text()), signal.SIGTERM)
        except ProcessLookupError:
            pass
    worker.wait(40)
    halves = count(c, 0, "pose", INT, 1)["waiting"] - count(c, 0, "pose", INT, 2)["waiting"]
    verdict(
        halves == 0,
        f"{halves} of 4 jobs were stored with half their results, and {count(c, 0, 'job', INT)['waiting']} went back",
    )
