"""From the moment that `pause` returns, no claim of the paused bags takes effect (concepts.md, "Pausing"). A worker waits for ("dock" or "relax", int)
by an open pattern, and "dock" is paused already. The worker is held up for some milliseconds, in which a "relax" job is written, "relax" is paused too,
and a count shows that job as waiting. It must stay so. This is tried 10 times. With CONTROL=1 "dock" is not paused."""

from lib import *

WORKER = "import shardline, sys, time\nspace = shardline.connect(sys.argv[1], space=sys.argv[2])\nprint(flush=True)\njob = space.claim(str, int)\ntime.sleep(60)"
with Cluster(shards=8) as c:
    h, late = c.http(), 0
    for n in range(10):
        space = f"round{n}"
        c.cli("space", "create", space)
        if not os.environ.get("CONTROL"):
            h.must("pause", space, pattern=["dock", INT])
        worker = subprocess.Popen(
            [sys.executable, "-c", WORKER, c.addrs[0], space], stdout=subprocess.PIPE
        )
        c.others.append(worker)
        worker.stdout.readline()
        time.sleep(0.5)
        worker.send_signal(signal.SIGSTOP)
        time.sleep(0.01)
        h.must("out", space, tuple=["relax", 1])
        h.must("pause", space, pattern=["relax", INT])
        after_pause = h.must("count", space, pattern=["relax", INT])
        worker.send_signal(signal.SIGCONT)
        time.sleep(0.5)
        late += after_pause["claimed"] < h.must("count", space, pattern=["relax", INT])["claimed"]
        worker.kill()
verdict(
    late == 0,
    f"in {late} of 10 rounds, a job that was waiting after `pause` had returned was then claimed",
)
