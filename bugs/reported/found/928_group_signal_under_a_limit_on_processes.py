"""A script whose group gets a signal 3 s before its worker stores no half job, even under a tight limit on processes. CONTROL=1 sets no limit."""

import resource
from lib import *


def limit():
    if not os.environ.get("CONTROL"):
        resource.setrlimit(resource.RLIMIT_NPROC, (8000, 8000))


with Cluster(nodes=1, shards=4) as c:
    h = c.http()
    h.must("out", tuples=[["job", 1]])
    script = f"""trap : TERM; touch {c.dir}/script-$$; sleep 60; echo '("half",)'"""
    flags = "--jobs", 1000
    worker = c.spawn("work", '("job", ?int)', *flags, "--", "sh", "-c", script, preexec_fn=limit)
    scripts = lambda: [int(p.name[7:]) for p in c.dir.glob("script-*")]
    assert any(time.sleep(0.1) or scripts() for _ in range(300))
    time.sleep(1)
    os.killpg(scripts()[0], signal.SIGTERM)
    time.sleep(3)
    worker.terminate()
    worker.wait(30)
    halves = h.must("count", pattern=["half"])["waiting"]
verdict(halves == 0, f"{halves} stopped jobs are stored as done")
